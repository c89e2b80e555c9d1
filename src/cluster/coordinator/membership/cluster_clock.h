// The time by which tokens, signed addresses and passes expire. The workers' machines vote on it,
// so that one wrong clock, this coordinator's included, neither extends nor ends any access.
// Between votes it runs on the monotonic clock.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "runtime/io/host.h"

namespace eshuf {

class ClusterClock {
 public:
  explicit ClusterClock(Host& host) : host_(&host), started_(host.Now()) {}

  // `heard` has, for each live machine, its Unix time less our Now(). The cluster has `machines`.
  void Vote(std::vector<Duration> heard, uint32_t machines);

  // No value until enough machines have been heard.
  [[nodiscard]] std::optional<int64_t> IfKnown() const;

  // As IfKnown, but throws kUnavailable while there is no value.
  [[nodiscard]] int64_t UnixSeconds() const;

 private:
  // Before the first real vote the coordinator's clock counts, unless two machines have disagreed.
  enum class Footing : uint8_t { kOwnClock, kDisputed, kVoted };

  [[nodiscard]] std::optional<Duration> Verdict(std::vector<Duration> heard,
                                                uint32_t machines) const;

  Host* host_;
  Instant started_;
  Footing footing_ = Footing::kOwnClock;
  std::deque<Duration> verdicts_;  // The latest few.
};

}  // namespace eshuf
