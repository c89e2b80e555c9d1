// The tasks that a driver has under way on workers.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/driver/attempt.h"
#include "cluster/coordinator/driver/job_update.h"
#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/coordinator/driver/long_poll.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

class Attempts {
 public:
  // `news` is notified whenever an attempt ends, or has got a wave.
  Attempts(Fleet fleet, JobWorkers& job_workers, const pb::ExchangeJob& job, Signal& news);

  // `details` is a serialized RunTask with what the kind needs beside the id.
  void Start(AttemptId id, std::string details = "", Scheduler::TaskSlot task_slot = {});
  void Cancel(AttemptId id);

  // Has an order task give up its places from `end` on. It may deliver them all the same. One
  // that keeps none is not told.
  void Narrow(AttemptId id, uint32_t end);

  // One that has ended, and so is no longer under way.
  std::optional<Attempt> TakeEnded();

  // In the order of their ids.
  std::vector<const Attempt*> UnderWay();

  // The order tasks among those. It lasts until one starts or ends.
  std::span<const Attempt* const> Orders();

  // Those of this kind whose ranges begin within `range`.
  [[nodiscard]] std::vector<AttemptId> Within(TaskKind kind, TaskRange range) const;

  [[nodiscard]] bool Has(AttemptId id) const { return entries_.contains(id); }
  [[nodiscard]] const Attempt& Get(AttemptId id) const { return entries_.at(id).attempt; }
  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] size_t Count(TaskKind kind) const { return counts_.at(kind); }

  [[nodiscard]] uint64_t orders_begun() const { return orders_begun_; }

  // Every call tells the worker. Only one that has an order task is sent the lists.
  JobUpdate& job_update() { return setting_.job_update; }

  // Has the order tasks that may wait for the job update's new list called at once.
  void AnnounceList();

 private:
  struct Entry {
    Attempt attempt;
    Scheduler::TaskSlot task_slot;
  };

  void NoteStatus(Attempt& attempt, pb::TaskStatus& status);
  void NoteWaves(Attempt& attempt);
  void NoteEnd(const Attempt& attempt);
  Attempt Remove(AttemptId id);

  Fleet fleet_;
  JobWorkers* job_workers_;
  JobId job_id_;
  uint32_t waves_;
  Signal* news_;
  LongPoll::Setting setting_;
  ByKind<size_t> counts_{};
  uint64_t orders_begun_ = 0;
  ByKind<std::vector<bool>> given_out_;  // By slot, and by cell.
  std::deque<AttemptId> ended_;
  std::optional<std::vector<const Attempt*>>
      orders_;  // They are walked far more often than changed.
  std::map<AttemptId, Entry> entries_;
  std::unordered_map<WorkerId, LongPoll> long_polls_;
};

}  // namespace eshuf
