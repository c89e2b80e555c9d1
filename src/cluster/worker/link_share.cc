#include "cluster/worker/link_share.h"

#include <algorithm>

namespace eshuf {
namespace {

constexpr Duration kLingerMax = kHeartbeatInterval;

// So many last copies on one link make it their bottleneck. Fewer come from a slower one.
constexpr size_t kRescuesThatFillALink = 3;

uint64_t CopiedBytesForEachOfJobs(pb::LinkClass most_urgent) {
  if (most_urgent == pb::LINK_RESCUE) return 16;
  return most_urgent == pb::LINK_URGENT ? 4 : 1;
}

// Streams share a full link about equally, so even a lone repair keeps a third.
size_t UnpaidTransfersMax(pb::LinkClass most_urgent, size_t copies) {
  if (most_urgent == pb::LINK_REPAIR) return std::max<size_t>(copies, 2);
  return most_urgent == pb::LINK_RESCUE && copies >= kRescuesThatFillALink ? 0 : 1;
}

}  // namespace

LinkShare::Transfer::Transfer(LinkShare& link, pb::LinkClass link_class, uint64_t bytes)
    : link_(&link),
      class_(pb::LinkClass_IsValid(link_class) ? link_class : pb::LINK_UNSHARED),
      bytes_(bytes) {
  if (class_ == pb::LINK_JOB && !(link.line_.empty() && link.Admits(bytes))) {
    place_.emplace(link.line_, 0);
  } else {
    Begin();
  }
}

LinkShare::Transfer::~Transfer() {
  if (!has_begun()) return;
  Streams& streams = link_->streams_[class_];
  const Instant now = link_->host_->Now();
  if (class_ > pb::LINK_JOB && streams.open == link_->Count(class_)) {
    streams.lately = streams.open;
    streams.lately_until = now + std::min(now - began_, kLingerMax);
  }
  --streams.open;
  link_->line_.WakeFirst();
}

void LinkShare::Transfer::Begin() {
  if (class_ == pb::LINK_JOB) link_->earned_bytes_ -= std::min(link_->earned_bytes_, bytes_);
  ++link_->streams_[class_].open;
  began_ = link_->host_->Now();
  place_.reset();
}

// Nothing signals the end of a copy's lingering, so the first in the line also polls.
Task<> LinkShare::Transfer::AwaitTurn() {
  if (has_begun()) co_return;
  const auto woken = [](TurnLine::Place& place) -> Task<> { co_await place.Wait(); };
  while (!place_->first()) co_await place_->Wait();
  while (!link_->Admits(bytes_)) co_await WaitAtMost(*link_->host_, woken(*place_), kFastPoll);
  Begin();
}

// Jobs earn nothing while none waits, or they would later take the whole link at once.
void LinkShare::Transfer::NoteMoved(uint64_t bytes) {
  if (class_ <= pb::LINK_JOB || link_->line_.empty()) return;
  link_->earned_bytes_ += bytes / CopiedBytesForEachOfJobs(link_->MostUrgent());
  link_->line_.WakeFirst();
}

size_t LinkShare::Count(pb::LinkClass link_class) const {
  const Streams& streams = streams_[link_class];
  return std::max(streams.open, host_->Now() < streams.lately_until ? streams.lately : 0);
}

pb::LinkClass LinkShare::MostUrgent() const {
  for (const pb::LinkClass link_class : {pb::LINK_RESCUE, pb::LINK_URGENT, pb::LINK_REPAIR}) {
    if (Count(link_class) > 0) return link_class;
  }
  return pb::LINK_JOB;
}

bool LinkShare::IsFullOfRescues() const { return Count(pb::LINK_RESCUE) >= kRescuesThatFillALink; }

bool LinkShare::Admits(uint64_t bytes) const {
  const pb::LinkClass most_urgent = MostUrgent();
  return most_urgent == pb::LINK_JOB || bytes <= earned_bytes_ ||
         Count(pb::LINK_JOB) < UnpaidTransfersMax(most_urgent, Count(most_urgent));
}

}  // namespace eshuf
