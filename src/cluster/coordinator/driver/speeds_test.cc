#include "cluster/coordinator/driver/speeds.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kWorkers = 5;
constexpr uint32_t kCells = 100;
constexpr Duration kStep = 200ms;
constexpr WorkerId kFirst(1);

struct Doing {
  double rate = 1;  // Cells a second.
  double idle = 0;  // The share of the time.
  bool answers = true;
};

class SpeedsTest : public testing::Test {
 protected:
  SpeedsTest() {
    for (size_t index = 0; Attempt & task : tasks_) {
      static_cast<AttemptId&>(task) = OrderOn(WorkerId(++index), {.end = kCells});
      task.started = now_;
    }
  }

  // A job with 20 s to go has a timeout of a little over 4 s.
  void Pass(Duration time, Doing first, Doing others = {}) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kStep;
      std::vector<const Attempt*> under_way;
      for (Attempt& task : tasks_) {
        if (task.status.done() || !task.started) continue;
        under_way.push_back(&task);
        const Doing doing = task.worker == kFirst ? first : others;
        if (!doing.answers) continue;
        pb::TaskStatus& status = task.status;
        status.set_fraction(status.fraction() +
                            (kFractionPulled * doing.rate * Seconds(kStep) / kCells));
        status.set_seconds_idle(status.seconds_idle() + (doing.idle * Seconds(kStep)));
        task.heard = now_;
      }
      speeds_.Follow(under_way,
                     {.now = now_, .horizon = 20, .wait_share = [](WorkerId) { return 0.0; }});
    }
  }

  Instant now_;
  std::array<Attempt, kWorkers> tasks_{};
  Speeds speeds_{{.visible_share = 1, .stall_guess = 5s}};
};

TEST_F(SpeedsTest, ASlowWorkerShowsWithinSeconds) {
  Pass(4s, {.rate = 0.5});
  EXPECT_NEAR(speeds_.median(), 1, 0.01);
  EXPECT_NEAR(speeds_.rate(), 4.5, 0.3);
  EXPECT_LT(speeds_.Of(kFirst).speed_max, 0.6);
  EXPECT_THAT(speeds_.stalled(), IsEmpty());
}

TEST_F(SpeedsTest, AWorkerThatKeepsUpInHalfOfTheTimeIsTwiceAsQuick) {
  Pass(10s, {.idle = 0.5});
  EXPECT_NEAR(speeds_.Of(kFirst).speed, 2, 0.1);
}

TEST_F(SpeedsTest, WaitsThatAllShareMakeNoWorkerQuicker) {
  Pass(10s, {.idle = 0.4}, {.idle = 0.4});
  EXPECT_NEAR(speeds_.Of(kFirst).speed, 1, 0.05);
  EXPECT_NEAR(speeds_.Of(kFirst).capacity, 1 / 0.6, 0.05);
}

TEST_F(SpeedsTest, ASlowWorkerIsNotOverratedForItsQuickStart) {
  Pass(400ms, {});
  Pass(4s, {.rate = 0.4});
  EXPECT_NEAR(speeds_.Of(kFirst).speed, 0.4, 0.03);
}

TEST_F(SpeedsTest, APauseLeavesTheSpeedAsItWas) {
  Pass(4s, {});
  Pass(3s, {.answers = false});
  EXPECT_EQ(speeds_.Of(kFirst).delay, 0);
  Pass(2s, {});
  EXPECT_GT(speeds_.Of(kFirst).speed, 0.85);
}

TEST_F(SpeedsTest, AStallThatOutlastsTheTimeoutIsExpectedToGoOn) {
  Pass(4s, {});
  Pass(8s, {.rate = 0});
  EXPECT_THAT(speeds_.stalled(), ElementsAre(kFirst));
  EXPECT_GT(speeds_.Of(kFirst).delay, 8);
  Pass(4s, {});
  EXPECT_THAT(speeds_.stalled(), IsEmpty());
}

TEST_F(SpeedsTest, ALongStallOfOneOfTwoWorkersLeavesTheOtherQuickEnoughToTakeItsTask) {
  for (size_t index = 2; index < kWorkers; ++index) tasks_.at(index).started.reset();
  Pass(4s, {});
  tasks_[1].status.set_done(true);
  Pass(240s, {.rate = 0});
  EXPECT_GT(speeds_.Of(tasks_[1].worker).speed, 0.8);
  EXPECT_GT(speeds_.Of(kFirst).delay, 2 * kCells / speeds_.Of(tasks_[1].worker).speed);
}

TEST_F(SpeedsTest, AStallOfAllBlamesNobodyEvenIfOneEndsItLast) {
  Pass(4s, {});
  Pass(30s, {.rate = 0}, {.rate = 0});
  Pass(10s, {.rate = 0});
  EXPECT_THAT(speeds_.stalled(), IsEmpty());
}

TEST_F(SpeedsTest, ProgressInBurstsLeavesMoreDoubt) {
  for (int burst = 0; burst < 5; ++burst) {
    Pass(4 * kStep, {.rate = 0});
    Pass(kStep, {.rate = 2.5});
  }
  EXPECT_GT(speeds_.Of(kFirst).speed_max, 1);
}

TEST_F(SpeedsTest, ATakeoverMakesNoTaskSeemSlowerInThePartThatDoesNotShow) {
  const Speeds::Work work{.visible_share = 0.5, .stall_guess = 5s};
  speeds_ = Speeds(work);
  Pass(9s, {.rate = 10}, {.rate = 10});
  speeds_ = Speeds(work);
  for (Attempt& task : tasks_) task.begun = now_;
  Pass(1s, {.rate = 10}, {.rate = 10});
  Pass(2s, {.rate = 0}, {.rate = 0});
  EXPECT_NEAR(speeds_.Of(kFirst).capacity, 0.5 * kCells / 12, 1);
}

}  // namespace
}  // namespace eshuf
