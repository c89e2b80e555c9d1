// Decides whose order task runs next on each worker, among all the jobs of one coordinator.
//
// A task waits here, and not on a worker, until a task slot is free. So it goes to whichever worker
// is free first, no worker is given more than it can do, and waiting behind other jobs never looks
// like slowness. Teams get equal bytes, and a team's older job goes first. Each Priority has task
// slots of its own, and the workers rank those.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/scheduling/extra_work.h"
#include "cluster/coordinator/scheduling/wave_line.h"
#include "runtime/base/priority.h"
#include "runtime/base/task.h"

namespace eshuf {

class Scheduler {
 public:
  // A job's standing request for task slots. It is withdrawn when it is destroyed.
  struct Bid : UnlinkingHook {
    std::string team;
    Priority priority = Priority::kBatch;
    uint32_t tasks_at_once = 1;  // How many of the job's tasks fill a worker.
    uint64_t task_bytes = 0;
    size_t tasks_waiting = 0;
    size_t workers = 0;  // How many workers the job will have.

    // Starts a task on the worker, with a TaskSlot, unless the job will not have that worker.
    std::function<bool(const Member&)> offer;
  };

  // A part of a worker, which is free again when this is destroyed.
  struct Vacate {
    void operator()(Scheduler* scheduler) const;

    WorkerId worker;
    Priority priority;
    uint32_t weight;
  };
  using TaskSlot = std::unique_ptr<Scheduler, Vacate>;

  Scheduler(Host& host, const Membership& membership)
      : membership_(&membership), extra_(host, membership) {}

  void Add(Bid& bid) { bids_.push_back(bid); }

  // Also if the worker is full.
  TaskSlot Take(const Bid& bid, WorkerId worker);

  // Offers the task slots that have become free, and those of `workers`, to all bids.
  void Fill(std::span<const Member* const> workers = {});

  // Lower for a worker that has less to do.
  [[nodiscard]] uint32_t LoadOf(WorkerId worker, Priority priority) const;

  // Whether other jobs are bidding too.
  [[nodiscard]] bool crowded() const { return !bids_.empty() && &bids_.front() != &bids_.back(); }

  ExtraWork& extra() { return extra_; }
  WaveLine& wave_line() { return wave_line_; }

 private:
  std::vector<Bid*> Waiting(Priority priority);
  bool OfferOne(const Member& worker, std::vector<Bid*>& bids, bool ahead);

  const Membership* membership_;
  ExtraWork extra_;
  WaveLine wave_line_;
  UnlinkingList<Bid> bids_;  // Oldest first.
  std::unordered_map<WorkerId, std::array<uint32_t, kPriorities.size()>> loads_;
  std::set<WorkerId> freed_;
  std::map<std::string, uint64_t> bytes_ahead_;  // By team: how much more it has had than the last.
};

}  // namespace eshuf
