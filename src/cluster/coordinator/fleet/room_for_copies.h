// Tells a cluster that is short of disk space from one that is short of machines.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>

#include "cluster/coordinator/fleet/roster.h"
#include "cluster/protocol/limits.h"

namespace eshuf {

// Of those that can be written to.
inline uint32_t MachinesWithRoom(const Roster& roster, uint64_t bytes, DiskUse use) {
  std::set<std::string_view> with_room;
  for (const Member* worker : roster.Usable()) {
    if (!worker->disk_fails() && roster.disks().HasRoom(worker->id(), bytes, use))
      with_room.insert(worker->machine());
  }
  return with_room.size();
}

// Those that take a further copy of a block just now.
inline size_t RacksWithRoom(const Roster& roster) {
  std::set<std::string_view> with_room;
  for (const Member* worker : roster.Usable()) {
    const uint64_t bytes = WorkerMemory{worker->heartbeat.memory_bytes()}.BlockBytes();
    if (!worker->disk_fails() && roster.disks().HasRoom(worker->id(), bytes, DiskUse::kStore))
      with_room.insert(worker->rack());
  }
  return with_room.size();
}

// Whether the machines that are heard would do for that many copies, but for their full disks.
inline bool LacksRoomForCopies(const Roster& roster, uint32_t copies, uint64_t bytes, DiskUse use) {
  return roster.HearsMost() && MachinesWithRoom(roster, bytes, use) < roster.CopiesWritable(copies);
}

}  // namespace eshuf
