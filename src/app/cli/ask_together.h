// Requests for each of the things that one command names.
#pragma once

#include <cstddef>
#include <functional>

#include "runtime/base/task_group.h"
#include "runtime/io/host.h"

namespace eshuf {

// A few at a time, but none waits long for another: a removal or a drain takes effect at once, but
// its answer may wait for seconds for a worker that has just fallen silent.
inline Task<> AskTogether(Host& host, size_t count, std::function<Task<>(size_t)> ask) {
  constexpr size_t kRequestsAtOnce = 16;
  TaskGroup asking(host);
  for (size_t index = 0; index < count; ++index) {
    const Instant latest = host.Now() + kFastPoll;
    while (asking.running() >= kRequestsAtOnce && host.Now() < latest) co_await host.Sleep(1ms);
    asking.Spawn(ask(index));
  }
  co_await asking.Join();
}

}  // namespace eshuf
