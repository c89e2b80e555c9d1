// Lets a server follow blocking reads of input, and writes that take long, and end them.
#pragma once

#include <functional>
#include <utility>

#include "runtime/io/host.h"

namespace eshuf {

// While it exists, this thread calls `listener` before each read, and again and again while it
// waits for a store. The argument says how long a store has held it up, if one has. What the
// listener throws ends the call.
class ReadMonitor {
 public:
  using Listener = std::function<void(Duration held_up)>;

  explicit ReadMonitor(Listener listener)
      : listener_(std::move(listener)), outer_(std::exchange(Current(), this)) {}
  ReadMonitor(const ReadMonitor&) = delete;
  ReadMonitor& operator=(const ReadMonitor&) = delete;
  ~ReadMonitor() { Current() = outer_; }

  static bool IsListening() { return Current() != nullptr; }
  static void Tell(Duration held_up = {}) {
    if (IsListening()) Current()->listener_(held_up);
  }

 private:
  static const ReadMonitor*& Current() {
    thread_local const ReadMonitor* current = nullptr;
    return current;
  }

  Listener listener_;
  const ReadMonitor* outer_;
};

// As Host::Offload, under a monitor with that listener, if there is one.
inline Task<> OffloadMonitored(Host& host, ReadMonitor::Listener listener,
                               std::function<void()> step) {
  if (!listener) return host.Offload(std::move(step));
  return host.Offload([listener = std::move(listener), step = std::move(step)] {
    const ReadMonitor monitor(listener);
    step();
  });
}

}  // namespace eshuf
