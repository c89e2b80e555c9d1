// One pass over a dataset's source, in which all workers together make its lost blocks again.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/blocks_wanted.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/protocol/load_messages.pb.h"
#include "cluster/protocol/recent_roots.h"
#include "runtime/base/task.h"

namespace eshuf {

// Has the worker store the request's blocks, and calls `on_remade` for each in order.
using OnRemade = std::function<void(const pb::Blob& wanted, const pb::Block& made)>;
Task<> RereadOn(Fleet fleet, const Member& worker, const pb::RereadUnit& request,
                const OnRemade& on_remade);

// Each stretch goes to a worker with the fewest under way, so all end at about the same time, and
// equal workers get equal shares. A stretch that is refused does not stop the others.
class SourcePass {
 public:
  SourcePass(CoordinatorContext& coordinator, const PackedDataset& document, PartFormats formats,
             std::string team);

  // Reads the blocks that no worker shows, by waves and the `needed` ones first. If one of those is
  // left, throws kInvalid if its source will not do, and kUnavailable if another try may help.
  //
  // A pass for kWork also reads the blocks whose holders do not answer, or stop answering during
  // it. A job would ask for those next, and a compressed file would then be read from its start
  // once more.
  Task<> Run(const BlocksWanted& needed, DiskUse use);

  // What has been stored, also after a failure.
  HolderChanges& changes() { return changes_; }

 private:
  struct Marks {
    bool needed : 1 = false;
    bool out_of_reach : 1 = false;
    bool planned : 1 = false;
  };
  struct Reader {
    bool last_failed = false;  // A reader that fails at once always seems the least busy.
    size_t under_way = 0;
    uint64_t bytes_given = 0;
  };
  // The failed ones of a stretch.
  struct Tries {
    void Note(WorkerId worker, const Error& error);
    // Once nobody else can be asked. A few workers that lack rights or a route to a store must not
    // outweigh most others' proof. One that fails to read a mount may be the only one that has it.
    void Weigh(bool is_in_a_store);

    std::set<WorkerId> workers;
    size_t proofs = 0;
    size_t bare_folders = 0;  // Among those. See ProbeMountedSource.
    size_t denials = 0;
    size_t long_ones = 0;
    std::optional<Error> refusal;
    std::optional<Error> setback;  // Any failure that proves nothing about the source.
  };

  [[nodiscard]] bool IsOfUse(const Member& holder) const;
  Task<bool> MarkOutOfReach();
  Task<> PlanMarked(const BlocksWanted& needed);
  [[nodiscard]] bool IsNeeded(const SourceStretch& stretch) const;
  [[nodiscard]] bool HoldersAreBack(const SourceStretch& stretch) const;
  [[nodiscard]] bool MayBeginMore() const;

  Task<> ReadAndTell(SourceStretch stretch);
  Task<> Read(const SourceStretch& stretch);
  // How many of the request's first blocks the worker has room for.
  [[nodiscard]] int BlocksThatFit(const Member& worker, const pb::RereadUnit& request) const;
  const Member* Choose(const pb::RereadUnit& request, const std::set<WorkerId>& tried);
  Task<> Ask(const Member& worker, pb::RereadUnit& left);
  void AwaitOtherMounts(Tries& tries) const;
  void GiveUp(const SourceStretch& stretch, const Tries& tries);
  void NoteFailure(Error failure);

  Fleet fleet_;
  Instant* progressed_;
  const PackedDataset* document_;
  PartFormats formats_;
  std::string team_;
  RecentRoots roots_;

  DiskUse disk_use_ = DiskUse::kWork;
  std::set<WorkerId> cut_off_;
  std::vector<Marks> blocks_;
  std::optional<std::unordered_set<WorkerId>> answering_;
  std::deque<SourceStretch> queue_;
  std::unordered_map<WorkerId, Reader> readers_;
  Signal one_ended_;
  Semaphore asking_all_{1};
  size_t refused_ = 0;
  std::optional<Error> setback_;
  std::optional<Error> failure_;  // Of a needed block.
  HolderChanges changes_;
};

}  // namespace eshuf
