// Which waiting jobs start. The scheduler shares the workers fairly between the jobs that run, so
// this only bounds the work in flight, reserves disk space, and decides who is next.
//
// Small and large jobs wait in separate lines. Each line is in order of `turn`, which counts bytes:
// a job's turn is its size added to the later of the turn now being served and its team's last one
// (self-clocked fair queueing). So teams get equal shares of bytes, a small job passes a large one
// of another team, and since the turn being served keeps rising, every job's turn comes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/room/account.h"
#include "cluster/coordinator/room/headroom.h"
#include "runtime/base/priority.h"

namespace eshuf {

// The room for rebuilds, as the RoomKeeper has it. By default there is enough.
struct RebuildRoom {
  bool is_known = true;
  Headroom headroom;
  RoomClaim owed;
  RoomClaim passing;  // With all running jobs.
  std::function<RoomClaim(const pb::JobRecord&)> claim_of = [](const pb::JobRecord&) {
    return RoomClaim();
  };
  uint64_t rivals = 0;  // Other coordinators, which start small jobs without asking.
};

// Of the usable workers. A disk that several share counts once.
struct Capacity {
  uint64_t workers = 0;
  uint64_t work_bytes = 0;           // Those workers' memory for tasks.
  uint64_t disk_total_bytes = 0;     // Of the others too, which may come back.
  uint64_t disk_free_bytes = 0;      // Without the disks' reserve.
  uint64_t disk_promised_bytes = 0;  // Of that, to jobs of other lines.
  RebuildRoom rebuilds;

  // The largest output whose copies fit on different machines, for one copy, for two, and so on.
  // There are no more copies than machines, so the last entry stands for any greater number.
  std::vector<uint64_t> output_bytes_max;

  // The largest document that finds room for all its copies. It may use the disks' reserve.
  uint64_t document_bytes_max = UINT64_MAX;

  // Of jobs that gave way: the copies that their commits would need, or 0 while they must rest.
  std::map<uint64_t, uint32_t> copies_to_resume;

  bool is_all_known = true;  // Every worker that is not drained has been heard of.
  bool is_whole = true;      // Every worker takes data, or is drained and stopped.
};

Capacity MeasureCapacity(const Membership& membership, uint32_t document_copies);

// Whether a job of this size waits in the line of large jobs.
bool IsLarge(const Capacity& capacity, uint64_t bytes);

// The disk space that a job takes at its peak: its copies, and the runs that they are made from.
uint64_t PeakDiskBytes(const pb::JobRecord& job, uint32_t copies);

// The disk space that a job's datasets take. It cannot be freed while the job needs them.
uint64_t InputDiskBytes(std::span<const StoredDataset> inputs, uint32_t copies);

// The queued and running jobs of one line. One that gave way is queued again, with its old turn.
using JobQueue = std::span<const pb::JobRecord* const>;

uint64_t NextTurn(JobQueue queue, const pb::JobRecord& job);

inline uint32_t TimesOutOfRoom(const pb::JobRecord& job) {
  return job.gave_way() - job.input_waits();
}

struct Verdict {
  enum Kind : uint8_t {
    kStart,
    kNoWorkers,
    kBusy,
    kRoomUnknown,
    kNoDisk,
    kNoDiskForRebuilds,
    kNoDiskApart,
    kNoDiskForDocument,
    kNoDiskForCommit,
    kResting
  };

  const pb::JobRecord* job;
  Kind kind;
  size_t ahead;  // Jobs that run, or wait with an earlier turn.

  // The room would not do if each rival started as much as this line at the same moment.
  bool is_contested = false;
};

// Returns a verdict for each queued job, in order of turn.
std::vector<Verdict> Judge(JobQueue queue, const Capacity& capacity);

// A small job goes first in every queue, unless it is one of a long queue of its team's among
// `all`.
Priority PriorityOf(const pb::JobRecord& job, JobQueue all);

// What the job waits for, for people.
std::string Explain(const Verdict& verdict, const Capacity& capacity);

}  // namespace eshuf
