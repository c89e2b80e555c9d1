#include "cluster/coordinator/replicas/overdue.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/placement/topology.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

Task<> Keep(Task<pb::HeldBlobs> listing, pb::HeldBlobs& held) { held = co_await listing; }

// The fixed sets of holders heal a loss over about half as many links. A cluster with more machines
// than this for each loss has links to spare while it keeps to the sets.
constexpr size_t kMachinesForEachRecentLoss = 8 * kSetsForEachMachine;

// For how long each machine that has lately been lost, or is `listed` and lost, has been silent.
std::map<WorkerId, Duration> RecentLosses(const Membership& membership,
                                          const std::vector<WorkerId>& listed) {
  std::map<WorkerId, Duration> silences;
  const auto note = [&](WorkerId id) {
    const Member* const member = membership.Find(id);
    if (member != nullptr && MayAnswer(*member)) return;
    if (!membership.IsInMaintenance(id)) silences[id] = membership.Silence(id);
  };
  std::ranges::for_each(listed, note);
  for (const auto& [id, member] : membership.members()) {
    if (!member.gave_notice && HasJustFallenSilent(membership, member)) note(id);
    if (member.live && member.overdue && member.duty == Duty::kServes) {
      silences[id] = member.silent_ticks * kReviewInterval;
    }
  }
  return silences;
}

bool AreOneAfterAnother(const std::map<WorkerId, Duration>& silences) {
  if (silences.empty()) return false;
  const auto [least, most] = std::ranges::minmax(std::views::values(silences));
  return most - least > kDeadAfter;
}

}  // namespace

Duration SilenceAgainstGraces(const Membership& membership, WorkerId worker) {
  return membership.Silence(worker) - membership.slack();
}

bool HasJustFallenSilent(const Membership& membership, const Member& worker) {
  return !worker.live && !worker.stalls && worker.duty == Duty::kServes &&
         membership.Silence(worker.id()) < kRestartMax;
}

bool IsProbablyGone(const Membership& membership, const Member& worker) {
  if (!worker.overdue) return false;
  const auto is_going = [&](const Member& one) {
    return one.duty == Duty::kLeaves || HasJustFallenSilent(membership, one);
  };
  return worker.drains() || std::ranges::any_of(std::views::values(membership.members()), is_going);
}

bool IsExpectedToAnswer(const Membership& membership, const Member& worker) {
  return MayAnswer(worker) && !IsProbablyGone(membership, worker);
}

bool LossesPileUp(const Membership& membership, const std::vector<WorkerId>& listed) {
  return AreOneAfterAnother(RecentLosses(membership, listed));
}

bool LossesNeedAllLinks(const Membership& membership, const std::vector<WorkerId>& listed) {
  const std::map<WorkerId, Duration> losses = RecentLosses(membership, listed);
  return AreOneAfterAnother(losses) &&
         kMachinesForEachRecentLoss * losses.size() >= membership.Usable().size();
}

Task<> ThrowOnceProbablyGone(Fleet fleet, const Member& worker) {
  while (!IsProbablyGone(fleet.membership, worker)) co_await fleet.host.Sleep(kReviewInterval);
  throw Error(ErrorKind::kUnavailable, "the heartbeat of {} is overdue", worker.name());
}

Task<pb::HeldBlobs> ListBlobsUnlessGone(Fleet fleet, const Member& worker, pb::ListBlobs request,
                                        Duration timeout) {
  pb::HeldBlobs held;
  co_await Race(fleet.host, Keep(ListBlobsOn(fleet, worker, std::move(request), timeout), held),
                ThrowOnceProbablyGone(fleet, worker));
  co_return held;
}

}  // namespace eshuf
