#include "cluster/coordinator/replicas/overdue.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

Task<> Keep(Task<pb::HeldBlobs> listing, pb::HeldBlobs& held) { held = co_await listing; }

}  // namespace

bool HasJustFallenSilent(const Roster& roster, const Member& worker) {
  return !worker.live && !worker.stalls && worker.duty == Duty::kServes &&
         roster.Silence(worker.id()) < kRestartMax;
}

bool IsProbablyGone(const Roster& roster, const Member& worker) {
  if (!worker.overdue) return false;
  const auto is_going = [&](const Member& one) {
    return one.duty == Duty::kLeaves || HasJustFallenSilent(roster, one);
  };
  return worker.drains() || std::ranges::any_of(std::views::values(roster.members()), is_going);
}

bool LossesPileUp(const Roster& roster, const std::vector<WorkerId>& listed) {
  std::set<Duration> silences;
  const auto note = [&](WorkerId id) {
    const Member* const member = roster.Find(id);
    if (member != nullptr && MayAnswer(*member)) return;
    if (!roster.IsInMaintenance(id)) silences.insert(roster.Silence(id));
  };
  std::ranges::for_each(listed, note);
  for (const auto& [id, member] : roster.members()) {
    if (!member.gave_notice && HasJustFallenSilent(roster, member)) note(id);
  }
  return !silences.empty() && *silences.rbegin() - *silences.begin() > kDeadAfter;
}

Task<> ThrowOnceProbablyGone(Fleet fleet, const Member& worker) {
  while (!IsProbablyGone(fleet.roster, worker)) co_await fleet.host.Sleep(kReviewInterval);
  throw Error(ErrorKind::kUnavailable, "the heartbeat of {} is overdue", worker.name());
}

Task<pb::HeldBlobs> ListBlobsUnlessGone(Fleet fleet, const Member& worker, pb::ListBlobs request,
                                        Duration patience) {
  pb::HeldBlobs held;
  co_await Race(fleet.host, Keep(ListBlobsOn(fleet, worker, std::move(request), patience), held),
                ThrowOnceProbablyGone(fleet, worker));
  co_return held;
}

}  // namespace eshuf
