// What late workers cost a job, in virtual time, on a cluster small enough to be quick.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "sim/beds.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kMachines = 12;
constexpr uint32_t kCoordinators = 3;
constexpr uint64_t kJobBytes = 24'000'000;

struct Cost {
  double seconds = 0;
  uint64_t bytes_sent = 0;
  uint32_t machines_at_work = 0;  // Those that pulled at least half of an even share.
  std::string slowest;            // As `eshuf workers` names it afterwards.
};

struct Costs {
  Cost healthy;
  Cost struck;
  Cost next;  // While the fault lasts.
  Counts events;
};

// Times three jobs. `strike` is called a third of the way into the second, and `mend` just
// before the third.
class Trial {
 public:
  using Strike = std::function<void(Cluster&, const RunQueue* driver)>;

  explicit Trial(
      Strike strike, std::function<void()> mend = [] {})
      : strike_(std::move(strike)), mend_(std::move(mend)) {
    world_.on_logged = [this](std::string_view event) {
      if (event == "job_started") driver_ = world_.running();
    };
    cluster_.client.Start(Run());
    world_.Run();
    EXPECT_EQ(world_.outcome().violation, "");
    costs.events = world_.outcome().counts;
  }
  ~Trial() { cluster_.client.Kill(); }

  Costs costs;

 private:
  static ClusterPlan Plan() {
    ClusterPlan plan = BedNamed("small").cluster;
    plan.machines = kMachines;
    plan.workers_per_machine = 1;
    plan.coordinators = kCoordinators;
    plan.hardware = HardwareSpeeds{.link_bytes_per_second = 2'000'000,
                                   .disk_bytes_per_second = 3'000'000,
                                   .core_bytes_per_second = 10'000'000,
                                   .core_bytes_per_message = 1000,
                                   .slice_bytes = 4096,
                                   .cached = true};
    return plan;
  }

  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    co_await AddDataset(api_, "data", kJobBytes, 240, 1000);
    costs.healthy = co_await Measure("1");
    co_await host.Sleep(20s);  // For its spare copies.
    TaskGroup fault(host);
    fault.Spawn(StrikeAfter(std::chrono::duration_cast<Duration>(costs.healthy.seconds / 3 * 1s)));
    costs.struck = co_await Measure("2");
    co_await host.Sleep(5s);
    mend_();
    co_await host.Sleep(100ms);
    costs.next = co_await Measure("3");
    world_.Stop();
  }

  Task<> StrikeAfter(Duration delay) {
    co_await cluster_.client.Sleep(delay);
    strike_(cluster_, driver_);
  }

  Task<Cost> Measure(std::string seed) {
    const uint64_t before = cluster_.BytesSent();
    for (Machine& machine : cluster_.machines) machine.hardware->link_in.bytes_served = 0;
    const double seconds = co_await TimeJob(api_, "data", std::move(seed));
    const auto at_work = std::ranges::count_if(cluster_.machines, [](const Machine& machine) {
      return machine.hardware->link_in.bytes_served >= kJobBytes / kMachines / 2;
    });
    const nlohmann::json slowest = (co_await api_.Get("/v1/workers")).at("slowest");
    co_return Cost{.seconds = seconds,
                   .bytes_sent = cluster_.BytesSent() - before,
                   .machines_at_work = static_cast<uint32_t>(at_work),
                   .slowest = slowest.is_null() ? "" : slowest.get<std::string>()};
  }

  Strike strike_;
  std::function<void()> mend_;
  World world_{1, false};
  Cluster cluster_{world_, Plan()};
  ApiClient api_{cluster_.client, cluster_.Api()};
  const RunQueue* driver_ = nullptr;
};

Costs WithOneWorker(const std::function<void(Server&)>& strike) {
  return Trial([&](Cluster& cluster, const RunQueue* /*driver*/) {
           strike(cluster.machines.front().workers.front());
         })
      .costs;
}

// Waiting for the slow one would take five times as long or more.
void ExpectLittleLost(const Costs& costs) {
  EXPECT_LT(costs.struck.seconds, costs.healthy.seconds + 2);
  EXPECT_LT(costs.next.seconds, costs.healthy.seconds + 1);
}

TEST(Lateness, WithoutAFaultEachByteIsSentOnce) {
  const Costs costs = WithOneWorker([](Server& /*worker*/) {});
  EXPECT_LT(costs.struck.bytes_sent, kJobBytes);
  EXPECT_EQ(costs.struck.machines_at_work, kMachines);
  EXPECT_FALSE(costs.events.contains("worker_suspect"));
  EXPECT_EQ(costs.next.slowest, "");
}

TEST(Lateness, AJobDoesNotWaitUntilAPausedWorkerIsTakenForDead) {
  ExpectLittleLost(WithOneWorker([](Server& worker) { ++worker.process.pauses; }));
}

TEST(Lateness, TheNextJobDoesNotWaitBehindWhatAWokenWorkerHadBegun) {
  Process* sleeper = nullptr;
  const auto pause = [&](Cluster& cluster, const RunQueue* /*driver*/) {
    sleeper = &cluster.machines.front().workers.front().process;
    ++sleeper->pauses;
  };
  const Costs costs = Trial(pause, [&] { --sleeper->pauses; }).costs;
  EXPECT_LT(costs.next.seconds, costs.healthy.seconds + 2);
}

TEST(Lateness, AllCoordinatorsLearnOfASlowLinkFromOneJob) {
  const Costs costs = WithOneWorker([](Server& worker) {
    worker.disk.hardware->link_in.slowness = worker.disk.hardware->link_out.slowness = 10;
  });
  ExpectLittleLost(costs);
  EXPECT_EQ(costs.next.slowest, "m0w0");
  EXPECT_EQ(costs.events.at("worker_suspect"), kCoordinators);
}

TEST(Lateness, AJobDoesNotWaitForSlowCores) {
  const Costs costs =
      WithOneWorker([](Server& worker) { worker.disk.hardware->cores.slowness = 20; });
  EXPECT_LT(costs.struck.seconds, costs.healthy.seconds + 2);
  EXPECT_TRUE(costs.events.contains("worker_late"));
  EXPECT_EQ(costs.next.slowest, "m0w0");
}

// It is late only for a moment, since its partition tasks are then taken away.
TEST(Lateness, AMachineThatWasTooSlowForItsRunsGetsNoOrderTasks) {
  Hardware* hardware = nullptr;
  const auto choose = [&](Cluster& cluster, const RunQueue* /*driver*/) {
    hardware = cluster.machines.front().workers.front().disk.hardware;
  };
  const Costs costs = Trial(choose, [&] { hardware->cores.slowness = 50; }).costs;
  EXPECT_TRUE(costs.events.contains("runs_given_up"));
  EXPECT_FALSE(costs.events.contains("second_attempts"));
}

TEST(Lateness, AWorkerThatCannotSendToHalfOfTheOthersIsTheOnlySuspect) {
  const auto cut = [](Cluster& cluster, const RunQueue* /*driver*/) {
    const std::vector<Server*> workers = cluster.Workers();
    for (size_t other = 1; other < workers.size(); other += 2) {
      workers.front()->process.network().Cut(workers[other]->process.network());
    }
  };
  const Costs costs = Trial(cut).costs;
  EXPECT_LT(costs.struck.seconds, costs.healthy.seconds + 5);
  EXPECT_LT(costs.next.seconds, costs.healthy.seconds + 5);
  EXPECT_EQ(costs.events.at("worker_suspect"), kCoordinators);
}

// Each of the first `feuding` machines is cut off from every second one after it, both ways.
Costs WithFeuds(size_t feuding) {
  const auto cut = [feuding](Cluster& cluster, const RunQueue* /*driver*/) {
    const std::vector<Server*> workers = cluster.Workers();
    for (size_t one = 0; one < feuding; ++one) {
      for (size_t other = one + 1; other < workers.size(); other += 2) {
        workers[one]->process.network().CutBothWays(workers[other]->process.network());
      }
    }
  };
  return Trial(cut).costs;
}

// With two, every machine has a foe, so to avoid both ends of each stuck pull would leave nobody.
TEST(Lateness, FeudsNeverCostAJobHalfOfItsWorkers) {
  for (const size_t feuding : {1, 2}) {
    SCOPED_TRACE(feuding);
    const Costs costs = WithFeuds(feuding);
    EXPECT_TRUE(costs.events.contains("worker_late"));
    EXPECT_GT(costs.struck.machines_at_work, kMachines / 2);
    EXPECT_GT(costs.next.machines_at_work, kMachines / 2);
  }
}

TEST(Lateness, AWorkerWhoseDiskHangsKeepsBeatingAndIsWorkedAround) {
  const Costs costs = WithOneWorker([](Server& worker) { ++worker.disk.hangs; });
  EXPECT_LT(costs.struck.seconds, costs.healthy.seconds + 5);
  EXPECT_TRUE(costs.events.contains("second_attempts"));
  EXPECT_FALSE(costs.events.contains("worker_silent"));
}

TEST(Lateness, WhenAllDisksSlowDownNobodyIsBlamed) {
  Costs costs;
  for (const int64_t microseconds : {10'000, 40'000}) {
    costs = Trial([&](Cluster& cluster, const RunQueue* /*driver*/) {
              for (Server* one : cluster.Workers()) one->disk.microseconds_per_call = microseconds;
            }).costs;
    EXPECT_FALSE(costs.events.contains("worker_silent")) << microseconds;
    EXPECT_FALSE(costs.events.contains("worker_suspect")) << microseconds;
  }
  EXPECT_GT(costs.struck.seconds, 1.1 * costs.healthy.seconds);
}

TEST(Lateness, AKilledCoordinatorCostsUnderASecondAndNoWorkIsDoneTwice) {
  const Costs costs = Trial([](Cluster& cluster, const RunQueue* driver) {
                        for (Server& one : cluster.coordinators) {
                          if (&one.process == driver) one.Halt(false);
                        }
                      }).costs;
  EXPECT_EQ(costs.events.at("job_started"), 4);
  EXPECT_LT(costs.struck.seconds, costs.healthy.seconds + 1);
  EXPECT_LT(costs.struck.bytes_sent, costs.healthy.bytes_sent / 100 * 101);
}

}  // namespace
}  // namespace eshuf::sim
