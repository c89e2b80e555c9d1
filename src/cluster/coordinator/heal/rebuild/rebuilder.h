// Decides what is made again of committed epochs that have lost segments, and in which order:
//
// 1. The segments that readers wait for, at once, and as a small job unless they take a scan.
//    Those that readers will soon need are made in the same way, but one round at a time.
// 2. The other lost segments on those readers' way, a few at a time, for one epoch after another.
// 3. Epochs that nobody reads, when the healer asks, and after the others and the repair of
//    datasets. Each takes a scan of its datasets. That would slow the small reads of the first kind
//    many times over, so it is given up when a reader comes to wait, and begun again later.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/rebuild/lost_segments.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Rebuilder {
 public:
  Rebuilder(CoordinatorContext& coordinator);

  // When its turn has come, rebuilds all segments that no worker can give; or the whole epoch, if
  // that is so of its document. Throws kUnavailable if a part of the datasets is out of reach too,
  // or as Rebuild does.
  Task<> Restore(JobId job);

  // Whether any coordinator is rebuilding something that a reader waits for.
  Task<bool> AReaderWaits();

  // For a reader that has got no copy of the segment, or of the document. Cheap to call often.
  // Throws kConflict, with the cause, if a rebuild has just found that the segment cannot be made,
  // and no holder may come back with it.
  void Urge(JobId job, const pb::Segment& segment);
  void UrgeDocument(JobId job);

  // For a reader of any kind that has come to segment `index`: those of the next few that seem lost
  // are made before it needs them. As cheap. If its read lasts, so are those whose only holder is
  // slow.
  void NoteReader(JobId job, const PackedEpoch& epoch, size_t index);

  // Whether readers should go on waiting. After a rebuild has failed, the next ones do not count,
  // or readers would wait for ever for one that always fails. They count again once a source has
  // given blocks, which may take long after a large loss.
  [[nodiscard]] bool IsRebuilding(JobId job) const;

  // For a reader that is still waiting: why the latest rebuild has failed, or empty.
  [[nodiscard]] std::string FailureOf(JobId job) const;

 private:
  // What this coordinator does for one epoch's readers. Segments are named by their first cell.
  struct Demand {
    std::set<uint32_t> wanted;
    Denials lost;                // Those of the latest round.
    int64_t roots_revision = 0;  // Before that round.
    bool rebuilding = false;
    bool waited_for = false;  // If not, the losses only lie ahead of readers.
  };
  struct Failure {
    Instant at;
    std::string cause;
  };
  struct Refusal {
    Denials lost;
    std::string cause;
    Instant asked;  // The holders.
    Instant until;
    int64_t roots_revision = 0;
    Instant roots_checked;  // No team had been given a root since, which might be the cure.
  };
  struct ReaderPlace {
    size_t segment = 0;
    Instant noted;
  };
  struct Epoch {
    pb::JobRecord job;
    std::shared_ptr<const PackedEpoch> document;  // Null if it cannot be had.
  };

  void Start(Priority priority, Task<> work);
  Demand& DemandFor(JobId job);
  Task<> Serve(JobId job, Demand& demand);
  Task<> CheckRefusals();
  Task<> RebuildWanted(JobId job, Demand& demand);
  Task<SegmentList> ConfirmWanted(const PackedEpoch& epoch, Demand& demand);
  Task<> LookAhead(JobId job, uint32_t cell);
  Task<> RebuildAhead(JobId job, uint32_t cell);
  Task<> WatchSoleHolders(JobId job, const ReaderPlace& place);
  Task<> RebuildSlowlyHeld(JobId job, size_t segment);
  Task<> RebuildAll(JobId job, bool& yielded);
  Task<> UntilAReaderWaits(bool& waits);

  Task<Epoch> Open(JobId job);
  Task<> Remake(Epoch epoch, SegmentList lost);
  Task<> UntilUnclaimed(std::string prefix, Duration pause);
  Task<> NoteFailure(JobId job, Error error);

  CoordinatorContext* coordinator_;
  Host* host_;
  MetaStore* meta_;
  std::map<JobId, Demand> demands_;
  std::set<JobId> looking_ahead_;
  std::map<JobId, ReaderPlace> at_sole_holders_;
  std::map<JobId, Failure> failures_;
  std::map<JobId, Refusal> refusals_;
  bool checks_refusals_ = false;
  Semaphore wanted_rounds_;
  Semaphore round_ahead_{1};
  Semaphore early_round_{1};
  Semaphore scan_{1};
  TaskGroup tasks_;
};

}  // namespace eshuf
