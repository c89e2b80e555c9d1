// The workers as one job sees them: what it has given each, and which are late or failing.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/driver/job_room.h"
#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

using TaskKind = pb::TaskId::Kind;

template <typename T>
using ByKind = std::array<T, pb::TaskId::Kind_ARRAYSIZE>;

struct WorkerState {
  ByKind<uint32_t> tasks{};  // Under way.
  std::optional<Instant> answered;
  bool given_runs = false;
  uint64_t unsent_bytes = 0;  // As it last answered. See TaskStatuses.
};

class JobWorkers {
 public:
  JobWorkers(Fleet fleet, JobId job, const Sizing& sizing)
      : fleet_(fleet),
        job_(job),
        began_crowded_(sizing.crowded),
        memory_bytes_(sizing.memory.total_bytes),
        room_(fleet) {}

  WorkerState& operator[](WorkerId worker) { return states_[worker]; }
  [[nodiscard]] const WorkerState* Find(WorkerId worker) const;  // Null if it has had no part yet.
  JobRoom& room() { return room_; }
  [[nodiscard]] const JobRoom& room() const { return room_; }

  // Whether other jobs use the workers too.
  [[nodiscard]] bool crowded() const { return began_crowded_ || fleet_.scheduler.crowded(); }

  // The share of a task's wait for memory that is held against its worker. The wait is other
  // jobs' doing, and counts only so that a line that never moves is noticed.
  static constexpr double kCrowdedWaitShare = 1.0 / 16;
  [[nodiscard]] double WaitShare() const { return crowded() ? kCrowdedWaitShare : 0.5; }

  // What all of the job's waits grow by, because most workers stall or are slow.
  [[nodiscard]] Duration slack() const {
    return std::max(fleet_.slack(), 2 * (usual_stall_ - (2 * kHeartbeatInterval)));
  }
  void set_usual_stall(Duration stall) { usual_stall_ = stall; }

  // Those that the job does without for their broken links.
  [[nodiscard]] const std::set<WorkerId>& cut_off() const { return cut_off_; }
  void set_cut_off(const std::set<WorkerId>& workers) { cut_off_ = workers; }

  [[nodiscard]] bool TookPart(WorkerId worker) const;

  // It answers, though perhaps slowly.
  [[nodiscard]] bool Answers(WorkerId worker) const;

  // It does, and has not just failed.
  [[nodiscard]] bool Reachable(WorkerId worker) const;

  // Its heartbeat is overdue, and so is its answer to the job.
  [[nodiscard]] bool IsSilent(WorkerId worker) const;

  // See stragglers.h.
  [[nodiscard]] bool IsLate(WorkerId worker) const { return late_.contains(worker); }
  [[nodiscard]] Duration LateFor(WorkerId worker) const;

  // Whether a holder can be counted on for its runs. One that drains can, and an unknown one
  // cannot.
  [[nodiscard]] bool SendsItsBlocks(WorkerId holder) const {
    return Reachable(holder) && !IsLate(holder);
  }

  // If not, no worker is late or failing, and none had changed at the last review.
  [[nodiscard]] bool troubled() const { return changed_ || !late_.empty() || !failed_.empty(); }

  // Lower for a better worker. All that are on time rank alike. One that stalls keeps its work, but
  // is the last to get more.
  [[nodiscard]] std::tuple<bool, bool, double> Rank(WorkerId worker) const;
  [[nodiscard]] bool IsOnTime(WorkerId worker) const {
    return Rank(worker) == std::tuple(false, false, 0.0);
  }

  // The workers that may be given tasks, starting from a place of this job's own. Late ones, and
  // smaller ones than the job was planned for, are among them only if there are no others. See also
  // SelectWithinCores.
  const std::vector<const Member*>& Eligible();
  [[nodiscard]] bool IsSelected(WorkerId worker);  // Among those.

  // Whether larger workers are to read the blocks that it holds.
  [[nodiscard]] bool IsOutgrown(WorkerId worker);

  [[nodiscard]] bool AreAllTooSmall();  // Of those that may be given tasks.

  // Whether it is, or would be if its host had more cores.
  [[nodiscard]] bool IsEligible(WorkerId worker);

  // The worker is left alone for a moment.
  void NoteFailure(WorkerId worker, std::string_view why);

  // For a task that the worker has refused, perhaps for want of memory. From now on, it and all
  // that are no larger count as too small. False if there is no larger one to try or to wait for.
  bool TurnToLargerThan(WorkerId worker);

  // Call regularly, with all workers that are late now.
  void Review(const std::set<WorkerId>& late);

  [[nodiscard]] bool needs_review() const { return generation_reviewed_ != generation(); }

 private:
  // Changes whenever a worker's state may have.
  [[nodiscard]] uint64_t generation() const {
    return generation_ + fleet_.membership.usable_generation();
  }

  [[nodiscard]] Duration SinceAnswer(WorkerId worker) const;
  [[nodiscard]] bool IsTooSmall(const Member& worker) const {
    return worker.heartbeat.memory_bytes() < memory_bytes_;
  }

  Fleet fleet_;
  JobId job_;
  bool began_crowded_;
  uint64_t memory_bytes_;  // At first, of the smallest worker when the job was planned.
  JobRoom room_;
  Duration usual_stall_{};
  std::set<WorkerId> cut_off_;
  std::unordered_map<WorkerId, WorkerState> states_;
  std::map<WorkerId, Instant> late_;  // Since when.
  std::map<WorkerId, Instant> failed_;
  std::set<WorkerId> fading_;         // Their heartbeats are missing, but they count as answering.
  std::map<WorkerId, Instant> full_;  // When its disk last had no room for a task.
  uint64_t generation_ = 1;
  uint64_t generation_reviewed_ = 0;
  bool changed_ = true;
  std::vector<const Member*> eligible_;
  std::unordered_set<WorkerId> selected_;
  uint64_t eligible_generation_ = 0;
  bool any_unselected_ = false;
  bool all_small_ = false;
  bool all_late_ = false;
};

}  // namespace eshuf
