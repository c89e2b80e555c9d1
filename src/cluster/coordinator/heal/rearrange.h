// The healer's third step for what is whole: it moves copies, and chooses among surplus ones.
#pragma once

#include <cstdint>
#include <functional>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/balance.h"
#include "cluster/coordinator/heal/see.h"
#include "cluster/coordinator/replicas/copier.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Rearrangement {
  Moves moves = Moves::kNone;
  bool regroups = false;
  bool vacates = false;             // See Balance::WantRoom. Then nothing else moves.
  std::function<bool()> must_stop;  // No more moves then begin.
};

// Lists no more copies than are wanted, spreads over the racks those that share one, and moves some
// as `balance` proposes. Returns how many it has moved. Throws as PublishHolders does.
Task<uint64_t> Rearrange(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                         Balance& balance, Rearrangement wanted);

}  // namespace eshuf
