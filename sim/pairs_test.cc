// Maintenance, notices, drains, deaths and sources that hang each work alone. These runs mix them
// at random, and count the copies on the disks after each step.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/upload.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/operations.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

constexpr int kSteps = 12;

class Mix {
 public:
  Mix(Cluster& cluster, ApiClient& api) : cluster_(&cluster), api_(&api) {}

  Task<> Run() {
    co_await AddDataset(*api_, "data", 100'000, 30);
    const Places blocks = PlacesOf(*cluster_, kBlocks);
    source_hangs_ = dice().Percent(50);
    if (source_hangs_) co_await AddCacheWhoseSourceHangs(blocks);
    for (int step = 0; step < kSteps && cluster_->MachinesInUse() > 3; ++step) {
      co_await TakeAStep();
      if (dice().Percent(20)) RestartCoordinators(*cluster_);
      co_await cluster_->client.Sleep(45s);
      Places now = PlacesOf(*cluster_, kBlocks);
      for (const auto& [block, before] : blocks) {
        if (now[block].size() >= (maintained_.empty() ? 3 : 2)) continue;
        cluster_->world.Fail("a block has {} copies after{}", now[block].size(), story_);
      }
    }
  }

 private:
  Dice& dice() { return cluster_->world.dice(); }

  Task<> AddCacheWhoseSourceHangs(const Places& others) {
    const Inputs inputs = ListInputs(source_.parts().front(), "lines");
    AddOptions options{.dataset = "cache", .cache = true};
    co_await AddFiles(*api_, std::move(options), inputs, /*in_place=*/false);
    for (const auto& [block, machines] : PlacesOf(*cluster_, kBlocks)) {
      if (others.contains(block)) continue;
      co_await HangSourceOf(*cluster_, block);
    }
  }

  Task<> TakeAStep() {
    size_t machine = 0;
    do {
      machine = dice().Below(cluster_->plan.machines);
    } while (!cluster_->machines[machine].present && !maintained_.contains(machine));
    if (maintained_.erase(machine) > 0) co_return co_await ComeBack(machine);
    // A dead machine's drain rightly waits while a block of the cache is missing.
    switch (dice().Below(source_hangs_ ? 3 : 4)) {
      case 0:
        Tell(machine, "is maintained");
        maintained_.insert(machine);
        co_return co_await GoAwayInMaintenance(*cluster_, *api_, machine);
      case 1:
        Tell(machine, "gets notice");
        co_await Leave(*cluster_, machine, 8s);
        co_return Destroy(*cluster_, machine);
      case 2:
        Tell(machine, "dies");
        co_return Destroy(*cluster_, machine);
      default:
        co_await DieAndBeDrained(machine);
    }
  }

  Task<> ComeBack(size_t machine) {
    const bool is_empty = dice().Percent(70);
    Tell(machine, is_empty ? "is back empty" : "is back");
    if (is_empty) {
      WorkerOn(*cluster_, machine).disk.Replace({});
    }
    WorkerOn(*cluster_, machine).Resume(true);
    cluster_->machines[machine].present = true;
    co_await cluster_->client.Sleep(3s);
    co_await Maintain(*api_, WorkerOn(*cluster_, machine).process.name(), 0s);
  }

  Task<> DieAndBeDrained(size_t machine) {
    Tell(machine, "dies and is drained");
    Destroy(*cluster_, machine);
    Machine& dead = cluster_->machines[machine];
    co_await SetDraining(*cluster_, dead, true);
    if (co_await AwaitDrained(*cluster_, cluster_->client, dead, 90s)) co_return;
    cluster_->world.Fail("a drain does not end after{}", story_);
  }

  void Tell(size_t machine, std::string_view what) {
    story_ += fmt::format(" m{} {};", machine, what);
  }

  Cluster* cluster_;
  ApiClient* api_;
  Records records_{{.records = 100, .record_bytes_max = 200}};
  SourceFiles source_{records_, 1, 1};
  std::set<size_t> maintained_;  // And away.
  bool source_hangs_ = false;
  std::string story_;
};

Task<> PlayAMix(Cluster& cluster, ApiClient& api) {
  Mix mix(cluster, api);
  co_await mix.Run();
}

TEST(Pairs, NoMixOfDeparturesLeavesABlockShortOrADrainWaiting) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    ASSERT_EQ(Play(seed, {.machines = 6 + static_cast<uint32_t>(seed % 5)}, PlayAMix).violation, "")
        << seed;
  }
}

}  // namespace
}  // namespace eshuf::sim
