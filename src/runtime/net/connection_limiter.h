// Limits a server's connections, so that those which nobody vouches for never take the process's
// last descriptors. At the limit, a new connection takes the slot of the longest idle one.
#pragma once

#include <cstddef>
#include <memory>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// How a process divides its descriptors. What these leave is for files and the cluster's own calls.
size_t HttpSlotsMax(const Network& network);
size_t HandshakeSlotsMax(const Network& network);

// How many requests may stay open. The slots beyond them let every team's request be heard.
inline constexpr size_t kSpareConnectionSlots = 64;
size_t OpenRequestsMax(const Network& network);

class ConnectionLimiter {
 public:
  struct Leave {
    void operator()(ConnectionLimiter* limiter) const;
  };
  using Slot = std::unique_ptr<ConnectionLimiter, Leave>;

  ConnectionLimiter(Host& host, size_t slots) : host_(&host), slots_(slots), free_(slots) {}

  Task<Slot> Enter();

  // The holder of a slot counts as idle while it awaits this, and must leave if this returns.
  Task<> UntilEvicted();

  // Whoever has been served should then leave, since a newcomer may wait a second for an eviction.
  [[nodiscard]] bool crowded() const { return free_ < slots_ / 8; }

 private:
  struct Idle : UnlinkingHook {
    Instant since;
    Signal evicted;
  };

  Host* host_;
  size_t slots_;
  size_t free_;
  UnlinkingList<Idle> idle_;  // Oldest first.
  Signal left_;
};

}  // namespace eshuf
