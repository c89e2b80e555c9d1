// The health of the whole cluster, as one coordinator sees it. It needs no quorum.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/coordinator/api/risks.h"
#include "cluster/coordinator/context/context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class HealthCheck {
 public:
  HealthCheck(CoordinatorContext& coordinator, RiskWatch& risks)
      : coordinator_(&coordinator), risks_(&risks) {}

  // The body of GET /v1/health, with only the teams that the caller may see. Callers within a
  // second or two share one look, unless the workers have changed. The administrator may have just
  // restarted a host, so gets only a look that began after the call.
  Task<nlohmann::json> For(const Principal& caller);

 private:
  CoordinatorContext* coordinator_;
  RiskWatch* risks_;
  Semaphore looking_{1};
  nlohmann::json health_;
  std::vector<GoneSource> gone_;
  Instant began_;
  Instant looked_;
  uint64_t workers_ = 0;  // A hash of the workers when that look began.
};

void AddHealthMetrics(const nlohmann::json& health, Metrics& metrics);

}  // namespace eshuf
