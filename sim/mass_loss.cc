#include "sim/mass_loss.h"

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/client/load/upload.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"
#include "sim/cluster.h"
#include "sim/operations.h"
#include "sim/reads.h"
#include "sim/reference.h"
#include "sim/simulation.h"
#include "sim/source_files.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;

// From the last loss to the last answer. No silent worker ever returns within it.
constexpr Duration kRecoveryMax = 120s;

ClusterPlan DrawCluster(Dice& dice) {
  return {.machines = static_cast<uint32_t>(dice.Between(3, 10)),
          .coordinators = static_cast<uint32_t>(dice.Between(1, 3)),
          .worker_memory_bytes = 32'000'000};
}

DatasetPlan DrawDataset(Dice& dice) {
  return {.seed = dice.Next(), .records = dice.Magnitude(100, 40'000), .record_bytes_max = 1000};
}

class MassLoss {
 public:
  explicit MassLoss(World& world)
      : world_(&world),
        dice_(&world.dice()),
        records_(DrawDataset(*dice_)),
        source_{records_, dice_->Between(1, 6), dice_->Between(1, 4)},
        cluster_(world, DrawCluster(*dice_)),
        api_(cluster_.client, cluster_.Api()) {
    cluster_.client.Start(Run());
  }
  ~MassLoss() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    for (uint32_t part = 0; part < source_.parts().size(); ++part) {
      co_await Insist("a load", std::bind_front(&MassLoss::Add, this, part));
      if (dice_->Percent(10)) co_await Strike();
    }
    co_await Insist("a job", std::bind_front(&MassLoss::ShuffleAndRead, this, "old"));
    spoiled_ = dice_->Percent(35);
    if (spoiled_) {
      world_->Log("fault", "fault_source_changed", "");
      source_.Spoil(*dice_);
      co_await DrainTheDeadIfAwaited();
    }
    TaskGroup work(host);
    work.Spawn(Insist("a job", std::bind_front(&MassLoss::ShuffleAndRead, this, "beside")));
    for (uint64_t strikes = dice_->Between(1, 3); strikes > 0; --strikes) {
      co_await Strike();
      work.Spawn(Insist("a read", std::bind_front(&MassLoss::ShuffleAndRead, this, "old")));
    }
    work.Spawn(Insist("a job", std::bind_front(&MassLoss::ShuffleAndRead, this, "after")));
    co_await work.Join();

    source_.Mend();
    co_await host.Sleep(15s);  // Until no refusal is remembered.
    spoiled_ = false;
    deadline_ = world_->now() + kRecoveryMax;
    for (const char* seed : {"old", "last"}) {
      co_await Insist("the end", std::bind_front(&MassLoss::ShuffleAndRead, this, seed));
    }
    world_->Stop();
  }

  // Fewer than half of the machines may be gone for good. Any number come back with empty disks.
  Task<> Strike() {
    co_await cluster_.client.Sleep(dice_->Magnitude(1ms, 20s));
    world_->Log("fault", "fault_mass_loss", "");
    const uint64_t percent = dice_->OneOf({10, 30, 60, 100});
    for (Machine& machine : cluster_.machines) {
      if (!machine.present || !dice_->Percent(percent)) continue;
      if (2 * (cluster_.MachinesInUse() - 1) > cluster_.plan.machines && dice_->Percent(50)) {
        Destroy(machine);
        losses_.push_back(world_->now());
        continue;
      }
      Server& worker = machine.workers.front();
      worker.Halt(false);
      worker.disk.Replace({});
      worker.Resume(false);
    }
    for (Server& coordinator : cluster_.coordinators) {
      if (!dice_->Percent(percent / 2)) continue;
      coordinator.Halt(true);
      coordinator.Resume(true);
    }
    co_await DrainTheDeadIfAwaited();
    deadline_ = world_->now() + kRecoveryMax;
  }

  // An empty folder looks like a mount that only the silent workers have, so jobs wait ten minutes
  // for those unless the operator drains them. Otherwise no job may need an operator.
  Task<> DrainTheDeadIfAwaited() {
    if (!source_.IsBare()) co_return;
    for (Machine& machine : cluster_.machines) {
      const bool is_dead = !machine.present && !machine.workers.front().ids.empty();
      if (is_dead && !machine.ids_drained) co_await SetDraining(cluster_, machine, true);
    }
  }

  Task<> Insist(std::string what, std::function<Task<>()> attempt) {
    co_await Race(cluster_.client, Repeat(what, std::move(attempt)), FailWhenLate(what));
  }

  Task<> Repeat(std::string what, std::function<Task<>()> attempt) {
    while (true) {
      const Result<> done = co_await Try(attempt());
      if (done.ok()) co_return;
      const std::string_view cause = done.error().what();
      if (spoiled_ && cause.find("/file-") != std::string_view::npos) {
        co_return world_->Count("changed_source_named");
      }
      if (!done.Is(ErrorKind::kUnavailable)) world_->Fail("{} fails: {}", what, cause);
      cluster_.client.Log("user_error", "{}: {}", what, cause);
      co_await cluster_.client.Sleep(1s);
    }
  }

  Task<> FailWhenLate(std::string what) {
    deadline_ = std::max(deadline_, world_->now() + kRecoveryMax);
    while (world_->now() < deadline_) co_await cluster_.client.Sleep(1s);
    world_->Fail("{} does not end", what);
  }

  Task<> Add(uint32_t part) {
    const Inputs inputs = ListInputs(source_.parts()[part], "lines");
    AddOptions options{.dataset = "data",
                       .part = part,
                       .parts = static_cast<uint32_t>(source_.parts().size()),
                       .cache = true};
    co_await AddFiles(api_, std::move(options), inputs, /*in_place=*/false);
  }

  // A job that is submitted again is the same job.
  Task<> ShuffleAndRead(std::string seed) {
    const JobPlan plan{.datasets = {0}, .seed = seed, .shards = 3};
    const json request{
        {"datasets", {"data"}}, {"seed", seed}, {"shards", 3}, {"spare", records_.size() % 2 == 0}};
    json status = co_await api_.Post("/v1/jobs", request);
    const std::string job = status.at("job");
    while (status.at("state") != "committed") {
      if (status.at("state") == "failed") {
        throw Error(ErrorKind::kInvalid, "{}", status.at("error").get<std::string>());
      }
      co_await cluster_.client.Sleep(100ms);
      status = co_await api_.Get("/v1/jobs/" + job);
    }
    // Once machines are lost one after another, a job guards each finished segment by one copy.
    const bool losses_recur = !losses_.empty() && losses_.back() - losses_.front() > kDeadAfter / 2;
    const json& moved = status.at("bytes_moved");
    const uint64_t guards = losses_recur ? moved.at("exchanged").get<uint64_t>() : 0;
    if (moved.at("copied") > (status.at("bytes") <= kMiB ? 2 * kMiB : guards)) {
      world_->Fail("job {} has made copies before its commit", job);
    }
    const ExpectedEpoch expected({&records_, 1}, plan);
    const Reading reading{*world_, api_, job, expected, cluster_.plan};
    co_await ReadWhole(reading);
  }

  World* world_;
  Dice* dice_;
  Records records_;
  SourceFiles source_;
  Cluster cluster_;
  ApiClient api_;
  Instant deadline_;
  std::vector<Instant> losses_;  // Of machines that are gone for good.
  bool spoiled_ = false;
};

}  // namespace

Outcome SimulateMassLoss(uint64_t seed, bool verbose) {
  World world(seed, verbose);
  MassLoss run(world);
  world.Run();
  return world.outcome();
}

Outcome SimulateSeed(uint64_t seed, bool verbose) {
  return ThemeOf(seed) == Theme::kMassLoss ? SimulateMassLoss(seed, verbose)
                                           : Simulate(seed, verbose);
}

}  // namespace eshuf::sim
