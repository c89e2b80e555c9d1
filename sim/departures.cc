#include "sim/departures.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "sim/operations.h"

namespace eshuf::sim {

void PlaySeeds(const ClusterPlan& plan, const Script& script) {
  for (const uint64_t seed : {1, 2, 3}) EXPECT_EQ(Play(seed, plan, script).violation, "") << seed;
}

Server& WorkerOn(Cluster& cluster, size_t machine) {
  return cluster.machines[machine].workers.front();
}

void Destroy(Cluster& cluster, size_t machine) {
  WorkerOn(cluster, machine).Halt(true);
  cluster.machines[machine].present = false;
}

Task<std::string> Problems(Cluster& cluster) {
  std::set<std::string> answers;
  for (const std::string& url : cluster.Api().urls) {
    ApiClient one(cluster.client, {.urls = {url}, .token = cluster.Api().token});
    answers.insert((co_await one.Get("/v1/health")).at("problems").dump());
  }
  EXPECT_EQ(answers.size(), 1);
  co_return *answers.begin();
}

size_t FewestCopies(const Cluster& cluster) {
  size_t fewest = SIZE_MAX;
  for (const auto& [path, machines] : PlacesOf(cluster, kBlocks)) {
    fewest = std::min(fewest, machines.size());
  }
  return fewest;
}

size_t HolderOfFirstBlock(const Cluster& cluster) {
  return *PlacesOf(cluster, kBlocks).begin()->second.begin();
}

void Wipe(Server& worker) {
  worker.Halt(false);
  worker.disk.Replace({});
  worker.Resume(false);
}

void RestartCoordinators(Cluster& cluster) {
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
}

Task<> Leave(Cluster& cluster, size_t machine, Duration limit) {
  return Within(cluster.client, limit, "the drain", GiveNotice(cluster, cluster.machines[machine]));
}

Task<> LeaveForGood(Cluster& cluster, size_t machine) {
  co_await Leave(cluster, machine, 2min);
  Destroy(cluster, machine);
}

LeavingNode AsLeavingHost(const Cluster& cluster, size_t index) {
  return {.coordinators = AsLeaving(cluster, cluster.machines.front()).coordinators,
          .own_coordinator = index};
}

Task<> StopMetadataHost(Cluster& cluster, size_t index, Duration limit) {
  LeavingNode node = AsLeavingHost(cluster, index);
  co_await Within(cluster.client, limit, "the stop", GiveNotice(cluster, std::move(node)));
  cluster.coordinators[index].Halt(false);
}

Task<> Maintain(ApiClient& api, std::string worker, Duration length) {
  HttpRequest request{.method = "PUT", .path = "/v1/workers/" + worker + "/maintenance"};
  request.body = nlohmann::json{{"seconds", length / 1s}}.dump();
  co_await api.SendForJson(std::move(request));
}

Task<> GoAwayInMaintenance(Cluster& cluster, ApiClient& api, size_t machine) {
  co_await Maintain(api, WorkerOn(cluster, machine).process.name(), 24h);
  Destroy(cluster, machine);
}

Task<> BeTakenAway(Cluster& cluster, size_t machine, Duration notice) {
  (void)co_await Try(Leave(cluster, machine, notice));
  Destroy(cluster, machine);
}

Task<> HangSourceOf(Cluster& cluster, std::string block) {
  const std::string owner = std::filesystem::path(block).parent_path().filename();
  MetaTransaction claim{.puts = {{.key = "healing/source/" + owner}}};
  co_await cluster.etcd.store.Commit(std::move(claim));
}

}  // namespace eshuf::sim
