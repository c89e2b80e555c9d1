// What a frozen process and small steps cost readers, in virtual time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/client/load/upload.h"
#include "cluster/client/read/job.h"
#include "sim/beds.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// Workers ask a coordinator at each request, and each would find the silence out for itself.
Task<> ReadPastAFrozenCoordinator(Cluster& cluster, ApiClient& api) {
  Host& host = api.host();
  co_await AddDataset(api, "data", 600'000, 24);
  co_await TimeJob(api, "data", "1");
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const nlohmann::json listing = co_await api.Get(JobPath(job, "segments"));
  ++cluster.coordinators.front().process.pauses;
  co_await host.Sleep(3s);
  for (const nlohmann::json& segment : listing.at("segments")) {
    const HttpRequest request{
        .method = "GET",
        .path = listing.at("path"),
        .query = {{"begin", segment.at("begin").dump()}, {"end", segment.at("end").dump()}}};
    const std::string holder = segment.at("holders").at(0);
    const Instant asked = host.Now();
    const HttpResponse answer = co_await api.http().Send(holder, request, kDefaultTimeout);
    EXPECT_EQ(answer.status, 200);
    EXPECT_LT(Seconds(host.Now() - asked), 1);
  }
  --cluster.coordinators.front().process.pauses;
}

TEST(Reading, NoWorkerWaitsForACoordinatorThatAnswersNoHeartbeats) {
  ClusterPlan plan;
  plan.machines = 6;
  plan.coordinators = 2;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(Play(seed, plan, ReadPastAFrozenCoordinator).violation, "");
  }
}

const JobReaderOptions kOneSmallLane{.lane_bytes = 16 * kKiB, .lanes = 1};

Task<> TimeRead(ApiClient& api, std::string job, double& seconds) {
  const Instant began = api.host().Now();
  const std::unique_ptr<JobReader> reader =
      co_await JobReader::Open(api, std::move(job), kOneSmallLane);
  const JobReader::ByteSink drop = [&](std::string_view) { return api.host().Sleep(0s); };
  co_await reader->ReadShards(0, reader->layout().shards(), drop);
  seconds = Seconds(api.host().Now() - began);
}

// A step holds about 15 records, so many steps lie between two marks.
Task<> ReadRecordsInSmallSteps(Cluster& /*cluster*/, ApiClient& api) {
  co_await AddDataset(api, "data", 4'000'000, 24);
  co_await TimeJob(api, "data", "1");
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  double as_bytes = 0;
  co_await TimeRead(api, job, as_bytes);
  const Instant began = api.host().Now();
  const std::unique_ptr<JobReader> reader = co_await JobReader::Open(api, job, kOneSmallLane);
  const PortionSink drop = [&](const Portion&) { return api.host().Sleep(0s); };
  co_await reader->ReadRecords(0, reader->layout().records(), drop);
  EXPECT_LT(Seconds(api.host().Now() - began), 2 * as_bytes);
}

TEST(Reading, StepsOfRecordsShareTheirRows) {
  ClusterPlan plan;
  plan.machines = 2;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(Play(seed, plan, ReadRecordsInSmallSteps).violation, "");
  }
}

// A round trip takes 0.6 to 1.2 s, and each step needs one.
Task<> ReadFromAfar(Cluster& cluster, ApiClient& api) {
  constexpr uint64_t kSteps = 200;
  co_await AddDataset(api, "data", kSteps * kOneSmallLane.lane_bytes, 4);
  co_await TimeJob(api, "data", "1", false);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  cluster.client.network().slowness = 300ms / cluster.plan.links.delay;
  double seconds = 0;
  co_await TimeRead(api, job, seconds);
  EXPECT_LT(seconds, 2 * kSteps);
}

TEST(Reading, ASoleHolderThatAnswersLateIsAskedOnce) {
  ClusterPlan plan;
  plan.machines = 3;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(Play(seed, plan, ReadFromAfar).violation, "");
  }
}

// The slow machine answers within every time limit.
Task<> ReadBesideASlowHolder(Cluster& cluster, ApiClient& api, bool spare, double& slowdown) {
  co_await AddDataset(api, "data", 8'000'000, 8);
  co_await TimeJob(api, "data", "1", spare);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  while ((co_await api.Get("/v1/jobs/" + job)).at("all_copies") != true) {
    co_await api.host().Sleep(1s);
  }
  double healthy = 0;
  co_await TimeRead(api, job, healthy);
  const size_t slow = *PlacesOf(cluster, "/s-").begin()->second.begin();
  cluster.machines[slow].workers.front().process.network().slowness = 20;
  co_await TimeRead(api, job, slowdown);
  slowdown /= healthy;
}

double SlowdownByASlowHolder(uint64_t seed, bool spare) {
  ClusterPlan plan;
  plan.machines = 3;
  plan.links.delay = 5ms;
  double slowdown = 0;
  const Script script = [&](Cluster& cluster, ApiClient& api) {
    return ReadBesideASlowHolder(cluster, api, spare, slowdown);
  };
  EXPECT_EQ(Play(seed, plan, script).violation, "");
  return slowdown;
}

TEST(Reading, ASlowHolderIsSeldomAskedWhileAnotherHasACopy) {
  for (uint64_t seed = 1; seed <= 4; ++seed) EXPECT_LT(SlowdownByASlowHolder(seed, true), 2);
}

TEST(Reading, TheSegmentsOfASlowSoleHolderAreRebuilt) {
  for (uint64_t seed = 1; seed <= 4; ++seed) EXPECT_LT(SlowdownByASlowHolder(seed, false), 5);
}

Task<> ReadTwiceFromTheOneSlowHolder(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 2);
  co_await TimeJob(api, "data", "1", false);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  cluster.machines.front().workers.front().process.network().slowness = 20;
  cluster.machines.back().present = true;
  cluster.machines.back().workers.front().Resume(false);
  double first = 0;
  co_await TimeRead(api, job, first);
  double second = 0;
  co_await TimeRead(api, job, second);
  EXPECT_LT(second, first / 2);
}

TEST(Reading, ASlowHolderOfAWholeEpochIsComparedWithOtherWorkers) {
  ClusterPlan plan;
  plan.machines = 1;
  plan.copies = 1;
  plan.links.delay = 5ms;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(Play(seed, plan, ReadTwiceFromTheOneSlowHolder).violation, "");
  }
}

Task<> SlowEachInTurnAndThenAll(Cluster& cluster, Host& host) {
  const auto set_slowness = [&](size_t machine, int slowness) {
    cluster.machines[machine % 3].workers.front().process.network().slowness = slowness;
  };
  for (size_t turn = 0; turn < 6; ++turn) {
    set_slowness(turn, 20);
    co_await host.Sleep(4s);
    set_slowness(turn, 1);
  }
  for (size_t machine = 0; machine < 3; ++machine) set_slowness(machine, 20);
  co_await host.Sleep(40s);
}

Task<> ReadForEver(ApiClient& api, std::string job) {
  for (double seconds = 0;;) co_await TimeRead(api, job, seconds);
}

Task<> ReadFromBusyHolders(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 8'000'000, 8);
  co_await TimeJob(api, "data", "1", false);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const Tally before = co_await TallyOf(api, "tasks");
  co_await Race(api.host(), ReadForEver(api, job), SlowEachInTurnAndThenAll(cluster, api.host()));
  const Tally after = co_await TallyOf(api, "tasks");
  EXPECT_EQ(after.useful + after.extra, before.useful + before.extra);
}

TEST(Reading, NothingIsRebuiltForHoldersThatAreSlowInTurnOrAllAlike) {
  ClusterPlan plan;
  plan.machines = 3;
  plan.links.delay = 5ms;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(Play(seed, plan, ReadFromBusyHolders).violation, "");
  }
}

// Its records differ only in their first bytes, so it gets a dictionary of its own.
Task<> AddCodedDataset(ApiClient& api, uint64_t number) {
  const DatasetPlan plan{.seed = number, .records = 2400, .record_bytes_max = 2000, .blocks = 4};
  Records records(plan);
  for (size_t record = 0; record < records.sizes.size(); ++record) {
    Dice dice(number);
    for (size_t at = 10; at + 1 < records.sizes[record]; ++at) {
      records.bytes[records.offsets[record] + at] = static_cast<char>(dice.Between('a', 'z'));
    }
  }
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = fmt::format("d{}", number)};
  co_await AddFromSource(api, std::move(options), *source);
}

// As Python does, it gives up after 2 s of silence.
Task<double> TimeRecords(ApiClient& api, const nlohmann::json& listing, int records) {
  const HttpRequest request{.method = "GET",
                            .path = listing.at("path"),
                            .query = {{"begin", "0"}, {"end", std::to_string(records)}}};
  const std::string holder = listing.at("segments").at(0).at("holders").at(0);
  const Instant asked = api.host().Now();
  const HttpResponse answer = co_await api.http().Send(holder, request, 2s);
  EXPECT_EQ(answer.status, 200) << answer.body;
  co_return Seconds(api.host().Now() - asked);
}

Task<> ReadWithBorrowedDictionaries(int slowness, Cluster& cluster, ApiClient& api) {
  for (uint64_t number = 0; number < 80; ++number) co_await AddCodedDataset(api, number);
  co_await TimeJob(api, "d*", "1", false);
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  const nlohmann::json listing = co_await api.Get(JobPath(job, "segments"));
  for (Server* worker : cluster.Workers()) ++worker->disk.fillers;
  const auto slow_down = [=](Process& process) { process.network().slowness = slowness; };
  co_await TimeRecords(api, listing, 1);

  const double usual = co_await TimeRecords(api, listing, 300);
  slow_down(cluster.etcd.process);
  EXPECT_LT(co_await TimeRecords(api, listing, 300), usual + 1) << "each borrowing asks etcd";
  cluster.etcd.process.network().slowness = 1;

  slow_down(cluster.coordinators.front().process);
  EXPECT_GT(co_await TimeRecords(api, listing, 300), 2) << "too little is borrowed to tell";
  for (Server* worker : cluster.Workers()) --worker->disk.fillers;
}

std::string ViolationWhileBorrowing(uint64_t seed, int slowness) {
  ClusterPlan plan;
  plan.machines = 3;
  plan.coordinators = 1;
  plan.worker_memory_bytes = 20'000'000;
  plan.links.delay = 1ms;
  return Play(seed, plan, std::bind_front(ReadWithBorrowedDictionaries, slowness)).violation;
}

TEST(Reading, AFullWorkerThatBorrowsDictionariesNeverFallsSilent) {
  EXPECT_EQ(ViolationWhileBorrowing(1, 50), "");
}

// Of 12 seeds. Any other failure fails the test.
int SilencesWhileBorrowing(int slowness) {
  int silences = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const std::string violation = ViolationWhileBorrowing(seed, slowness);
    if (violation.empty()) continue;
    EXPECT_TRUE(violation.ends_with("no answer in 2.0 s")) << seed << ": " << violation;
    ++silences;
  }
  return silences;
}

TEST(Reading, AFullWorkerThatBorrowsDictionariesSlowlySeldomFallsSilent) {
  EXPECT_LE(SilencesWhileBorrowing(100), 6);
}

// Expected to fail, see journal/bugs/outputs/slow-borrowing-silences-a-worker.md.
TEST(OpenBug, AFullWorkerThatBorrowsDictionariesSlowlyNeverFallsSilent) {
  const int silences = SilencesWhileBorrowing(150);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silences, 0), "silences");
}

// As curl would. Returns the seconds that it takes, and notes the worker's URL.
Task<double> TimeDownload(ApiClient& api, std::string& worker) {
  const Instant began = api.host().Now();
  const std::string job = (co_await api.Get("/v1/jobs")).at("jobs").at(0).at("job");
  HttpRequest request{.method = "GET", .path = JobPath(job, "shards/shard-00000.txt")};
  const std::string location = (co_await api.Send(request)).headers.at("location");
  worker = location.substr(0, location.find("/v1/"));
  request.path = location.substr(worker.size());
  EXPECT_EQ((co_await api.http().Send(worker, request, kDefaultTimeout)).status, 200);
  co_return Seconds(api.host().Now() - began);
}

Task<> DownloadBesideASlowLink(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 4'000'000, 20);
  co_await TimeJob(api, "data", "1", /*spare=*/false);
  std::string url;
  const double usual = co_await TimeDownload(api, url);
  for (Server* worker : cluster.Workers()) {
    if (url.ends_with(worker->Address(kHttpPort))) worker->process.network().slowness += 10;
  }
  const double slowed = co_await TimeDownload(api, url);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowed, 5 * usual), "slowed");
}

// Expected to fail, see journal/bugs/outputs/download-stays-with-slow-worker.md.
TEST(OpenBug, ASlowWorkerSlowsOnlyItsOwnPartOfADownload) {
  const ClusterPlan plan{.worker_memory_bytes = 19'500'000,
                         .links = {.bytes_per_second = 2'000'000}};
  EXPECT_EQ(Play(1, plan, DownloadBesideASlowLink).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
