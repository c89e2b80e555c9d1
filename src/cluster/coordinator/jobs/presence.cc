#include "cluster/coordinator/jobs/presence.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/jobs/timing.h"

namespace eshuf {
namespace {

// Of the workers that two coordinators hear.
bool Matches(size_t workers, size_t of_other) { return of_other == 0 || 2 * workers > of_other; }

}  // namespace

Presence::Presence(CoordinatorContext& coordinator, Board& board, const std::string& api_address)
    : coordinator_(&coordinator), board_(&board) {
  self_.set_incarnation(coordinator.host.Random());
  self_.set_name(coordinator.options.name);
  self_.set_address(coordinator.options.address);
  self_.set_api_address(api_address);
  coordinator.server.Handle(*this, &Presence::Answer);
  coordinator.server.Handle(*this, &Presence::Look);
}

Task<pb::ProbeReply> Presence::Answer(const pb::Probe& probe) {
  if (probe.look()) board_->Nudge();
  pb::ProbeReply reply;
  reply.set_incarnation(self());
  reply.set_name(self_.name());
  reply.set_rack(coordinator_->options.rack);
  reply.set_version(ESHUF_VERSION);
  const CertificateState& certificate = coordinator_->options.certificate;
  reply.set_certificate_begins(certificate.begins);
  reply.set_certificate_expires(certificate.expires);
  reply.set_certificate_misnamed(certificate.misnamed);
  reply.set_workers_live(coordinator_->fleet.membership.Usable().size());
  reply.set_mirror_is_full(coordinator_->documents.mirrors().is_full());
  reply.set_ready(IsReady());
  reply.set_unix_seconds(coordinator_->host.UnixSeconds());
  co_return reply;
}

Task<pb::Empty> Presence::Look(const pb::LookAtBoard& /*request*/) {
  co_await board_->Refresh();
  co_return pb::Empty();
}

Task<> Presence::HaveAllLook() {
  co_await board_->Refresh();
  const Board::Coordinators all = board_->coordinators();
  const pb::LookAtBoard request;
  for (const auto& [incarnation, record] : all) {
    const std::optional<pb::Peer> peer = PeerOf(incarnation);
    if (peer && incarnation != self())
      std::ignore = co_await Try(coordinator_->fleet.rpc.Ask(*peer, request, kCoordinatorLease));
  }
}

Task<> Presence::Run() {
  TaskGroup registration(coordinator_->host);
  registration.Spawn(KeepRegistered());
  for (;;) {
    co_await board_->changed().Wait();
    std::erase_if(colleagues_, [this](const auto& one) { return !PeerOf(one.first); });
    for (const auto& [incarnation, record] : board_->coordinators()) {
      if (incarnation == self() || colleagues_.contains(incarnation)) continue;
      Colleague& colleague = colleagues_.try_emplace(incarnation, coordinator_->host).first->second;
      colleague.watch.Spawn(Watch(incarnation, colleague));
    }
  }
}

Task<> Presence::KeepRegistered() {
  co_await coordinator_->fleet.membership.Settled();
  int64_t lease = 0;
  for (;;) {
    const Result<> done = co_await Try(Register(lease));
    if (!done.ok()) coordinator_->host.Log("lease_not_renewed", "{}", done.error().what());
    co_await WaitAtMost(coordinator_->host, coordinator_->fleet.membership.changed(),
                        kLeaseRenewalPeriod);
    co_await coordinator_->host.Sleep(kFastPoll / 5);  // Workers come and go in crowds.
  }
}

// A coordinator that lost its lease comes back as the same incarnation, and so keeps the jobs that
// nobody has taken meanwhile.
Task<> Presence::Register(int64_t& lease) {
  MetaStore& meta = coordinator_->catalog.meta;
  if (lease == 0 || !co_await meta.RenewLease(lease))
    lease = co_await meta.GrantLease(kCoordinatorLease);
  lease_ends_ = coordinator_->host.Now() + kCoordinatorLease;
  self_.set_workers(WorkersHeard());
  const auto shown = board_->coordinators().find(self());
  if (shown != board_->coordinators().end() && shown->second->workers() == self_.workers()) {
    co_return;
  }
  // The run 0 stands for nobody. It has no lease, so that earlier releases stay off the board.
  MetaTransaction listing{
      .puts = {{keys::Of(keys::kCoordinators, self()), Encode(self_), lease},
               {keys::Of(keys::kCoordinators, uint64_t{0}), Encode(pb::CoordinatorRecord())}}};
  co_await meta.Commit(std::move(listing));
  board_->Nudge();
}

// Those that only stall count, or jobs would change hands whenever one wakes. But workers that a
// colleague goes on hearing do not stall.
uint32_t Presence::WorkersHeard() {
  const Membership& membership = coordinator_->fleet.membership;
  const size_t live = membership.Usable().size();
  const Instant now = coordinator_->host.Now();
  const auto is_matched = [&](const auto& one) { return Matches(live, one.second.workers_live); };
  if (std::ranges::all_of(colleagues_, is_matched)) heard_as_many_at_ = now;
  return now - heard_as_many_at_ > kDeadAfter ? live : membership.UsableOrStalling().size();
}

// One that has been evicted must answer before it is evicted again, or two that cannot reach each
// other would trade jobs for ever. One that refuses at once is dead, and needs no budget.
Task<> Presence::Watch(uint64_t incarnation, Colleague& colleague) {
  Host& host = coordinator_->host;
  ExtraWork& extra = coordinator_->fleet.scheduler.extra();
  for (int failures = 0;;) {
    const Instant asked = host.Now();
    failures = co_await SeemsDead(incarnation, colleague) ? failures + 1 : 0;
    const bool refused = host.Now() - asked < kPingTimeout;
    if (failures >= kFailuresOfTheDead && !evicted_.contains(incarnation) &&
        (refused || extra.TrySpendOnTakeover())) {
      co_await Evict(incarnation);
    }
    if (!colleague.nudged && host.Now() - asked < kProbePeriod) {
      co_await WaitAtMost(host, colleague.nudge, kProbePeriod);
    }
  }
}

Task<> Presence::Evict(uint64_t incarnation) {
  coordinator_->host.Log("coordinator_gone", "run {}", IdText(incarnation));
  evicted_.insert(incarnation);
  MetaTransaction eviction{.deletes = {keys::Of(keys::kCoordinators, incarnation)}};
  std::ignore = co_await Try(coordinator_->catalog.meta.Commit(std::move(eviction)));
  board_->Nudge();
}

Task<bool> Presence::SeemsDead(uint64_t incarnation, Colleague& colleague) {
  Host& host = coordinator_->host;
  pb::Probe probe;
  probe.set_look(std::exchange(colleague.nudged, false));
  const std::optional<pb::Peer> peer = PeerOf(incarnation);
  if (!peer) co_return false;
  auto reply =
      co_await Try(coordinator_->fleet.rpc.Ask<pb::ProbeReply>(*peer, probe, kPingTimeout));
  colleague.workers_live = reply.ok() ? reply.value().workers_live() : 0;
  if (!reply.ok()) co_return true;
  colleague.heard = true;
  evicted_.erase(incarnation);
  colleague.clock_offset = (reply.value().unix_seconds() * 1s) - host.Now().time_since_epoch();
  co_return reply.value().incarnation() != incarnation;
}

bool Presence::IsFit(uint64_t incarnation) const {
  const auto found = board_->coordinators().find(incarnation);
  return found != board_->coordinators().end() &&
         std::ranges::all_of(board_->coordinators(), [&found](const auto& other) {
           return Matches(found->second->workers(), other.second->workers());
         });
}

bool Presence::IsReady() const { return IsFit(self()) && coordinator_->host.Now() < lease_ends_; }

bool Presence::IsJanitor() const {
  return !board_->coordinators().empty() && board_->coordinators().begin()->first == self();
}

std::optional<pb::Peer> Presence::PeerOf(uint64_t incarnation) const {
  return board_->PeerOf(incarnation);
}

void Presence::Nudge(uint64_t incarnation) {
  const auto found = colleagues_.find(incarnation);
  if (found == colleagues_.end()) return;
  found->second.nudged = true;
  found->second.nudge.NotifyAll();
}

std::set<int64_t> Presence::Clocks() const {
  Host& host = coordinator_->host;
  std::set<int64_t> clocks = {host.UnixSeconds()};
  for (const auto& [incarnation, colleague] : colleagues_) {
    if (colleague.heard)
      clocks.insert((host.Now().time_since_epoch() + colleague.clock_offset) / 1s);
  }
  const Membership& membership = coordinator_->fleet.membership;
  std::vector<int64_t> of_machines;
  for (const Member* worker : membership.Usable() | std::views::take(membership.MachinesUsable())) {
    of_machines.push_back(worker->heartbeat.unix_seconds() + ((host.Now() - worker->heard) / 1s));
  }
  std::ranges::sort(of_machines);
  if (of_machines.size() < std::min(membership.Machines(), 2U)) clocks.insert(0);
  if (!of_machines.empty()) {
    clocks.insert({of_machines[(of_machines.size() - 1) / 2], of_machines[of_machines.size() / 2]});
  }
  return clocks;
}

int64_t Presence::EarliestTime() const { return *Clocks().begin(); }
int64_t Presence::LatestTime() const { return *Clocks().rbegin(); }

}  // namespace eshuf
