// Everything a process gets from outside except its disk and metadata store: time, chance,
// threads, the network and a log. The same code runs on RealHost and in the simulator.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"
#include "runtime/base/times.h"
#include "runtime/io/network.h"
#include "runtime/io/no_wait.h"

namespace eshuf {

using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Threads beyond the cores, so that neither slow disk calls nor long computations hold up frames.
inline constexpr unsigned kSpareThreads = 8;

class OffloadGate;

// Only the thread that runs the host's tasks may call it.
class Host : public RunQueue {
 public:
  virtual ~Host() = default;

  // Never goes back. All timeouts use it.
  virtual Instant Now() = 0;

  // Seconds since 1970 by this machine's clock, which may be wrong and may jump.
  virtual int64_t UnixSeconds() = 0;

  // Always waits, even for no time.
  virtual Task<> Sleep(Duration duration) = 0;

  // Unpredictable on a real host. It never has a part in the order of records.
  virtual uint64_t Random() = 0;

  // Runs blocking or heavy work on another thread, and throws what it throws. Cancelling holds up
  // the process until work that has begun is over, so `work` may use the caller's locals. A server
  // must not cancel work that uses a disk: see OffloadGate. Its stack has 256 KiB.
  Task<> Offload(std::function<void()> work) {
    const uint32_t gate = traits().gate;
    return gate == 0 ? RunOnThread(std::move(work)) : OffloadThrough(gate, std::move(work));
  }

  // How many offloaded computations can usefully run at once.
  virtual unsigned cores() = 0;

  // The share of the machine's processor time that has lately gone unused, from 0 to 1.
  virtual double IdleShare() { return 0; }

  virtual Network& network() = 0;

  // `event` is a fixed snake_case name to search for.
  virtual void WriteLog(std::string_view event, std::string_view detail) = 0;

  template <typename... Args>
  void Log(std::string_view event, fmt::format_string<Args...> detail, Args&&... args) {
    WriteLog(event, fmt::format(detail, std::forward<Args>(args)...));
  }

 private:
  friend OffloadGate;

  virtual Task<> RunOnThread(std::function<void()> work) = 0;
  Task<> OffloadThrough(uint32_t id, std::function<void()> work);

  std::unordered_map<uint32_t, OffloadGate*> gates_;
  uint32_t last_gate_ = 0;
};

namespace host_internal {

template <typename T>
Task<> Keep(Task<T> task, std::optional<Result<T>>& outcome) {
  outcome.emplace(co_await Try(std::move(task)));
}

// Runs a task beside a sleep, until either ends. It costs less than a Race, which matters because
// nearly every wait has a limit.
template <typename T>
class Limited {
 public:
  Limited(Task<T> task, Task<> sleep) : task_(std::move(task)), sleep_(std::move(sleep)) {}

  [[nodiscard]] bool await_ready() const { return false; }

  // Whichever ends first resumes the caller, which must then destroy this before it next waits.
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    sleep_.await_suspend(caller).resume();
    return task_.await_suspend(caller);
  }

  // The task, if it ended in time.
  Task<T>* await_resume() { return task_.done() ? &task_ : nullptr; }

 private:
  Task<T> task_;
  Task<> sleep_;
};

inline Task<> NextNotice(Signal& signal) { co_await signal.Wait(); }

}  // namespace host_internal

// Runs `task`, but cancels it and throws kUnavailable after `limit`. `what` names it in the error.
template <typename T>
Task<T> Within(Host& host, Duration limit, std::string_view what, Task<T> task) {
  host_internal::Limited<T> limited(std::move(task), host.Sleep(limit));
  if (Task<T>* const ended = co_await limited) co_return ended->await_resume();
  throw Error(ErrorKind::kUnavailable, "{}: no answer in {:.1f} s", what, Seconds(limit));
}

// To be awaited at once. Runs `work`, which copies or checks about `bytes`: on another core if
// there is one and that is worth two switches of thread, and otherwise right here. If it then meets
// a file operation that would wait, it begins again on another thread, so it must bear repeating.
class [[nodiscard]] MoveBytes {
 public:
  template <typename Work>
  MoveBytes(Host& host, size_t bytes, Work work) {
    if (Offloads(host, bytes) || !TryWithoutWaiting(work)) {
      offloaded_.emplace(host.Offload(std::move(work)));
    }
  }

  static bool Offloads(Host& host, size_t bytes) {
    return bytes >= kOffloadBytesMin && host.cores() > 1;
  }

  [[nodiscard]] bool await_ready() const { return !offloaded_; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    CHECK(offloaded_.has_value());
    return offloaded_->await_suspend(caller);
  }

  void await_resume() {
    if (offloaded_) offloaded_->await_resume();
  }

 private:
  static constexpr size_t kOffloadBytesMin = 65536;

  std::optional<Task<>> offloaded_;
};

// Returns when `wait` does, which must not throw, or after `limit`.
inline Task<> WaitAtMost(Host& host, Task<> wait, Duration limit) {
  host_internal::Limited<void> limited(std::move(wait), host.Sleep(limit));
  co_await limited;
}

// Returns at the signal's next notice, or after `limit`.
inline Task<> WaitAtMost(Host& host, Signal& signal, Duration limit) {
  return WaitAtMost(host, host_internal::NextNotice(signal), limit);
}

}  // namespace eshuf
