// Threads for calls that may never return. Starting a thread costs many times as much as reading a
// small file, so a thread whose call has returned is kept for a moment, for the next call.
#pragma once

#include <functional>
#include <memory>

#include "runtime/base/times.h"

namespace eshuf {

// One call, which runs on another thread. Destroying this leaves the call behind.
class ThreadedCall {
 public:
  // `work` must own all that it uses. Throws if no thread can be started.
  explicit ThreadedCall(std::function<void()> work);

  // Whether the call has returned, and let go of what it owns.
  [[nodiscard]] bool EndsWithin(Duration time) const;

  // For a call that has ended.
  void ThrowIfFailed() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace eshuf
