#include "cluster/reader/fresh_answers.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

class SlowSource : public testing::Test {
 protected:
  Task<int> Ask() {
    const int question = ++questions_;
    co_await answer_.Wait();
    co_return question;
  }

  Task<> Want() {
    const auto ask = [this] { return Ask(); };
    got_.push_back(co_await answers_.Get(1, ask));
  }

  void Settle() {
    while (host_->RunOne()) {
    }
  }

  void Serve(int callers) {
    for (int caller = 0; caller < callers; ++caller) callers_.Spawn(Want());
    for (int round = 0; round < 3; ++round) {
      Settle();
      answer_.NotifyAll();
    }
  }

  int questions_ = 0;
  Signal answer_;
  std::vector<int> got_;
  std::unique_ptr<RealHost> host_ = RealHost::Make({.cores = 1});
  FreshAnswers<int, int> answers_{*host_, 1h};
  TaskGroup callers_{*host_};
};

TEST_F(SlowSource, LatecomersShareTheNextAnswerAndNeverTheOneUnderWay) {
  Serve(4);
  EXPECT_EQ(got_, (std::vector{1, 2, 2, 2}));
  EXPECT_EQ(questions_, 2);
}

TEST_F(SlowSource, OnlyASharedQuestionMakesTheNextOneWait) {
  Serve(2);
  Serve(1000);
  EXPECT_EQ(got_.size(), 1002);
  Serve(1);
  EXPECT_EQ(got_.size(), 1002);
  EXPECT_EQ(questions_, 4);
}

TEST_F(SlowSource, AnotherAsksIfTheAskerIsCancelled) {
  TaskGroup first(*host_);
  first.Spawn(Want());
  callers_.Spawn(Want());
  Settle();
  first.Cancel();
  Serve(0);
  EXPECT_EQ(got_, (std::vector{2}));
}

}  // namespace
}  // namespace eshuf
