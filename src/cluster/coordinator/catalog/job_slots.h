// Enforces the default limit on a team's jobs exactly, without making the team's submissions take
// turns. Each job takes one of the team's slots, which is free again once that job is not active.
// While the team has an active job without a slot, the default must be checked as a set quota is.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr uint64_t kJobSlots = 1000;
inline constexpr std::string_view kSlotKeys = "catalog/slot/";  // TEAM/NUMBER: its last job's id

// Adds the claim of a free slot to the transaction that will create a job. That fails if another
// takes the slot first. Throws kExhausted if none is free.
Task<> ClaimJobSlot(Host& host, MetaStore& meta, std::string team, MetaTransaction& creation);

// Once the job has its id.
void FillJobSlot(uint64_t job, MetaTransaction& creation);

}  // namespace eshuf
