#include "runtime/net/connection_limiter.h"

#include <algorithm>

namespace eshuf {
namespace {

// One this young is spared: its request may well be on the way.
constexpr Duration kEvictionAgeMin = kPingTimeout;

constexpr size_t kKeptFromHttpMax = 3000;

size_t KeptFromHttp(const Network& network) {
  return std::min(network.descriptors_max() / 2, kKeptFromHttpMax);
}

}  // namespace

size_t HttpSlotsMax(const Network& network) {
  return network.descriptors_max() - KeptFromHttp(network);
}

size_t OpenRequestsMax(const Network& network) {
  return HttpSlotsMax(network) - std::min(kSpareConnectionSlots, HttpSlotsMax(network) / 2);
}

size_t HandshakeSlotsMax(const Network& network) { return KeptFromHttp(network) / 2; }

void ConnectionLimiter::Leave::operator()(ConnectionLimiter* limiter) const {
  ++limiter->free_;
  limiter->left_.NotifyAll();
}

Task<ConnectionLimiter::Slot> ConnectionLimiter::Enter() {
  while (free_ == 0) {
    if (!idle_.empty() && host_->Now() - idle_.front().since >= kEvictionAgeMin) {
      idle_.front().evicted.NotifyAll();
    }
    co_await WaitAtMost(*host_, left_, kFastPoll);
  }
  --free_;
  co_return Slot(this);
}

Task<> ConnectionLimiter::UntilEvicted() {
  Idle idle;
  idle.since = host_->Now();
  idle_.push_back(idle);
  co_await idle.evicted.Wait();
}

}  // namespace eshuf
