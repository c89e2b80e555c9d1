// The tasks that a driver has under way on workers.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/bulletin.h"
#include "cluster/coordinator/driver/crew.h"
#include "cluster/coordinator/fleet/fleet.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

// Several workers may attempt the same task at once.
struct AttemptId {
  TaskKind kind;
  TaskRange range;
  WorkerId worker;

  [[nodiscard]] SlotRange slots() const {
    CHECK(kind == pb::TaskId::PARTITION);
    return {.begin = range.begin, .end = range.end};
  }
  [[nodiscard]] CellRange cells() const {
    CHECK(kind == pb::TaskId::ORDER);
    return {.begin = range.begin, .end = range.end};
  }

  auto operator<=>(const AttemptId&) const = default;
};

inline AttemptId PartitionOn(WorkerId worker, SlotRange slots) {
  return {.kind = pb::TaskId::PARTITION, .range = AsTaskRange(slots), .worker = worker};
}
inline AttemptId OrderOn(WorkerId worker, CellRange cells) {
  return {.kind = pb::TaskId::ORDER, .range = AsTaskRange(cells), .worker = worker};
}

struct Attempt : AttemptId {
  pb::TaskStatus status;       // The latest.
  Instant heard;               // When that came.
  uint32_t waves_lacked = 0;   // By an order task that is pulling them.
  Instant gained;              // When it last got further.
  bool follows_waves = false;  // It lacks some, and has not been stuck for long.
  Instant begun;
  std::optional<Instant> started;  // Its turn on the worker came then.
  Instant moved;  // When it was last seen to get further, or to wait for no source.
  std::optional<Error> failure;
  bool extra = false;        // Some of its range has been given out before.
  bool unreachable = false;  // Whether the failure is the call's and not the task's.
};

class Attempts {
 public:
  // `news` is notified whenever an attempt ends, or has got a wave.
  Attempts(Fleet fleet, Crew& crew, const pb::ExchangeJob& job, Signal& news);

  // `details` is a serialized RunTask with what the kind needs beside the job and the id.
  void Start(AttemptId id, std::string details = "", Scheduler::Seat seat = {});
  void Cancel(AttemptId id);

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
  Bulletin& bulletin() { return bulletin_; }

  // Has the order tasks that may wait for the bulletin's new list called at once.
  void AnnounceList();

  // Rises whenever the waves that order tasks lack may have changed.
  [[nodiscard]] uint64_t wave_news() const { return wave_news_; }

 private:
  struct Entry {
    Attempt attempt;
    std::unique_ptr<TaskGroup> calls;
    Scheduler::Seat seat;
  };

  // How the calls about one attempt stand.
  struct CallState {
    bool known = false;  // Whether the worker has the task.
    int failures = 0;    // In a row.
    Instant asked;
  };

  [[nodiscard]] Duration PatienceFor(size_t request_bytes) const;
  [[nodiscard]] bool AwaitsWaves(const Attempt& attempt) const;
  void NoteWaves(Attempt& attempt);
  Task<> Follow(Attempt& attempt, std::string details);
  Task<> AskUntilEnded(Attempt& attempt, const std::string& details, CallState& calls);
  Task<> Send(Channel& channel, WorkerState& worker, pb::RunTask& request,
              std::string_view details);
  Task<> SendLists(WorkerId worker);
  Attempt Remove(AttemptId id);

  Fleet fleet_;
  Crew* crew_;
  JobId job_id_;
  TaskTraits traits_;  // The job's, since another job's driver may be the one that calls Start.
  Signal* news_;
  Bulletin bulletin_;
  Signal wave_listed_;
  uint64_t wave_news_ = 0;
  bool in_waves_;
  ByKind<size_t> counts_{};
  ByKind<std::vector<bool>> given_out_;  // By slot, and by cell.
  std::deque<AttemptId> ended_;
  std::optional<std::vector<const Attempt*>>
      orders_;  // They are walked far more often than changed.
  std::map<AttemptId, Entry> entries_;
  TaskGroup notices_{fleet_.host};
};

}  // namespace eshuf
