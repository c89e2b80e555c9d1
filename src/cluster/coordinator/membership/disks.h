// How much room each worker's disk has: what heartbeats say is free, less what this coordinator has
// lately asked workers to write. Workers whose folders are on one file system share their room.
//
// The result is a hint, since other coordinators and other programs write too. Whoever is refused
// by a disk calls NoteFull, and goes elsewhere.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_map.hpp>
#include <cstdint>
#include <string>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"

namespace eshuf {

enum class DiskUse : uint8_t {
  kWork,   // Runs, segments and documents, of jobs and rebuilds. They may fill the disk.
  kStore,  // Further copies of what is stored. They leave DiskReserveBytes to work.
};

class Disks {
 public:
  struct Disk {
    uint64_t total_bytes = 0;
    // As last heard, with the files that workers keep only for reuse, and without the share that is
    // kept for rebuilds.
    uint64_t free_bytes = 0;
    uint64_t reserve_bytes = 0;
    uint64_t lacking_bytes = 0;  // The part of that share that is in use.
    uint64_t kept_bytes = 0;     // The part of that share that is free.
  };

  void Hear(const pb::Heartbeat& heartbeat);

  // Call at intervals longer than that of heartbeats. A charge, or a note that a disk is full,
  // counts until the second call after it. By then heartbeats show what has been written.
  void Age();

  // All of these take only workers that have been heard of.
  [[nodiscard]] bool HasRoom(WorkerId worker, uint64_t bytes, DiskUse use) const;
  void Charge(WorkerId worker, uint64_t bytes);
  void NoteFull(WorkerId worker);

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
};

}  // namespace eshuf
