#include "cluster/reader/holder_chooser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <initializer_list>
#include <memory>
#include <vector>

#include "cluster/protocol/ids.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

constexpr WorkerId kOwnMachine(1);
constexpr WorkerId kWaiting(0);

// Worker n is alone on machine n.
class HolderChooserTest : public testing::Test {
 protected:
  explicit HolderChooserTest(unsigned cores = 4) : host_(RealHost::Make({.cores = cores})) {}

  struct Read {
    std::vector<Holder> holders;
    std::unique_ptr<HolderChooser::Turn> turn;
    WorkerId worker = kWaiting;
  };

  static Task<> Await(Read& read) {
    read.worker = WorkerId((co_await read.turn->Await())->peer.id());
  }

  Read& Ask(std::initializer_list<WorkerId> workers) {
    Read& read = reads_.emplace_back();
    for (const WorkerId worker : workers) {
      pb::Peer& peer = read.holders.emplace_back().peer;
      peer.set_id(worker);
      peer.set_address(fmt::format("m{}:1", worker));
    }
    read.turn = std::make_unique<HolderChooser::Turn>(chooser_, read.holders, true);
    tasks_.Spawn(Await(read));
    host_->Run(host_->Sleep(1ms));
    return read;
  }

  void End(Read& read, bool succeeded) {
    read.turn->Settle(succeeded);
    read.turn.reset();
    host_->Run(host_->Sleep(1ms));
  }

  std::unique_ptr<RealHost> host_;
  HolderChooser chooser_{*host_, WorkerId(), {fmt::format("m{}", kOwnMachine)}};
  std::deque<Read> reads_;
  TaskGroup tasks_{*host_};
};

TEST_F(HolderChooserTest, AReadWaitsForItsOwnMachineRatherThanCrossTheWire) {
  std::vector<WorkerId> chosen(3);
  for (WorkerId& worker : chosen) worker = Ask({WorkerId(2), kOwnMachine}).worker;
  EXPECT_THAT(chosen, ElementsAre(kOwnMachine, kOwnMachine, kWaiting));
  End(reads_[0], true);
  EXPECT_EQ(reads_[2].worker, kOwnMachine);
}

class HolderChooserOnManyCores : public HolderChooserTest {
 protected:
  HolderChooserOnManyCores() : HolderChooserTest(12) {}
};

TEST_F(HolderChooserOnManyCores, ItsOwnMachineTakesMoreReads) {
  std::vector<WorkerId> chosen(4);
  for (WorkerId& worker : chosen) worker = Ask({WorkerId(2), kOwnMachine}).worker;
  EXPECT_THAT(chosen, ElementsAre(kOwnMachine, kOwnMachine, kOwnMachine, kWaiting));
}

TEST_F(HolderChooserTest, AFreeLinkTakesTheOldestReadThatItCanServe) {
  for (uint64_t worker = 2; worker < 10; ++worker) Ask({WorkerId(worker)});
  const Read& elsewhere = Ask({WorkerId(2), WorkerId(3)});
  const Read& older = Ask({WorkerId(4), WorkerId(5)});
  const Read& newer = Ask({WorkerId(5), WorkerId(6)});
  End(reads_[3], true);
  EXPECT_EQ(older.worker, 5);
  EXPECT_NE(elsewhere.worker, 5);
  EXPECT_NE(newer.worker, 5);
}

TEST_F(HolderChooserTest, ALaterReadPassesThoseThatWaitForABusyLink) {
  std::vector<WorkerId> chosen(5);
  for (WorkerId& worker : chosen) worker = Ask({WorkerId(2), WorkerId(3)}).worker;
  EXPECT_THAT(chosen, testing::UnorderedElementsAre(2, 2, 3, 3, kWaiting));
  EXPECT_EQ(Ask({WorkerId(3), WorkerId(4)}).worker, 4);
}

TEST_F(HolderChooserTest, ReadsThatAreWaitingHeedAFailure) {
  for (int read = 0; read < 4; ++read) Ask({kOwnMachine, WorkerId(2)});
  End(reads_[0], false);
  EXPECT_EQ(reads_[2].worker, 2);
  EXPECT_NE(reads_[3].worker, kOwnMachine);
}

}  // namespace
}  // namespace eshuf
