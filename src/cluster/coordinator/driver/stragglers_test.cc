#include "cluster/coordinator/driver/stragglers.h"

#include <gtest/gtest.h>

#include <vector>

#include "cluster/coordinator/driver/test_fleet.h"

namespace eshuf {
namespace {

constexpr uint64_t kWorkers = 4;
constexpr WorkerId kSource(kWorkers);

class LateRuns : public testing::Test {
 protected:
  LateRuns() {
    for (uint64_t id = 1; id <= kWorkers; ++id) cluster_.AddWorker(WorkerId(id));
  }

  // The other workers wait for the source, until a job of one wave finds it late.
  void HoldUpAJob(bool crowded) {
    JobWorkers job_workers(cluster_.fleet(), JobId(1), {.crowded = crowded});
    Stragglers stragglers(cluster_.fleet(), job_workers, 1h, /*keeps_score=*/true,
                          /*in_waves=*/false);
    const Instant now = cluster_.host->Now();
    std::vector<Attempt> pullers(kWorkers - 1);
    std::vector<const Attempt*> under_way;
    for (Attempt& puller : pullers) {
      under_way.push_back(&puller);
      static_cast<AttemptId&>(puller) = OrderOn(WorkerId(under_way.size()), {});
      puller.started = puller.moved = now;
      puller.status.add_stuck_on(kSource);
    }
    while (!stragglers.Find(under_way, {}, Speeds({}), 0s).contains(kSource)) {
      cluster_.host->Run(cluster_.host->Sleep(1ms));
    }
  }

  bool IsSuspect() {
    const std::vector<Observed> workers{
        {.machine = "a", .score = cluster_.membership.ScoreOf(kSource)}, {.machine = "b"}};
    return ConditionOf(workers.front(), NormOf(workers)).suspect;
  }

 private:
  TestFleet cluster_;
};

TEST_F(LateRuns, AJobThatIsAloneMakesTheirWorkerASuspect) {
  HoldUpAJob(/*crowded=*/false);
  EXPECT_TRUE(IsSuspect());
}

TEST_F(LateRuns, InACrowdThatTakesASecondJob) {
  HoldUpAJob(/*crowded=*/true);
  EXPECT_FALSE(IsSuspect());
  HoldUpAJob(/*crowded=*/true);
  EXPECT_TRUE(IsSuspect());
}

}  // namespace
}  // namespace eshuf
