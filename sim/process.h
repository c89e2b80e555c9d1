// A simulated process: the Host that the real code runs on, and the handles by which faults hold
// it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "runtime/io/host.h"
#include "sim/fake_network.h"
#include "sim/world.h"

namespace eshuf::sim {

struct ComputeSpeeds {
  Duration offload = 1ms;  // What offloaded work takes at most, but for a rare stall.
  unsigned cores = 2;
  double idle_share = 0;  // With time to spare, a process compresses what it sends.
};

class Process final : public Host {
 public:
  Process(Switchboard& board, std::string name, ComputeSpeeds speeds);

  Instant Now() override { return world_->now() + uptime_at_start_; }
  int64_t UnixSeconds() override;
  Task<> Sleep(Duration duration) override;
  uint64_t Random() override { return world_->dice().Next(); }
  unsigned cores() override { return speeds_.cores; }
  double IdleShare() override { return speeds_.idle_share; }
  FakeNetwork& network() override { return network_; }
  void WriteLog(std::string_view event, std::string_view detail) override;

  // If the task throws, the run fails.
  void Start(Task<> task) { tasks_.Spawn(Supervise(std::move(task))); }

  // Must not be called by the process's own tasks.
  void Kill() { tasks_.Cancel(); }

  [[nodiscard]] const std::string& name() const { return network_.name(); }

  int pauses = 0;    // No task runs unless this is 0.
  int slowness = 1;  // Multiplies the time of offloaded work.
  int64_t clock_skew_seconds = 0;

 private:
  Task<> RunOnThread(std::function<void()> work) override;
  Task<> Use(Device& device, uint64_t bytes, uint64_t slice_bytes);
  Task<> Supervise(Task<> task);

  World* world_;
  ComputeSpeeds speeds_;
  Duration uptime_at_start_;
  FakeNetwork network_;
  Semaphore threads_{speeds_.cores + kSpareThreads};
  TaskGroup tasks_{*this};
};

}  // namespace eshuf::sim
