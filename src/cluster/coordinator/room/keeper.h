// One coordinator's account of the room for rebuilds. Admission, loads, copies, drains and `health`
// all go by it.
//
// The healer's pb::RoomAccount says where the epochs lie. Each job that it does not cover counts
// with its RoomClaim, from the job's start until both the account and the workers' heartbeats show
// what it has written. So without a healer the claims only add up, and no room is given out twice.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/room/account.h"
#include "cluster/coordinator/room/headroom.h"
#include "cluster/coordinator/room/survivors.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Returns once every live worker has told what its disk had free after the call.
Task<> UntilDisksAreHeard(Host& host, const Membership& membership);

class RoomKeeper {
 public:
  // Epochs get `copies`.
  RoomKeeper(Host& host, Catalog& catalog, Membership& membership, uint32_t copies);

  // Follows the catalog and the workers, until cancelled.
  Task<> Run();

  // Works all figures out anew, and tells the membership's Disks what to keep free.
  void Review();

  // The same if a worker has ceased to answer since the last review. It is cheap otherwise.
  void ReviewIfWorkersFellSilent();

  // For the healer, whose own account counts before it is stored. Adds the workers' room to it.
  // See CopyLimits for `stalled_bytes`.
  void Adopt(pb::RoomAccount& account, uint64_t stalled_bytes);

  // Until the catalog has been read, no job may start.
  [[nodiscard]] bool is_known() const { return is_known_; }

  // Of a job's record, whole or in brief. One that is new here is taken to use only caches.
  [[nodiscard]] RoomClaim ClaimOf(const pb::JobRecord& job) const;

  // Spares a new job the wait until the catalog has been read.
  void NoteUsesNoCache(const pb::JobRecord& job) { cache_bytes_[job.id()] = 0; }

  // Call it for every job that is seen running, or is about to.
  void NoteRunning(const pb::JobRecord& job);

  // For a job that waits for room. The catalog is read again soon.
  void Hurry() { is_awaited_ = true; }

  // Whether the catalog has been read since the board had this revision of its admissions. If not,
  // it soon will be.
  bool HasSeenAdmissions(int64_t revision);

  [[nodiscard]] const Headroom& headroom() const { return headroom_; }
  [[nodiscard]] const RoomClaim& owed() const { return owed_; }  // By the healer's account.
  [[nodiscard]] RoomClaim Passing() const;  // Of the jobs that it does not cover.

  [[nodiscard]] CountedDomains counted() const { return counted_; }

  // On the workers that answer, with their reserves.
  [[nodiscard]] uint64_t free_bytes() const { return free_bytes_; }

  // What is wrong if a promised loss would leave too little room, in words. Otherwise empty.
  [[nodiscard]] std::string Lack() const;

 private:
  struct Uncovered {
    RoomClaim claim;
    uint64_t noted_in = 0;  // The reading that was the latest to begin.
  };

  Task<> FollowCatalog();
  Task<> FollowWorkers();
  Task<> ReadCatalog();
  Task<bool> ReadAccount();
  void PromiseMore();
  [[nodiscard]] bool IsTight() const;
  [[nodiscard]] uint64_t LimitOfCopies(WorkerId to, DiskUse use, const pb::Blob* blob) const;

  Host* host_;
  Catalog* catalog_;
  Membership* membership_;
  uint32_t losses_;

  pb::RoomAccount stored_;  // As last read.
  int64_t stored_revision_ = 0;
  ExposedData data_;
  uint64_t unplaced_cache_bytes_ = 0;
  uint64_t stalled_bytes_ = 0;
  RoomClaim owed_;
  CountedDomains counted_;
  std::map<uint64_t, Uncovered> uncovered_;   // By job. So is the next.
  std::map<uint64_t, uint64_t> cache_bytes_;  // Of the active jobs at the last reading.
  size_t jobs_read_ = 0;
  uint64_t readings_ = 0;
  int64_t admissions_wanted_ = 0;
  int64_t admissions_seen_ = 0;
  bool is_awaited_ = false;
  bool is_known_ = false;
  bool is_settled_ = false;

  Survivors for_new_data_;
  std::vector<WorkerId> answering_;
  Headroom headroom_;
  CopyLimits copy_limits_;
  uint64_t free_bytes_ = 0;
  uint64_t lacking_bytes_ = 0;
};

}  // namespace eshuf
