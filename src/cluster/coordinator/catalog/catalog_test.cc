#include "cluster/coordinator/catalog/catalog.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "cluster/coordinator/catalog/backup.h"
#include "cluster/coordinator/catalog/due_series.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

// A store that can be swapped for an empty one, and can lose the answer to a write.
class FragileStore final : public MetaStore {
 public:
  explicit FragileStore(Host& host) : host_(&host) { Empty(); }

  void Empty() { store_ = std::make_unique<MemoryMetaStore>(*host_); }
  void LoseNextAnswer() { lose_answer_ = true; }
  [[nodiscard]] size_t commits() const { return commits_; }
  [[nodiscard]] size_t reads() const { return reads_; }

  Task<std::optional<int64_t>> Commit(MetaTransaction transaction) override {
    ++commits_;
    co_await host_->Sleep(1ms);  // So that other tasks come between a read and its write.
    const std::optional<int64_t> revision = co_await store_->Commit(std::move(transaction));
    if (std::exchange(lose_answer_, false)) throw Error(ErrorKind::kUnavailable, "no answer");
    co_return revision;
  }
  Task<std::optional<MetaEntry>> Get(std::string key) override {
    ++reads_;
    return store_->Get(key);
  }
  Task<MetaListing> List(std::string prefix, int64_t changed_after) override {
    ++reads_;
    return store_->List(prefix, changed_after);
  }
  Task<int64_t> GrantLease(Duration time_to_live) override {
    return store_->GrantLease(time_to_live);
  }
  Task<bool> RenewLease(int64_t lease) override { return store_->RenewLease(lease); }
  Task<> RevokeLease(int64_t lease) override { return store_->RevokeLease(lease); }
  Task<> Compact(int64_t revision) override { return store_->Compact(revision); }

 private:
  Host* host_;
  std::unique_ptr<MemoryMetaStore> store_;
  bool lose_answer_ = false;
  size_t commits_ = 0;
  size_t reads_ = 0;
};

// A part of 10 bytes. A quota of 0 is none.
Task<> SealPart(Catalog& catalog, Load load, uint64_t quota_bytes) {
  pb::PartRecord part;
  part.set_index(load.part);
  part.mutable_contents()->set_bytes(10);
  pb::TeamRecord team;
  team.set_name("team");
  team.set_stored_bytes_max(quota_bytes);
  return catalog.datasets.RecordPart(load.upload, part, team, load);
}

Task<> SendPart(Catalog& catalog, OwnerId upload, uint32_t index, uint64_t quota_bytes) {
  const Load load{.upload = upload, .part = index};
  co_await catalog.loads.Begin(load);
  co_await SealPart(catalog, load, quota_bytes);
}

Task<> CountRefusal(Task<> sending, size_t& refused) {
  Result<> sent = co_await Try(std::move(sending));
  if (sent.Is(ErrorKind::kExhausted)) {
    ++refused;
  } else {
    sent.ThrowIfFailed();
  }
}

class CatalogTest : public testing::Test {
 protected:
  template <typename T>
  T Run(Task<T> task) {
    return host_->Run(std::move(task));
  }

  StoredDataset AddDataset(const std::string& name) {
    const OwnerId id(Run(catalog_.datasets.OpenUpload("team", name, 1))->id());
    Run(catalog_.datasets.RecordPart(id, {}, {}));
    return Run(catalog_.datasets.Seal(id, {}));
  }

  std::optional<StoredJob> AddJob(const StoredDataset& dataset, const std::string& seed) {
    pb::JobRecord job;
    job.set_team("team");
    job.set_seed(seed);
    job.add_datasets()->set_id(dataset->id());
    return Run(catalog_.jobs.Create(job, {dataset}, {}));
  }

  StoredJob CommitInSeries(const StoredDataset& dataset, const std::string& seed, uint64_t epoch,
                           const std::string& run = "") {
    pb::JobRecord job;
    job.set_run(run);
    job.set_team("team");
    job.set_seed(seed);
    job.set_epoch(epoch);
    job.set_keep_last(1);
    job.add_datasets()->set_id(dataset->id());
    return *End(*Run(catalog_.jobs.Create(job, {dataset}, {})), pb::JobRecord::COMMITTED);
  }

  std::vector<MetaEntry> Under(std::string_view prefix) {
    return Run(store_.List(keys::Of(prefix), 0)).entries;
  }

  void TrimAllSeries() {
    for (const MetaEntry& entry : Under(keys::kSeries)) {
      Run(catalog_.jobs.TrimSeries(entry.key.substr(0, entry.key.rfind('/') + 1)));
    }
  }

  std::optional<StoredJob> End(StoredJob job, pb::JobRecord::State state) {
    job.record.set_state(state);
    return Run(catalog_.jobs.Update(job));
  }

  uint64_t UsedBytes() { return Run(MeasureUsage(catalog_, "team")).stored_bytes; }

  bool IsFinished(OwnerId id) { return Run(catalog_.owners.TakeCensus()).IsFinished(id); }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  FragileStore store_{*host_};
  Catalog catalog_{*host_, store_};
};

TEST_F(CatalogTest, OfACommitAndACancellationOnlyTheFirstHolds) {
  const StoredDataset dataset = AddDataset("a");
  const StoredJob committed = *AddJob(dataset, "1");
  const StoredJob cancelled = *AddJob(dataset, "2");
  EXPECT_TRUE(End(committed, pb::JobRecord::COMMITTED));
  EXPECT_FALSE(End(committed, pb::JobRecord::CANCELLED));
  EXPECT_TRUE(End(cancelled, pb::JobRecord::CANCELLED));
  EXPECT_FALSE(End(cancelled, pb::JobRecord::COMMITTED));
  EXPECT_FALSE(IsFinished(OwnerId(committed->id())));
  EXPECT_TRUE(IsFinished(OwnerId(cancelled->id())));
}

TEST_F(CatalogTest, ARemovedDatasetLastsAsLongAsItsJobsAndThenLeavesOnlyAMark) {
  const StoredDataset dataset = AddDataset("a");
  const StoredJob job = *End(*AddJob(dataset, "1"), pb::JobRecord::COMMITTED);
  ASSERT_TRUE(Run(catalog_.datasets.Remove(dataset)));
  EXPECT_FALSE(AddJob(dataset, "too late"));
  EXPECT_FALSE(IsFinished(OwnerId(dataset->id())));

  ASSERT_TRUE(Run(catalog_.jobs.Remove(job)));
  Run(catalog_.datasets.Release(OwnerId(dataset->id())));
  EXPECT_TRUE(IsFinished(OwnerId(dataset->id())));
  const std::string mark =
      keys::Of(keys::kTokens, HashOfToken(fmt::format("removal:{}:0", IdText(dataset->id()))));
  for (const MetaEntry& entry : Run(store_.List(keys::Of(keys::kAll), 0)).entries) {
    if (entry.key == mark) continue;
    EXPECT_TRUE(entry.key.starts_with(keys::kIssuers) || entry.key == keys::kFreed) << entry.key;
  }
}

TEST_F(CatalogTest, OnlyAnUploadWithoutARecordedPartIsAbandoned) {
  const OwnerId empty(Run(catalog_.datasets.OpenUpload("team", "a", 2))->id());
  const OwnerId begun(Run(catalog_.datasets.OpenUpload("team", "b", 2))->id());
  Run(catalog_.datasets.RecordPart(begun, {}, {}));
  for (const OwnerId id : {empty, begun}) Run(catalog_.datasets.Abandon(id));
  EXPECT_TRUE(IsFinished(empty));
  EXPECT_FALSE(IsFinished(begun));
  EXPECT_THROW(Run(catalog_.datasets.RecordPart(empty, {}, {})), Error);
}

TEST_F(CatalogTest, APartCountsOnceAlsoIfItCameBeforeTheQuota) {
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "a", 4))->id());
  Run(SendPart(catalog_, id, 0, 30));
  Run(SendPart(catalog_, id, 1, 0));
  Run(SendPart(catalog_, id, 2, 30));
  Run(SendPart(catalog_, id, 2, 30));
  EXPECT_THROW(Run(SendPart(catalog_, id, 3, 39)), Error);
  EXPECT_EQ(UsedBytes(), 30);
  Run(SendPart(catalog_, id, 3, 40));
  pb::DatasetContents whole;
  whole.set_bytes(40);
  Run(catalog_.datasets.Seal(id, whole));
  EXPECT_EQ(UsedBytes(), 40);
}

TEST_F(CatalogTest, AnUploadInOnePartIsRemovedIfItPassesTheQuota) {
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "a", 1))->id());
  EXPECT_THROW(Run(SendPart(catalog_, id, 0, 9)), Error);
  EXPECT_TRUE(IsFinished(id));
}

// One of the reads is of the record of its load.
TEST_F(CatalogTest, WithoutAQuotaAPartTakesThreeReadsAndAWrite) {
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "a", 2))->id());
  const Load load{.upload = id};
  Run(catalog_.loads.Begin(load));
  const std::pair expected(store_.reads() + 3, store_.commits() + 1);
  Run(SealPart(catalog_, load, 0));
  EXPECT_EQ(std::pair(store_.reads(), store_.commits()), expected);
}

TEST_F(CatalogTest, PartsThatArriveTogetherAtTwoCoordinatorsFillTheQuotaInFewWrites) {
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "a", 600))->id());
  Catalog other(*host_, store_);
  const auto load = [&](size_t i) {  // Each part is sent twice.
    return Load{.upload = id, .part = static_cast<uint32_t>(i / 2), .incarnation = i};
  };
  Run(ForEach(*host_, 1200, 1200, [&](size_t i) { return catalog_.loads.Begin(load(i)); }));
  const size_t commits = store_.commits();
  size_t refused = 0;
  Run(ForEach(*host_, 1200, 1200, [&](size_t i) {
    return CountRefusal(SealPart(i % 3 == 0 ? other : catalog_, load(i), 5000), refused);
  }));
  EXPECT_EQ(refused, 200);
  EXPECT_EQ(Run(catalog_.datasets.CountParts(id)), 500);
  EXPECT_EQ(UsedBytes(), 5000);
  EXPECT_LT(store_.commits() - commits, 100);
}

TEST_F(CatalogTest, AFailedRunCannotAbandonTheUploadThatALaterOneHasResumed) {
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "a", 1, 7))->id());
  EXPECT_EQ(Run(catalog_.datasets.OpenUpload("team", "a", 1, 9))->id(), id);
  Run(catalog_.datasets.Abandon(id, 7));
  EXPECT_FALSE(IsFinished(id));
  Run(catalog_.datasets.Abandon(id, 9));
  EXPECT_TRUE(IsFinished(id));
}

TEST_F(CatalogTest, AWriteWhoseAnswerWasLostIsFoundAndItsIdNotUsedAgain) {
  const StoredDataset dataset = AddDataset("a");
  store_.LoseNextAnswer();
  EXPECT_THROW(AddJob(dataset, "1"), Error);
  EXPECT_FALSE(AddJob(dataset, "1"));
  ASSERT_TRUE(AddJob(dataset, "2"));
  EXPECT_EQ(Run(catalog_.jobs.List("team")).size(), 2);
}

TEST_F(CatalogTest, AnEmptiedStoreNeverCallsALostOwnerFinished) {
  const OwnerId lost(AddDataset("a")->id());
  store_.Empty();
  for (int i = 0; i < 5; ++i) {
    const StoredDataset dataset = AddDataset("a");
    ASSERT_TRUE(Run(catalog_.datasets.Remove(dataset)));
    EXPECT_TRUE(IsFinished(OwnerId(dataset->id())));
    EXPECT_FALSE(IsFinished(lost));
  }
}

TEST_F(CatalogTest, NoStepOfARestoreCallsALiveOrLaterOwnerFinished) {
  const StoredDataset removed = AddDataset("a");
  std::set<OwnerId> needed = {OwnerId(removed->id()), OwnerId((*AddJob(removed, "1"))->id())};
  ASSERT_TRUE(Run(catalog_.datasets.Remove(removed)));
  const std::vector<MetaTransaction::Put> backup =
      BackupOf(Run(store_.List(keys::Of(keys::kAll), 0)));
  needed.insert(OwnerId(AddDataset("later")->id()));

  store_.Empty();
  for (const MetaTransaction::Put& entry : backup) {
    Run(Restore(store_,
                {.backup = "backup", .entries = {entry}, .last = &entry == &backup.back()}));
    const Result<> released = Run(Try(catalog_.datasets.Release(OwnerId(removed->id()))));
    const bool restoring = &entry != &backup.back();
    EXPECT_TRUE(released.ok() || (restoring && released.Is(ErrorKind::kUnavailable))) << entry.key;
    for (const OwnerId id : needed) EXPECT_FALSE(IsFinished(id)) << entry.key;
  }
  EXPECT_FALSE(needed.contains(OwnerId(AddDataset("after")->id())));
  for (const OwnerId id : needed) EXPECT_FALSE(IsFinished(id));
}

// As etcd, whose pages of wide values take too long.
class StoreOfShortListings : public MemoryMetaStore {
 public:
  using MemoryMetaStore::MemoryMetaStore;

  Task<MetaListing> List(std::string prefix, int64_t changed_after) override {
    co_return Short(co_await MemoryMetaStore::List(std::move(prefix), changed_after), SIZE_MAX);
  }

  Task<std::vector<MetaEntry>> ListFirst(std::string prefix, size_t limit) override {
    co_return Short(co_await MemoryMetaStore::List(std::move(prefix), 0), limit).entries;
  }

 private:
  static MetaListing Short(MetaListing listing, size_t limit) {
    listing.entries.resize(std::min(limit, listing.entries.size()));
    if (listing.entries.size() > 20) throw Error(ErrorKind::kUnavailable, "timed out");
    return listing;
  }
};

TEST_F(CatalogTest, ARestoreNeverListsAllItsPiecesAtOnce) {
  StoreOfShortListings store(*host_);
  BackupEntries pieces;
  for (uint64_t piece = 0; piece < 40; ++piece) {
    pieces.push_back({keys::Of(keys::kPieces, "catalog/wide", piece), "bytes"});
  }
  EXPECT_TRUE(Run(Restore(store, {.backup = "backup", .entries = pieces})));
  EXPECT_TRUE(Run(store.List(keys::Of(keys::kPieces), 0)).entries.empty());
}

TEST_F(CatalogTest, NoWriterChangesTheCatalogDuringARestore) {
  const StoredDataset dataset = AddDataset("a");
  const JobId id((*AddJob(dataset, "1"))->id());
  const BackupEntries backup = BackupOf(Run(store_.List(keys::Of(keys::kAll), 0)));
  store_.Empty();
  Run(Restore(store_, {.backup = "backup", .entries = backup, .last = false}));
  const std::vector<MetaEntry> before = Under(keys::kAll);
  EXPECT_THROW(AddDataset("b"), Error);
  EXPECT_THROW(End(*Run(catalog_.jobs.Get(id)), pb::JobRecord::CANCELLED), Error);
  EXPECT_THROW(Run(catalog_.loads.Begin({.upload = OwnerId(dataset->id())})), Error);
  EXPECT_EQ(Under(keys::kAll), before);
  EXPECT_TRUE(Run(Restore(store_, {.backup = "backup", .first = false})));
  EXPECT_TRUE(End(*Run(catalog_.jobs.Get(id)), pb::JobRecord::CANCELLED));
}

TEST_F(CatalogTest, ARestoredJobThatFailsKeepsItsBlobsUntilItIsRemoved) {
  const StoredDataset dataset = AddDataset("a");
  const JobId id((*AddJob(dataset, "1"))->id());
  const BackupEntries backup = BackupOf(Run(store_.List(keys::Of(keys::kAll), 0)));
  store_.Empty();
  Run(Restore(store_, {.backup = "backup", .entries = backup}));
  const StoredJob failed = *End(*Run(catalog_.jobs.Get(id)), pb::JobRecord::FAILED);
  const StoredJob again = *AddJob(Run(catalog_.datasets.Get(OwnerId(dataset->id()))), "1");
  const StoredJob changed = *Run(catalog_.jobs.Update(failed));
  EXPECT_FALSE(IsFinished(OwnerId(id)));
  EXPECT_TRUE(Under(keys::kExpiries).empty());
  ASSERT_TRUE(Run(catalog_.jobs.Remove(changed)));
  EXPECT_TRUE(IsFinished(OwnerId(id)));
  EXPECT_EQ((*Run(catalog_.jobs.FindSame(failed.record)))->id(), again->id());
}

TEST_F(CatalogTest, AnAttemptThatIsRepeatedWhileItRunsChangesNothing) {
  const StoredDataset dataset = AddDataset("a");
  const MetaTransaction first{.conditions = {Run(catalog_.attempts.Begin("team", "rm/1"))}};
  const MetaTransaction third{.conditions = {Run(catalog_.attempts.Begin("team", "rm/3"))}};
  EXPECT_TRUE(Run(Try(catalog_.attempts.Begin("team", "rm/2"))).Is(ErrorKind::kConflict));
  EXPECT_TRUE(Run(Try(catalog_.datasets.Remove(dataset, first))).Is(ErrorKind::kConflict));
  Run(catalog_.attempts.Begin("other", "rm/4"));
  EXPECT_TRUE(Run(catalog_.datasets.Remove(dataset, third)));
}

TEST_F(CatalogTest, OnlySeriesWithACommitAreDueButAllAtFirstAndAfterARestore) {
  DueSeries due(store_);
  const auto count_due = [&] {
    std::set<std::string> prefixes;
    Run(due.TrimEach([&](std::string prefix) {
      prefixes.insert(prefix);
      return catalog_.jobs.TrimSeries(std::move(prefix));
    }));
    return prefixes.size();
  };
  const StoredDataset dataset = AddDataset("a");
  const StoredJob first = CommitInSeries(dataset, "x", 0);
  CommitInSeries(dataset, "y", 0);
  for (const MetaEntry& note : Under(keys::kDueSeries)) Run(store_.Commit({.deletes = {note.key}}));
  EXPECT_EQ(count_due(), 2);
  EXPECT_EQ(count_due(), 0);

  CommitInSeries(dataset, "x", 1);
  const auto fail = [](const std::string& /*prefix*/) -> Task<> {
    throw Error(ErrorKind::kUnavailable, "no quorum");
  };
  EXPECT_TRUE(Run(Try(due.TrimEach(fail))).Is(ErrorKind::kUnavailable));
  EXPECT_EQ(count_due(), 1);
  EXPECT_TRUE(IsFinished(OwnerId(first->id())));
  EXPECT_TRUE(Under(keys::kDueSeries).empty());

  Run(store_.Commit({.puts = {{keys::Of(keys::kLastRestore), "checksum"}}}));
  EXPECT_EQ(count_due(), 2);
  EXPECT_EQ(count_due(), 0);
}

// 0.1.0 would count the epochs under one prefix together, whatever their seeds.
TEST_F(CatalogTest, SeriesThatAnEarlierReleaseKeptTogetherAreParted) {
  const StoredDataset dataset = AddDataset("a");
  const std::vector<StoredJob> jobs = {CommitInSeries(dataset, "x", 0),
                                       CommitInSeries(dataset, "y", 1)};
  const std::vector<MetaEntry> apart = Under(keys::kSeries);
  ASSERT_NE(apart[0].key.substr(0, apart[0].key.rfind('/')),
            apart[1].key.substr(0, apart[1].key.rfind('/')));
  MetaTransaction together{.puts = {{keys::Of(keys::kSeries, "old", uint64_t{7}), IdText(3)}}};
  for (const MetaEntry& entry : apart) {
    together.deletes.push_back(entry.key);
    together.puts.push_back({keys::Of(keys::kSeries, "old", StoredId(entry.key)), entry.value});
  }
  Run(store_.Commit(together));
  TrimAllSeries();
  EXPECT_TRUE(
      std::ranges::equal(Under(keys::kSeries), apart, {}, &MetaEntry::key, &MetaEntry::key));
  CommitInSeries(dataset, "x", 1);
  TrimAllSeries();
  EXPECT_TRUE(IsFinished(OwnerId(jobs[0]->id())));
  EXPECT_FALSE(IsFinished(OwnerId(jobs[1]->id())));
}

TEST_F(CatalogTest, ARunFromBeforeRunsHadNamesGoesOnUnderItsDefaultName) {
  const StoredDataset dataset = AddDataset("a");
  const StoredJob old = CommitInSeries(dataset, "x", 0);
  const StoredJob named = CommitInSeries(dataset, "x", 1, "main");
  TrimAllSeries();
  EXPECT_FALSE(IsFinished(OwnerId(old->id())));
  CommitInSeries(dataset, "x", 2, "auto:1");
  TrimAllSeries();
  EXPECT_TRUE(IsFinished(OwnerId(old->id())));
  EXPECT_FALSE(IsFinished(OwnerId(named->id())));
}

TEST_F(CatalogTest, ALongHeaderIsKeptOutOfListingsAndEndsWithItsDataset) {
  pb::DatasetContents contents;
  contents.mutable_format()->set_header(std::string(400'000, 'c'));
  const OwnerId id(Run(catalog_.datasets.OpenUpload("team", "wide", 1))->id());
  Run(catalog_.datasets.Seal(id, contents));
  EXPECT_LT(Under(keys::kDatasets).at(0).value.size(), 1000);

  StoredDataset dataset = Run(catalog_.datasets.Get(id));
  Run(catalog_.datasets.AddHeader(dataset.record));
  EXPECT_TRUE(dataset->contents().format().header() == contents.format().header());
  ASSERT_TRUE(Run(catalog_.datasets.Remove(dataset)));
  EXPECT_TRUE(Under(keys::kHeaders).empty());
}

TEST_F(CatalogTest, ARequestWhoseKeyOutlivedItsJobGivesANewJob) {
  const StoredDataset dataset = AddDataset("a");
  const StoredJob job = *AddJob(dataset, "1");
  const MetaEntry request = Under(keys::kRequests).front();
  ASSERT_TRUE(Run(catalog_.jobs.Remove(job)));
  Run(store_.Commit({.puts = {{request.key, request.value}}}));
  EXPECT_FALSE(Run(catalog_.jobs.FindSame(job.record)));
  EXPECT_TRUE(AddJob(dataset, "1"));
}

TEST_F(CatalogTest, AReadOnlyTokenOfTheFirstReleaseEndsWithAnyThatMayHaveMadeIt) {
  StoredTeam team;
  team.record.set_name("team");
  ASSERT_TRUE(Run(catalog_.teams.Put(team)));
  const auto add = [&](char digit, bool read_only, const std::string& maker) {
    pb::TokenRecord token;
    token.set_team("team");
    token.set_read_only(read_only);
    token.set_maker(maker);
    const std::string hash(64, digit);
    Run(catalog_.teams.AddToken(hash, token));
    return hash;
  };
  const std::string old_writer = add('1', false, "");
  const std::string old_reader = add('2', true, "");
  const std::string new_writer = add('3', false, "admin");
  const std::string new_reader = add('4', true, "admin");
  Run(catalog_.teams.Revoke("team", TokenId(new_writer), false));
  EXPECT_TRUE(Run(catalog_.teams.Identify(old_reader)));
  Run(catalog_.teams.Revoke("team", TokenId(old_writer), false));
  EXPECT_FALSE(Run(catalog_.teams.Identify(old_reader)));
  EXPECT_TRUE(Run(catalog_.teams.Identify(new_reader)));
}

}  // namespace
}  // namespace eshuf
