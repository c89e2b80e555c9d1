#include "cluster/worker/exchange/order/open_pulls.h"

#include <gtest/gtest.h>

#include <list>

namespace eshuf {
namespace {

constexpr WorkerId kSource(1);

class OpenPullsTest : public testing::Test {
 protected:
  void Open(size_t count, bool is_thin = false) {
    for (; count > 0; --count) pulls_.emplace_back(open_, 0, kSource, is_thin);
  }

  bool TakeTurn(size_t task) { return open_.TakeTurn(kSource, task, 1); }

  OpenPulls open_;
  std::list<OpenPulls::Pull> pulls_;
};

TEST_F(OpenPullsTest, ATaskWaitsForItsOwnPullAtASource) {
  EXPECT_TRUE(TakeTurn(0));
  Open(1);
  EXPECT_FALSE(TakeTurn(0));
  EXPECT_FALSE(TakeTurn(0));
  pulls_.clear();
  EXPECT_TRUE(TakeTurn(0));
}

TEST_F(OpenPullsTest, ATaskPassesOverAnothersSourceOnlyOnce) {
  Open(1);
  EXPECT_FALSE(TakeTurn(1));
  pulls_.clear();
  Open(1);
  EXPECT_TRUE(TakeTurn(1));
}

TEST_F(OpenPullsTest, ThinPullsAreFewOnlyBesideOthers) {
  Open(50, /*is_thin=*/true);
  EXPECT_TRUE(open_.HasRoom(/*is_thin=*/true, 100));
  Open(20);
  EXPECT_FALSE(open_.HasRoom(/*is_thin=*/true, 100));
  EXPECT_TRUE(open_.HasRoom(/*is_thin=*/false, 100));
  EXPECT_FALSE(open_.HasRoom(/*is_thin=*/false, 70));
}

}  // namespace
}  // namespace eshuf
