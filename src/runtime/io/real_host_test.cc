#include "runtime/io/real_host.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <latch>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>
#include <thread>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"
#include "runtime/io/process_usage.h"

namespace eshuf {
namespace {

constexpr unsigned kThreads = 9;  // Those of a host with one core.

class RealHostTest : public testing::Test {
 protected:
  Task<> NoteAfter(Duration delay, int note) {
    co_await host_->Sleep(delay);
    notes_.push_back(note);
  }

  Task<> Until(const std::atomic<unsigned>& count, unsigned wanted) {
    while (count < wanted) co_await host_->Sleep(1ms);
  }

  // Two of these keep each other ready, so the run queue is never empty.
  static Task<> Spin(Signal& signal) {
    while (true) {
      signal.NotifyAll();
      co_await signal.Wait();
    }
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make({.cores = 1});
  std::vector<int> notes_;
};

TEST_F(RealHostTest, SleepsEndInOrderAndNeverEarly) {
  const Instant start = host_->Now();
  TaskGroup group(*host_);
  group.Spawn(NoteAfter(-1s, 1));
  group.Spawn(NoteAfter(20ms, 2));
  group.Spawn(NoteAfter(20ms, 3));
  group.Spawn(NoteAfter(Duration::max(), 5));
  host_->Run(NoteAfter(30ms, 4));
  EXPECT_THAT(notes_, testing::ElementsAre(1, 2, 3, 4));
  EXPECT_GE(host_->Now() - start, 30ms);
}

TEST_F(RealHostTest, WithinCancelsALateTask) {
  EXPECT_TRUE(
      host_->Run(Try(Within(*host_, 0s, "", NoteAfter(1h, 1)))).Is(ErrorKind::kUnavailable));
  host_->Run(Within(*host_, 1h, "", NoteAfter(0s, 2)));
  EXPECT_THAT(notes_, testing::ElementsAre(2));
}

TEST_F(RealHostTest, TasksThatAreAlwaysReadyStarveNeitherTimersNorThreads) {
  Signal signal;
  TaskGroup spinners(*host_);
  spinners.Spawn(Spin(signal));
  spinners.Spawn(Spin(signal));
  host_->Run(NoteAfter(1ms, 1));
  host_->Run(host_->Offload([this] { notes_.push_back(2); }));
  EXPECT_THAT(notes_, testing::ElementsAre(1, 2));
}

TEST_F(RealHostTest, OffloadThrowsWhatItsWorkThrows) {
  EXPECT_THROW(host_->Run(host_->Offload([] { throw std::out_of_range(""); })), std::out_of_range);
  EXPECT_THROW(host_->Run(host_->Offload([] { throw Error(ErrorKind::kCorrupt, ""); })), Error);
}

TEST_F(RealHostTest, OffloadUsesAllItsThreadsAndNoMore) {
  std::mutex mutex;
  std::set<std::thread::id> threads;
  std::latch all_at_once(kThreads);
  host_->Run(ForEach(*host_, 100, 100, [&](size_t step) {
    return host_->Offload([&, step] {
      if (step < kThreads) all_at_once.arrive_and_wait();
      const std::scoped_lock lock(mutex);
      threads.insert(std::this_thread::get_id());
    });
  }));
  EXPECT_EQ(threads.size(), kThreads);
  EXPECT_FALSE(threads.contains(std::this_thread::get_id()));
}

TEST_F(RealHostTest, WorkThatBlocksKeepsNoSleepingThreadFromOtherWork) {
  unsigned ended = 0;
  for (int round = 0; round < 200; ++round) {
    std::latch all_at_once(kThreads);
    host_->Run(ForEach(*host_, kThreads, kThreads, [&](size_t /*step*/) {
      ++ended;
      return host_->Offload([&] { all_at_once.arrive_and_wait(); });
    }));
  }
  EXPECT_EQ(ended, 200 * kThreads);
}

// The loop has no alarm, so it would sleep for good if it missed one.
TEST_F(RealHostTest, APostIsRunWhetherTheLoopIsAsleepOrAboutToBe) {
  constexpr unsigned kPosts = 2000;
  std::atomic<unsigned> run = 0;
  Signal all_run;
  const std::jthread poster([&] {
    for (unsigned posted = 1; posted <= kPosts; ++posted) {
      host_->Post([&] {
        if (++run == kPosts) all_run.NotifyAll();
        run.notify_one();
      });
      run.wait(posted - 1);
    }
  });
  host_->Run(host_internal::NextNotice(all_run));
  EXPECT_EQ(run, kPosts);
}

TEST_F(RealHostTest, CancellingDropsQueuedWorkAndWaitsForRunningWork) {
  std::atomic<unsigned> begun = 0;
  std::atomic<unsigned> ended = 0;
  std::latch go_on(1);
  const auto captured = std::make_shared<int>();
  const auto offload = [&] {
    return host_->Offload([&, captured] {
      ++begun;
      go_on.wait();
      std::this_thread::sleep_for(20ms);
      ++ended;
    });
  };
  TaskGroup running(*host_);
  TaskGroup queued(*host_);
  for (unsigned i = 0; i < 2 * kThreads; ++i) (i < kThreads ? running : queued).Spawn(offload());
  host_->Run(Until(begun, kThreads));

  queued.Cancel();
  go_on.count_down();
  running.Cancel();
  EXPECT_EQ(ended, kThreads);
  EXPECT_EQ(captured.use_count(), 1);
  host_->Run(host_->Offload([] {}));  // The cancelled jobs' completions find nobody waiting.
  EXPECT_EQ(begun, kThreads);
}

TEST(RealHosts, RunSideBySideWhileWorkIsCancelledAtEveryStage) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      const std::unique_ptr<RealHost> host = RealHost::Make();
      for (int round = 0; round < 500; ++round) {
        int runs = 0;
        host->Run(Race(*host, host->Offload([&runs] { ++runs; }), host->Sleep(round % 50 * 1us)));
        EXPECT_LE(runs, 1);
      }
    });
  }
}

TEST_F(RealHostTest, ASignalEndsInterruptedInsteadOfTheProcess) {
  for (const int number : {SIGINT, SIGTERM}) {
    TaskGroup group(*host_);
    group.Spawn(host_->Interrupted());
    host_->Run(host_->Sleep(1ms));
    ASSERT_EQ(group.running(), 1);
    ASSERT_EQ(std::raise(number), 0);
    host_->Run(group.Join());
  }
}

TEST_F(RealHostTest, ALogEntryIsOneLineOfJsonWhateverItsText) {
  testing::internal::CaptureStderr();
  host_->Log("unnamed_hosts_are_silent", "");
  RealHost::Make({.log_name = "w1"})->Log("odd", "{}", "a\"\n\xff");
  const std::string line = testing::internal::GetCapturedStderr();
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  nlohmann::json entry = nlohmann::json::parse(line);
  EXPECT_THAT(entry["time"].get<std::string>(), testing::MatchesRegex("[0-9-]{10}T[0-9:.]{12}Z"));
  entry.erase("time");
  EXPECT_EQ(entry, (nlohmann::json{{"name", "w1"}, {"event", "odd"}, {"detail", "a\"\n\uFFFD"}}));
}

TEST(ProcessUsage, ThePeakOutlastsTheMemory) {
  const ProcessUsage before = MeasureProcessUsage();
  std::ranges::fill(Pages(before.peak_rss_bytes + 16 * kMiB).bytes(), 1);
  const ProcessUsage after = MeasureProcessUsage();
  EXPECT_GT(after.peak_rss_bytes, before.peak_rss_bytes + 8 * kMiB);
  EXPECT_GT(after.cpu_seconds, before.cpu_seconds);
}

}  // namespace
}  // namespace eshuf
