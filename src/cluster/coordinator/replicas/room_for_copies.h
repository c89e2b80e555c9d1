// Tells a cluster that is short of disk space from one that is short of machines.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string_view>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/protocol/limits.h"

namespace eshuf {

// Of those that can be written to.
inline uint32_t MachinesWithRoom(const Membership& membership, uint64_t bytes, DiskUse use) {
  std::set<std::string_view> with_room;
  for (const Member* worker : membership.Usable()) {
    if (!worker->disk_fails() && membership.disks().HasRoom(worker->id(), bytes, use))
      with_room.insert(worker->machine());
  }
  return with_room.size();
}

// The racks whose disks can be written, each with whether it has room for a further block.
using RoomByRack = std::map<uint64_t, bool>;

inline RoomByRack RoomInRacks(const Membership& membership) {
  RoomByRack racks;
  for (const Member* worker : membership.Usable()) {
    if (worker->disk_fails()) continue;
    const uint64_t bytes = WorkerMemory{worker->heartbeat.memory_bytes()}.BlockBytes();
    racks[LocationOf(*worker).rack] |=
        membership.disks().HasRoom(worker->id(), bytes, DiskUse::kExposed);
  }
  return racks;
}

// Of copies on different machines. Those in one rack count as one while a rack without any has
// room.
inline size_t CopiesApart(std::span<const Location> holders, const RoomByRack& racks) {
  const size_t apart = CountRacks(holders);
  const auto is_free = [&](const auto& rack) {
    return rack.second && CountInRack(holders, rack.first) == 0;
  };
  return apart < holders.size() && std::ranges::any_of(racks, is_free) ? apart : holders.size();
}

// Whether the machines that are heard would do for that many copies, but for their full disks.
inline bool LacksRoomForCopies(const Membership& membership, uint32_t copies, uint64_t bytes,
                               DiskUse use) {
  return membership.HearsMost() &&
         MachinesWithRoom(membership, bytes, use) < membership.CopiesWritable(copies);
}

}  // namespace eshuf
