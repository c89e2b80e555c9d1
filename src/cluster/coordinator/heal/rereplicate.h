// The healer's third step for what is missing: it makes copies, and lists them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/plan.h"
#include "cluster/coordinator/heal/repair_queue.h"
#include "cluster/coordinator/replicas/copier.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

// What other holdings need, which may be more urgent.
struct Rivals {
  std::function<bool()> holders_have_changed;  // Since this holding was seen.
  std::function<bool(Urgency)> wait_before;  // Whether one waits for a look, and goes before that.
};

// The copies that earlier plans have made, and have left for the next one to list.
struct UnlistedCopies {
  std::set<WorkerId> workers;
  int plans = 0;
};

struct Rereplication {
  bool changed = false;            // A document has.
  bool only_listed = false;        // The copies that it lists now were made by others.
  std::optional<Urgency> put_off;  // Of the next copy, if it made way before it had tried all.
};

// The queues that go on copying between two looks at their holdings. See RepairQueue::Stand.
class StandingQueues {
 public:
  StandingQueues(Host& host, std::function<bool(Holding, Urgency)> must_make_way)
      : must_make_way_(std::move(must_make_way)), tasks_(host) {}

  // Each queue keeps its survey in memory, so this does nothing if those would be too large.
  void Add(Holding holding, std::shared_ptr<RepairQueue> queue);
  void Retire(Holding holding);

 private:
  Task<> Run(Holding holding, std::shared_ptr<RepairQueue> queue);

  std::function<bool(Holding, Urgency)> must_make_way_;
  std::map<Holding, RepairQueue*> queues_;
  uint64_t blobs_ = 0;
  TaskGroup tasks_;
};

// One look at a holding, once it has its plan.
struct Repair {
  CoordinatorContext& coordinator;
  Copier& copier;
  StandingQueues& standing;
  std::shared_ptr<const Sight> sight;
  const HealingPlan& plan;
  Urgency urgency;  // Of a copy that is not one of the last.
  Rivals rivals;
  Shortfall& left;  // It begins as the plan's, and shrinks as copies are made.
  UnlistedCopies& unlisted;
  std::shared_ptr<CopySpeeds> speeds;
};

// Gives each blob its number of copies on workers that stay, and unlists no good one. A source
// sends a first such copy before any second, and a second before any more. But what a drain waits
// for is copied and listed before all that is not urgent. When holders change, it returns without
// a save, and the next call lists the `unlisted` copies while it makes more. Until then the queue
// stands. Throws as PublishHolders does.
Task<Rereplication> Rereplicate(const Repair& repair);

}  // namespace eshuf
