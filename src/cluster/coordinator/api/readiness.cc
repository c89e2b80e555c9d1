#include "cluster/coordinator/api/readiness.h"

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// A worker that has just died is taken for dead within a look, and the asker outwaits a look.
constexpr Duration kLookTimeout = kDeadAfter + (3 * kHeartbeatInterval);

}  // namespace

ReadinessService::ReadinessService(CoordinatorContext& coordinator, RiskWatch& risks)
    : coordinator_(&coordinator), risks_(&risks), looks_(coordinator.host, kPauseBeforeRetry) {
  coordinator.server.Handle(*this, &ReadinessService::Answer);
}

// The worker must be live before the look begins, so that the look counts it, and still after.
Task<pb::Readiness> ReadinessService::Answer(const pb::AskReadiness& question) {
  pb::Readiness answer;
  answer.set_problem(ProblemOfWorker(question));
  if (!answer.problem().empty()) co_return answer;
  const std::string risk = co_await looks_.Get(true, [this] { return FirstRisk(); });
  answer.set_problem(risk.empty() ? ProblemOfWorker(question) : risk);
  co_return answer;
}

std::string ReadinessService::ProblemOfWorker(const pb::AskReadiness& question) const {
  const Member* const worker = coordinator_->fleet.membership.Find(WorkerId(question.worker()));
  if (worker == nullptr || !worker->live ||
      worker->heartbeat.incarnation() != question.incarnation()) {
    throw Error(ErrorKind::kUnavailable, "the coordinator does not hear this worker");
  }
  if (worker->drains()) return "this worker is draining";
  return worker->disk_fails() ? "this worker's disk fails" : "";
}

Task<std::string> ReadinessService::FirstRisk() {
  const RiskOutlook outlook = co_await Within(coordinator_->host, kLookTimeout, "the check",
                                              risks_->Look(RiskWatch::Purpose::kRollout));
  co_return outlook.risks.empty() ? "" : outlook.risks.front().brief;
}

}  // namespace eshuf
