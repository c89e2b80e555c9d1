// Work on all blocks of a dataset, which can take many seconds.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>

#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// The event loop itself sees to so many at a time.
inline constexpr size_t kBlobsInAStep = 2048;

// Gives `work` the numbers below `count` as ranges, in order. Unless they are few it runs on other
// threads, in short steps, since to cancel a step holds up the event loop until that has ended.
inline Task<> OffloadInSteps(Host& host, size_t count,
                             std::function<void(size_t begin, size_t end)> work) {
  constexpr size_t kItemsInAStep = 32'768;
  constexpr size_t kWorkForEachItem = 512;  // In bytes that take as long to copy.
  for (size_t begin = 0; begin < count; begin += kItemsInAStep) {
    const size_t end = std::min(begin + kItemsInAStep, count);
    co_await MoveBytes(host, (end - begin) * kWorkForEachItem, [&] { work(begin, end); });
  }
}

// For work that makes or frees a message for each of so many segments or shards. A thousand are not
// worth another thread.
inline Task<> OffloadIfMany(Host& host, size_t messages, std::function<void()> work) {
  constexpr size_t kBytesForEachMessage = 64;
  co_await MoveBytes(host, messages * kBytesForEachMessage, work);
}

}  // namespace eshuf
