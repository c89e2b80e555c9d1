// When a coordinator takes the place of a healer that hears fewer machines.
#include "cluster/coordinator/heal/relief.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/timing.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 5;
constexpr const char* kOfferKey = "healing/offer";

// The membership of one more coordinator, and the heartbeats that reach it.
class Rival {
 public:
  explicit Rival(Process& host)
      : host_(&host), listener_(host.network().Listen(host.name() + std::string(kRpcPort))) {
    tasks_.Spawn(server_.Serve(*listener_));
    tasks_.Spawn(membership_.Run());
    tasks_.Spawn(Beat());
  }

  [[nodiscard]] const Membership& membership() const { return membership_; }
  void Hear(uint32_t machines) { machines_ = machines; }

 private:
  Task<> Beat() {
    pb::Peer self;
    self.set_id(1);
    self.set_address(listener_->address());
    for (;; co_await host_->Sleep(kReviewInterval)) {
      for (uint32_t id = 1; id <= machines_; ++id) {
        pb::Heartbeat heartbeat;
        heartbeat.mutable_peer()->set_id(id);
        heartbeat.set_name(std::to_string(id));
        heartbeat.set_machine(std::to_string(id));
        co_await rpc_.Ask<pb::HeartbeatReply>(self, heartbeat, kDeadAfter);
      }
    }
  }

  Host* host_;
  std::unique_ptr<Listener> listener_;
  RpcServer server_{*host_, "secret", 1, [] { return 0; }};
  RpcClient rpc_{*host_, MakeClusterPass("secret")};
  Membership membership_{*host_, server_};
  uint32_t machines_ = kMachines + 1;
  TaskGroup tasks_{*host_};
};

Task<> BeAheadWithAndWithoutABreak(Cluster& cluster, ApiClient& /*api*/) {
  Process& host = cluster.client;
  MetaStore& meta = cluster.etcd.store;
  Rival rival(host);
  co_await host.Sleep(kDeadAfter);
  MetaTransaction offer;
  offer.puts.push_back({kOfferKey, std::to_string(kMachines)});
  co_await meta.Commit(std::move(offer));

  rival.Hear(kMachines);
  co_await host.Sleep(kDeadAfter - kHeartbeatInterval);
  EXPECT_EQ(rival.membership().MachinesHeard(), kMachines + 1);
  TaskGroup relief(host);
  relief.Spawn(RelieveHealer(host, meta, rival.membership()));
  co_await host.Sleep(kClaimPause - (2 * kHeartbeatInterval));
  EXPECT_EQ(rival.membership().MachinesHeard(), kMachines);
  rival.Hear(kMachines + 1);
  co_await relief.Join();
  EXPECT_TRUE((co_await meta.Get(kOfferKey)).has_value());

  co_await host.Sleep(kHeartbeatInterval);
  const Instant began = host.Now();
  co_await RelieveHealer(host, meta, rival.membership());
  EXPECT_GE(host.Now() - began, kClaimPause);
  EXPECT_FALSE((co_await meta.Get(kOfferKey)).has_value());
}

TEST(Relief, ARivalMustStayAheadOfTheHealerWithoutABreak) {
  EXPECT_EQ(Play(1, {.machines = kMachines}, BeAheadWithAndWithoutABreak).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
