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
  Narrowing() {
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
    state_.reset(
        new JobState(worker_.NewState()));  // NOLINT(modernize-make-unique): it cannot move.
    for (const pb::RunTask& run : runs) worker_.MakeRun(*state_, run);
  }

  // Runs a task for `places` beside `script`, and returns its segments.
  std::vector<std::string> Run(CellRange places,
                               const std::function<Task<>(TaskContext&)>& script) {
    TaskContext task = worker_.NewTask(*state_);
    task.places = places;
    worker_.host->Run(Both(task, script));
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
    state_->sources.Follow(CallWith(count, lists), state_->job);
    state_->news.NotifyAll();
    co_return;
  }

  Task<> Until(std::function<bool()> holds) {
    while (!holds()) co_await worker_.host->Sleep(1ms);
  }

  [[nodiscard]] size_t FilesIn(const std::string& folder) const {
    return worker_.disk->List(folder).size();
  }
  [[nodiscard]] MemoryPool& work() { return worker_.work; }

 private:
  Task<> Both(TaskContext& task, const std::function<Task<>(TaskContext&)>& script) {
    TaskGroup group(*worker_.host);
    group.Spawn(RunOrderTask(task));
    co_await script(task);
    co_await group.Join();
  }

  TestFolder folder_;
  LoneWorker worker_{folder_.Path(), 96'000'000};
  std::unique_ptr<JobState> state_;
};

std::vector<std::string> SegmentsOfPlaces(CellRange places) {
  Narrowing never;
  return never.Run(places, [&](TaskContext& /*task*/) { return never.ListWaves(3); });
}

constexpr const char* kSegmentsFolder = "blobs/0000000000000002";

TEST(Narrowing, ATaskThatWaitsForMemoryMakesOnlyTheSegmentsThatItKeeps) {
  Narrowing test;
  std::optional<MemoryPool::Grant> all = test.work().TryTake(test.work().capacity());
  const auto script = [&](TaskContext& task) -> Task<> {
    co_await test.Until([&] { return test.work().contended(); });
    task.Narrow(kEnd);
    all.reset();
    co_await test.ListWaves(3);
  };
  EXPECT_EQ(test.Run(kPlaces, script), SegmentsOfPlaces({.end = kEnd}));
}

TEST(Narrowing, ATaskThatHasStoredPartsDropsThoseOfTheOtherSegmentsEachTime) {
  Narrowing test;
  const auto script = [&](TaskContext& task) -> Task<> {
    co_await test.ListWaves(2);
    co_await test.Until([&] { return test.FilesIn("drafts") == 8; });
    task.Narrow(kEnd + 20);
    co_await test.Until([&] { return test.FilesIn("drafts") == 7; });
    task.Narrow(kEnd);
    task.Narrow(kEnd + 20);
    co_await test.Until([&] { return test.FilesIn("drafts") == 5; });
    co_await test.ListWaves(3);
  };
  EXPECT_EQ(test.Run(kPlaces, script), SegmentsOfPlaces({.end = kEnd}));
  EXPECT_EQ(test.FilesIn(kSegmentsFolder), 5);
}

TEST(Narrowing, ATaskThatHasPulledAllDeliversThePlacesThatItSaysItHas) {
  Narrowing test;
  CellRange kept;
  const auto script = [&](TaskContext& task) -> Task<> {
    co_await test.ListWaves(3);
    co_await test.Until([&] { return task.status.fraction() >= kFractionPulled; });
    task.Narrow(kEnd);
    kept = task.places;
  };
  const std::vector<std::string> made = test.Run(kPlaces, script);
  EXPECT_EQ(made, SegmentsOfPlaces(kept));
  EXPECT_EQ(test.FilesIn(kSegmentsFolder), made.size());
}

TEST(Narrowing, ItDoesNothingWithinASegmentOrOnceTheTaskCommits) {
  Narrowing test;
  const auto script = [&](TaskContext& task) -> Task<> {
    task.Narrow(kEnd + 1);
    task.Narrow(kPlaces.begin);
    co_await test.ListWaves(3);
    co_await test.Until([&] { return task.commits; });
    task.Narrow(kEnd);
    EXPECT_EQ(task.places, kPlaces);
  };
  EXPECT_EQ(test.Run(kPlaces, script), SegmentsOfPlaces(kPlaces));
}

}  // namespace
}  // namespace eshuf
