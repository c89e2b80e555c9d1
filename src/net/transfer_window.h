// How many transfers of like size to have under way, and when one of them is overdue.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>

#include "base/signal.h"
#include "base/task.h"
#include "io/host.h"

namespace eshuf {

// A connection that loses its last packets stands still for hundreds of milliseconds, while a new
// one would not. This says when to turn to one.
class Lateness {
 public:
  void Note(Duration took) { usual_ = ((usual_.value_or(took) * 7) + took) / 8; }
  [[nodiscard]] Duration limit() const;

 private:
  std::optional<Duration> usual_;
};

// It grows while transfers take little longer than the quickest did, and shrinks when they take
// more. Beyond that, more would only fill queues until they drop packets.
class TransferWindow {
 public:
  struct Leave {
    void operator()(TransferWindow* window) const {
      --window->inside_;
      window->line_.WakeFirst();
    }
  };
  using Place = std::unique_ptr<TransferWindow, Leave>;

  // A transfer may take twice as long as the quickest, and `queueing` more.
  TransferWindow(size_t size_max, Duration queueing)
      : size_max_(std::max(size_max, kSizeMin)), queueing_(queueing) {}

  // In order of arrival.
  Task<Place> Enter();

  // For a transfer of full size that has succeeded, before it leaves.
  void Note(Duration took);

 private:
  static constexpr size_t kSizeMin = 8;

  size_t size_max_;
  Duration queueing_;
  size_t size_ = kSizeMin;
  size_t inside_ = 0;
  Duration quickest_ = Duration::max();
  TurnLine line_;
};

}  // namespace eshuf
