// Who sends a cache's blocks in a job in waves, while machines come and go.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/reads.h"
#include "sim/script.h"
#include "sim/source_files.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 5;
constexpr uint64_t kJobBytes = kMachines * 20'000'000;
constexpr uint64_t kLinkBytesPerSecond = 1'000'000;

// It begins with the job.
using Fault = std::function<Task<>(Cluster&, SourceFiles&)>;

struct Seen {
  double seconds = 0;
  double joiners_share = 0;  // Of the job's bytes, what machines that joined have sent.
  size_t copies_made = 0;    // Beyond one of each block, at the commit.
  size_t copies_left = 0;    // The same, a while later.
  Counts events;
};

size_t SurplusCopies(const Cluster& cluster) {
  size_t copies = 0;
  for (const auto& [path, holders] : PlacesOf(cluster, kBlocks)) copies += holders.size() - 1;
  return copies;
}

void RestartFirstWorker(Cluster& cluster, uint64_t memory_bytes) {
  Machine& machine = cluster.machines.front();
  machine.memory_bytes = memory_bytes;
  machine.workers.front().Halt(/*power_lost=*/false);
  machine.workers.front().Resume(/*power_lost=*/false);
}

Task<> ShuffleAndRead(const Fault& fault, Seen& seen, Cluster& cluster, ApiClient& api) {
  const Records records = IncompressibleRecords(kJobBytes);
  SourceFiles source(records, 1, 10 * kMachines);
  // Blocks are cut for the smallest worker.
  RestartFirstWorker(cluster, 24'000'000);
  co_await api.host().Sleep(2s);
  const Inputs inputs = ListInputs(source.parts().front(), "lines");
  AddOptions options{.dataset = "data", .cache = true};
  co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  RestartFirstWorker(cluster, cluster.plan.worker_memory_bytes);
  co_await api.host().Sleep(5s);

  TaskGroup faults(cluster.client);
  faults.Spawn(fault(cluster, source));
  seen.seconds = co_await TimeJob(api, "data", "1", /*spare=*/false);
  faults.Cancel();
  seen.copies_made = SurplusCopies(cluster);
  for (const Machine& machine : cluster.machines | std::views::drop(kMachines)) {
    if (machine.hardware)
      seen.joiners_share += 1.0 * machine.hardware->link_out.bytes_served / kJobBytes;
  }
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const ExpectedEpoch expected({&records, 1}, {.datasets = {0}, .seed = "1"});
  const Reading reading{cluster.world, api, job, expected, cluster.plan};
  co_await ReadWhole(reading);
  co_await api.host().Sleep(60s);
  seen.copies_left = SurplusCopies(cluster);
}

Seen Watch(const Fault& fault, uint64_t seed = 1) {
  ClusterPlan plan = BedNamed("large").cluster;
  plan.machines = kMachines;
  plan.worker_memory_bytes = 77'000'000;
  plan.hardware = HardwareSpeeds{.link_bytes_per_second = kLinkBytesPerSecond,
                                 .disk_bytes_per_second = 8 * kLinkBytesPerSecond,
                                 .core_bytes_per_second = 40'000'000,
                                 .core_bytes_per_message = 1000,
                                 .slice_bytes = 8 * kKiB,
                                 .cached = false};
  Seen seen;
  Outcome outcome =
      Play(seed, plan, std::bind_front(ShuffleAndRead, std::cref(fault), std::ref(seen)));
  EXPECT_EQ(outcome.violation, "");
  seen.events = std::move(outcome.counts);
  EXPECT_TRUE(seen.events.contains("job_in_waves"));
  return seen;
}

Task<> Nothing(Cluster& /*cluster*/, SourceFiles& /*source*/) { co_return; }

// The load's shares may differ by a unit, which is two of about 200 blocks.
TEST(CacheSenders, ASteadyJobReadsNextToNothingOfTheSource) {
  EXPECT_LE(Watch(Nothing).copies_made, 2);
}

Task<> Double(Cluster& cluster, SourceFiles& /*source*/) {
  co_await cluster.client.Sleep(3s);
  for (uint32_t added = 0; added < kMachines; ++added) cluster.AddMachine();
}

TEST(CacheSenders, MachinesThatJoinSendBlocksAndKeepNoCopies) {
  const Seen seen = Watch(Double);
  EXPECT_GT(seen.joiners_share, 0.2);
  EXPECT_GT(seen.copies_made, 0);
  EXPECT_EQ(seen.copies_left, 0);
}

Task<> SpoilAndDouble(Cluster& cluster, SourceFiles& source) {
  Dice dice(1);
  for (uint32_t spoilt = 0; spoilt < 10 * kMachines; ++spoilt) source.Spoil(dice);
  co_await Double(cluster, source);
}

TEST(CacheSenders, TheHoldersSendAllIfTheSourceHasChanged) {
  EXPECT_TRUE(Watch(SpoilAndDouble).events.contains("source_not_copied"));
}

Task<> DoubleAndLoseJoiners(Cluster& cluster, SourceFiles& source) {
  co_await Double(cluster, source);
  for (size_t index = kMachines; index < kMachines + 3; ++index) {
    co_await cluster.client.Sleep(3s);
    Destroy(cluster.machines[index]);
  }
}

TEST(CacheSenders, AJobOutlivesTheMachinesThatCopiedItsBlocks) {
  EXPECT_GT(Watch(DoubleAndLoseJoiners).joiners_share, 0.1);
}

// Without losses the links allow 16 s.
constexpr Duration kChurn = 42s;

// The oldest machine goes each time.
Task<> ReplaceMachines(Cluster& cluster, SourceFiles& /*source*/) {
  const Instant end = cluster.client.Now() + kChurn;
  for (size_t index = 0; cluster.client.Now() < end; ++index) {
    co_await cluster.client.Sleep(6s);
    Destroy(cluster.machines[index]);
    cluster.AddMachine();
  }
}

// Expected to fail, see journal/sending-from-the-source.md. The job ends once the losses do.
TEST(OpenBug, AJobOnACacheEndsWhileAMachineVanishesEverySixSeconds) {
  double seconds = 0;
  for (uint64_t seed = 1; seed <= 12 && seconds < Seconds(kChurn); ++seed) {
    seconds = Watch(ReplaceMachines, seed).seconds;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, Seconds(kChurn)), "seconds");
}

}  // namespace
}  // namespace eshuf::sim
