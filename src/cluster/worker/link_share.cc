#include "cluster/worker/link_share.h"

#include <algorithm>

#include "cluster/protocol/link_limits.h"

namespace eshuf {
namespace {

constexpr Duration kLingerMax = kHeartbeatInterval;

uint64_t CopiedBytesForEachOfJobs(pb::LinkClass most_urgent) {
  if (most_urgent == pb::LINK_RESCUE) return 16;
  return most_urgent == pb::LINK_URGENT ? 4 : 1;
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

void LinkShare::NoteMachinesLoad(MachinesLoad load) {
  load.most_urgent = std::clamp(load.most_urgent, pb::LINK_JOB, pb::LINK_RESCUE);
  machines_load_ = load;
  machines_load_until_ = host_->Now() + kLinkNewsLasts;
  line_.WakeFirst();
}

LinkShare::MachinesLoad LinkShare::machines_load() const {
  return host_->Now() < machines_load_until_ ? machines_load_ : MachinesLoad();
}

pb::LinkClass LinkShare::MostUrgent() const {
  const pb::LinkClass on_machine = machines_load().most_urgent;
  for (const pb::LinkClass link_class : {pb::LINK_RESCUE, pb::LINK_URGENT, pb::LINK_REPAIR}) {
    if (Count(link_class) > 0) return std::max(link_class, on_machine);
  }
  return on_machine;
}

bool LinkShare::IsFullOfRescues() const {
  return Count(pb::LINK_RESCUE) >= kRescuesThatFillALink || machines_load().is_full_of_rescues;
}

// Streams share a full link about equally, so even a lone repair keeps a third.
size_t LinkShare::UnpaidTransfersMax() const {
  if (MostUrgent() == pb::LINK_REPAIR) return std::max<size_t>(Count(pb::LINK_REPAIR), 2);
  const bool awaits_turn = MostUrgent() == pb::LINK_RESCUE && !machines_load().has_turn;
  return awaits_turn || IsFullOfRescues() ? 0 : 1;
}

bool LinkShare::Admits(uint64_t bytes) const {
  return !CarriesCopies() || bytes <= earned_bytes_ || Count(pb::LINK_JOB) < UnpaidTransfersMax();
}

}  // namespace eshuf
