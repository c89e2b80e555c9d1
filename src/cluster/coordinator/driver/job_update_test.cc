#include "cluster/coordinator/driver/job_update.h"

#include <gtest/gtest.h>

namespace eshuf {
namespace {

class JobUpdateTest : public testing::Test {
 protected:
  JobUpdateTest() {
    job_update_.Open(3);
    job_update_.Open(1);
  }

  void List(uint32_t wave, const char* address = "host:1") {
    pb::Peer source;
    source.set_id(7);
    source.set_address(address);
    job_update_.List(wave, {{job_update_.NumberOf(source), {wave, wave + 1}}});
  }

  // As for a worker that has had all earlier ones.
  pb::FollowTasks NextCall() {
    pb::FollowTasks call;
    EXPECT_TRUE(call.ParseFromString(std::string(job_update_.Since(told_).view)));
    told_ = job_update_.serial();
    return call;
  }

  JobUpdate job_update_{pb::ExchangeJob()};
  uint64_t told_ = 0;
};

TEST_F(JobUpdateTest, AWorkerIsSentEachListOnce) {
  List(1);
  pb::FollowTasks call = NextCall();
  EXPECT_EQ(call.run_lists_size(), 1);
  EXPECT_EQ(UnpackSources(call.sources()).version(), call.open_waves().sources_version());
  List(3);
  call = NextCall();
  EXPECT_EQ(call.sources(), "");
  ASSERT_EQ(call.run_lists_size(), 1);
  ASSERT_EQ(call.open_waves().ready_size(), 2);
  EXPECT_EQ(call.open_waves().ready(0).wave(), 3);
  EXPECT_EQ(call.open_waves().ready(0).list_version(), UnpackRuns(call.run_lists(0)).version);
  EXPECT_EQ(NextCall().run_lists_size(), 0);
}

TEST_F(JobUpdateTest, OneThatHasNothingIsSentOnlyTheListsThatHold) {
  for (const uint32_t wave : {3, 1, 1}) List(wave);
  job_update_.Close(3);
  job_update_.Open(2);
  const pb::FollowTasks call = NextCall();
  ASSERT_EQ(call.run_lists_size(), 1);
  ASSERT_EQ(call.open_waves().ready_size(), 1);
  EXPECT_EQ(UnpackRuns(call.run_lists(0)).version, job_update_.versions().at(1));
}

TEST_F(JobUpdateTest, TheSourcesAreSentAgainOnceOneHasAnotherAddress) {
  List(1);
  NextCall();
  List(3, "elsewhere:1");
  const pb::Sources sources = UnpackSources(NextCall().sources());
  ASSERT_EQ(sources.peers_size(), 1);
  EXPECT_EQ(sources.peers(0).address(), "elsewhere:1");
}

}  // namespace
}  // namespace eshuf
