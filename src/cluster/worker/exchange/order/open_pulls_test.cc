#include "cluster/worker/exchange/order/open_pulls.h"

#include <gtest/gtest.h>

#include <list>
#include <memory>

#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr WorkerId kSource(1);

class OpenPullsTest : public testing::Test {
 protected:
  void Open(size_t count, bool is_thin = false) {
    for (; count > 0; --count) pulls_.emplace_back(open_, *host_, kSource, is_thin);
  }

  // With no time passing, unless some is given.
  bool TakeTurn(size_t task, Duration later = 0s) {
    return open_.TakeTurn(kSource, task, 1, began_ + later);
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make({});
  Instant began_ = host_->Now();
  OpenPulls open_;
  std::list<OpenPulls::Pull> pulls_;
};

TEST_F(OpenPullsTest, TasksGetASourceInTheOrderInWhichTheyAsked) {
  EXPECT_TRUE(TakeTurn(0));
  Open(1);
  EXPECT_FALSE(TakeTurn(2));
  EXPECT_FALSE(TakeTurn(1));
  pulls_.clear();
  EXPECT_FALSE(TakeTurn(0));
  EXPECT_FALSE(TakeTurn(1));
  EXPECT_TRUE(TakeTurn(2));
  EXPECT_FALSE(TakeTurn(0));
  EXPECT_TRUE(TakeTurn(1));
}

TEST_F(OpenPullsTest, ATaskThatLetsItsTurnPassHoldsUpNoOther) {
  Open(1);
  EXPECT_FALSE(TakeTurn(1));
  EXPECT_FALSE(TakeTurn(0, 1h));
  pulls_.clear();
  EXPECT_TRUE(TakeTurn(0, 1h));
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
