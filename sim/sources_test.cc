// Who reads a cache's lost blocks again, and how often.
#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <ranges>
#include <string>

#include "cluster/client/load/upload.h"
#include "cluster/coordinator/replicas/claim.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/script.h"
#include "sim/source_files.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

const DatasetPlan kData{.records = 30'000, .record_bytes_max = 200};
constexpr std::string_view kAllBlocks = "/block-";

// Each part is one block.
Task<> AddCache(ApiClient& api, const SourceFiles& source) {
  const auto parts = static_cast<uint32_t>(source.parts().size());
  for (uint32_t part = 0; part < parts; ++part) {
    const Inputs inputs = ListInputs(source.parts()[part], "lines");
    AddOptions options{.dataset = "data", .part = part, .parts = parts, .cache = true};
    co_await AddFiles(api, std::move(options), inputs, /*in_place=*/false);
  }
  co_await api.host().Sleep(10s);
}

Task<> Shuffle(ApiClient& api, size_t seed) { co_await TimeJob(api, "data", std::to_string(seed)); }

Task<> LoseAFifth(Cluster& cluster, ApiClient& api) {
  const Records records(kData);
  const SourceFiles source(records, 300, 1);
  co_await AddCache(api, source);
  const Places before = PlacesOf(cluster, kAllBlocks);
  for (Machine& machine : cluster.machines | std::views::take(4)) Destroy(machine);
  co_await api.host().Sleep(14s);  // So that the healer asks too.
  co_await ForEach(api.host(), 6, 6, [&](size_t seed) { return Shuffle(api, seed); });
  std::map<size_t, size_t> read_by;
  size_t read = 0;
  for (const auto& [path, holders] : PlacesOf(cluster, kAllBlocks)) {
    for (const size_t reader : holders) {
      if (before.at(path).contains(reader)) continue;
      ++read_by[reader];
      ++read;
    }
  }
  const auto was_lost = [](const auto& block) { return *block.second.begin() < 4; };
  EXPECT_EQ(read, std::ranges::count_if(before, was_lost));
  EXPECT_GT(read, 32);
  for (const auto [reader, share] : read_by) EXPECT_LE(share, DivideUp(read, 16));
}

// With so many cores all stretches are dealt at once. Later ones would go to whoever is quickest.
TEST(Sources, LostBlocksAreReadOnceAndInEvenShares) {
  const ClusterPlan plan{.machines = 20, .coordinators = 3, .compute = {.cores = 8}};
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(Play(seed, plan, LoseAFifth).violation, "");
  }
}

Task<> LoseTwoASecondApart(Cluster& cluster, ApiClient& api) {
  const Records records(kData);
  const SourceFiles source(records, 20, 1);
  co_await AddCache(api, source);
  Destroy(cluster.machines[0]);
  co_await api.host().Sleep(1s);
  Destroy(cluster.machines[1]);
  const double seconds = co_await TimeJob(api, "data", "1");
  EXPECT_LT(seconds, 5);
}

TEST(Sources, TheSearchForOneMachinesBlocksDoesNotWaitForTheNextToBeLost) {
  EXPECT_EQ(Play(1, {.machines = 8}, LoseTwoASecondApart).violation, "");
}

Task<> LoseAReaderAtWork(Cluster& cluster, ApiClient& api) {
  const Records records(kData);
  const SourceFiles source(records, 100, 1);
  co_await AddCache(api, source);
  const auto count_on_reader = [&cluster] {
    const auto is_there = [](const auto& block) { return block.second.contains(1); };
    return std::ranges::count_if(PlacesOf(cluster, kAllBlocks), is_there);
  };
  Host& host = api.host();
  Destroy(cluster.machines[0]);
  TaskGroup job(host);
  job.Spawn(Shuffle(api, 1));
  co_await host.Sleep(kDeadAfter - kHeartbeatInterval);
  for (const auto before = count_on_reader(); count_on_reader() == before;)
    co_await host.Sleep(1ms);
  Destroy(cluster.machines[1]);
  const Instant vanished = host.Now();
  co_await job.Join();
  EXPECT_LT(Seconds(host.Now() - vanished), Seconds(kRereadStepTimeout));
}

TEST(Sources, AReaderThatVanishesIsGivenUpOnceItIsMissed) {
  EXPECT_EQ(Play(1, {.machines = 5}, LoseAReaderAtWork).violation, "");
}

// Whoever has the dataset's claim reads for all.
Task<> HangTheOnlyReader(Cluster& cluster, ApiClient& api) {
  const Records records(kData);
  const SourceFiles source(records, 20, 1);
  co_await AddCache(api, source);
  const std::filesystem::path block = PlacesOf(cluster, kAllBlocks).begin()->first;
  const std::string key = "healing/source/" + block.parent_path().filename().string();
  Host& host = api.host();
  TaskGroup job(host);
  Destroy(cluster.machines[0]);
  job.Spawn(Shuffle(api, 1));
  EXPECT_TRUE(co_await WhileClaiming(host, cluster.etcd.store, key, host.Sleep(60s)));
  co_await job.Join();
}

TEST(Sources, AJobStandsAsideWhileItsSourceHangsAndCommitsAfterwards) {
  const Outcome outcome = Play(1, {.machines = 5}, HangTheOnlyReader);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_TRUE(outcome.counts.contains("job_stands_aside"));
}

Task<> LoseAllAndOneFile(Cluster& cluster, ApiClient& api) {
  const Records records(kData);
  const SourceFiles source(records, 300, 1);
  co_await AddCache(api, source);
  std::filesystem::remove(source.parts().front().front());
  for (Server* worker : cluster.Workers()) {
    worker->Halt(false);
    worker->disk.Replace({});
    worker->Resume(false);
  }
  co_await api.host().Sleep(30s);
  EXPECT_EQ(PlacesOf(cluster, kAllBlocks).size(), 299);
}

TEST(Sources, AFileThatIsGoneDoesNotKeepTheHealerFromTheOthers) {
  EXPECT_EQ(Play(1, {.machines = 3}, LoseAllAndOneFile).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
