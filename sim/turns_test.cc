// A job in waves keeps its turn and its work, unless it lacks its input.
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "cluster/coordinator/catalog/keys.h"
#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 6;
constexpr uint64_t kJobBytes = kMachines * 12'000'000;

ClusterPlan Plan() {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = kMachines;
  plan.coordinators = 1;
  plan.worker_memory_bytes = 75'000'000;
  plan.hardware->link_bytes_per_second = 700'000;
  plan.hardware->slice_bytes = 4 * kKiB;
  return plan;
}

Task<> RunJob(ApiClient& api, size_t seed) {
  co_await TimeJob(api, "data", std::to_string(seed), /*spare=*/false);
}

void SetSlowness(Cluster& cluster, double slowness) {
  for (Server* worker : cluster.Workers()) {
    worker->disk.hardware->link_in.slowness = worker->disk.hardware->link_out.slowness = slowness;
  }
}

// At first no wave can close within the time that a job waits for its input.
Task<> ShuffleTwiceOnSlowLinks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", kJobBytes, 80 * kMachines);
  SetSlowness(cluster, 15);
  TaskGroup jobs(cluster.client);
  for (const size_t seed : {1, 2}) jobs.Spawn(RunJob(api, seed));
  co_await cluster.client.Sleep(30s);
  SetSlowness(cluster, 1);
  co_await jobs.Join();
}

TEST(Turns, TwoJobsOnSlowLinksNeverTakeTheTurnFromEachOther) {
  Outcome outcome = Play(1, Plan(), ShuffleTwiceOnSlowLinks);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["job_in_waves"], 2);
  EXPECT_EQ(outcome.counts["job_makes_way"], 0);
}

bool Commits(const MetaTransaction::Put& put) {
  pb::JobRecord job;
  return put.key.starts_with(keys::kJobs) && job.ParseFromString(put.value) &&
         job.state() == pb::JobRecord::COMMITTED;
}

// The commit never arrives. A machine has joined since the job began, so that a new plan would
// differ.
Task<> KillTheDriverAtItsCommit(Cluster& cluster, ApiClient& api) {
  // In a smaller job each segment is one cell, and so fits any deal.
  co_await AddDataset(api, "data", 3 * kJobBytes, 240 * kMachines);
  const Process* driver = nullptr;
  cluster.etcd.on_sent = [&](Process& sender, const MetaTransaction& sent) {
    if (driver != nullptr || std::ranges::none_of(sent.puts, Commits)) return;
    driver = &sender;
    ++cluster.etcd.quorum_losses;
  };
  TaskGroup job(cluster.client);
  job.Spawn(RunJob(api, 1));
  co_await cluster.client.Sleep(3s);
  EXPECT_EQ(driver, nullptr);
  cluster.AddMachine();
  while (driver == nullptr) co_await cluster.client.Sleep(1ms);
  cluster.etcd.on_sent = nullptr;
  const uint64_t sent = cluster.BytesSent();
  for (Server& coordinator : cluster.coordinators) {
    if (&coordinator.process == driver) coordinator.Halt(/*power_lost=*/false);
  }
  co_await cluster.client.Sleep(2s);
  --cluster.etcd.quorum_losses;
  co_await job.Join();
  EXPECT_LT(cluster.BytesSent() - sent, kJobBytes / 20);
}

TEST(Turns, ATakeoverAtTheCommitRepeatsNoWork) {
  ClusterPlan plan = Plan();
  plan.coordinators = 2;
  plan.worker_memory_bytes = 24'000'000;
  plan.hardware->link_bytes_per_second = 4'000'000;
  plan.hardware->slice_bytes = 32 * kKiB;
  Outcome outcome = Play(1, plan, KillTheDriverAtItsCommit);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_EQ(outcome.counts["job_started"], 2);
}

}  // namespace
}  // namespace eshuf::sim
