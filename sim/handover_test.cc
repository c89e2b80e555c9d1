// A coordinator that is cut off from the workers leaves its jobs to the others.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

void SetCutOff(bool is_cut, Server& coordinator, Cluster& cluster) {
  const FakeNetwork& own = coordinator.process.network();
  for (Server* worker : cluster.Workers()) {
    FakeNetwork& other = worker->process.network();
    is_cut ? other.Cut(own) : other.Mend(own);
  }
}

// To that coordinator, all workers then seem to stall.
Task<> CutOffEachAThirdTime(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 16);
  for (int seed = 0; Server & coordinator : cluster.coordinators) {
    for (int times = 0; times < 2; ++times) {
      SetCutOff(true, coordinator, cluster);
      co_await cluster.client.Sleep(20s);
      SetCutOff(false, coordinator, cluster);
      co_await cluster.client.Sleep(5s);
    }
    SetCutOff(true, coordinator, cluster);
    EXPECT_LT(co_await TimeJob(api, "data", std::to_string(++seed), false), 15);
    SetCutOff(false, coordinator, cluster);
  }
}

TEST(Handover, EarlierOutagesOfACoordinatorDoNotDelayIt) {
  EXPECT_EQ(Play(1, {.machines = 6, .coordinators = 3}, CutOffEachAThirdTime).violation, "");
}

// After two outages the coordinators allow for stalls of a minute, and a dead worker looks the
// same.
Task<> TakeOverAYoungJobBesideADeadWorker(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 16);
  for (int times = 0; times < 2; ++times) {
    for (Server& one : cluster.coordinators) SetCutOff(true, one, cluster);
    co_await cluster.client.Sleep(25s);
    for (Server& one : cluster.coordinators) SetCutOff(false, one, cluster);
    co_await cluster.client.Sleep(5s);
  }
  ++cluster.Workers().front()->process.pauses;
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}};
  const std::string path =
      "/v1/jobs/" + std::string((co_await api.Post("/v1/jobs", request)).at("job"));
  const std::string driver = (co_await api.Get(path)).at("coordinator");
  cluster.coordinators.at(driver.back() - '0').Halt(/*power_lost=*/false);
  co_await cluster.client.Sleep(15s);
  const nlohmann::json job = co_await api.Get(path);
  EXPECT_EQ(job.at("attempts"), 2);
  EXPECT_NE(job.value("phase", ""), "planning");
}

TEST(Handover, ANewDriverWaitsForAStallingWorkerNoLongerThanTheJobHasRun) {
  const ClusterPlan plan{.machines = 6, .coordinators = 3};
  EXPECT_EQ(Play(1, plan, TakeOverAYoungJobBesideADeadWorker).violation, "");
}

Task<> AddCache(ApiClient& api, std::string name, std::vector<std::string> files) {
  const Inputs inputs = ListInputs(files, "lines");
  AddOptions options{.dataset = std::move(name), .cache = true};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
}

Task<> DrainAHolder(bool driver_dies, Cluster& cluster, ApiClient& api) {
  co_await cluster.client.Sleep(2500ms);
  co_await SetDraining(cluster, cluster.machines[1], true);
  co_await cluster.client.Sleep(2500ms);
  const std::string driver = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("coordinator");
  if (driver_dies) cluster.coordinators.at(driver.back() - '0').Halt(/*power_lost=*/false);
}

// Five machines hold the large cache, and all nine the small one. Links have three speeds.
Task<> TimeUnevenCaches(bool driver_dies, double& seconds, Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(180'000'000, 300);
  const SourceFiles source(records, 1, 48);
  const std::vector<std::string>& files = source.parts().front();
  co_await AddCache(api, "large", {files.begin(), files.begin() + 36});
  for (int added = 0; added < 4; ++added) cluster.AddMachine();
  co_await cluster.client.Sleep(5s);
  co_await AddCache(api, "small", {files.begin() + 36, files.end()});
  for (uint32_t index = 0; Machine & machine : cluster.machines) {
    if (!machine.present || !machine.hardware) continue;
    const double slowness = 1.0 / (1U << (index++ % 3));
    machine.hardware->link_in.slowness = machine.hardware->link_out.slowness = slowness;
  }
  TaskGroup faults(cluster.client);
  faults.Spawn(DrainAHolder(driver_dies, cluster, api));
  seconds = co_await TimeMixture(api, {"large", "small"}, "1");
}

double SecondsBesideADrain(uint64_t seed, bool driver_dies) {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = 5;
  plan.worker_memory_bytes = 32'000'000;
  plan.hardware->link_bytes_per_second = 2'000'000;
  plan.hardware->disk_bytes_per_second = 100'000'000;
  double seconds = 0;
  Outcome outcome =
      Play(seed, plan, std::bind_front(TimeUnevenCaches, driver_dies, std::ref(seconds)));
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["job_in_waves"], driver_dies ? 2 : 1);
  return seconds;
}

// Expected to fail, see journal/bugs/jobs/crawl-after-a-takeover.md.
TEST(OpenBug, ATakeoverBesideADrainDoesNotSlowAJobOnCaches) {
  double slowdown = 0;
  for (uint64_t seed = 1; seed <= 8 && slowdown < 1.5; ++seed) {
    const double alone = SecondsBesideADrain(seed, /*driver_dies=*/false);
    slowdown = SecondsBesideADrain(seed, /*driver_dies=*/true) / alone;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowdown, 1.5), "slowdown");
}

}  // namespace
}  // namespace eshuf::sim
