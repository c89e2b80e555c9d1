#include "cluster/coordinator/driver/replicator.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {

std::string LackOfRoomForCommit(uint32_t copies) {
  return fmt::format(
      "disk space: its datasets lack copies or are in place, so the epoch needs room on {} "
      "machines",
      copies);
}

Task<bool> Replicator::Run(std::span<pb::Segment> segments, CopyGoal goal, Duration timeout,
                           HolderFailed failed) {
  if (goal.wanted == 1) co_return true;
  const Instant began = fleet_.host.Now();
  const std::set<pb::Segment*> lacking = co_await Reach(segments, goal.needed);
  // Nothing is copied from a silent worker. If it only stalled, another round is all that it takes.
  const auto has_stalled = [&](const Member& holder) {
    return fleet_.ViewOf(holder).stalls || (holder.steady_since >= began && fleet_.slack() > 0s);
  };
  if (lacking.size() != std::exchange(lacked_, lacking.size())) moved_ = fleet_.host.Now();
  for (const pb::Segment* segment : lacking) {
    if (!HasPlaceFor(segment->blob(), goal.needed) || fleet_.host.Now() - moved_ < timeout)
      continue;
    for (const WorkerId holder : HoldersOf(segment->blob())) {
      if (!has_stalled(*fleet_.membership.Find(holder))) failed(*segment, holder);
    }
  }
  if (!lacking.empty()) {
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  } else if (goal.wanted > goal.needed) {
    co_await Reach(segments, goal.wanted);
  }
  co_return lacking.empty();
}

Task<std::set<pb::Segment*>> Replicator::Reach(std::span<pb::Segment> segments, uint32_t copies) {
  BlobList blobs;
  std::map<WorkerId, std::vector<pb::Segment*>> by_source;
  std::set<pb::Segment*> lacking;
  for (pb::Segment& segment : segments) {
    const pb::Blob& blob = segment.blob();
    if (blob.holders().empty()) continue;
    blobs.Append(BlobList(blob));
    by_source[WorkerId(blob.holders(0))].push_back(&segment);
    lacking.insert(&segment);
  }
  const auto has_shown = [this](const Member& member) { return member.steady_since < began_; };
  const Survey survey = co_await Survey::Recall(fleet_, std::move(blobs), has_shown);
  auto next = by_source.begin();
  co_await ForEach(fleet_.host, by_source.size(), by_source.size(), [&](size_t) {
    return SendFromOneWorker(survey, (next++)->second, copies, lacking);
  });
  co_return lacking;
}

// Once one cannot be copied, the worker's others are not tried.
Task<> Replicator::SendFromOneWorker(const Survey& survey, std::span<pb::Segment* const> segments,
                                     uint32_t copies, std::set<pb::Segment*>& lacking) {
  (void)co_await Try(ForEach(fleet_.host, segments.size(), kCopiesForEachLink, [&](size_t index) {
    return Copy(survey, *segments[index], copies, lacking);
  }));
}

Task<> Replicator::Copy(const Survey& survey, pb::Segment& segment, uint32_t copies,
                        std::set<pb::Segment*>& lacking) {
  pb::Blob& blob = *segment.mutable_blob();
  const Copies found = survey.Of(blob);
  std::vector<WorkerId> apart = found.good;
  while (apart.size() < copies) {
    const auto worker = co_await copier_.Copy(blob, found.Readable(), apart, Urgency::kCommit);
    if (!worker) throw Error(ErrorKind::kUnavailable, "{} cannot be copied", blob.name());
    apart.push_back(*worker);
    if (!Lists(blob, *worker)) blob.add_holders(*worker);
    copy_made_(segment, *worker);
  }
  lacking.erase(&segment);
}

// No value if no other machine could take a copy, whatever its room.
std::optional<bool> Replicator::RoomFor(const pb::Blob& blob) const {
  const Membership& membership = fleet_.membership;
  const std::vector<Location> holders = LocationsOf(membership, HoldersOf(blob));
  std::vector<const Member*> others = membership.Usable();
  std::erase_if(others, [&](const Member* one) {
    return one->disk_fails() || HasMachine(holders, LocationOf(*one));
  });
  if (others.empty()) return std::nullopt;
  return std::ranges::any_of(others, [&](const Member* other) {
    return membership.disks().HasRoom(other->id(), blob.size(), DiskUse::kStore, &blob);
  });
}

// Throws if the machines that are heard have had no room for long.
bool Replicator::HasPlaceFor(const pb::Blob& blob, uint32_t copies) {
  if (const std::optional<bool> room = RoomFor(blob); room != false) return room.has_value();
  progress_->waiting_for = LackOfRoomForCommit(copies);
  if (!full_since_) full_since_ = fleet_.host.Now();
  if (fleet_.host.Now() - *full_since_ < kRoomTimeout) return false;
  throw Error(ErrorKind::kExhausted, "the workers' disks have no room for the copies of this job");
}

}  // namespace eshuf
