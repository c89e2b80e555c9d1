// A worker's /readyz, on which a rollout destroys the next machine.
#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <utility>

#include "cluster/client/load/upload.h"
#include "runtime/net/http_client.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

Task<bool> IsReady(Cluster& cluster, size_t machine) {
  HttpClient http(cluster.client);
  const HttpRequest request{.method = "GET", .path = "/readyz"};
  const std::string url = "http://" + WorkerOn(cluster, machine).Address(kHttpPort);
  auto response = co_await Try(http.Send(url, request, 10s));
  co_return response.ok() && response.value().status == 200;
}

Task<> AwaitReady(Cluster& cluster, size_t machine) {
  while (!co_await IsReady(cluster, machine)) co_await cluster.client.Sleep(50ms);
}

// Each step waits for the worker that it has replaced, or for any other.
Task<> ReplaceEveryDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  Dice& dice = cluster.world.dice();
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine) {
    Wipe(WorkerOn(cluster, machine));
    const size_t probed = dice.Percent(50) ? machine : dice.Below(cluster.plan.machines);
    co_await Within(cluster.client, 2min, "the probe", AwaitReady(cluster, probed));
    EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), blocks);
    EXPECT_GE(FewestCopies(cluster), 3);
  }
}

TEST(Readiness, PacesARolloutThatDestroysEveryDisk) {
  for (const uint32_t machines : {3, 7})
    PlaySeeds({.machines = machines, .coordinators = 3}, ReplaceEveryDisk);
}

// The links are so slow that the spares take far longer than the dataset's document.
Task<> LoseMachinesWithoutTheFiles(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(2'000'000);
  std::optional<SourceFiles> source(std::in_place, records, 1, 1);
  const Inputs inputs = ListInputs(source->parts().front(), "lines");
  AddOptions options{.dataset = "data"};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/true);
  co_await TimeJob(api, "data", "1");
  source.reset();
  const size_t segments = PlacesOf(cluster, "/s-").size();
  for (size_t machine = 3; machine < cluster.plan.machines; ++machine) {
    Destroy(cluster, machine);
    co_await Within(cluster.client, 5min, "the probe", AwaitReady(cluster, 0));
    const Places places = PlacesOf(cluster, "/s-");
    EXPECT_EQ(places.size(), segments);
    for (const auto& [path, holders] : places) EXPECT_GE(holders.size(), 2) << path;
  }
}

TEST(Readiness, WaitsForTheSparesOfAnEpochWhoseFilesInPlaceMayBeGone) {
  PlaySeeds({.machines = 5, .links = {.bytes_per_second = 100'000}}, LoseMachinesWithoutTheFiles);
}

Task<> ProbeBesideACache(Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(100'000);
  std::optional<SourceFiles> source(std::in_place, records, 1, 1);
  const Inputs inputs = ListInputs(source->parts().front(), "lines");
  AddOptions options{.dataset = "data", .cache = true};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  co_await Within(cluster.client, 1min, "the probe", AwaitReady(cluster, 0));
  source.reset();
  co_await cluster.client.Sleep(2s);
  for (size_t machine = 0; machine < cluster.plan.machines; ++machine)
    EXPECT_FALSE(co_await IsReady(cluster, machine));
}

TEST(Readiness, FailsOnceTheSourceOfACacheIsGone) {
  PlaySeeds({.machines = 5, .coordinators = 3}, ProbeBesideACache);
}

Task<> ProbeJustAfterALoss(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 40);
  co_await AwaitReady(cluster, 1);
  Destroy(cluster, 0);
  EXPECT_FALSE(co_await IsReady(cluster, 1));
  if (cluster.plan.machines == 3) {
    co_await cluster.client.Sleep(5min);
    EXPECT_FALSE(co_await IsReady(cluster, 1));
  } else {
    co_await Within(cluster.client, 2min, "the probe", AwaitReady(cluster, 1));
    EXPECT_GE(FewestCopies(cluster), 3);
  }
}

TEST(Readiness, FailsFromTheMomentOfALossUntilItsCopiesAreMadeAgain) {
  for (const uint32_t machines : {3, 5}) PlaySeeds({.machines = machines}, ProbeJustAfterALoss);
}

Task<> ProbeWhatTakesNoData(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await Within(cluster.client, 2min, "the probe", AwaitReady(cluster, 1));
  EXPECT_FALSE(co_await IsReady(cluster, 0));
  Destroy(cluster, 0);
  EXPECT_GE(FewestCopies(cluster), 3);
  ++cluster.etcd.quorum_losses;
  EXPECT_FALSE(co_await IsReady(cluster, 1));
}

TEST(Readiness, FailsOnADrainedWorkerAndWithoutTheMetadata) {
  PlaySeeds({.machines = 5}, ProbeWhatTakesNoData);
}

Task<> ProbeBesideOnlyCopies(Cluster& cluster, ApiClient& api) {
  co_await Within(cluster.client, 1min, "the probe", AwaitReady(cluster, 0));
  co_await AddDataset(api, "data", 100'000, 10);
  EXPECT_FALSE(co_await IsReady(cluster, 0));
}

TEST(Readiness, FailsOnceAClusterHoldsDataWithOneCopy) {
  PlaySeeds({.machines = 3, .copies = 1}, ProbeBesideOnlyCopies);
  PlaySeeds({.machines = 1}, ProbeBesideOnlyCopies);
}

Task<> ProbeOnce(Cluster& cluster, size_t probe) {
  EXPECT_TRUE(co_await IsReady(cluster, probe % cluster.plan.machines));
}

Task<> ProbeAllAtOnce(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  co_await AwaitReady(cluster, 0);
  const size_t probes = 5 * cluster.plan.machines;
  co_await Within(
      cluster.client, 4s, "the probes",
      ForEach(cluster.client, probes, probes, std::bind_front(ProbeOnce, std::ref(cluster))));
}

// One look takes up to a heartbeat's interval, so they cannot each have their own.
TEST(Readiness, ManyProbesShareAFewLooks) {
  EXPECT_EQ(Play(1, {.machines = 200, .coordinators = 1}, ProbeAllAtOnce).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
