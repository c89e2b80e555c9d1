#include "cluster/coordinator/jobs/admission.h"

#include <gtest/gtest.h>

#include <list>
#include <map>
#include <string>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// The line of large jobs, as a coordinator would keep it.
class Admission : public testing::Test {
 protected:
  const pb::JobRecord& Submit(const std::string& team, uint64_t gibibytes) {
    pb::JobRecord job;
    job.set_id(++last_id_);
    job.set_team(team);
    job.set_large(are_large_);
    job.set_copies(2);
    job.set_bytes(gibibytes * kGiB);
    job.set_disk_bytes(PeakDiskBytes(job, 2));
    job.set_turn(NextTurn(Jobs(), job));
    jobs_.push_back(job);
    StartWhatMay();
    return jobs_.back();
  }

  // Works as the scheduler does until a job ends, and returns that job: teams get equal bytes, for
  // their oldest running job.
  pb::JobRecord EndOne() {
    std::map<std::string, const pb::JobRecord*> served;
    for (const pb::JobRecord* job : running_) served.try_emplace(job->team(), job);
    const auto left = [this](const pb::JobRecord* job) { return job->bytes() - done_[job->id()]; };
    const pb::JobRecord* first = running_.front();
    for (const pb::JobRecord* job : running_) {
      if (served.at(job->team()) == job && left(job) < left(first)) first = job;
    }
    const uint64_t step = left(first);
    for (const auto& [team, job] : served) done_[job->id()] += step;
    const pb::JobRecord ended = *first;
    running_.remove(first);
    jobs_.remove_if([&ended](const pb::JobRecord& job) { return job.id() == ended.id(); });
    StartWhatMay();
    return ended;
  }

  static bool Runs(const pb::JobRecord& job) { return job.state() == pb::JobRecord::RUNNING; }

  Capacity capacity_{.workers = 10, .work_bytes = 80 * kGiB, .disk_free_bytes = 1'000'000 * kGiB};
  std::list<const pb::JobRecord*> running_;
  bool are_large_ = true;

 private:
  [[nodiscard]] std::vector<const pb::JobRecord*> Jobs() const {
    std::vector<const pb::JobRecord*> line;
    for (const pb::JobRecord& job : jobs_) line.push_back(&job);
    return line;
  }

  void StartWhatMay() {
    for (const Verdict& verdict : Judge(Jobs(), capacity_)) {
      if (verdict.kind != Verdict::kStart) continue;
      const_cast<pb::JobRecord*>(verdict.job)->set_state(pb::JobRecord::RUNNING);
      running_.push_back(verdict.job);
    }
  }

  std::list<pb::JobRecord> jobs_;
  std::map<uint64_t, uint64_t> done_;  // Bytes, by job.
  uint64_t last_id_ = 0;
};

TEST_F(Admission, ASweepLeavesRoomForOtherTeams) {
  for (int i = 0; i < 50; ++i) Submit("sweep", 20);
  EXPECT_EQ(running_.size(), 4);
  EXPECT_TRUE(Runs(Submit("a", 20)));
  EXPECT_TRUE(Runs(Submit("b", 20)));
  EXPECT_FALSE(Runs(Submit("c", 20)));
}

TEST_F(Admission, JobsThatEachKeepTheClusterBusyRunOneForEachTeam) {
  for (int i = 0; i < 10; ++i) Submit(std::to_string(i % 2), 200);
  ASSERT_EQ(running_.size(), 2);
  EXPECT_NE(running_.front()->team(), running_.back()->team());
}

TEST_F(Admission, BetweenTwoAndThirtyTwoLargeJobsFillTheWindow) {
  for (const auto& [gibibytes, jobs] : {std::pair(1, 32), {10, 8}, {1000, 2}}) {
    for (int i = 0; i < 50; ++i) Submit("sweep", gibibytes);
    EXPECT_EQ(running_.size(), jobs);
    while (!running_.empty()) EndOne();
  }
}

TEST_F(Admission, NoSizeOfJobKeepsAnotherOut) {
  for (int i = 0; i < 30; ++i) Submit("huge-" + std::to_string(i), 200);
  EXPECT_EQ(running_.size(), 3);
  for (int i = 0; i < 30; ++i) EXPECT_EQ(Runs(Submit("tiny", 1)), i < 29) << i;
  EXPECT_TRUE(Runs(Submit("middling", 10)));
}

TEST_F(Admission, AFullLineOfSmallJobsHasPlacesForMuchSmallerOnes) {
  are_large_ = false;
  capacity_.work_bytes *= 64;
  for (int i = 0; i < 30; ++i) Submit("middling-" + std::to_string(i), 8);
  EXPECT_EQ(running_.size(), 24);
  for (int i = 0; i < 30; ++i) EXPECT_EQ(Runs(Submit("tiny-" + std::to_string(i), 1)), i < 12) << i;
}

TEST_F(Admission, LongQueuesOfManyTeamsLeaveRoomForATeamWithOneJob) {
  for (int i = 0; i < 200; ++i) Submit(std::to_string(i % 10), 20);
  for (int i = 0; i < 10; ++i) EndOne();
  EXPECT_EQ(running_.size(), 4);
  EXPECT_TRUE(Runs(Submit("a", 20)));
  EXPECT_TRUE(Runs(Submit("b", 20)));
}

TEST_F(Admission, AStreamOfSingleJobsDoesNotStarveALongQueue) {
  for (int i = 0; i < 20; ++i) Submit(std::to_string(i), 10);
  for (int i = 0; i < 10; ++i) Submit("queue", 10);
  int of_queue = 0;
  for (int i = 20; i < 100; ++i) {
    Submit(std::to_string(i), 10);
    of_queue += EndOne().team() == "queue" ? 1 : 0;
  }
  EXPECT_GE(of_queue, 3);
}

TEST_F(Admission, CopiesNeedRoomOnDifferentMachines) {
  capacity_.output_bytes_max = {1000 * kGiB, 5 * kGiB};
  EXPECT_FALSE(Runs(Submit("a", 10)));
  EXPECT_TRUE(Runs(Submit("a", 4)));
}

TEST_F(Admission, BusyTeamsGetEqualBytesWhateverTheirJobsSizes) {
  for (int i = 0; i < 400; ++i) Submit("early", 10);
  for (int i = 0; i < 100; ++i) Submit("late", 40);
  std::map<std::string, double> bytes;
  for (int i = 0; i < 300; ++i) {
    const pb::JobRecord ended = EndOne();
    bytes[ended.team()] += static_cast<double>(ended.bytes());
  }
  EXPECT_NEAR(bytes["late"] / bytes["early"], 1, 0.1);
}

TEST_F(Admission, SmallerJobsPassAHugeOneButDoNotStarveIt) {
  int teams = 0;
  for (; teams < 10; ++teams) Submit(std::to_string(teams), 30);
  const pb::JobRecord& huge = Submit("huge", 55);
  EXPECT_FALSE(Runs(huge));
  for (; !Runs(huge) && teams < 10'000; ++teams) {
    EXPECT_TRUE(Runs(Submit(std::to_string(teams) + "-small", 1))) << teams;
    Submit(std::to_string(teams), 30);
    EndOne();
    EndOne();
  }
  EXPECT_TRUE(Runs(huge));
}

TEST_F(Admission, SpaceIsNotPromisedTwiceNorTakenFromAJobThatWaitsForIt) {
  capacity_.disk_free_bytes = 100 * kGiB;
  EXPECT_TRUE(Runs(Submit("a", 20)));
  const pb::JobRecord& waiting = Submit("b", 20);
  EXPECT_FALSE(Runs(waiting));
  EXPECT_FALSE(Runs(Submit("b", 1)));
  EndOne();
  EXPECT_TRUE(Runs(waiting));
}

TEST_F(Admission, SpaceThatHeartbeatsMayNotShowAsUsedIsNotGivenOut) {
  capacity_.disk_free_bytes = 100 * kGiB;
  capacity_.disk_promised_bytes = 60 * kGiB;
  EXPECT_FALSE(Runs(Submit("a", 20)));
}

TEST_F(Admission, AJobThatNeedsDataRemovedHoldsUpNoOther) {
  capacity_.disk_free_bytes = 100 * kGiB;
  EXPECT_FALSE(Runs(Submit("a", 40)));
  EXPECT_TRUE(Runs(Submit("a", 1)));
}

TEST_F(Admission, AnInputTakesItsSpaceOnceAndNoneInPlace) {
  StoredDataset stored;
  stored.record.mutable_contents()->set_bytes(1000);
  stored.record.mutable_contents()->set_records(10);
  StoredDataset in_place = stored;
  in_place.record.set_id(1);
  in_place.record.mutable_contents()->set_in_place(true);
  EXPECT_EQ(InputDiskBytes(std::vector{stored, in_place, stored}, 3), 3 * 1040);
}

}  // namespace
}  // namespace eshuf
