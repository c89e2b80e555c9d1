// One attempt at an export. All that it achieves is in the folder, so any coordinator can go on
// from there, and two at once share the work.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/api/export/shard_queues.h"
#include "cluster/coordinator/api/read/services.h"
#include "cluster/protocol/ids.h"
#include "records/output/shared_output.h"
#include "runtime/base/task.h"
#include "runtime/io/offload_gate.h"
#include "runtime/net/rpc.pb.h"

namespace eshuf {

struct ExportState {
  // For each shard, the stamp that its file had when it was known to be whole, or 0.
  std::vector<uint64_t> whole;
  uint64_t bytes_done = 0;
  bool takes_long = false;  // The export waits for its turn, or has a shard to read or write.
  std::string waiting_for;  // For people, while nothing moves.
};

class ExportRun {
 public:
  // `state` must outlive the run. It may begin with the stamps of an earlier run.
  ExportRun(ReadContext& reads, CommittedEpoch epoch, pb::Bearer bearer, std::string folder,
            bool zstd, ExportState& state);

  // Has the workers read the shards that are there, and write those that are missing or damaged.
  // Then writes the manifest. Throws kConflict if the folder holds anything else, kUnavailable if
  // no worker makes progress or no other machine sees the folder for two minutes, or what the
  // storage does here or at all workers.
  Task<> Run();

 private:
  enum class Work : uint8_t { kRead, kWrite };

  struct Load {
    uint64_t shards = 0;
    Instant shunned_until;
    std::optional<Error> refusal;  // What its storage said, if trying again there cannot help.
  };

  // Of one shard's attempts.
  struct Progress {
    uint64_t bytes = 0;
    uint64_t bytes_most = 0;
  };

  Task<> MakeWhole();
  Task<> ProveShared();
  [[nodiscard]] std::string ThisMachine() const;
  [[nodiscard]] bool IsOnlyMachine() const;
  void RequireMarker() const;
  Task<bool> ProveWhole(const std::vector<uint64_t>& shards);
  Task<> ForEachShard(Work work, const std::vector<uint64_t>& shards);
  Task<> FillSlot(OffloadGate& gate, Work work, ShardQueues& queues, WorkerId worker);
  Task<> Delegate(Work work, uint64_t shard, WorkerId preferred);
  Task<> Ask(const Member& worker, Work work, uint64_t shard, Progress& progress);
  Task<bool> IsFaultOfShard(Work work, uint64_t shard, Error fault);
  void NoteProgress();
  void NoteWait(std::string what);
  void RequireWillingWorker();
  [[nodiscard]] WorkerId HolderOf(uint64_t shard) const;
  [[nodiscard]] const Member* ChooseWorker(WorkerId preferred);
  [[nodiscard]] bool IsFree(const Member& worker);

  ReadContext* reads_;
  Fleet fleet_;
  CommittedEpoch epoch_;
  pb::Bearer bearer_;
  std::string folder_;
  pb::OutputPlan plan_;
  ExportState* state_;
  std::vector<uint64_t> stamps_;   // As of the last look, with 0 for a shard that must be written.
  std::vector<uint64_t> doubted_;  // Shards that proved damaged, or changed while they were read.
  std::optional<SharedOutput> output_;
  Instant last_progress_;
  std::map<WorkerId, Load> loads_;
  std::string marker_;  // The marker's path, once written. S3 has no mounts, and needs none.
};

}  // namespace eshuf
