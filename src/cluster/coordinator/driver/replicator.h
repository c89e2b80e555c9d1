// Makes the further copies of segments that some epochs need before their commit.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "cluster/coordinator/driver/safekeeper.h"
#include "cluster/coordinator/driver/shard_cuts.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/replicas/copier.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// What a job waits for while the copies that its commit needs do not fit.
std::string LackOfRoomForCommit(uint32_t copies);

class Replicator {
 public:
  Replicator(Fleet fleet, ShuffleProgress& progress, CopyMade copy_made)
      : fleet_(fleet), progress_(&progress), copy_made_(std::move(copy_made)) {}

  // Adds holders to the segments. False if some segment still has too
  // few. Then `failed` has been told of the holders that are to blame, and the exchange must go on.
  // None is to blame until the calls have got no further for `timeout`.
  // Throws kExhausted if the copies do not fit on the disks.
  Task<bool> Run(std::span<pb::Segment> segments, CopyGoal goal, Duration timeout,
                 HolderFailed failed);

 private:
  // Returns the segments that still have fewer.
  Task<std::set<pb::Segment*>> Reach(std::span<pb::Segment> segments, uint32_t copies);
  Task<> SendFromOneWorker(const Survey& survey, std::span<pb::Segment* const> segments,
                           uint32_t copies, std::set<pb::Segment*>& lacking);
  Task<> Copy(const Survey& survey, pb::Segment& segment, uint32_t copies,
              std::set<pb::Segment*>& lacking);
  [[nodiscard]] std::optional<bool> RoomFor(const pb::Blob& blob) const;
  [[nodiscard]] bool HasPlaceFor(const pb::Blob& blob, uint32_t copies);

  Fleet fleet_;
  ShuffleProgress* progress_;
  CopyMade copy_made_;
  Instant began_ = fleet_.host.Now();
  Copier copier_{fleet_};
  std::optional<Instant> full_since_;
  size_t lacked_ = 0;  // Segments, after the last round.
  Instant moved_;      // When that number last changed.
};

}  // namespace eshuf
