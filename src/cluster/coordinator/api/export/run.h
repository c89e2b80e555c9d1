// One attempt at an export. All that it achieves is in the folder, so any coordinator can go on
// from there, and two at once share the work.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/coordinator/api/read/services.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

struct ExportState {
  // For each shard, the stamp that its file had when it was known to be whole, or 0.
  std::vector<uint64_t> whole;
  uint64_t bytes_done = 0;
  bool uses_workers = false;  // It has found a shard to read or to write.
};

class ExportRun {
 public:
  // `state` must outlive the run. It may begin with the stamps of an earlier run.
  ExportRun(ReadContext& reads, CommittedEpoch epoch, std::string folder, bool zstd,
            ExportState& state);

  // Has the workers read the shards that are there, and write those that are missing or damaged.
  // Then writes the manifest. Throws kConflict if the folder holds anything else, kUnavailable if
  // no worker makes progress for two minutes, or what the storage does.
  Task<> Run();

 private:
  enum class Work : uint8_t { kRead, kWrite };

  Task<> MakeWhole();
  Task<bool> ProveWhole(const std::vector<uint64_t>& shards);
  void DiscardDamaged(const std::map<uint64_t, Error>& faults) const;
  Task<> ForEachShard(const std::vector<uint64_t>& shards, std::function<Task<>(uint64_t)> step);
  Task<> Read(std::map<uint64_t, Error>* faults, uint64_t shard);
  Task<> Delegate(Work work, uint64_t shard);
  Task<> Ask(const Member& worker, Work work, uint64_t shard, uint64_t& counted_bytes);
  [[nodiscard]] const Member* ChooseWorker(uint64_t shard);
  [[nodiscard]] bool IsFree(const Member& worker);

  struct Load {
    uint64_t shards = 0;
    Instant shunned_until;
  };

  ReadContext* reads_;
  Fleet fleet_;
  CommittedEpoch epoch_;
  std::string folder_;
  pb::OutputPlan plan_;
  ExportState* state_;
  std::vector<uint64_t> stamps_;  // As of the last look, with 0 for a shard that must be written.
  Instant last_success_;
  std::map<WorkerId, Load> loads_;
};

}  // namespace eshuf
