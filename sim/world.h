// One run's time, and its record of what happened. Time stands still while any task can run, and
// then jumps to the next alarm.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/io/host.h"
#include "sim/dice.h"
#include "sim/hardware.h"

namespace eshuf::sim {

using Counts = std::map<std::string, uint64_t, std::less<>>;

struct Outcome {
  std::string violation;  // The first broken promise, or empty.
  uint64_t trace = 0;     // A hash of every event and its time.
  Counts counts;
  std::map<std::string, Instant, std::less<>> first_logged;  // By event.
};

// What a piece of offloaded work has asked of its machine. It does not end before that is done.
struct Offloaded {
  const int* disk_hangs = nullptr;  // Of the disk that it used, if any.
  Instant disk_done;
  uint64_t disk_bytes = 0;
  std::vector<std::pair<Device*, uint64_t>> calls_to_serve;  // By a fair disk, with their bytes.
};

class World {
 public:
  // With `verbose`, the log goes to standard output.
  World(uint64_t seed, bool verbose) : verbose(verbose), dice_(seed) {}

  [[nodiscard]] Instant now() const { return now_; }
  Task<> SleepUntil(Instant due);
  Dice& dice() { return dice_; }

  // The queue's tasks run whenever `holds` is 0. Both must outlive the call of Run.
  void Schedule(RunQueue& queue, const int& holds) { queues_.emplace_back(&queue, &holds); }

  // Runs until Stop or Fail is called.
  void Run();
  int RunAsProgram();  // Prints any violation, and returns the exit status.
  void Stop() { stopped_ = true; }

  template <typename... Args>
  void Fail(fmt::format_string<Args...> violation, Args&&... args) {
    if (!stopped_) outcome_.violation = fmt::format(violation, std::forward<Args>(args)...);
    Stop();
  }

  // Counts the event, too.
  void Log(std::string_view who, std::string_view event, std::string_view detail);
  void Count(std::string_view what, uint64_t amount = 1);
  void Trace(uint64_t value);

  [[nodiscard]] const Outcome& outcome() const { return outcome_; }

  // The queue whose task is running.
  [[nodiscard]] const RunQueue* running() const { return running_; }

  bool verbose;
  bool time_was_in_doubt = false;  // Too many clocks have been wrong at once to be outvoted.
  Offloaded* offloaded = nullptr;  // Set while offloaded work runs.
  std::function<void(std::string_view event)> on_logged;
  std::function<void(const RunQueue*)> on_turn;  // Before a queue runs, and with null after.
  std::function<void()> on_offload;              // Whenever `offloaded` has changed.

 private:
  using AlarmHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Alarm : AlarmHook {
    bool operator<(const Alarm& other) const { return due < other.due; }

    Instant due;
    Signal ring;
  };

  // False if no task was ready.
  bool RunReadyTasks();

  Dice dice_;
  bool stopped_ = false;
  Instant now_;
  const RunQueue* running_ = nullptr;
  uint64_t steps_at_this_instant_ = 0;
  boost::intrusive::multiset<Alarm, boost::intrusive::constant_time_size<false>> alarms_;
  std::vector<std::pair<RunQueue*, const int*>> queues_;
  Outcome outcome_;
};

}  // namespace eshuf::sim
