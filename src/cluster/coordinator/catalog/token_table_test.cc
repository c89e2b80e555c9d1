#include "cluster/coordinator/catalog/token_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/counting_store.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

using testing::IsEmpty;
using testing::Key;
using testing::UnorderedElementsAre;

class TokenTableTest : public testing::Test {
 protected:
  void Put(MetaTransaction::Put entry) {
    host_->Run(store_.Commit({.puts = {std::move(entry)}}));
    host_->Run(table_.Refresh());
  }
  void Add(const std::string& token) {
    pb::TokenRecord record;
    record.set_team("team");
    Put(TokenEntry(HashOfToken(token), record));
  }
  void Revoke(const std::string& token) { Put(Revocation(HashOfToken(token))); }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  CountingStore store_{*host_};
  TokenTable table_{store_};
};

TEST_F(TokenTableTest, ARevocationCostsTheSameHoweverManyCameBefore) {
  Add("kept");
  for (int i = 0; i < 500; ++i) Revoke(std::to_string(i));
  store_.entries_listed = 0;
  Add("stolen");
  Revoke("stolen");
  EXPECT_EQ(store_.entries_listed, 4);
  EXPECT_EQ(table_.revoked().size(), 501);
  EXPECT_THAT(table_.Unrevoked(), UnorderedElementsAre(Key(HashOfToken("kept"))));
}

TEST_F(TokenTableTest, FollowsAStoreThatGoesBackInTime) {
  Add("old");
  Revoke("first");
  const HashSums sums = table_.sums_of_revoked();
  const CountingStore snapshot = store_;
  for (const bool with_revocation : {false, true}) {
    Add("lost");
    if (with_revocation) Revoke("old");
    store_ = snapshot;
    Add("new");
    EXPECT_THAT(table_.revoked(), UnorderedElementsAre(HashOfToken("first")));
    EXPECT_EQ(table_.sums_of_revoked(), sums);
    EXPECT_THAT(table_.Unrevoked(),
                UnorderedElementsAre(Key(HashOfToken("old")), Key(HashOfToken("new"))));
  }
}

TEST_F(TokenTableTest, FollowsAStoreThatIsEmptiedAndGetsFurtherThanBefore) {
  Add("lost");
  Revoke("forgotten");
  store_ = CountingStore(*host_);
  for (const char* token : {"a", "b", "c"}) {
    host_->Run(store_.Commit({.puts = {Revocation(HashOfToken(token))}}));
  }
  host_->Run(table_.Refresh());
  EXPECT_THAT(table_.revoked(),
              UnorderedElementsAre(HashOfToken("a"), HashOfToken("b"), HashOfToken("c")));
  EXPECT_THAT(table_.Unrevoked(), IsEmpty());
}

}  // namespace
}  // namespace eshuf
