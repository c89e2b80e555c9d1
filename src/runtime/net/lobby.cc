#include "runtime/net/lobby.h"

#include <algorithm>

namespace eshuf {
namespace {

// One this young is spared: its request may well be on the way.
constexpr Duration kEvictionAgeMin = 1s;
constexpr Duration kEvictionPause = 100ms;

constexpr size_t kKeptFromHttpMax = 3000;

size_t KeptFromHttp(const Network& network) {
  return std::min(network.descriptors_max() / 2, kKeptFromHttpMax);
}

}  // namespace

size_t HttpSeatsMax(const Network& network) {
  return network.descriptors_max() - KeptFromHttp(network);
}

size_t OpenRequestsMax(const Network& network) {
  return HttpSeatsMax(network) - std::min(kSeatsToSpare, HttpSeatsMax(network) / 2);
}

size_t HandshakeSeatsMax(const Network& network) { return KeptFromHttp(network) / 2; }

void Lobby::Leave::operator()(Lobby* lobby) const {
  ++lobby->free_;
  lobby->left_.NotifyAll();
}

Task<Lobby::Seat> Lobby::Enter() {
  while (free_ == 0) {
    if (!idle_.empty() && host_->Now() - idle_.front().since >= kEvictionAgeMin) {
      idle_.front().evicted.NotifyAll();
    }
    co_await WaitAtMost(*host_, left_, kEvictionPause);
  }
  --free_;
  co_return Seat(this);
}

Task<> Lobby::UntilEvicted() {
  Idle idle;
  idle.since = host_->Now();
  idle_.push_back(idle);
  co_await idle.evicted.Wait();
}

}  // namespace eshuf
