// What a job that has given way must have before it starts again, besides the room that any job
// needs. Otherwise it would do its work over and over, only to give way at the same point.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/admission.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Resuming {
 public:
  explicit Resuming(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // Call often, with the jobs that this coordinator may have to start.
  void Follow(JobQueue jobs);

  // See Capacity::copies_to_resume.
  [[nodiscard]] std::map<uint64_t, uint32_t> CopiesByJob() const;

 private:
  struct Watch {
    explicit Watch(Host& host) : task(host) {}

    uint32_t copies = 0;
    TaskGroup task;
  };

  Task<> KeepWeighing(pb::JobRecord job, uint32_t& copies);

  CoordinatorContext* coordinator_;
  std::map<std::pair<uint64_t, uint32_t>, Watch> watches_;  // By job, and how often it gave way.
};

}  // namespace eshuf
