// A coordinator's /healthz and /readyz.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/presence.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class OwnProbes {
 public:
  OwnProbes(CoordinatorContext& coordinator, const Presence& presence);

 private:
  Task<HttpResponse> Health(const ApiCall& call);
  Task<HttpResponse> Readiness(const ApiCall& call);
  Task<> RequireRoomInEtcd();
  Task<> SurveyEtcd();

  CoordinatorContext* coordinator_;
  const Presence* presence_;
  bool etcd_is_full_ = false;
  Instant next_survey_ = Instant::min();
  Signal surveyed_;
  TaskGroup surveying_;
};

}  // namespace eshuf
