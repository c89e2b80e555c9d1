#include "cluster/coordinator/membership/cluster_clock.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr size_t kMachinesToOutvoteOne = 3;

// Clocks that nobody sets drift this far apart, and still agree.
constexpr FixedDuration kDriftMax = 60s;

// Heartbeats carry whole seconds, and take a while.
constexpr int64_t kPrecisionSeconds = 2;

// A heartbeat that was held up makes its clock seem slow, so the highest of a few verdicts counts.
constexpr size_t kVerdictsKept = 4;

bool Agree(Duration one, Duration other) { return std::chrono::abs(one - other) <= kDriftMax; }

bool IsDecisive(const std::vector<Duration>& heard) {
  return heard.size() >= kMachinesToOutvoteOne || (heard.size() == 2 && Agree(heard[0], heard[1]));
}

}  // namespace

void ClusterClock::Vote(std::vector<Duration> heard, uint32_t machines) {
  if (IsDecisive(heard)) {
    footing_ = Footing::kVoted;
  } else if (heard.size() == 2 && machines >= kMachinesToOutvoteOne &&
             footing_ != Footing::kVoted) {
    footing_ = Footing::kDisputed;
    verdicts_.clear();
  }
  const std::optional<Duration> verdict = Verdict(std::move(heard), machines);
  if (!verdict) return;
  verdicts_.push_back(*verdict);
  if (verdicts_.size() > kVerdictsKept) verdicts_.pop_front();
}

// Our own clock may be that of one of the machines, so it only breaks ties.
std::optional<Duration> ClusterClock::Verdict(std::vector<Duration> heard,
                                              uint32_t machines) const {
  const Duration own = (host_->UnixSeconds() * 1s) - host_->Now().time_since_epoch();
  if (IsDecisive(heard)) {
    if (heard.size() % 2 == 0) heard.push_back(own);
    std::ranges::sort(heard);
    return heard[heard.size() / 2];
  }
  const bool is_seconded = heard.size() == 1 && Agree(heard[0], own);
  const bool stands = machines < kMachinesToOutvoteOne
                          ? is_seconded || verdicts_.empty()
                          : is_seconded && verdicts_.empty() && footing_ != Footing::kDisputed &&
                                host_->Now() >= started_ + (2 * kHeartbeatInterval);
  return stands ? std::optional(own) : std::nullopt;
}

std::optional<int64_t> ClusterClock::IfKnown() const {
  if (verdicts_.empty()) return std::nullopt;
  const int64_t voted = (host_->Now().time_since_epoch() + std::ranges::max(verdicts_)) / 1s;
  const int64_t own = host_->UnixSeconds();
  return std::abs(own - voted) <= kPrecisionSeconds ? own : voted;
}

int64_t ClusterClock::UnixSeconds() const {
  if (const std::optional<int64_t> now = IfKnown()) return *now;
  throw Error(ErrorKind::kUnavailable,
              "this coordinator has not yet heard machines that agree on the time, so it cannot "
              "tell what has expired. Start more machines, or set their clocks");
}

}  // namespace eshuf
