// Ways to lose confirmed data that each take several faults in the right order.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/upload.h"
#include "cluster/client/read/job.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/protocol/block_sheet.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/record_source.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;
using testing::Each;
using testing::HasSubstr;
using testing::Pair;
using testing::SizeIs;

// Returns how often `event` happened in all.
uint64_t PlaySeeds(uint64_t seeds, const ClusterPlan& plan, const Script& script,
                   const std::string& event = "") {
  uint64_t count = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    Outcome outcome = Play(seed, plan, script);
    EXPECT_EQ(outcome.violation, "");
    count += outcome.counts[event];
  }
  return count;
}

Server& WorkerOn(Cluster& cluster, size_t machine) {
  return cluster.machines[machine].workers.front();
}

// Of the dataset "data". Returns the job as it is after the wait.
Task<json> Submit(ApiClient& api, json request, std::string wait_seconds = "10") {
  request["datasets"] = {"data"};
  const json job = co_await api.Post("/v1/jobs", request);
  const HttpRequest wait{.method = "GET",
                         .path = "/v1/jobs/" + job.at("job").get<std::string>(),
                         .query = {{"wait", std::move(wait_seconds)}}};
  co_return co_await api.SendForJson(wait);
}

Task<std::string> Commit(ApiClient& api, bool spare) {
  const json request{{"seed", "1"}, {"spare", spare}};
  json job = co_await Submit(api, request);
  while (job.at("state") == "queued" || job.at("state") == "running")
    job = co_await Submit(api, request);
  EXPECT_EQ(job.at("state"), "committed") << job;
  co_return job.at("job");
}

// The reader checks the bytes against the manifest.
Task<> ReadAll(JobReader& reader) {
  co_await reader.ReadShards(0, reader.layout().shards(),
                             [](std::string_view) -> Task<> { co_return; });
}

Task<> Read(ApiClient& api, std::string job) {
  const auto reader = co_await JobReader::Open(api, std::move(job), {});
  co_await ReadAll(*reader);
}

Task<std::string> Problems(ApiClient& api) {
  co_return (co_await api.Get("/v1/health")).at("problems").dump();
}

void RestartCoordinators(Cluster& cluster) {
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
}

void EmptyEtcd(Cluster& cluster) {
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  cluster.etcd.process.Kill();
  MemoryMetaStore empty(cluster.etcd.process);
  std::swap(cluster.etcd.store, empty);
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
}

std::set<size_t> MachinesWith(const Cluster& cluster, std::string_view text) {
  std::set<size_t> machines;
  for (auto& [path, holders] : PlacesOf(cluster, text)) machines.merge(holders);
  return machines;
}

// The scrubber meets the sectors of the blocks, and a reader that of the segment.
Task<> SpoilSectors(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 500'000, 10);
  const std::string job = co_await Commit(api, false);
  const auto [segment, holders] = *PlacesOf(cluster, job + "/s-").begin();
  FakeDisk& disk = WorkerOn(cluster, *holders.begin()).disk;
  disk.SpoilSector(segment);
  co_await Read(api, job);
  for (const auto& [block, machines] : PlacesOf(cluster, kBlocks)) {
    WorkerOn(cluster, *machines.begin()).disk.SpoilSector(block);
  }
  co_await cluster.client.Sleep(6min);
  EXPECT_THAT(PlacesOf(cluster, kBlocks), Each(Pair(testing::_, SizeIs(3))));
  EXPECT_THAT(PlacesOf(cluster, segment), SizeIs(1));
  EXPECT_EQ(co_await Problems(api), "[]");
}

TEST(Losses, ACopyThatCannotBeReadIsMadeAgain) {
  EXPECT_GT(PlaySeeds(3, {}, SpoilSectors, "hit_read_failed"), 0);
}

// A worker may have more blobs than it can hold names.
Task<> WatchTheScrubber(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 400'000, 40);
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  const Places blocks = PlacesOf(cluster, kBlocks);
  for (const auto& [block, machines] : blocks) disk.SpoilSector(block);
  std::vector<uint64_t> names_walked;
  cluster.world.on_logged = [&](std::string_view event) {
    if (event == "scrub_found_damage") names_walked.push_back(disk.names_walked);
  };
  co_await cluster.client.Sleep(6min);
  cluster.world.on_logged = nullptr;
  EXPECT_THAT(names_walked, SizeIs(blocks.size()));
  EXPECT_EQ(std::ranges::adjacent_find(names_walked), names_walked.end());
}

TEST(Losses, TheScrubberMeetsEachBlobOnceAndTakesNamesOneByOne) {
  PlaySeeds(3, {.machines = 1}, WatchTheScrubber);
}

Task<> SpoilEveryCopyOfABlock(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 5);
  for (const auto& [block, machines] : PlacesOf(cluster, kBlocks)) {
    for (const size_t machine : machines) WorkerOn(cluster, machine).disk.SpoilSector(block);
  }
  const json request{{"seed", "1"}};
  json job = co_await Submit(api, request);
  co_await cluster.client.Sleep(2min);
  job = co_await api.Get("/v1/jobs/" + job.at("job").get<std::string>());
  EXPECT_EQ(job.at("state"), "failed");
  EXPECT_THAT(job.dump(), HasSubstr("could be read for 90 s"));
}

TEST(Losses, AJobEndsIfNoCopyOfABlockCanBeRead) { PlaySeeds(3, {}, SpoilEveryCopyOfABlock); }

Task<> FailAllReadsForAWhile(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 500'000, 10);
  const std::string job = co_await Commit(api, true);
  const Places before = PlacesOf(cluster, kBlocks);
  for (Server* worker : cluster.Workers()) ++worker->disk.read_failures;
  (void)co_await Try(Within(cluster.client, 20s, "the read", Read(api, job)));
  EXPECT_THAT(co_await Problems(api), HasSubstr("Input/output error"));
  for (Server* worker : cluster.Workers()) --worker->disk.read_failures;
  co_await Read(api, job);
  co_await cluster.client.Sleep(30s);
  EXPECT_EQ(PlacesOf(cluster, kBlocks).size(), before.size());
  EXPECT_EQ(co_await Problems(api), "[]");

  ++WorkerOn(cluster, 1).disk.write_bans;
  co_await cluster.client.Sleep(15s);
  EXPECT_THAT(co_await Problems(api), HasSubstr("m1w0 (a file: Read-only file system)"));
}

TEST(Losses, DisksThatFailForAWhileAreReportedAndLoseNothing) {
  PlaySeeds(3, {}, FailAllReadsForAWhile);
}

// The worker goes on answering about the other dataset, and must still free that one's space.
Task<> SpoilAFolder(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  const std::string block = PlacesOf(cluster, kBlocks).begin()->first;
  const std::string folder = block.substr(0, block.rfind('/'));
  co_await AddDataset(api, "other", 200'000, 20);
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  disk.unreadable_folder = folder;
  co_await cluster.client.Sleep(60s);
  for (auto& [path, machines] : PlacesOf(cluster, folder + std::string(kBlocks))) {
    EXPECT_EQ(machines.size() - machines.count(0), 3) << path;
  }
  EXPECT_THAT(co_await Problems(api), HasSubstr("m0w0 (a folder: Input/output error)"));
  for (const char* name : {"data", "other"})
    co_await api.Delete(std::string("/v1/datasets/") + name);
  co_await cluster.client.Sleep(30s);
  EXPECT_THAT(disk.BlobPaths(), Each(testing::StartsWith(folder)));
}

TEST(Losses, TheCopiesInAnUnreadableFolderAreMadeAgain) { PlaySeeds(3, {}, SpoilAFolder); }

// The restarted coordinators must read the dataset's document again.
Task<> DamageADiskThatTurnsReadOnly(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  const std::string job = co_await Commit(api, true);
  co_await cluster.client.Sleep(10s);
  FakeDisk& disk = WorkerOn(cluster, 0).disk;
  for (int flips = 0; flips < 200; ++flips) disk.FlipBit();
  ++disk.write_bans;
  RestartCoordinators(cluster);
  co_await Read(api, job);
  const json request{{"seed", "2"}};
  EXPECT_EQ((co_await Submit(api, request, "60")).at("state"), "committed");
}

TEST(Losses, ADamagedCopyThatCannotBeDroppedIsPassedOver) {
  PlaySeeds(3, {.machines = 4}, DamageADiskThatTurnsReadOnly);
}

Task<> RestartOnReadOnlyDisks(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  const std::string job = co_await Commit(api, true);
  co_await cluster.client.Sleep(10s);
  for (Server* worker : cluster.Workers()) {
    worker->Halt(false);
    ++worker->disk.write_bans;
    worker->Resume(false);
  }
  co_await Read(api, job);
}

TEST(Losses, AWorkerStartsAndServesOnADiskThatTakesNoWrite) {
  PlaySeeds(1, {}, RestartOnReadOnlyDisks);
}

// It is away until its copies have been made again.
Task<> ReturnWithDamagedCopies(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 500'000, 20);
  Server& worker = WorkerOn(cluster, 0);
  worker.Halt(false);
  Inode image = worker.disk.Image();
  for (auto& [owner, folder] : image.names.at("blobs")->names) {
    for (auto& [name, file] : folder->names) {
      file->bytes.front() ^= 1;
      file->damaged = true;
    }
  }
  worker.disk.Replace(std::move(image));
  co_await cluster.client.Sleep(40s);
  worker.Resume(false);
  co_await cluster.client.Sleep(60s);
  EXPECT_THAT(PlacesOf(cluster, kBlocks), Each(Pair(testing::_, SizeIs(3))));
}

TEST(Losses, NoGoodCopyIsDeletedInFavourOfADamagedOne) {
  PlaySeeds(3, {}, ReturnWithDamagedCopies);
}

// The machines with the part's document boot late. With `forgotten`, the backup is older than the
// part, and is restored whole; otherwise the restore stops before the part.
Task<> RestoreBesideLateMachines(bool forgotten, Cluster& cluster, ApiClient& api) {
  const DatasetPlan plan{.records = 300, .record_bytes_max = 1000, .blocks = 30};
  const Records records(plan);
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = "data", .part = 0, .parts = 2};
  co_await AddFromSource(api, std::move(options), *source);
  const size_t blocks = PlacesOf(cluster, kBlocks).size();
  json backup = co_await api.Get("/v1/backup");
  json& entries = backup.at("entries");
  const auto part = std::ranges::find_if(entries, [](const json& entry) {
    return entry[0].get<std::string>().starts_with(keys::kParts);
  });
  const size_t before_the_part = part - entries.begin();
  if (forgotten) entries.erase(part);

  const std::set<size_t> late = MachinesWith(cluster, "/d-");
  for (const size_t machine : late) WorkerOn(cluster, machine).Halt(false);
  EmptyEtcd(cluster);
  co_await Restore(api, backup, forgotten ? SIZE_MAX : before_the_part);
  co_await cluster.client.Sleep(40s);
  for (const size_t machine : late) WorkerOn(cluster, machine).Resume(false);
  if (!forgotten) co_await Restore(api, backup);
  co_await cluster.client.Sleep(30s);
  EXPECT_THAT(PlacesOf(cluster, kBlocks),
              testing::AllOf(SizeIs(blocks), Each(Pair(testing::_, SizeIs(3)))));
}

TEST(Losses, ARestoreDeletesNoBlockWhoseDocumentIsOnLateMachines) {
  for (const bool forgotten : {false, true}) {
    PlaySeeds(3, {.machines = 10}, std::bind_front(RestoreBesideLateMachines, forgotten));
  }
}

// The healer's claim is held by nobody who heals.
Task<> SubmitJustAfterARestore(Cluster& cluster, ApiClient& api) {
  for (Server& coordinator : cluster.coordinators) ++coordinator.disk.write_bans;  // No copy there.
  co_await AddDataset(api, "data", 100'000, 10);
  const json backup = co_await api.Get("/v1/backup");
  for (const size_t machine : MachinesWith(cluster, "/d-")) {
    co_await ReplaceDisks(cluster, cluster.machines[machine]);
  }
  EmptyEtcd(cluster);
  MetaTransaction claim{.puts = {{"healing/healer", ""}}};
  co_await cluster.etcd.store.Commit(std::move(claim));
  co_await Restore(api, backup);
  co_await Read(api, co_await Commit(api, true));
}

TEST(Losses, AJobFindsItsDatasetAfterARestoreWithoutTheHealer) {
  EXPECT_EQ(PlaySeeds(3, {}, SubmitJustAfterARestore, "document_found"), 3);
}

// Whether the epoch could be read, or made again, after the loss of any two machines.
bool SurvivesTwoLosses(const Cluster& cluster, const std::string& job) {
  const auto has_three = [&](std::string_view text) {
    return std::ranges::all_of(PlacesOf(cluster, text),
                               [](const auto& blob) { return blob.second.size() >= 3; });
  };
  return has_three(job + "/s-") || has_three(kBlocks);
}

Task<> LoseTwoMachinesThatShareNoBlob(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 6);
  co_await cluster.client.Sleep(10s);
  const std::set<size_t> holders = MachinesWith(cluster, kBlocks);
  for (const size_t first : holders) {
    std::set<size_t> apart = holders;
    for (const auto& [path, machines] : PlacesOf(cluster, "/")) {
      if (!machines.contains(first)) continue;
      for (const size_t machine : machines) apart.erase(machine);
    }
    if (apart.empty()) continue;
    for (const size_t machine : {first, *apart.begin()}) Destroy(cluster.machines[machine]);
    break;
  }
  EXPECT_EQ(cluster.MachinesInUse(), 14);
  co_await cluster.client.Sleep(4s);
  EXPECT_TRUE(SurvivesTwoLosses(cluster, co_await Commit(api, false)));
}

TEST(Losses, NoCopyOnTwoSilentMachinesCountsAtACommit) {
  PlaySeeds(3, {.machines = 16}, LoseTwoMachinesThatShareNoBlob);
}

// A small sample is cheaper to copy than the dataset's missing blocks.
Task<> CommitBesideOneSilentMachine(std::string repeat, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 20);
  Destroy(cluster.machines[0]);
  co_await cluster.client.Sleep(4s);
  const json request{{"seed", "1"}, {"spare", false}, {"repeat", {repeat}}};
  const json job = co_await Submit(api, request);
  EXPECT_EQ(job.at("state"), "committed");
  EXPECT_TRUE(SurvivesTwoLosses(cluster, job.at("job")));
}

TEST(Losses, NoCopyOnOneSilentMachineCountsAtACommit) {
  EXPECT_EQ(PlaySeeds(3, {}, std::bind_front(CommitBesideOneSilentMachine, "1"), "topped_up"), 3);
  EXPECT_EQ(PlaySeeds(3, {}, std::bind_front(CommitBesideOneSilentMachine, "0.01"), "topped_up"),
            0);
}

// The coordinators restart with it, and so never see it change. The healer's claim is held by
// nobody who heals.
Task<> CommitBesideAnOldFolder(Cluster& cluster, ApiClient& api) {
  Server& worker = WorkerOn(cluster, 0);
  Inode old = worker.disk.Image();
  co_await AddDataset(api, "data", 2'000'000, 20);
  MetaTransaction claim{.puts = {{"healing/healer", ""}}};
  co_await cluster.etcd.store.Commit(std::move(claim));
  worker.Halt(false);
  worker.disk.Replace(std::move(old));
  worker.Resume(false);
  RestartCoordinators(cluster);
  co_await cluster.client.Sleep(2min);
  EXPECT_TRUE(SurvivesTwoLosses(cluster, co_await Commit(api, false)));
}

TEST(Losses, WhatAWorkerIsOnlyListedForDoesNotCountAtACommit) {
  PlaySeeds(3, {.machines = 3}, CommitBesideAnOldFolder);
}

// The third machine is paused before it has any of the dataset.
Task<> CommitWithTooFewMachines(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  Server& worker = WorkerOn(cluster, 0);
  worker.Halt(false);
  worker.disk.Replace({});
  worker.Resume(false);
  co_await cluster.client.Sleep(50ms);
  ++worker.process.pauses;
  const json request{{"seed", "1"}};
  co_await cluster.client.Sleep(4s);
  co_await Submit(api, request);
  co_await cluster.client.Sleep(15min);
  const json waiting = co_await Submit(api, request);
  EXPECT_EQ(waiting.at("state"), "running");
  EXPECT_THAT(waiting.value("waiting_for", ""), HasSubstr("m0w0 (silent)"));
  ++cluster.etcd.quorum_losses;  // The wait has not used up its timeout with that.
  co_await cluster.client.Sleep(6s);
  --cluster.etcd.quorum_losses;
  co_await cluster.client.Sleep(5s);
  --worker.process.pauses;
  const std::string job = co_await Commit(api, true);
  EXPECT_EQ(job, waiting.value("job", ""));
  EXPECT_TRUE(SurvivesTwoLosses(cluster, job));
}

TEST(Losses, AJobWaitsForAMachineThatItsCopiesNeed) {
  PlaySeeds(1, {.machines = 3}, CommitWithTooFewMachines);
}

// Two machines stop taking writes, so the job counts their copies but cannot save its document.
// Then they go silent.
Task<> LoseMachinesAtTheCommit(bool emptied, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 20'000, 1);
  co_await TimeJob(api, "data", "warm");
  for (const size_t machine : {1, 2}) ++WorkerOn(cluster, machine).disk.write_bans;
  const json request{{"seed", "1"}, {"spare", false}};
  const std::string job = (co_await Submit(api, request, "1")).at("job");
  for (const size_t machine : {1, 2}) WorkerOn(cluster, machine).Halt(false);
  co_await cluster.client.Sleep(emptied ? 30s : 5min);
  const json waiting = co_await Submit(api, request);
  EXPECT_THAT(waiting.value("waiting_for", ""), HasSubstr("m1w0 (silent)"));
  for (const size_t machine : {1, 2}) {
    Server& worker = WorkerOn(cluster, machine);
    --worker.disk.write_bans;
    if (emptied) worker.disk.Replace({});
    worker.Resume(false);
  }
  EXPECT_EQ(co_await Commit(api, false), job);
  EXPECT_TRUE(SurvivesTwoLosses(cluster, job));
}

TEST(Losses, AJobWaitsForMachinesThatGoSilentAtItsCommit) {
  PlaySeeds(5, {.machines = 3}, std::bind_front(LoseMachinesAtTheCommit, false));
}

TEST(Losses, AJobCountsAgainIfMachinesAreEmptiedAtItsCommit) {
  PlaySeeds(5, {.machines = 3}, std::bind_front(LoseMachinesAtTheCommit, true));
}

Task<> LoadBesideAPause(bool restart, Cluster& cluster, ApiClient& api) {
  ++WorkerOn(cluster, 0).process.pauses;
  if (restart) RestartCoordinators(cluster);
  for (const Duration silence : {Duration(4s), Duration(15min)}) {
    co_await cluster.client.Sleep(silence);
    const Result<> added = co_await Try(AddDataset(api, "data", 100'000, 5));
    EXPECT_THAT(added.ok() ? "" : added.error().what(), HasSubstr("`eshuf drain`: m0w0 (silent)"));
  }
  EXPECT_THAT(co_await Problems(api), HasSubstr("silent workers: m0w0"));
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await AddDataset(api, "data", 100'000, 5);
}

TEST(Losses, ALoadWaitsForASilentMachineUntilThatIsDrained) {
  for (const bool restart : {false, true}) {
    PlaySeeds(1, {.machines = 3}, std::bind_front(LoadBesideAPause, restart));
  }
}

// The load is held up once the worker has some of its blocks.
Task<> BringBackAnOldFolder(Cluster& cluster, Host& clock) {
  Server& worker = WorkerOn(cluster, 0);
  Inode old = worker.disk.Image();
  while (worker.disk.BlobPaths().size() < 10) co_await clock.Sleep(1ms);
  ++cluster.client.pauses;
  worker.Halt(false);
  worker.disk.Replace(std::move(old));
  worker.Resume(false);
  co_await clock.Sleep(1s);
  --cluster.client.pauses;
}

Task<> LoadBesideAnOldFolder(Cluster& cluster, ApiClient& api) {
  Process director(cluster.board, "director", {});
  TaskGroup fault(director);
  fault.Spawn(BringBackAnOldFolder(cluster, director));
  co_await AddDataset(api, "data", 2'000'000, 200);
  EXPECT_EQ(fault.running(), 0);
  EXPECT_THAT(PlacesOf(cluster, kBlocks), Each(Pair(testing::_, SizeIs(testing::Ge(3)))));
}

TEST(Losses, ALoadMakesAgainWhatAWorkerHasLostSinceItsReceipt) {
  PlaySeeds(3, {}, LoadBesideAnOldFolder);
}

// Of four machines one is lost, and the disk of another turns read-only.
Task<> WorkBesideAReadOnlyDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 2'000'000, 20);
  const std::string job = co_await Commit(api, false);
  ++WorkerOn(cluster, 0).disk.write_bans;
  Destroy(cluster.machines[1]);
  co_await Read(api, job);
  const json request{{"seed", "2"}};
  EXPECT_EQ((co_await Submit(api, request, "60")).at("state"), "committed");
}

TEST(Losses, AMachineThatCannotWriteIsNoWorseThanALostOne) {
  PlaySeeds(3, {.machines = 4}, WorkBesideAReadOnlyDisk);
}

Task<> DrainOneOfFourBesideAReboot(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  WorkerOn(cluster, 1).Halt(false);
  co_await SetDraining(cluster, cluster.machines[0], true);
  EXPECT_FALSE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[0], 90s));
  WorkerOn(cluster, 1).Resume(false);
  EXPECT_TRUE(co_await AwaitDrained(cluster, cluster.client, cluster.machines[0], 20s));
  Destroy(cluster.machines[0]);
  EXPECT_THAT(PlacesOf(cluster, kBlocks), Each(Pair(testing::_, SizeIs(3))));
}

TEST(Losses, ADrainWaitsForAMachineThatItsCopiesNeed) {
  PlaySeeds(3, {.machines = 4}, DrainOneOfFourBesideAReboot);
}

Task<> ListHoldersBesideADrainAndAReboot(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 200'000, 20);
  WorkerOn(cluster, 1).Halt(false);
  co_await SetDraining(cluster, cluster.machines[0], true);
  co_await cluster.client.Sleep(60s);
  const json dataset = co_await api.Get("/v1/datasets/data");
  const auto entry = co_await cluster.etcd.store.Get(
      keys::Of(keys::kDatasets, StoredId(dataset.at("id").get<std::string>())));
  const pb::Blob document = Decode<pb::DatasetRecord>(entry.value()).record.contents().document();
  const auto [path, machines] = *PlacesOf(cluster, document.name()).begin();
  const std::string& bytes = WorkerOn(cluster, *machines.begin()).disk.Durable(path)->bytes;
  pb::Dataset listed;
  EXPECT_TRUE(listed.ParseFromString(bytes.substr(0, document.size())));
  EXPECT_THAT(BlocksOf(listed), testing::Not(testing::IsEmpty()));
  for (const pb::Block& block : BlocksOf(listed)) EXPECT_GE(block.blob().holders_size(), 3);
}

TEST(Losses, ADrainingWorkersCopyStaysListedUntilItIsReplaced) {
  PlaySeeds(3, {.machines = 4}, ListHoldersBesideADrainAndAReboot);
}

// All other workers have other bytes under the name of a segment, whose one holder is away.
Task<> PlantImpostors(bool holder_returns, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 500'000, 10);
  const std::string job = co_await Commit(api, false);
  const auto [segment, holders] = *PlacesOf(cluster, job + "/s-").begin();
  const auto [block, block_holders] = *PlacesOf(cluster, kBlocks).begin();
  const Inode other = *WorkerOn(cluster, *block_holders.begin()).disk.Durable(block);
  Server& holder = WorkerOn(cluster, *holders.begin());
  holder.Halt(false);
  for (Server* worker : cluster.Workers()) {
    if (worker == &holder) continue;
    worker->disk.MakeFolder("blobs/" + job);
    worker->disk.SyncFolder("blobs");
    worker->disk.PlantImpostor(segment, other);
  }
  co_await cluster.client.Sleep(10s);
  if (!holder_returns) holder.disk.Replace({});
  holder.Resume(false);
  co_await cluster.client.Sleep(60s);
  EXPECT_THAT(PlacesOf(cluster, segment), SizeIs(1));
  const auto has_the_name = [&](Server* worker) { return worker->disk.Has(segment); };
  EXPECT_EQ(std::ranges::count_if(cluster.Workers(), has_the_name), 1);
}

TEST(Losses, OtherBytesUnderABlobsNameAreNoCopy) {
  EXPECT_EQ(PlaySeeds(3, {}, std::bind_front(PlantImpostors, true), "rebuild_done"), 0);
  EXPECT_EQ(PlaySeeds(3, {}, std::bind_front(PlantImpostors, false), "rebuild_done"), 3);
}

Task<> LeaveAWrongClockAlone(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000, 1);
  const json request{{"seed", "1"}, {"expire_after_seconds", 60}};
  const std::string path =
      "/v1/jobs/" + (co_await Submit(api, request)).at("job").get<std::string>();
  cluster.coordinators[0].process.clock_skew_seconds = 3600;
  cluster.coordinators[1].Halt(false);
  co_await cluster.client.Sleep(20s);
  cluster.coordinators[0].Halt(false);
  cluster.coordinators[0].Resume(false);
  co_await cluster.client.Sleep(20s);
  EXPECT_TRUE((co_await Try(api.Get(path))).ok());
  co_await cluster.client.Sleep(30s);
  EXPECT_TRUE((co_await Try(api.Get(path))).Is(ErrorKind::kNotFound));
}

TEST(Losses, ALoneCoordinatorWithAWrongClockRemovesAnEpochOnTime) {
  PlaySeeds(1, {}, LeaveAWrongClockAlone);
}

Task<> WakeAfter(Cluster& cluster, std::set<size_t> machines, Duration pause) {
  co_await cluster.client.Sleep(pause);
  for (const size_t machine : machines) --WorkerOn(cluster, machine).process.pauses;
}

Task<> PauseTheDocumentsHolders(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 1);
  const std::string job = co_await Commit(api, false);
  const auto reader = co_await JobReader::Open(api, job, {});
  std::set<size_t> paused = MachinesWith(cluster, job + "/");
  for (const size_t machine : paused) ++WorkerOn(cluster, machine).process.pauses;
  RestartCoordinators(cluster);
  TaskGroup waking(cluster.client);
  waking.Spawn(WakeAfter(cluster, paused, 55s));
  co_await ReadAll(*reader);
}

TEST(Losses, AnEpochIsNotShuffledAgainWhileItsHoldersArePaused) {
  EXPECT_EQ(PlaySeeds(3, {.machines = 12}, PauseTheDocumentsHolders, "rebuild_begun"), 0);
}

Task<> FillDisksWithoutSpares(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 300'000, 30);
  std::vector<std::string> jobs;
  while (true) {
    const json request{{"seed", std::to_string(jobs.size())}, {"spare", false}};
    const json job = co_await Submit(api, request, "5");
    if (job.at("state") != "committed") break;
    jobs.push_back(job.at("job"));
    co_await cluster.client.Sleep(1s);
  }
  EXPECT_GE(jobs.size(), 15);
  for (Machine& machine : cluster.machines | std::views::take(2)) Destroy(machine);
  for (const std::string& job : jobs) co_await Read(api, job);
}

TEST(Losses, EpochsWithoutSparesLeaveRoomToBeRebuilt) {
  ClusterPlan plan{.machines = 6, .worker_memory_bytes = 22'000'000};
  plan.disk_bytes.assign(6, 2'000'000);
  EXPECT_GT(PlaySeeds(3, plan, FillDisksWithoutSpares, "rebuild_done"), 0);
}

Task<> OutgrowASmallDisk(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 500'000, 30);
  for (const char* seed : {"1", "2", "3", "4", "5", "6"}) {
    const json request{{"seed", seed}, {"spare", false}};
    EXPECT_EQ((co_await Submit(api, request)).at("state"), "committed");
    co_await cluster.client.Sleep(5s);
    co_await AddDataset(api, fmt::format("after-{}", seed), 1000, 1);
  }
  co_await AddDataset(api, "more", 1000, 1);
}

TEST(Losses, TheRoomForRebuildsBesideASmallDiskStopsNoJobAndNoLoad) {
  ClusterPlan plan{.machines = 3, .worker_memory_bytes = 22'000'000};
  plan.disk_bytes = {100'000'000, 100'000'000, 2'500'000};
  PlaySeeds(3, plan, OutgrowASmallDisk);
}

TEST(Losses, TheRoomForRebuildsBesideOneLargeDiskStopsNoJobAndNoLoad) {
  ClusterPlan plan{.machines = 3, .worker_memory_bytes = 22'000'000};
  plan.disk_bytes = {100'000'000, 2'500'000, 2'500'000};
  PlaySeeds(3, plan, OutgrowASmallDisk);
}

// The epoch has lost a segment, and its dataset a block.
Task<> LoseMoreThanIsPromised(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 100'000, 10);
  const std::string job = co_await Commit(api, false);
  for (const std::string& text : {job + "/s-", std::string(kBlocks)}) {
    const auto [path, holders] = *PlacesOf(cluster, text).begin();
    for (const size_t machine : holders) WorkerOn(cluster, machine).disk.Remove(path);
  }
  co_await cluster.client.Sleep(5min);
  EXPECT_THAT(co_await Problems(api), HasSubstr("blobs with no copy left: 2"));
}

TEST(Losses, NoRebuildBeginsThatCannotEnd) {
  EXPECT_EQ(PlaySeeds(2, {}, LoseMoreThanIsPromised, "rebuild_begun"), 0);
}

}  // namespace
}  // namespace eshuf::sim
