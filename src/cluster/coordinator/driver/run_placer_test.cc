#include "cluster/coordinator/driver/run_placer.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <utility>

#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr uint32_t kWorkers = 12;
constexpr uint32_t kWaves = 20;
constexpr uint32_t kStripeSlots = 10;
constexpr uint32_t kSlotsEach = kWaves * kStripeSlots;
constexpr WorkerId kFirst(1);

using Counts = std::map<WorkerId, uint32_t>;

// Each worker is the home of as many blocks. Their other holders are the next workers.
JobBlocks BlocksOn(TestFleet& cluster, uint32_t copies) {
  pb::Dataset dataset;
  for (uint64_t id = 1; id <= kWorkers; ++id) cluster.AddWorker(WorkerId(id));
  for (uint32_t index = 0; index < kWorkers * kSlotsEach; ++index) {
    pb::Block& block = *dataset.add_blocks();
    block.mutable_digest()->set_records(1);
    block.mutable_blob()->set_size(1000);
    for (uint32_t copy = 0; copy < copies; ++copy) {
      block.mutable_blob()->add_holders(1 + ((index + copy) % kWorkers));
    }
    block.set_home(block.blob().holders(0));
  }
  const auto packed = std::make_shared<const PackedDataset>(std::move(dataset));
  return cluster.host->Run(JobBlocks::Of(*cluster.host, {packed}, {}, {}, 1));
}

pb::ExchangeJob Job() {
  pb::ExchangeJob job;
  job.set_cells(1);
  job.mutable_waves()->set_count(kWaves);
  job.mutable_waves()->set_stripe_slots(kStripeSlots);
  return job;
}

struct Placing {
  explicit Placing(uint32_t copies) : slots(BlocksOn(cluster, copies)) {}

  void MakeLate(WorkerId worker) {
    cluster.membership.AddToScore(worker, 1);
    job_workers.Review({worker});
  }

  // How many slots each worker gets.
  Counts Place(uint32_t first_wave, uint32_t waves) {
    Counts counts;
    for (uint32_t wave = first_wave; wave < first_wave + waves; ++wave) {
      placer.BeginRound();
      for (const auto& one : placer.Place(StripesOf(job.waves(), slots.size(), wave), true)) {
        counts[one.worker] += one.slots.size();
      }
    }
    return counts;
  }

  TestFleet cluster;
  JobBlocks slots;
  pb::ExchangeJob job = Job();
  Sizing sizing{};
  JobWorkers job_workers{cluster.fleet(), JobId(1), sizing};
  BlockSupply supply{cluster.fleet(), job_workers, slots, job.waves(), {}};
  RunTable table{slots.size(), job.waves()};
  RunPlacer placer{cluster.fleet(), job_workers, slots, supply, table, job, sizing};
};

TEST(RunPlacer, EachHomeWithItsShareKeepsAllItsBlocks) {
  for (const auto [worker, slots] : Placing(3).Place(0, kWaves)) EXPECT_EQ(slots, kSlotsEach);
}

// Its two partners would otherwise have half as much again.
TEST(RunPlacer, ALateWorkersShareSpreadsBeyondItsPartners) {
  Placing placing(3);
  placing.MakeLate(kFirst);
  const Counts counts = placing.Place(0, kWaves);
  EXPECT_FALSE(counts.contains(kFirst));
  for (const auto [worker, slots] : counts) EXPECT_LE(slots, kSlotsEach * 115 / 100) << worker;
}

TEST(RunPlacer, AWorkerThatIsBackGetsItsShareAgainAndNotWhatItMissed) {
  Placing placing(3);
  placing.MakeLate(kFirst);
  placing.Place(0, kWaves / 2);
  placing.job_workers.Review({});
  const uint32_t slots = placing.Place(kWaves / 2, 2)[kFirst];
  EXPECT_GE(slots, 2 * kStripeSlots);
  EXPECT_LE(slots, 3 * kStripeSlots);
}

// Holders copy each other's blocks for speed only while all of them send their own.
TEST(RunPlacer, AHolderThatDrainsSendsItsBlocksAndALateOrUnknownOneDoesNot) {
  Placing placing(1);
  const WorkerId draining(2);
  placing.cluster.membership.SetDraining({"2"});
  placing.MakeLate(kFirst);
  ASSERT_FALSE(placing.job_workers.IsEligible(draining));
  EXPECT_TRUE(placing.job_workers.SendsItsBlocks(draining));
  EXPECT_EQ(placing.Place(0, kWaves)[draining], kSlotsEach);
  EXPECT_FALSE(placing.job_workers.SendsItsBlocks(kFirst));
  EXPECT_FALSE(placing.job_workers.SendsItsBlocks(WorkerId(kWorkers + 1)));
}

// Its score fades even between two looks at it.
TEST(RunPlacer, TheOnlyHolderOfABlockIsNoBetterThanItself) {
  Placing placing(1);
  placing.MakeLate(kFirst);
  EXPECT_FALSE(placing.placer.HasBetterThan(kFirst, {0, kSlotsEach}));
}

}  // namespace
}  // namespace eshuf
