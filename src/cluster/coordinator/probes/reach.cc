#include "cluster/coordinator/probes/reach.h"

#include <cstdint>
#include <map>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// The worker is missed only kDeadAfter later, so one lost call is not enough.
constexpr Duration kUnreachableAfter = 2 * kDeadAfter;

// The request is about no job, and needs neither the worker's disk nor its memory.
Task<> Call(Fleet fleet, const Member& worker) {
  Membership& membership = fleet.membership;
  const uint64_t incarnation = worker.heartbeat.incarnation();
  const auto is_in_doubt = [&] {
    return worker.doubted && worker.heartbeat.incarnation() == incarnation;
  };
  const pb::KeepJob nothing;
  for (const Instant began = fleet.host.Now(); is_in_doubt();) {
    const auto answer = co_await Try(fleet.rpc.Ask(worker.peer(), nothing, kUnreachableAfter));
    const bool reached = !answer.Is(ErrorKind::kUnavailable);
    if (is_in_doubt() && (reached || fleet.host.Now() - began >= kUnreachableAfter)) {
      membership.NoteReached(worker.id(), reached);
    }
    if (reached) co_return;
    fleet.rpc.CloseIdle(worker.peer());
    co_await fleet.host.Sleep(kPauseBeforeRetry);
  }
}

}  // namespace

Task<> KeepCallingDoubtedWorkers(Fleet fleet) {
  std::map<WorkerId, TaskGroup> calls;
  for (;; co_await fleet.host.Sleep(kHeartbeatInterval)) {
    std::erase_if(calls, [&](const auto& call) {
      return call.second.running() == 0 || !fleet.membership.Find(call.first)->doubted;
    });
    for (const auto& [id, member] : fleet.membership.members()) {
      if (!member.doubted) continue;
      const auto [call, is_new] = calls.try_emplace(id, fleet.host);
      if (is_new) call->second.Spawn(Call(fleet, member));
    }
  }
}

}  // namespace eshuf
