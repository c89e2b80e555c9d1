#include "cluster/coordinator/scheduling/scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <string>
#include <utility>

#include "cluster/coordinator/driver/test_fleet.h"

namespace eshuf {
namespace {

constexpr uint64_t kWorkers = 4;

class TaskSlots : public testing::Test {
 protected:
  TaskSlots() {
    for (uint64_t id = 1; id <= kWorkers; ++id) cluster_.AddWorker(WorkerId(id));
  }

  Scheduler::Bid& Bid(std::string team, size_t tasks, uint64_t task_bytes = 1,
                      Priority priority = Priority::kBatch) {
    Scheduler::Bid& bid = bids_.emplace_back();
    bid.team = std::move(team);
    bid.priority = priority;
    bid.task_bytes = task_bytes;
    bid.tasks_waiting = tasks;
    bid.workers = kWorkers;
    bid.offer = [this, &bid](const Member& worker) {
      running_.push_back(cluster_.scheduler.Take(bid, worker.id()));
      --bid.tasks_waiting;
      return true;
    };
    cluster_.scheduler.Add(bid);
    cluster_.scheduler.Fill(cluster_.membership.Usable());
    return bid;
  }

  void End(int tasks) {
    for (; tasks > 0; --tasks) {
      running_.pop_front();
      cluster_.scheduler.Fill();
    }
  }

  TestFleet cluster_;
  std::list<Scheduler::Bid> bids_;
  std::deque<Scheduler::TaskSlot> running_;
};

TEST_F(TaskSlots, AllJobsTogetherGiveAWorkerOneTaskBeyondWhatFits) {
  for (int team = 0; team < 30; ++team) Bid(std::to_string(team), 100);
  EXPECT_EQ(running_.size(), 2 * kWorkers);
  End(50);
  EXPECT_EQ(running_.size(), 2 * kWorkers);
}

TEST_F(TaskSlots, TheLastTasksWaitForWhoeverIsFreeFirst) {
  EXPECT_EQ(Bid("a", 2 * kWorkers).tasks_waiting, kWorkers);
}

TEST_F(TaskSlots, TeamsGetEqualBytesAndGainNothingByMoreJobsOrAnEarlierStart) {
  const Scheduler::Bid& older = Bid("a", 10'000, 4);
  const Scheduler::Bid& younger = Bid("a", 10'000, 4);
  End(1000);
  const size_t waiting = older.tasks_waiting;
  const Scheduler::Bid& other = Bid("b", 10'000, 1);
  End(500);
  EXPECT_NEAR(waiting - older.tasks_waiting, 100, 2);
  EXPECT_NEAR(10'000 - other.tasks_waiting, 400, 2);
  EXPECT_EQ(younger.tasks_waiting, 10'000);
}

TEST_F(TaskSlots, ASmallJobWaitsForNoLargeOne) {
  Bid("a", 100);
  EXPECT_EQ(Bid("b", kWorkers, 1, Priority::kInteractive).tasks_waiting, 0);
}

TEST_F(TaskSlots, FewMachinesAreGivenUpAtOnceAndEachIsPaidForOnce) {
  ExtraWork& extra = cluster_.scheduler.extra();
  const std::vector<const Member*> workers = cluster_.membership.Usable();
  for (int task = 0; task < 1000; ++task) extra.Earn(*workers[0]);
  EXPECT_TRUE(extra.TrySpend(*workers[0]));
  EXPECT_TRUE(extra.TrySpend(*workers[1]));
  EXPECT_FALSE(extra.TrySpend(*workers[2]) && extra.TrySpend(*workers[3]));
  EXPECT_TRUE(extra.TrySpend(*workers[0]));
}

TEST_F(TaskSlots, ATakeoverAndALateMachineDrawOnOneBudget) {
  ExtraWork& extra = cluster_.scheduler.extra();
  EXPECT_TRUE(extra.TrySpendOnTakeover());
  EXPECT_FALSE(extra.TrySpendOnTakeover());
  EXPECT_FALSE(extra.TrySpend(*cluster_.membership.Usable().front()));
}

}  // namespace
}  // namespace eshuf
