// How much room each worker's disk has: what heartbeats say is free, less what this coordinator has
// lately asked workers to write. Workers whose folders are on one file system share their room.
//
// The result is a hint, since other coordinators and other programs write too. Whoever is refused
// by a disk calls NoteFull, and goes elsewhere.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/stored.pb.h"

namespace eshuf {

// All but the first two leave the disk's reserve. See room/keeper.h for the room for rebuilds.
enum class DiskUse : uint8_t {
  kWork,     // Runs, segments and documents, of jobs and rebuilds. They may fill the disk.
  kRescue,   // The second copy of what cannot be made again. It yields only to what is lost now.
  kExposed,  // What the room for rebuilds is kept for: a leaving segment, a needed cache's
             // block, or a block that a rack lacks.
  kStore,    // Any other copy.
};

class Disks {
 public:
  struct Disk {
    uint64_t total_bytes = 0;
    uint64_t free_bytes = 0;  // As last heard, with the files that workers keep only for reuse.
    uint64_t reserve_bytes = 0;
  };

  void Hear(const pb::Heartbeat& heartbeat);

  // Call at intervals longer than that of heartbeats. A charge, or a note that a disk is full,
  // counts until the second call after it. By then heartbeats show what has been written.
  void Age();

  // All of these take only workers that have been heard of.
  // If the bytes are a copy of a `blob`, its holders may make the room suffice.
  [[nodiscard]] bool HasRoom(WorkerId worker, uint64_t bytes, DiskUse use,
                             const pb::Blob* blob = nullptr) const;
  void Charge(WorkerId worker, uint64_t bytes);
  void NoteFull(WorkerId worker);

  // Until the next call, a worker takes no more bytes than `limit` says, less all charges since.
  using Limit = std::function<uint64_t(WorkerId, DiskUse, const pb::Blob* blob)>;
  void LimitCopies(Limit limit);

  // What loads must leave free beside the reserve, which the workers see to themselves. It has no
  // value before the first call. These two also take workers that have not been heard of.
  void KeepFromLoads(std::span<const WorkerId> workers, std::span<const uint64_t> bytes);
  [[nodiscard]] std::optional<uint64_t> KeptFromLoads(WorkerId worker) const;

  // What is free, less the charges.
  [[nodiscard]] uint64_t RoomOn(WorkerId worker) const { return AccountOf(worker).Room(); }

  // The same object for workers that share a disk.
  [[nodiscard]] const Disk& Of(WorkerId worker) const { return AccountOf(worker).disk; }

  // The share of the disk that is in use or charged, from 0 to 1.
  [[nodiscard]] double Fullness(WorkerId worker) const;

 private:
  // Bytes that are both charged and shown by a heartbeat must count once. So the room is the least
  // of what recent heartbeats said, each less the charges since.
  struct Account {
    Disk disk;
    uint64_t recycled_bytes = 0;
    uint64_t kept_from_loads = 0;
    int64_t room_by_latest = 0;
    int64_t room_in_this_interval = INT64_MAX;
    int64_t room_in_last_interval = INT64_MAX;

    [[nodiscard]] uint64_t Room() const;
  };

  struct Tenant {
    Account* account = nullptr;
    uint64_t recycled_bytes = 0;
  };

  [[nodiscard]] Account& AccountOf(WorkerId worker) const { return *tenants_.at(worker).account; }

  boost::unordered_map<std::pair<std::string, uint64_t>, Account> accounts_;  // By host and device.
  boost::unordered_flat_map<uint64_t, Tenant> tenants_;
  Limit limit_;
  uint64_t charged_bytes_ = 0;  // Since the limit was set.
  bool keeps_from_loads_ = false;
};

}  // namespace eshuf
