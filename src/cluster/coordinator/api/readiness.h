// Judges a worker's /readyz: whether it takes data, and the cluster can lose the next machine.
#pragma once

#include <string>

#include "cluster/coordinator/api/risks.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/readiness.pb.h"
#include "cluster/reader/fresh_answers.h"
#include "runtime/base/task.h"

namespace eshuf {

// It answers the workers for as long as it exists.
class ReadinessService {
 public:
  ReadinessService(CoordinatorContext& coordinator, RiskWatch& risks);

 private:
  Task<pb::Readiness> Answer(const pb::AskReadiness& question);
  [[nodiscard]] std::string ProblemOfWorker(const pb::AskReadiness& question) const;
  Task<std::string> FirstRisk();

  CoordinatorContext* coordinator_;
  RiskWatch* risks_;
  FreshAnswers<bool, std::string> looks_;  // All workers that ask meanwhile share one look.
};

}  // namespace eshuf
