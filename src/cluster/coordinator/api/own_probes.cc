#include "cluster/coordinator/api/own_probes.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

namespace eshuf {

OwnProbes::OwnProbes(CoordinatorContext& coordinator, const Presence& presence)
    : coordinator_(&coordinator), presence_(&presence), surveying_(coordinator.host) {
  coordinator.router.Add("GET", "/healthz", Access::kOpen, *this, &OwnProbes::Health);
  coordinator.router.Add("GET", "/readyz", Access::kOpen, *this, &OwnProbes::Readiness);
}

Task<HttpResponse> OwnProbes::Health(const ApiCall& /*call*/) {
  co_return JsonResponse({{"coordinator", coordinator_->options.name}});
}

// With `for_restore`, it passes whenever the administrator can work.
Task<HttpResponse> OwnProbes::Readiness(const ApiCall& call) {
  co_await coordinator_->catalog.Ping();
  if (!presence_->IsReady()) {
    throw Error(ErrorKind::kUnavailable,
                "this coordinator is starting, or cut off from the workers");
  }
  if (call.QueryNumber("for_restore", 0) == 0) {
    co_await coordinator_->gatekeeper.RequireMetadata();
    co_await RequireNoRestore(coordinator_->catalog.meta);
    co_await coordinator_->gatekeeper.Generation();  // Throws while no token is taken.
    co_await RequireRoomInEtcd();
  }
  co_return co_await Health(call);
}

// A silent member delays a survey by seconds, and every trainer asks before its first call. So only
// the one that begins a survey waits for it, and only briefly.
Task<> OwnProbes::RequireRoomInEtcd() {
  if (coordinator_->host.Now() >= next_survey_) {
    next_survey_ = Instant::max();
    surveying_.Spawn(SurveyEtcd());
    co_await WaitAtMost(coordinator_->host, surveyed_, 2 * kFastPoll);
  }
  if (etcd_is_full_)
    throw Error(ErrorKind::kUnavailable, "etcd is out of space, and refuses writes");
}

Task<> OwnProbes::SurveyEtcd() {
  const std::vector<MetaMember> members = co_await coordinator_->catalog.meta.Members();
  etcd_is_full_ = std::ranges::any_of(members, &MetaMember::full);
  next_survey_ = coordinator_->host.Now() + kSlowPoll;
  surveyed_.NotifyAll();
}

}  // namespace eshuf
