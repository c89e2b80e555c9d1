#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/worker/exchange/test_calls.h"
#include "cluster/worker/exchange/test_worker.h"
#include "runtime/base/task_group.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

// The task has the places of two tasks of the deal, so those that it keeps are not its first cells.
constexpr CellRange kPlaces{.begin = 0, .end = 80};
constexpr uint32_t kEnd = 50;

// The worker is the source of all runs, which are those of JobOfThreeWaves.
class Narrowing {
 public:
  using Script = std::function<Task<>(Narrowing&, TaskContext&)>;

  Narrowing() {
    for (const pb::RunTask& run : runs_) worker_.MakeRun(state_, run);
  }

  // Runs a task for `places` beside `script`, and returns its segments.
  std::vector<std::string> Run(CellRange places, const Script& script) {
    TaskContext task = worker_.NewTask(state_);
    task.places = places;
    worker_.host->Run(Both(task, script));
    places_at_end = task.places;
    std::vector<std::string> segments;
    for (const pb::Segment& one : task.status.segments()) {
      segments.push_back(
          fmt::format("{} {} {}", one.blob().name(), one.blob().size(), one.blob().crc()));
    }
    return segments;
  }

  Task<> ListWaves(uint32_t count) {
    std::vector<RunList> lists;
    for (uint32_t wave = 0; wave < count; ++wave) {
      for (ListedRun& run : lists.emplace_back(EvenList(wave, wave + 1)).runs) run.source = 0;
    }
    state_.sources.Follow(CallWith(count, lists), state_.job);
    state_.news.NotifyAll();
    co_return;
  }

  Task<> Until(std::function<bool()> holds) {
    while (!holds()) co_await worker_.host->Sleep(1ms);
  }

  [[nodiscard]] size_t FilesIn(const std::string& folder) const {
    return worker_.disk->List(folder).size();
  }
  [[nodiscard]] MemoryPool& work() { return worker_.work; }

  CellRange places_at_end;

 private:
  std::vector<pb::RunTask> MakeJob() {
    std::vector<pb::RunTask> runs(6);
    for (uint32_t slot = 0; slot < 12; ++slot) {
      std::string bytes;
      for (uint64_t word = 0; word < 10'000; ++word) AppendAs(bytes, word * (slot + 1));
      pb::RunTask& run = runs[slot / 2];
      *run.add_blocks() = worker_.AddBlock(bytes, std::vector<uint32_t>(800, 100));
      SetRange(*run.mutable_id(), SlotRange{.begin = slot / 2 * 2, .end = slot + 1});
    }
    worker_.job.set_cells(120);
    pb::Waves& waves = *worker_.job.mutable_waves() = JobOfThreeWaves().waves();
    waves.set_tasks(3);
    waves.set_segments(12);
    waves.set_order_bytes(300'000);
    waves.set_order_bytes_each_max(10 * kMiB);
    return runs;
  }

  Task<> Both(TaskContext& task, const Script& script) {
    TaskGroup group(*worker_.host);
    group.Spawn(RunOrderTask(task));
    co_await script(*this, task);
    co_await group.Join();
  }

  TestFolder folder_;
  LoneWorker worker_{folder_.Path(), 96'000'000};
  std::vector<pb::RunTask> runs_ = MakeJob();
  JobState state_ = worker_.NewState();
};

std::vector<std::string> SegmentsOfPlaces(CellRange places) {
  return Narrowing().Run(places,
                         [](Narrowing& test, TaskContext& /*task*/) { return test.ListWaves(3); });
}

constexpr const char* kSegmentsFolder = "blobs/0000000000000002";

TEST(Narrowing, ATaskThatWaitsForMemoryMakesOnlyTheSegmentsThatItKeeps) {
  Narrowing one;
  const auto script = [](Narrowing& test, TaskContext& task) -> Task<> {
    std::optional<MemoryPool::Grant> all = test.work().TryTake(test.work().capacity());
    co_await test.Until([&] { return test.work().contended(); });
    task.Narrow(kEnd);
    all.reset();
    co_await test.ListWaves(3);
  };
  EXPECT_EQ(one.Run(kPlaces, script), SegmentsOfPlaces({.end = kEnd}));
}

TEST(Narrowing, ATaskThatHasStoredPartsDropsThoseOfTheOtherSegmentsEachTime) {
  Narrowing one;
  const auto script = [](Narrowing& test, TaskContext& task) -> Task<> {
    co_await test.ListWaves(2);
    co_await test.Until([&] { return test.FilesIn("drafts") == 8; });
    task.Narrow(kEnd + 20);
    co_await test.Until([&] { return test.FilesIn("drafts") == 7; });
    task.Narrow(kEnd);
    task.Narrow(kEnd + 20);
    co_await test.Until([&] { return test.FilesIn("drafts") == 5; });
    co_await test.ListWaves(3);
  };
  EXPECT_EQ(one.Run(kPlaces, script), SegmentsOfPlaces({.end = kEnd}));
  EXPECT_EQ(one.FilesIn(kSegmentsFolder), 5);
}

TEST(Narrowing, ATaskThatHasPulledAllDeliversThePlacesThatItSaysItHas) {
  Narrowing one;
  const auto script = [](Narrowing& test, TaskContext& task) -> Task<> {
    co_await test.ListWaves(3);
    co_await test.Until([&] { return task.status.fraction() >= kFractionPulled; });
    task.Narrow(kEnd);
  };
  const std::vector<std::string> made = one.Run(kPlaces, script);
  EXPECT_EQ(made, SegmentsOfPlaces(one.places_at_end));
  EXPECT_EQ(one.FilesIn(kSegmentsFolder), made.size());
}

TEST(Narrowing, ItDoesNothingWithinASegmentOrOnceTheTaskCommits) {
  Narrowing one;
  const auto script = [](Narrowing& test, TaskContext& task) -> Task<> {
    task.Narrow(kEnd + 1);
    task.Narrow(kPlaces.begin);
    co_await test.ListWaves(3);
    co_await test.Until([&] { return task.commits; });
    task.Narrow(kEnd);
    EXPECT_EQ(task.places, kPlaces);
  };
  EXPECT_EQ(one.Run(kPlaces, script), SegmentsOfPlaces(kPlaces));
}

}  // namespace
}  // namespace eshuf
