// Copies a running job's finished segments while machines come and go, so that a loss does not take
// the job back. Nothing waits for these copies. See journal/progress-only-grows.md.
//
// A draining worker hands its segments on at full speed. Once losses recur, every other segment
// gets a second copy too, one at a time from each worker, which takes little of a link that is
// busy.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/replicas/copier.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/task_group.h"
#include "shuffle/cells.h"

namespace eshuf {

// Hears of each copy of a segment once it is synced. Only the segment's cells and blob are set.
using CopyMade = std::function<void(const pb::Segment&, WorkerId holder)>;

class Safekeeper {
 public:
  // The copies leave room on the disks for what is unfinished of `epoch_bytes`. Without
  // `guards_against_losses`, only draining workers' segments are copied.
  Safekeeper(Fleet fleet, uint64_t epoch_bytes, bool guards_against_losses, CopyMade copy_made);

  // The segment takes the place of those that it overlaps.
  void NoteMade(const pb::Segment& segment);
  void AddHolder(const pb::Segment& segment, WorkerId holder);
  void DropHolder(const pb::Segment& segment, WorkerId holder);

  // Whether some segment would have no copy if this worker and all others that drain were gone.
  [[nodiscard]] bool DependsOn(WorkerId worker) const;

  // Gives up the copies that are under way, and frees what takes long to free.
  Task<> Finish();

 private:
  struct Finished {
    CellRange cells;
    pb::Blob blob;  // It lists no holder once another segment has taken its place.
  };

  struct Holder {
    std::vector<std::shared_ptr<Finished>> segments;
    std::optional<uint64_t> safe_in;  // The membership's generation in which none lacked a copy.
    uint32_t streams = 0;             // Of copies that it sends.
    size_t next = 0;                  // Among `segments`, for those streams.
  };

  Task<> Run();
  void StartStreams(const Member& source, Holder& holder);
  Task<> Send(WorkerId source, Holder& holder);
  Task<bool> Copy(Finished& segment, const Member& source);
  [[nodiscard]] Finished* Find(const pb::Segment& segment) const;
  [[nodiscard]] std::vector<WorkerId> Staying(const pb::Blob& blob) const;
  [[nodiscard]] bool LacksCopy(const pb::Blob& blob, const Member& source) const;

  Fleet fleet_;
  uint64_t bytes_unfinished_;
  bool guards_against_losses_;
  CopyMade copy_made_;
  bool losses_recur_ = false;
  std::map<CellRange, std::shared_ptr<Finished>> finished_;
  std::map<WorkerId, Holder> holders_;
  Copier copier_{fleet_};
  TaskGroup tasks_{fleet_.host};
};

}  // namespace eshuf
