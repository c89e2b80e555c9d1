// The healer's third step, but for deleting: it makes copies, and changes which ones are listed.
// Both functions throw as PublishHolders does.
#pragma once

#include <cstdint>

#include "cluster/coordinator/core/context.h"
#include "cluster/coordinator/fleet/copier.h"
#include "cluster/coordinator/heal/balance.h"
#include "cluster/coordinator/heal/plan.h"
#include "runtime/base/task.h"

namespace eshuf {

// Gives each blob its number of copies on workers that stay, and unlists no good one. `left` begins
// as the plan's, and shrinks as copies are made. Returns whether a document was changed.
Task<bool> Mend(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                const HealingPlan& plan, Urgency urgency, Shortfall& left);

// Lists no more copies than are wanted, and moves some as `balance` proposes. Returns how many it
// has moved.
Task<uint64_t> Rearrange(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                         Balance& balance, Moves moves);

}  // namespace eshuf
