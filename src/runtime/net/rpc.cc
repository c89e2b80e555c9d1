#include "runtime/net/rpc.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>

#include "runtime/io/address.h"
#include "runtime/io/stream_io.h"
#include "runtime/net/handshake.h"

namespace eshuf {
namespace {

constexpr Duration kServerTimeout = 2 * kTransferTimeout;
constexpr Duration kRefusalLogPause = 2 * kUpkeepPeriod;

bool IsRemote(std::string_view own_address, std::string_view address) {
  return !address.starts_with("127.") && HostOf(address) != HostOf(own_address);
}

// Only the cluster's own processes choose theirs.
Priority PriorityOf(const Channel& channel, const pb::Claims& claims) {
  if (claims.scope() == pb::Claims::CLUSTER) return channel.peeked_priority();
  return claims.scope() == pb::Claims::READ ? Priority::kInteractive : Priority::kBatch;
}

}  // namespace

void RpcClient::Call::Finish() {
  RpcClient& client = *client_;
  const bool is_spare = client.idle_.contains(peer_);
  if (pass_changes_ == client.pass_changes_ && client.idle_.size() < client.idle_max_ &&
      (!is_spare || client.spares_ < client.spare_max_)) {
    client.idle_.emplace(std::move(peer_), std::move(channel_));
    client.spares_ += is_spare ? 1 : 0;
  } else {
    ++client.closed_;
  }
  channel_.reset();
}

Task<RpcClient::Call> RpcClient::Open(pb::Peer peer, Duration timeout) {
  Call::PeerKey key(peer.id(), peer.address());
  for (auto idle = idle_.find(key); idle != idle_.end(); idle = idle_.find(key)) {
    std::unique_ptr<Channel> channel = std::move(idle_.extract(idle).mapped());
    spares_ -= idle_.contains(key) ? 1 : 0;
    if (!channel->Quiet()) continue;
    channel->set_timeout(timeout);
    channel->set_priority(host_->priority());
    co_return Call(*this, std::move(key), std::move(channel));
  }

  auto channel = std::make_unique<Channel>(
      *host_,
      co_await Within(*host_, timeout == kForever ? kDefaultTimeout : timeout, peer.address(),
                      host_->network().Connect(peer.address())),
      timeout);
  connections_.Add(closed_ > connections_.extra);
  channel->set_priority(host_->priority());
  const bool remote = IsRemote(address_, peer.address());
  if (remote) channel->set_packer(&packer_);
  Call call(*this, std::move(key), std::move(channel));
  co_await Introduce(*host_, call.channel(), peer, pass_, remote);
  co_return call;
}

void RpcClient::set_pass(pb::Pass pass) {
  pass_ = std::move(pass);
  ++pass_changes_;
  idle_.clear();
  spares_ = 0;
}

void RpcClient::CloseIdle(const pb::Peer& peer) {
  spares_ -= std::max<size_t>(idle_.erase({peer.id(), peer.address()}), 1) - 1;
}

void Caller::Require(pb::Claims::Scope scope, uint64_t owner) const {
  if (claims.scope() == pb::Claims::CLUSTER) return;
  if (claims.scope() != scope || claims.owner() != owner) {
    throw Error(ErrorKind::kDenied, "this pass does not allow that");
  }
}

RpcServer::RpcServer(Host& host, std::string_view secret, uint64_t id,
                     std::function<int64_t()> unix_seconds)
    : host_(&host),
      strangers_(host, HandshakeSlotsMax(host.network())),
      passes_(secret),
      id_(id),
      unix_seconds_(std::move(unix_seconds)) {}

void RpcServer::Add(const Message& request, Handler handler) {
  const bool is_new = handlers_.emplace(TypeIdOf(request), std::move(handler)).second;
  CHECK(is_new);
}

Task<int64_t> RpcServer::TimeToJudge(int64_t expires) {
  if (expires < unix_seconds_()) co_await host_->Sleep(kPingTimeout);
  co_return unix_seconds_();
}

Task<> RpcServer::Serve(Listener& listener) {
  TaskGroup connections(*host_);
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.Accept();
    ConnectionLimiter::Slot slot = co_await strangers_.Enter();
    connections.Spawn(ServeConnection(std::move(stream), std::move(slot)));
  }
}

// A worker has a thousand connections that wait here, so all else has its own frame.
Task<> RpcServer::ServeConnection(std::unique_ptr<Stream> stream, ConnectionLimiter::Slot slot) {
  const std::string_view peer = stream->peer();
  Channel channel(*host_, std::move(stream), kServerTimeout);
  std::optional<pb::Claims> claims;
  std::optional<Error> failure;
  try {
    co_await Race(*host_, Authenticate(channel, peer, claims), strangers_.UntilEvicted());
    if (!claims) co_return;
    slot.reset();
    while (true) {
      while (channel.Quiet()) co_await channel.Arrival();
      co_await ServeCall(channel, *claims);
    }
  } catch (const Error& error) {
    failure = error;
  }
  (void)co_await Try(Refuse(channel, *failure));
}

Task<> RpcServer::Refuse(Channel& channel, const Error& error) {
  // A caller takes any error in the clear for a refusal of its pass.
  if (!channel.secured() && error.kind() == ErrorKind::kUnavailable) co_return;
  if (!channel.between_frames()) co_return;
  co_await channel.SendError(error);
  // Closing with unread bytes would reset the connection, and the error might never be read.
  co_await Within(*host_, kDefaultTimeout, "caller", channel.Drain());
}

// Gives no claims for a caller that it has refused.
Task<> RpcServer::Authenticate(Channel& channel, std::string_view peer,
                               std::optional<pb::Claims>& claims) {
  Result<Visitor> admitted = co_await Try(Admit(*host_, channel, id_, passes_));
  if (!admitted.ok() && !admitted.Is(ErrorKind::kUnavailable) &&
      host_->Now() >= next_refusal_log_) {
    next_refusal_log_ = host_->Now() + kRefusalLogPause;
    host_->Log("caller_refused", "{}: {}", peer, admitted.error().what());
  }
  if (!admitted.ok()) {
    (void)co_await Try(Refuse(channel, admitted.error()));
    co_return;
  }
  const Visitor& visitor = admitted.value();
  channel.set_message_bytes_max(visitor.claims.scope() == pb::Claims::CLUSTER ? 64 * kMiB
                                                                              : 64 * kKiB);
  if (visitor.remote) channel.set_packer(packer_);
  claims = visitor.claims;
}

Task<> RpcServer::ServeCall(Channel& channel, const pb::Claims& claims) {
  channel.set_timeout(kForever);
  const auto handler = handlers_.find(co_await channel.PeekType());
  channel.set_timeout(kServerTimeout);
  if (claims.expires() != 0 && claims.expires() < co_await TimeToJudge(claims.expires())) {
    throw Error(ErrorKind::kDenied, "the pass has expired");
  }
  if (handler == handlers_.end()) {
    throw Error(ErrorKind::kUnavailable, "this process does not know the request");
  }
  if (claims.has_cluster() && check_cluster_) check_cluster_(claims.cluster(), handler->first);
  if (claims.has_bearer() && check_bearer_) co_await check_bearer_(claims.bearer());
  co_await AtPriority(*host_, PriorityOf(channel, claims),
                      handler->second({.channel = channel, .claims = claims}));
}

}  // namespace eshuf
