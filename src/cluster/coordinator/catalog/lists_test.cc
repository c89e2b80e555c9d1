#include "cluster/coordinator/catalog/lists.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

class ListsTest : public testing::Test {
 protected:
  ListsTest() {
    std::vector<uint64_t> numbers;
    for (uint64_t number = 0; number < 5'000'000; number += 8) numbers.push_back(number);
    lists_["hash"] = NumberSet::Of(numbers);
    job_.set_team("team");
    host_->Run(PutLists(store_, lists_, job_, creation_));
    creation_.puts.push_back({key_, Encode(job_)});
  }

  void Sweep() { swept_ = host_->Run(SweepPieces(store_, jobs_, swept_)); }
  size_t Keys() { return host_->Run(store_.List("catalog/list", 0)).entries.size(); }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  MemoryMetaStore store_{*host_};
  RecordTable<pb::JobRecord> jobs_{store_, keys::kJobs};
  std::string key_ = keys::Of(keys::kJobs, "team", uint64_t{1});
  NumberSets lists_;
  pb::JobRecord job_;
  MetaTransaction creation_;
  int64_t swept_ = 0;
};

TEST_F(ListsTest, AListLastsAsLongAsItsJob) {
  Sweep();
  ASSERT_TRUE(host_->Run(store_.Commit(creation_)));
  const std::string part = host_->Run(PutPiece(store_, "team", "sent ahead"));
  Sweep();
  EXPECT_EQ(host_->Run(GetPiece(store_, "team", part)), "sent ahead");
  EXPECT_TRUE(host_->Run(Try(GetPiece(store_, "other", part))).Is(ErrorKind::kNotFound));
  Sweep();
  EXPECT_TRUE(host_->Run(Try(GetPiece(store_, "team", part))).Is(ErrorKind::kNotFound));
  EXPECT_TRUE(PackSets(host_->Run(GetLists(*host_, store_, job_))) == PackSets(lists_));
  host_->Run(store_.Commit({.deletes = {key_}}));
  Sweep();
  EXPECT_EQ(Keys(), 0);
}

TEST_F(ListsTest, NoJobIsCreatedWithAListThatWasSwept) {
  Sweep();
  Sweep();
  EXPECT_FALSE(host_->Run(store_.Commit(creation_)));
}

TEST_F(ListsTest, OneTeamCannotFillTheStore) {
  host_->Run(
      store_.Commit({.puts = {{keys::Of(keys::kListMarks, "team", "x"), IdText(256'000'000)}}}));
  EXPECT_TRUE(host_->Run(Try(PutPiece(store_, "team", "more"))).Is(ErrorKind::kExhausted));
  EXPECT_TRUE(host_->Run(Try(PutPiece(store_, "other", "more"))).ok());
}

}  // namespace
}  // namespace eshuf
