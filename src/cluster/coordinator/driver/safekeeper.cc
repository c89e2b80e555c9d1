#include "cluster/coordinator/driver/safekeeper.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/protocol/intervals.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf {

Safekeeper::Safekeeper(Fleet fleet, uint64_t epoch_bytes, bool guards_against_losses,
                       CopyMade copy_made)
    : fleet_(fleet),
      bytes_unfinished_(epoch_bytes),
      guards_against_losses_(guards_against_losses),
      copy_made_(std::move(copy_made)) {
  tasks_.Spawn(Run());
}

void Safekeeper::NoteMade(const pb::Segment& segment) {
  const CellRange cells = CellsOf(segment);
  auto old = finished_.lower_bound({.begin = cells.begin, .end = 0});
  if (old != finished_.begin() && std::prev(old)->first.end > cells.begin) --old;
  for (; old != finished_.end() && old->first.begin < cells.end; old = finished_.erase(old)) {
    old->second->blob.clear_holders();
    bytes_unfinished_ += old->second->blob.size();
  }
  bytes_unfinished_ -= std::min(bytes_unfinished_, segment.blob().size());
  auto& made = finished_[cells] = std::make_shared<Finished>(cells, segment.blob());
  made->blob.clear_holders();
  for (const WorkerId holder : HoldersOf(segment.blob())) AddHolder(segment, holder);
}

Safekeeper::Finished* Safekeeper::Find(const pb::Segment& segment) const {
  const auto found = finished_.find(CellsOf(segment));
  if (found == finished_.end() || MarkOf(found->second->blob) != MarkOf(segment.blob())) {
    return nullptr;
  }
  return found->second.get();
}

void Safekeeper::AddHolder(const pb::Segment& segment, WorkerId holder) {
  Finished* const found = Find(segment);
  if (found == nullptr || Lists(found->blob, holder)) return;
  found->blob.add_holders(holder);
  holders_[holder].segments.push_back(finished_.at(found->cells));
  holders_[holder].safe_in.reset();
}

void Safekeeper::DropHolder(const pb::Segment& segment, WorkerId holder) {
  Finished* const found = Find(segment);
  if (found == nullptr) return;
  auto& listed = *found->blob.mutable_holders();
  listed.erase(std::remove(listed.begin(), listed.end(), holder), listed.end());
  for (const WorkerId other : HoldersOf(found->blob)) holders_.at(other).safe_in.reset();
}

std::vector<WorkerId> Safekeeper::Staying(const pb::Blob& blob) const {
  std::vector<WorkerId> staying;
  for (const WorkerId holder : HoldersOf(blob)) {
    const Member& member = *fleet_.membership.Find(holder);
    if (fleet_.IsAtHand(member) && !member.drains()) staying.push_back(holder);
  }
  return staying;
}

bool Safekeeper::LacksCopy(const pb::Blob& blob, const Member& source) const {
  return Lists(blob, source.id()) && Staying(blob).size() == (source.drains() ? 0 : 1);
}

bool Safekeeper::DependsOn(WorkerId worker) const {
  const auto holder = holders_.find(worker);
  return holder != holders_.end() &&
         std::ranges::any_of(holder->second.segments, [&](const auto& segment) {
           return Lists(segment->blob, worker) && Staying(segment->blob).empty();
         });
}

Task<> Safekeeper::Finish() {
  tasks_.Cancel();
  co_await OffloadIfMany(fleet_.host, finished_.size(), [this] {
    finished_.clear();
    holders_.clear();
  });
}

Task<> Safekeeper::Run() {
  const Membership& membership = fleet_.membership;
  while (true) {
    co_await fleet_.host.Sleep(kHeartbeatInterval);
    if (holders_.empty()) continue;
    losses_recur_ = guards_against_losses_ && LossesPileUp(membership);
    copier_.LeaveRoomFor(2 * bytes_unfinished_);
    for (auto& [id, holder] : holders_) StartStreams(*membership.Find(id), holder);
  }
}

void Safekeeper::StartStreams(const Member& source, Holder& holder) {
  if (!source.live || holder.safe_in == fleet_.membership.generation()) return;
  if (holder.streams == 0) holder.next = 0;
  const uint32_t wanted = source.drains() ? kCopiesForEachLink : (losses_recur_ ? 1 : 0);
  const Priority priority = source.drains() ? fleet_.host.priority() : Priority::kBackground;
  for (; holder.streams < wanted; ++holder.streams) {
    tasks_.Spawn(AtPriority(fleet_.host, priority, Send(source.id(), holder)));
  }
}

// After a failure, the holder's segments are tried again at the next round of Run.
Task<> Safekeeper::Send(WorkerId source, Holder& holder) {
  const Member& member = *fleet_.membership.Find(source);
  bool has_copied = holder.next > 0;
  while (holder.next < holder.segments.size() && (losses_recur_ || member.drains())) {
    const std::shared_ptr<Finished> segment = holder.segments[holder.next++];
    if (!LacksCopy(segment->blob, member)) continue;
    has_copied = true;
    if (!co_await Copy(*segment, member)) break;
  }
  if (!has_copied && holder.next == holder.segments.size()) {
    holder.safe_in = fleet_.membership.generation();
  }
  --holder.streams;
}

Task<bool> Safekeeper::Copy(Finished& segment, const Member& source) {
  pb::Segment named;
  SetRange(named, segment.cells);
  *named.mutable_blob() = segment.blob;
  const std::vector<WorkerId> sources{source.id()};
  const std::optional<WorkerId> holder =
      co_await copier_.Copy(named.blob(), sources, Staying(segment.blob),
                            source.drains() ? Urgency::kLeavingSegment : Urgency::kLargeEpoch);
  if (holder) copy_made_(named, *holder);
  co_return holder.has_value();
}

}  // namespace eshuf
