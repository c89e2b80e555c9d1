// Teams' present roots, for many who ask again and again. Those who ask together share one answer.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

class RecentRoots {
 public:
  using Fetch = std::function<Task<pb::SignedRoots>(std::string team)>;

  RecentRoots(Host& host, Fetch fetch) : host_(&host), fetch_(std::move(fetch)) {}

  // As they were at some moment after `moment`. Throws as `fetch` does.
  Task<pb::SignedRoots> After(Instant moment, std::string team) {
    Known& known = known_[team];
    const Semaphore::Permit turn = co_await known.turns.Acquire();
    if (known.asked <= moment) {
      const Instant asked = host_->Now();
      known.roots = co_await fetch_(std::move(team));
      known.asked = asked;
    }
    co_return known.roots;
  }

 private:
  struct Known {
    Semaphore turns{1};
    Instant asked = Instant::min();
    pb::SignedRoots roots;
  };

  Host* host_;
  Fetch fetch_;
  std::map<std::string, Known> known_;
};

}  // namespace eshuf
