// The loop of a coordinator's periodic work.
#pragma once

#include <algorithm>
#include <functional>
#include <string_view>

#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Runs `chore` again and again, at least `period` apart, and further if it is slow, so that a large
// catalog does not keep the store busy. Failures are logged under `event`.
inline Task<> Repeat(Host& host, std::string_view event, Duration period,
                     std::function<Task<>()> chore) {
  for (;;) {
    const Instant began = host.Now();
    const Result<> done = co_await Try(chore());
    if (!done.ok()) host.Log(event, "{}", done.error().what());
    const Duration rest =
        done.ok() ? std::min<Duration>(4 * (host.Now() - began), 2 * kUpkeepPeriod) : 0s;
    co_await host.Sleep(std::max(period, rest));
  }
}

}  // namespace eshuf
