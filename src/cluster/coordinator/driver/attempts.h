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
#include "cluster/coordinator/driver/bulletin.h"
#include "cluster/coordinator/driver/conversation.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

class Attempts {
 public:
  // `news` is notified whenever an attempt ends, or has got a wave.
  Attempts(Fleet fleet, Crew& crew, const pb::ExchangeJob& job, Signal& news);

  // `details` is a serialized RunTask with what the kind needs beside the id.
  void Start(AttemptId id, std::string details = "", Scheduler::Seat seat = {});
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

  // Every call tells the worker. Only one that has an order task is sent the lists.
  Bulletin& bulletin() { return setting_.bulletin; }

  // Has the order tasks that may wait for the bulletin's new list called at once.
  void AnnounceList();

 private:
  struct Entry {
    Attempt attempt;
    Scheduler::Seat seat;
  };

  void NoteStatus(Attempt& attempt, pb::TaskStatus& status);
  void NoteWaves(Attempt& attempt);
  void NoteEnd(const Attempt& attempt);
  Attempt Remove(AttemptId id);

  Fleet fleet_;
  Crew* crew_;
  JobId job_id_;
  uint32_t waves_;
  Signal* news_;
  Conversation::Setting setting_;
  ByKind<size_t> counts_{};
  ByKind<std::vector<bool>> given_out_;  // By slot, and by cell.
  std::deque<AttemptId> ended_;
  std::optional<std::vector<const Attempt*>>
      orders_;  // They are walked far more often than changed.
  std::map<AttemptId, Entry> entries_;
  std::unordered_map<WorkerId, Conversation> conversations_;
};

}  // namespace eshuf
