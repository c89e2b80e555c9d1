#include "cluster/coordinator/catalog/record_table.h"

#include <gtest/gtest.h>

#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/counting_store.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

class RecordTableTest : public testing::Test {
 protected:
  RecordTableTest() {
    for (uint64_t id = 0; id < 2000; ++id) Put(id);
    ExpectSameAsStore();
  }

  static std::string KeyOf(uint64_t id) { return keys::Of(keys::kJobs, "team", id); }

  void Put(uint64_t id, size_t bytes = 0) {
    pb::JobRecord job;
    job.set_seed(std::string(bytes, 'x'));
    job.set_epoch(++writes_);
    host_->Run(store_.Commit({.puts = {{KeyOf(id), Encode(job)}}}));
  }

  void Delete(uint64_t id, bool with_hint = true) {
    MetaTransaction deletion;
    AddDeletion(KeyOf(id), id, deletion);
    if (!with_hint) deletion.puts.clear();
    host_->Run(store_.Commit(std::move(deletion)));
  }

  // Returns how many entries the table has fetched.
  size_t ExpectSameAsStore() {
    store_.entries_listed = 0;
    std::vector<MetaEntry> copied;
    for (const auto& [key, job] : *host_->Run(table_.Read())) {
      copied.push_back({key, Encode(job.record), job.revision});
    }
    const size_t fetched = store_.entries_listed;
    EXPECT_TRUE(copied == host_->Run(store_.List(keys::Of(keys::kJobs), 0)).entries);
    return fetched;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  CountingStore store_{*host_};
  RecordTable<pb::JobRecord> table_{store_, keys::kJobs};
  uint64_t writes_ = 0;
};

TEST_F(RecordTableTest, FetchesLittleMoreThanWhatHasChanged) {
  for (uint64_t round = 0; round < 50; ++round) {
    Put(2000 + round);
    Put(1000 + round);
    Delete(round);
    EXPECT_LT(ExpectSameAsStore(), 140);
  }
}

TEST_F(RecordTableTest, FetchesFewWideRecordsAgain) {
  for (uint64_t id = 0; id < 50; ++id) Put(id, 400'000);
  ExpectSameAsStore();
  EXPECT_LE(ExpectSameAsStore(), 3);
  for (uint64_t id = 46; id < 50; ++id) Delete(id);
  EXPECT_LT(ExpectSameAsStore(), 20);
}

TEST_F(RecordTableTest, FollowsChangesWithAndWithoutHints) {
  std::mt19937_64 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat.
  for (int round = 0; round < 100; ++round) {
    for (uint64_t changes = dice() % (round % 10 == 0 ? 1000 : 10); changes > 0; --changes) {
      const uint64_t id = dice() % 3000;
      dice() % 2 == 0 ? Put(id) : Delete(id, dice() % 20 != 0);
    }
    ExpectSameAsStore();
  }
}

TEST_F(RecordTableTest, FollowsAStoreThatGoesBackInTimeOrIsEmptied) {
  const CountingStore snapshot = store_;
  for (const uint64_t lost : {3, 300}) {
    for (uint64_t id = 0; id < lost; ++id) Put(id);
    ExpectSameAsStore();
    store_ = snapshot;
    for (uint64_t id = 0; id < lost; ++id) Put(1000 + id);
    ExpectSameAsStore();
  }
  store_ = CountingStore(*host_);
  for (uint64_t id = 2000; id > 0; --id) Put(id - 1);
  ExpectSameAsStore();
}

}  // namespace
}  // namespace eshuf
