// The healer's third step for what is missing: it makes copies, and lists them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/plan.h"
#include "cluster/coordinator/replicas/copier.h"
#include "runtime/base/task.h"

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

// Gives each blob its number of copies on workers that stay, and unlists no good one. All get a
// first such copy before any gets a second, and a second before any gets more. But what a drain
// waits for is copied and listed before all that is not urgent. `urgency` is that of a copy that is
// not one of the last. `left` begins as the plan's, and shrinks as copies are made. When holders
// change, it returns without a save, and the next call lists the `unlisted` copies while it makes
// more. Throws as PublishHolders does.
Task<Rereplication> Rereplicate(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                                const HealingPlan& plan, Urgency urgency, Rivals rivals,
                                Shortfall& left, UnlistedCopies& unlisted);

}  // namespace eshuf
