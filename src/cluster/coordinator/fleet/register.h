// Keeps the id, name and machine of every worker in the metadata store. A coordinator that has just
// started hears only the workers that are up and within reach, and would take those for the whole
// cluster: after a power loss it would confirm data with one copy, on the first machine to come
// back. A worker is struck off only when another takes its name.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/coordinator/fleet/roster.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// The machines that a roster counts until the register has been read.
inline constexpr uint32_t kEverSoMany = UINT32_MAX - 1;

// Runs until cancelled.
Task<> KeepRegister(Host& host, MetaStore& meta, Roster& roster);

// What a worker is called, until it is heard again, once a known worker has moved to its name.
std::string FormerName(std::string_view name, uint64_t id);

// The machine that a silent worker counts as, until it is heard again, once `mover` has come from
// the machine `origin`. By default a machine is named by its address, so one that seems to have
// joined it may only have got that address.
std::string MachineAfterMove(const std::string& name, const std::string& machine,
                             const pb::Heartbeat& mover, const std::string& origin);

// Whether `machine` is what MachineAfterMove has made of `was`.
bool IsFormer(std::string_view machine, std::string_view was);

}  // namespace eshuf
