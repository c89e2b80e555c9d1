#include "cluster/coordinator/driver/splits.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

namespace eshuf {
namespace {

constexpr uint32_t kShare = 32;

// Each worker has one task of a whole share, and room for as much again.
Outlook Fleet(const std::vector<double>& speeds, double done) {
  Outlook outlook{.gain_min = 1};
  for (const double speed : speeds) {
    outlook.tasks.push_back({.worker = outlook.workers.size(), .units = kShare, .done = done});
    outlook.workers.push_back({.speed = speed, .speed_max = speed, .room = kShare});
  }
  return outlook;
}

Outlook With(Outlook outlook, const auto& change) {
  change(outlook);
  return outlook;
}

TEST(Splits, OfEachKindOfFleet) {
  struct Case {
    const char* what;
    Outlook outlook;
    Splits expected;
  };
  const Splits none{.kept = {32, 32, 32}, .taken = {0, 0, 0}};
  const Outlook equal = Fleet({1, 1, 1}, 0.5);
  const Outlook one_slow = Fleet({0.4, 1, 1}, 0);
  const std::vector<Case> cases{
      {"equal", equal, none},
      {"one is a little slower", Fleet({0.98, 1, 1}, 0), none},
      {"one is slow", one_slow, {.kept = {16, 32, 32}, .taken = {0, 8, 8}}},
      {"that shows late", Fleet({0.4, 1, 1}, 0.75), {.kept = {22, 32, 32}, .taken = {0, 5, 5}}},
      {"or too late to read the waves again",
       With(Fleet({0.4, 1, 1}, 0.75), [](Outlook& late) { late.rescan = 30; }), none},
      {"beside those that are still to be read",
       With(Fleet({0.4, 1, 1}, 0.1),
            [](Outlook& slow_disks) {
              slow_disks.rescan = 80;
              slow_disks.unread = 0.9;
            }),
       none},
      {"that may be chance", With(one_slow, [](Outlook& it) { it.workers[0].speed_max = 1; }),
       none},
      {"that may pass", With(one_slow, [](Outlook& it) { it.workers[0].may_give = false; }), none},
      {"the job would end no sooner", With(one_slow, [](Outlook& it) { it.end_min = 80; }), none},
      {"heirs cost too much", With(one_slow, [](Outlook& it) { it.heir_cost = 50; }), none},
      {"one heir has little room",
       With(one_slow, [](Outlook& it) { it.workers[1].room = 2; }),
       {.kept = {18, 32, 32}, .taken = {0, 2, 12}}},
      {"one heir is quicker",
       Fleet({0.4, 1, 1, 1.1}, 0),
       {.kept = {14, 32, 32, 32}, .taken = {0, 5, 5, 8}}},
      {"or only seems so",
       With(Fleet({0.4, 1, 1, 1.1}, 0), [](Outlook& it) { it.workers[3].speed_max = 1.4; }),
       {.kept = {15, 32, 32, 32}, .taken = {0, 6, 6, 5}}},
      {"one is quick", Fleet({1, 1, 2}, 0), {.kept = {24, 24, 32}, .taken = {0, 0, 16}}},
      {"one hangs",
       With(equal, [](Outlook& it) { it.workers[0].delay = 100; }),
       {.kept = {0, 32, 32}, .taken = {0, 16, 16}}},
      {"one is dead",
       With(Fleet({1, 3}, 1), [](Outlook& it) { it.units_unowned = kShare; }),
       {.kept = {32, 32}, .taken = {8, 24}}},
      {"its units find too little room",
       With(Fleet({0.4, 1}, 0), [](Outlook& it) { it.units_unowned = 3 * kShare; }),
       {.kept = {32, 32}, .taken = {32, 32}}},
      {"one joins",
       With(Fleet({1, 1, 1}, 0), [](Outlook& it) { it.workers.push_back({.room = kShare}); }),
       {.kept = {24, 24, 24}, .taken = {0, 0, 0, 24}}},
      {"a task of one segment goes whole",
       With(one_slow, [](Outlook& it) { it.narrows = false; }),
       {.kept = {0, 32, 32}, .taken = {0, 16, 16}}},
      {"or not at all", With(Fleet({0.7, 1, 1}, 0), [](Outlook& it) { it.narrows = false; }), none},
      {"the task with the least done goes first",
       With(Fleet({1, 1}, 0.5), [](Outlook& it) { it.tasks.push_back({.units = 8}); }),
       {.kept = {32, 32, 4}, .taken = {0, 4}}},
  };
  for (const auto& [what, outlook, expected] : cases) {
    const Splits splits = PlanSplits(outlook);
    EXPECT_EQ(splits.kept, expected.kept) << what;
    EXPECT_EQ(splits.taken, expected.taken) << what;
  }
}

TEST(Splits, AnIdleWorkerTakesAStalledTaskThatIsLargerThanItsRoom) {
  Outlook outlook = Fleet({1}, 0.5);
  outlook.narrows = false;
  outlook.workers.push_back({.room = 3});
  outlook.workers.push_back({.room = 0});
  EXPECT_EQ(With(outlook, MakeRoomForStalledTasks).workers[1].room, 3);
  outlook.workers[0] = {.delay = 100};
  MakeRoomForStalledTasks(outlook);
  EXPECT_EQ(PlanSplits(outlook), (Splits{.kept = {0}, .taken = {0, kShare, 0}}));
}

Outlook RandomOutlook(std::mt19937& dice) {
  const auto up_to = [&](double most) { return most * (dice() % 1001) / 1000; };
  Outlook outlook{
      .narrows = dice() % 2 == 0, .heir_cost = up_to(2), .rescan = up_to(20), .gain_min = up_to(3)};
  outlook.workers.resize(1 + (dice() % 8));
  for (Outlook::Worker& worker : outlook.workers) {
    worker.speed = 0.01 + up_to(3);
    worker.speed_max = worker.speed * (1 + up_to(0.5));
    worker.delay = dice() % 4 == 0 ? up_to(100) : 0;
    worker.room = dice() % kShare;
  }
  outlook.tasks.resize(dice() % 12);
  for (Outlook::Task& task : outlook.tasks) {
    task = {.worker = dice() % outlook.workers.size(),
            .units = 1 + static_cast<uint32_t>(dice() % kShare),
            .done = up_to(1)};
  }
  return outlook;
}

TEST(Splits, NoPlanLosesAUnitOverfillsAWorkerOrEndsLater) {
  int plans_with_splits = 0;
  for (uint32_t seed = 1; seed <= 3000; ++seed) {
    std::mt19937 dice(seed);
    const Outlook before = RandomOutlook(dice);
    const Splits splits = PlanSplits(before);
    Outlook after = before;
    uint32_t given = 0;
    for (size_t task = 0; task < before.tasks.size(); ++task) {
      ASSERT_LE(splits.kept[task], before.tasks[task].units) << seed;
      given += before.tasks[task].units - splits.kept[task];
      after.tasks[task].units = splits.kept[task];
    }
    for (size_t worker = 0; worker < before.workers.size(); ++worker) {
      ASSERT_LE(splits.taken[worker], before.workers[worker].room) << seed;
      after.tasks.push_back({.worker = worker, .units = splits.taken[worker]});
    }
    ASSERT_EQ(std::reduce(splits.taken.begin(), splits.taken.end()), given) << seed;
    ASSERT_LE(std::ranges::max(EndsOf(after)), std::ranges::max(EndsOf(before))) << seed;
    plans_with_splits += given > 0 ? 1 : 0;
  }
  EXPECT_GT(plans_with_splits, 1000);
}

}  // namespace
}  // namespace eshuf
