// The health of the whole cluster, as one coordinator sees it. It needs no quorum.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/coordinator/source/watch.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class HealthCheck {
 public:
  HealthCheck(CoordinatorContext& coordinator, const Board& board)
      : coordinator_(&coordinator), board_(&board) {}

  // The body of GET /v1/health, with only the teams that the caller may see. Callers within a
  // second or two share one look, unless the workers have changed. The administrator may have just
  // restarted a host, so gets only a look that began after the call.
  Task<nlohmann::json> For(const Principal& caller);

 private:
  CoordinatorContext* coordinator_;
  const Board* board_;
  Semaphore looking_{1};
  LossWatch losses_;
  SourceWatch sources_;
  nlohmann::json health_;
  Instant began_;
  Instant looked_;
  uint64_t workers_ = 0;  // A hash of the workers when that look began.
};

void AddHealthMetrics(const nlohmann::json& health, Metrics& metrics);

}  // namespace eshuf
