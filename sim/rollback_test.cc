// Metadata that goes back in time under a running cluster, and forced starts of etcd.
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/meta/etcd_names.h"
#include "cluster/protocol/forced_start.pb.h"
#include "runtime/net/pass.h"
#include "runtime/net/rpc.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/departures.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;

Task<json> AddTeam(ApiClient& admin) {
  const json team{{"name", "t"}};
  co_return co_await admin.Post("/v1/teams", team);
}

Task<bool> IsClosed(ApiClient& admin) {
  co_return (co_await admin.Get("/v1/teams")).at("teams").at(0).at("closed").get<bool>();
}

// The coordinators' disks go back too, and the workers stop right after the answer. If they are
// late, others write meanwhile, so that the revision is higher than any that they have seen.
Task<> RollBackTheHosts(bool workers_are_late, Cluster& cluster, ApiClient& admin) {
  const json made = co_await AddTeam(admin);
  co_await cluster.client.Sleep(10s);
  const MemoryMetaStore earlier = cluster.etcd.store;
  co_await admin.Delete("/v1/teams/t/tokens/" + made.at("token_id").get<std::string>());
  for (Server* worker : cluster.Workers()) worker->Halt(true);
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(true);
    coordinator.disk.Replace({});
  }
  cluster.etcd.store = earlier;
  cluster.etcd.start_marks = {std::string(kStartFromDisk) + "1"};
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(true);
  ApiClient team(cluster.client,
                 {.urls = cluster.Api().urls, .token = made.at("token"), .retry_for = 5s});
  for (int number = 0; workers_are_late && number < 20; ++number) {
    const json other{{"name", fmt::format("u{}", number)}};
    co_await admin.Post("/v1/teams", other);
    EXPECT_TRUE((co_await Try(team.Get("/v1/jobs"))).Is(ErrorKind::kUnavailable));
  }
  for (Server* worker : cluster.Workers()) worker->Resume(true);
  Result<json> first = co_await Try(team.Get("/v1/jobs"));
  while (first.Is(ErrorKind::kUnavailable)) first = co_await Try(team.Get("/v1/jobs"));
  EXPECT_TRUE(first.Is(ErrorKind::kDenied));
  EXPECT_TRUE(co_await IsClosed(admin));

  const json keep{{"keep_access", true}};
  co_await admin.Post("/v1/teams/t/confirm", keep);
  co_await cluster.client.Sleep(30s);
  EXPECT_FALSE(co_await IsClosed(admin));
}

TEST(Rollback, OnlyTheWorkersKnowAndNoRevokedTokenIsAccepted) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const Script script = std::bind_front(RollBackTheHosts, seed % 2 == 0);
    EXPECT_EQ(Play(seed, {.machines = 3, .coordinators = 3}, script).violation, "") << seed;
  }
}

// Three machines are silent, and the others have lost their disks.
Task<> RestartWithoutWitnesses(bool etcd_restarts, Cluster& cluster, ApiClient& admin) {
  const json made = co_await AddTeam(admin);
  ApiClient team(cluster.client,
                 {.urls = cluster.Api().urls, .token = made.at("token"), .retry_for = 20s});
  co_await cluster.client.Sleep(10s);
  Server& coordinator = cluster.coordinators.front();
  coordinator.Halt(true);
  for (size_t machine = 0; machine < 3; ++machine) WorkerOn(cluster, machine).Halt(true);
  for (size_t machine = 3; machine < 7; ++machine) Wipe(WorkerOn(cluster, machine));
  if (etcd_restarts) cluster.etcd.start_marks = {std::string(kStartFromDisk) + "1"};
  coordinator.Resume(true);
  EXPECT_EQ((co_await Try(team.Get("/v1/jobs"))).ok(), !etcd_restarts);

  coordinator.Halt(true);
  cluster.etcd.start_marks.clear();  // Each member has rejoined.
  coordinator.Resume(true);
  EXPECT_EQ((co_await Try(team.Get("/v1/jobs"))).ok(), !etcd_restarts);
  WorkerOn(cluster, 0).Resume(true);
  co_await team.Get("/v1/jobs");
}

TEST(Rollback, EmptiedWorkersAreNoWitnessesAndOnlyAStartOfEtcdNeedsAny) {
  for (const bool etcd_restarts : {false, true}) {
    const Script script = std::bind_front(RestartWithoutWitnesses, etcd_restarts);
    EXPECT_EQ(Play(1, {.machines = 7, .coordinators = 1}, script).violation, "");
  }
}

Task<> AnnounceLate(Cluster& cluster, ApiClient& admin) {
  co_await AddTeam(admin);
  RpcClient rpc(cluster.client, MakeClusterPass(kSecret));
  pb::ForcedStarts start;
  start.add_ids(7);
  pb::Peer coordinator;
  coordinator.set_address(cluster.coordinators.front().Address(kRpcPort));
  EXPECT_FALSE((co_await Try(rpc.Ask<pb::ForcedStarts>(coordinator, start, 5s))).ok());
  co_await cluster.client.Sleep(10s);
  EXPECT_FALSE(co_await IsClosed(admin));
}

TEST(Rollback, AForcedStartIsRefusedBesideAQuorum) {
  EXPECT_EQ(Play(1, {.machines = 3}, AnnounceLate).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
