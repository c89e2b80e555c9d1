#include "cluster/coordinator/membership/condition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/score.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Condition Live(Condition condition = {}) {
  condition.live = true;
  condition.reach = Reach::kAnswers;
  return condition;
}

TEST(Condition, OfAWorkerAmongSoundOnes) {
  struct Case {
    const char* what;
    Observed observed;
    Condition expected;
  };
  const std::vector<Case> cases{
      {"well", {.silence = 700ms}, Live()},
      {"overdue", {.silence = 800ms}, Live({.overdue = true})},
      {"still overdue", {.silence = 700ms, .was_overdue = true}, Live({.overdue = true})},
      {"nearly dead", {.silence = 2500ms}, Live({.overdue = true})},
      {"dead", {.silence = 2600ms, .was_overdue = true, .score = 12}, {}},
      {"long dead", {.silence = 10min}, {.expected = false}},
      {"ousted", {.ousted = true}, {}},
      {"mute", {.left_unanswered = true}, {.reach = Reach::kNoBlobReport, .live = true}},
      {"just found unreachable", {.refuses_calls = true}, Live()},
      {"unreachable", {.silence = 3s, .refuses_calls = true}, {.reach = Reach::kUnreachable}},
      {"once late", {.score = 1}, Live()},
      {"suspect", {.score = 2}, Live({.suspect = true})},
      {"both", {.silence = 1s, .score = 2}, Live({.suspect = true, .overdue = true})},
      {"read-only", {.disk_unwritable = true}, Live({.disk = DiskState::kFails})},
      {"hung", {.disk_stalls = true}, Live({.disk = DiskState::kStuck})},
      {"drained", {.drained = true, .gave_notice = true}, Live({.duty = Duty::kDrained})},
      {"retired", {.silence = 3s, .drained = true}, {.duty = Duty::kDrained}},
      {"leaving", {.gave_notice = true}, Live({.duty = Duty::kLeaves})},
      {"left", {.silence = 3s, .gave_notice = true}, {}},
      {"rebooting", {.gave_notice = true, .maintained = true}, Live({.duty = Duty::kMaintained})},
      {"away", {.silence = 3s, .maintained = true}, {.duty = Duty::kMaintained}},
  };
  for (const auto& [what, observed, expected] : cases) {
    const std::vector<Observed> workers{observed, {.machine = "b"}, {.machine = "c"}};
    EXPECT_EQ(ConditionOf(observed, NormOf(workers)), expected) << what;
  }
}

// Workers 0 to 11, three on each machine.
std::vector<Observed> FourMachines() {
  std::vector<Observed> workers;
  for (const char* machine : {"a", "b", "c", "d"}) {
    workers.insert(workers.end(), 3, {.machine = machine});
  }
  return workers;
}

std::vector<size_t> Those(const std::vector<Observed>& workers, const auto& test) {
  const Norm norm = NormOf(workers);
  std::vector<size_t> found;
  for (size_t index = 0; index < workers.size(); ++index) {
    if (std::invoke(test, ConditionOf(workers[index], norm))) found.push_back(index);
  }
  return found;
}

constexpr auto kSuspect = &Condition::suspect;
constexpr Instant kNow{1h};

TEST(Condition, AScoreThatNeighboursShareCountsDouble) {
  std::vector<Observed> workers = FourMachines();
  for (const size_t index : {0, 3, 4}) workers[index].score = 2;
  EXPECT_THAT(Those(workers, kSuspect), ElementsAre(3, 4));
}

TEST(Condition, TheWorstScoreMarksNoNeighbourAndFadesWithinAMinute) {
  std::vector<Observed> workers = FourMachines();
  Score score;
  score.Add(1000, kNow);
  workers[0].score = score.At(kNow + 20s);
  EXPECT_THAT(Those(workers, kSuspect), ElementsAre(0));
  workers[0].score = score.At(kNow + 60s);
  EXPECT_THAT(Those(workers, kSuspect), IsEmpty());
}

TEST(Condition, OldVerdictsDoNotAddUp) {
  std::vector<Observed> workers = FourMachines();
  Score score;
  for (Instant now = kNow; now < kNow + 1h; now += 30s) {
    score.Add(2, now);
    workers[0].score = score.At(now);
    ASSERT_THAT(Those(workers, kSuspect), IsEmpty());
  }
}

TEST(Condition, SuspectsAreNeverMoreThanHalf) {
  std::vector<Observed> workers = FourMachines();
  size_t most = 0;
  for (Observed& worker : workers) {
    worker.score = Score::kMax;
    most = std::max(most, Those(workers, kSuspect).size());
  }
  EXPECT_EQ(most, workers.size() / 2);
}

TEST(Condition, WhatMostWorkersShareMarksNone) {
  const auto is_late = [](const Condition& one) { return one.late(); };
  std::vector<Observed> workers = FourMachines();
  workers[0] = {.machine = "a", .silence = 900ms, .disk_stalls = true};
  EXPECT_THAT(Those(workers, is_late), ElementsAre(0));
  EXPECT_THAT(Those(workers, &Condition::stuck), ElementsAre(0));
  for (size_t index = 0; index < 9; ++index) {
    workers[index].score = 5;
    workers[index].silence = 900ms;
    workers[index].disk_stalls = true;
  }
  EXPECT_THAT(Those(workers, is_late), IsEmpty());
  EXPECT_THAT(Those(workers, &Condition::disk_fails), IsEmpty());
}

TEST(Condition, OnlyTheStallsOfSeveralMachinesLengthenTheWaits) {
  std::vector<Observed> workers = FourMachines();
  for (size_t index = 0; index < 6; ++index) workers[index].stall = 5s;
  EXPECT_EQ(NormOf(workers).slack, 0s);
  workers[6].stall = 1s;
  const Norm norm = NormOf(workers);
  EXPECT_EQ(norm.slack, 3s);

  const std::vector<std::pair<Observed, Condition>> cases{
      {{.silence = 2s}, Live()},
      {{.silence = 3s}, {.stalls = true}},
      {{.silence = 5s}, {.stalls = true, .overdue = true}},
      {{.silence = 6s}, {}},
      {{.silence = 3s, .ousted = true}, {}},
  };
  for (const auto& [observed, expected] : cases) {
    const Condition condition = ConditionOf(observed, norm);
    EXPECT_EQ(condition, expected) << Seconds(observed.silence);
  }
}

TEST(Condition, SickMachinesAmongCalmOnesLengthenNoWait) {
  const std::string machines = "abcdefghijklmnopqrstuvwx";
  std::vector<Observed> workers;
  for (const char& machine : machines) workers.push_back({.machine = {&machine, 1}});
  for (size_t index = 0; index < 6; ++index) workers[index].stall = 8s;
  EXPECT_EQ(NormOf(workers).slack, 0s);
  workers[6].stall = 100ms;
  EXPECT_EQ(NormOf(workers).slack, 3s);
  workers[6].stall = 1s;
  EXPECT_EQ(NormOf(workers).slack, 24s);
}

TEST(Condition, NoWorkerIsStuckIfAllDisksHang) {
  std::vector<Observed> workers = FourMachines();
  for (Observed& worker : workers) worker.disk_stalls = worker.disk_unwritable = true;
  EXPECT_THAT(Those(workers, &Condition::stuck), IsEmpty());
  EXPECT_EQ(Those(workers, &Condition::disk_fails).size(), workers.size());
}

}  // namespace
}  // namespace eshuf
