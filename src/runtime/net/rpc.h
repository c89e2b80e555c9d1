// Calls between processes. A connection carries one call at a time, so cancelling a call is
// closing its connection, and data goes straight to where its receiver wants it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "runtime/base/tally.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/channel.h"
#include "runtime/net/connection_limiter.h"
#include "runtime/net/pass.h"
#include "runtime/net/rpc.pb.h"

namespace eshuf {

inline constexpr Duration kDefaultTimeout = 2 * kCallTimeout;

class RpcClient {
 public:
  // A connection borrowed for one call. Call Finish once the whole answer has been read;
  // otherwise the connection is closed.
  class Call {
   public:
    Call(Call&&) = default;
    Call& operator=(Call&&) = default;
    ~Call() {
      if (channel_) ++client_->closed_;
    }

    Channel* operator->() { return channel_.get(); }
    Channel& channel() { return *channel_; }
    void Finish();

   private:
    friend RpcClient;
    using PeerKey = std::pair<uint64_t, std::string>;
    Call(RpcClient& client, PeerKey peer, std::unique_ptr<Channel> channel)
        : client_(&client),
          peer_(std::move(peer)),
          channel_(std::move(channel)),
          pass_changes_(client.pass_changes_) {}

    RpcClient* client_;
    PeerKey peer_;
    std::unique_ptr<Channel> channel_;
    uint64_t pass_changes_;
  };

  RpcClient(Host& host, pb::Pass pass) : RpcClient(host, std::move(pass), "", host.cores()) {}

  // For a process that has an address of its own, and memory for only so many packer lanes.
  RpcClient(Host& host, pb::Pass pass, std::string address, size_t packer_lanes)
      : host_(&host),
        pass_(std::move(pass)),
        address_(std::move(address)),
        packer_(host, packer_lanes) {}

  // Only the worker that `peer` names will answer, whoever has its address now.
  Task<Call> Open(pb::Peer peer, Duration timeout = kDefaultTimeout);

  // One message each way.
  template <typename Reply = pb::Empty>
  Task<Reply> Ask(pb::Peer peer, const Message& request, Duration timeout = kDefaultTimeout) {
    Call call = co_await Open(std::move(peer), timeout);
    co_await call->Send(request);
    Reply reply;
    co_await call->Receive(reply);
    call.Finish();
    co_return reply;
  }

  // Asks in the background, and drops the answer or the failure.
  template <typename Request>
  void Tell(pb::Peer peer, Request request, Duration timeout) {
    told_.Spawn(AskAndForget(std::move(peer), std::move(request), timeout));
  }

  // For a pass that is about to expire, or names an outdated cluster.
  void set_pass(pb::Pass pass);

  // After a failed call. A peer that lost its power has closed none of its connections, and each
  // idle one would cost a call of its own.
  void CloseIdle(const pb::Peer& peer);

  // For a process with few descriptors to spare.
  void set_idle_max(size_t connections) { idle_max_ = connections; }

  // One idle connection is kept for each peer, and so many more for all together.
  void set_spare_max(size_t connections) { spare_max_ = connections; }

  // The connections opened so far. One is extra if it takes the place of one that a call closed.
  [[nodiscard]] const Tally& connections() const { return connections_; }

  FramePacker& packer() { return packer_; }
  [[nodiscard]] Host& host() const { return *host_; }

 private:
  template <typename Request>
  Task<> AskAndForget(pb::Peer peer, Request request, Duration timeout) {
    (void)co_await Try(Ask(std::move(peer), request, timeout));
  }

  struct HashOfId {
    size_t operator()(const Call::PeerKey& peer) const { return peer.first; }
  };

  Host* host_;
  pb::Pass pass_;
  std::string address_;
  FramePacker packer_;
  uint64_t pass_changes_ = 0;
  Tally connections_;
  uint64_t closed_ = 0;
  size_t idle_max_ = SIZE_MAX;
  size_t spare_max_ = 256;
  size_t spares_ = 0;
  std::unordered_multimap<Call::PeerKey, std::unique_ptr<Channel>, HashOfId> idle_;
  TaskGroup told_{*host_};
};

// What a handler knows of its caller.
struct Caller {
  Channel& channel;
  const pb::Claims& claims;

  // Throws kDenied unless the caller is of the cluster, or has this scope for this owner.
  void Require(pb::Claims::Scope scope, uint64_t owner) const;
};

class RpcServer {
 public:
  // `id` is the worker's, or 0. `unix_seconds` is the clock by which passes expire.
  RpcServer(Host& host, std::string_view secret, uint64_t id,
            std::function<int64_t()> unix_seconds);

  // A request with one reply, for the cluster's own processes. What a handler throws goes to the
  // caller. A handler is not cancelled when its caller leaves, so it must not wait for ever.
  template <typename Service, typename Request, typename Reply>
  void Handle(Service& service, Task<Reply> (Service::*method)(const Request&)) {
    Add(Request(), [&service, method](Caller caller) { return Answer(service, method, caller); });
  }

  // A request whose handler uses the channel itself. It is open to every valid pass, so the
  // handler must begin with Caller::Require.
  template <typename Service, typename Request>
  void Handle(Service& service, Task<> (Service::*method)(const Request&, Caller)) {
    Add(Request(), [&service, method](Caller caller) { return Converse(service, method, caller); });
  }

  // The time by which to judge what lasts until `expires`. A worker hears of a clock that was set
  // back only with its next heartbeat, so this waits for that before it gives a later time.
  Task<int64_t> TimeToJudge(int64_t expires);

  // Lets Channel::SendFrame compress for callers on other machines.
  void set_packer(FramePacker& packer) { packer_ = &packer; }

  // Awaited before each call whose pass names a bearer. What it throws refuses the call.
  using BearerCheck = std::function<Task<>(pb::Bearer)>;
  void set_bearer_check(BearerCheck check) { check_bearer_ = std::move(check); }

  // Called before each call whose pass names a cluster, with the TypeIdOf its request. What it
  // throws refuses the call.
  using ClusterCheck = std::function<void(const pb::ClusterName&, uint32_t request)>;
  void set_cluster_check(ClusterCheck check) { check_cluster_ = std::move(check); }

  // Serves until cancelled.
  Task<> Serve(Listener& listener);

 private:
  using Handler = std::function<Task<>(Caller)>;

  template <typename Service, typename Request, typename Reply>
  static Task<> Answer(Service& service, Task<Reply> (Service::*method)(const Request&),
                       Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    Request request;
    co_await caller.channel.Receive(request);
    const Reply reply = co_await (service.*method)(request);
    co_await caller.channel.Send(reply);
  }

  template <typename Service, typename Request>
  static Task<> Converse(Service& service, Task<> (Service::*method)(const Request&, Caller),
                         Caller caller) {
    Request request;
    co_await caller.channel.Receive(request);
    co_await (service.*method)(request, caller);
  }

  void Add(const Message& request, Handler handler);
  Task<> Authenticate(Channel& channel, std::string_view peer, std::optional<pb::Claims>& claims);
  Task<> ServeCall(Channel& channel, const pb::Claims& claims);
  Task<> Refuse(Channel& channel, const Error& error);
  Task<> ServeConnection(std::unique_ptr<Stream> stream, ConnectionLimiter::Slot slot);

  Host* host_;
  ConnectionLimiter strangers_;  // Connections that have not shown a pass.
  PassKeys passes_;
  uint64_t id_;
  std::function<int64_t()> unix_seconds_;
  FramePacker* packer_ = nullptr;
  BearerCheck check_bearer_;
  ClusterCheck check_cluster_;
  Instant next_refusal_log_;
  std::map<uint32_t, Handler> handlers_;
};

}  // namespace eshuf
