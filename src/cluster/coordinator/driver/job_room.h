// One job's use of the workers' disks. Its planners ask here before they place a task.
//
// Jobs that each hold runs and lack room for their segments would wait for each other for ever.
// So a job that gets nowhere for want of room gives way: it drops all that it has made, and is
// admitted again later. It first waits for as long as it has worked, so those with the least to
// lose go first.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class JobRoom {
 public:
  explicit JobRoom(Fleet fleet) : fleet_(fleet), began_(fleet.host.Now()) {}

  // Ask again at the next review after a refusal: room comes back without a signal.
  [[nodiscard]] bool Has(WorkerId worker, uint64_t bytes);

  // For a task that is given to the worker, and will write that much.
  void Take(WorkerId worker, uint64_t bytes) { fleet_.membership.disks().Charge(worker, bytes); }

  // For a task that failed with kExhausted. Its worker still serves what it holds.
  void NoteFull(WorkerId worker, std::string_view why);

  // The workers that have had no room since the last call.
  std::set<WorkerId> TakeRefusers() { return std::exchange(refusers_, {}); }

  // Whether a task has been refused since the last review.
  [[nodiscard]] bool refusing() const { return refused_ >= reviewed_; }

  // Call regularly with the share of the job that is done, and whether it is idle: it has no task
  // that is on time, and waits for nothing else. Throws kExhausted when it must give way.
  void Review(double fraction, bool idle);

  // Whether the job stands still for want of room.
  [[nodiscard]] bool lacking() const { return starved_ > 0s; }

 private:
  Fleet fleet_;
  Instant began_;
  Instant moved_ = began_;
  Instant reviewed_ = began_;
  std::optional<Instant> refused_;
  std::set<WorkerId> refusers_;
  Duration starved_{};  // Since it last moved.
  double fraction_ = 0;
  std::string cause_ = "no worker that could take its next task has room";
};

}  // namespace eshuf
