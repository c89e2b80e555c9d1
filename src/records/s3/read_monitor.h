// Lets a server follow blocking reads of input, and end them.
#pragma once

#include <functional>
#include <utility>

#include "runtime/io/host.h"

namespace eshuf {

// While it exists, this thread calls `listener` before each read, and again and again while it
// waits for a store. The argument says how long a store has held it up, if one has. What the
// listener throws ends the read.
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

}  // namespace eshuf
