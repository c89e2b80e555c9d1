#include "cluster/worker/coordinator_link.h"

#include <algorithm>
#include <string>
#include <utility>

#include "cluster/protocol/limits.h"

namespace eshuf {

CoordinatorLink::CoordinatorLink(RpcClient& rpc, const std::vector<std::string>& addresses)
    : rpc_(&rpc),
      favourite_(rpc.host().Random() % addresses.size()),
      heard_at_(addresses.size(), rpc.host().Now()),
      clock_offsets_(addresses.size(), Duration::max()) {
  for (const std::string& address : addresses) peers_.emplace_back().set_address(address);
}

// It is compared with the others, so none is silent when all are slow, or this worker is.
Task<> CoordinatorLink::ThrowOnceSilent(size_t index) {
  while (std::ranges::max(heard_at_) - heard_at_[index] < 3 * kHeartbeatInterval) {
    co_await rpc_->host().Sleep(kHeartbeatInterval / 2);
  }
  throw Error(ErrorKind::kUnavailable, "{}: it answers no heartbeats", peers_[index].address());
}

// One host that has gone to another cluster must not end the workers of this one.
void CoordinatorLink::NoteForeign(size_t index, const Error& refusal) {
  refusing_.insert(index);
  if (refusing_.size() == peers_.size()) throw Error(refusal);
  if (favourite_ == index) favourite_ = (index + 1) % peers_.size();
}

void CoordinatorLink::NoteAccepted(size_t index, const pb::HeartbeatReply& reply) {
  Host& host = rpc_->host();
  on_cluster_(reply.cluster());
  refusing_.erase(index);
  heard_at_[index] = host.Now();
  score_.RaiseTo(reply.score(), host.Now());
  if (reply.has_disk_bytes_kept()) disk_bytes_kept_ = reply.disk_bytes_kept();
  knows_disk_bytes_kept_ |= reply.has_disk_bytes_kept();
  if (reply.make_way()) make_way_until_ = host.Now() + (2 * kHeartbeatInterval);
  if (const int64_t time = reply.unix_seconds(); time != 0) {
    clock_offsets_[index] = (time * 1s) - host.Now().time_since_epoch();
  }
}

Task<> CoordinatorLink::SendHeartbeats(std::function<pb::Heartbeat()> describe) {
  co_await ForEach(rpc_->host(), peers_.size(), peers_.size(), [&](size_t index) {
    return AtPriority(rpc_->host(), Priority::kInteractive, SendHeartbeatsTo(index, describe));
  });
}

Task<> CoordinatorLink::SendHeartbeatsTo(size_t index,
                                         const std::function<pb::Heartbeat()>& describe) {
  Host& host = rpc_->host();
  for (std::string failing;;) {
    pb::Heartbeat heartbeat = describe();
    heartbeat.set_score(score_.At(host.Now()));
    heartbeat.set_is_duplicate(is_duplicate_);
    Result<pb::HeartbeatReply> reply =
        co_await Try(rpc_->Ask<pb::HeartbeatReply>(peers_[index], heartbeat, 3 * kPingTimeout));
    if (reply.Is(ErrorKind::kConflict)) NoteForeign(index, reply.error());
    if (reply.ok() && !reply.value().refusal().empty()) {
      is_duplicate_ |= reply.value().is_duplicate();
      if (refusing_.insert(index).second) host.Log("worker_refused", "{}", reply.value().refusal());
    } else if (reply.ok()) {
      NoteAccepted(index, reply.value());
    } else if (failing != reply.error().what()) {
      host.Log("coordinator_unreachable", "{}: {}", peers_[index].address(), reply.error().what());
    }
    failing = reply.ok() ? "" : reply.error().what();
    co_await host.Sleep(reply.ok() ? kHeartbeatInterval : kHeartbeatInterval / 2);
  }
}

Task<> CoordinatorLink::UntilDiskBytesKeptAreKnown() {
  Host& host = rpc_->host();
  const Instant latest = host.Now() + (3 * kHeartbeatInterval);
  while (!knows_disk_bytes_kept_) {
    if (host.Now() >= latest) {
      throw Error(ErrorKind::kUnavailable,
                  "the worker has restarted, and no coordinator has told it what room to keep");
    }
    co_await host.Sleep(kHeartbeatInterval / 10);
  }
}

int64_t CoordinatorLink::UnixSeconds() const {
  // By the slowest clock, no coordinator's pass expires early.
  const Duration offset = std::ranges::min(clock_offsets_);
  if (offset == Duration::max()) return rpc_->host().UnixSeconds();
  return (rpc_->host().Now().time_since_epoch() + offset) / 1s;
}

}  // namespace eshuf
