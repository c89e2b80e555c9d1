#include "cluster/coordinator/membership/worker_list.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace eshuf {
namespace {

// Each worker's machine has the worker's name, as it does by default.
class WorkerListTest : public testing::Test {
 protected:
  void Start(uint64_t id, const std::string& name, bool folder_is_new = false) {
    const auto [entry, is_new] = members.try_emplace(WorkerId(id));
    Member& member = entry->second;
    member.heard = now += 1s;
    if (is_new) member.first_heard = now;
    member.live = true;
    member.heartbeat.mutable_peer()->set_id(id);
    member.heartbeat.set_name(name);
    member.heartbeat.set_folder_is_new(folder_is_new);
    member.site = {.machine = name};
    Merge(members);
  }

  void Stop(uint64_t id) { members.at(WorkerId(id)).live = false; }

  void Merge(const Members& known) {
    WorkerList listed(stored);
    listed.Merge(known);
    stored = listed.Stored();
  }

  [[nodiscard]] std::string Listed() const {
    std::vector<std::string> workers;
    for (const auto& one : stored.workers()) {
      workers.push_back(fmt::format("{}:{}@{}", one.id(), one.name(), one.machine()));
    }
    return fmt::format("{}", fmt::join(workers, " "));
  }

  void SetUp() override {
    Start(1, "a");
    Start(3, "b");
  }

  Instant now;
  Members members;
  pb::Registry stored;
};

TEST_F(WorkerListTest, ASilentWorkerStaysAndOneThatMovesIsListedOnce) {
  Stop(1);
  Start(3, "c");
  EXPECT_EQ(Listed(), "1:a@a 3:c@c");
}

TEST_F(WorkerListTest, ANewWorkerReplacesTheOneThatHadItsName) {
  Stop(1);
  Start(5, "a", true);
  EXPECT_EQ(Listed(), "3:b@b 5:a@a");
}

TEST_F(WorkerListTest, AKnownWorkerThatTakesANameReplacesNobody) {
  Stop(1);
  Start(3, "a");
  EXPECT_EQ(Listed(), "1:a-former-0000000000000001@a-before-b 3:a@a");
  Start(1, "b");
  EXPECT_EQ(Listed(), "1:b@b 3:a@a");
}

TEST_F(WorkerListTest, UnlessThatOneWasGoneWhenItJoined) {
  Stop(1);
  Start(5, "c", true);
  Start(5, "a");
  EXPECT_EQ(Listed(), "3:b@b 5:a@a");
}

TEST_F(WorkerListTest, WorkersThatSwapTheirNamesBothStay) {
  std::swap(*members.at(WorkerId(1)).heartbeat.mutable_name(),
            *members.at(WorkerId(3)).heartbeat.mutable_name());
  Merge(members);
  EXPECT_EQ(Listed(), "1:b@a 3:a@b");
}

TEST_F(WorkerListTest, AWorkerThatWasStruckOffComesBackOnlyByBeingHeard) {
  Stop(1);
  WorkerList listed(stored);
  listed.StrikeOff(WorkerId(1));
  stored = listed.Stored();
  Merge(members);
  EXPECT_EQ(Listed(), "3:b@b");
  Start(1, "a");
  EXPECT_EQ(Listed(), "1:a@a 3:b@b");
  EXPECT_TRUE(stored.struck_off().empty());
}

TEST_F(WorkerListTest, ALostListGetsTheSilentWorkersBackToo) {
  Stop(1);
  stored.Clear();
  Merge(members);
  EXPECT_EQ(Listed(), "1:a@a 3:b@b");
}

TEST_F(WorkerListTest, ACoordinatorThatHasJustStartedDropsNobody) {
  Merge({});
  EXPECT_EQ(Listed(), "1:a@a 3:b@b");
}

TEST(WorkerList, ARebootedHostIsNotTakenForASecondOne) {
  pb::Registry stored;
  for (const uint64_t id : {1, 2}) {
    pb::Registry::Worker& entry = *stored.add_workers();
    entry.set_id(id);
    entry.set_name(std::to_string(id));
    Site{.machine = entry.name(), .kernel_mark = 7}.WriteTo(entry);
  }
  Members members;
  Member& back = members[WorkerId(1)];
  back.live = true;
  back.heartbeat.mutable_peer()->set_id(1);
  back.heartbeat.set_name("1");
  back.site = {.machine = "1", .kernel_mark = 8};
  WorkerList list(stored);
  list.Merge(members);
  EXPECT_EQ(list.entries().at(WorkerId(2)).kernel_mark(), 8);

  Member& stays = members[WorkerId(2)] = back;
  stays.heartbeat.mutable_peer()->set_id(2);
  stays.heartbeat.set_name("2");
  back.site.kernel_mark = 9;
  list.Merge(members);
  EXPECT_EQ(list.entries().at(WorkerId(1)).kernel_mark(), 9);
  EXPECT_EQ(list.entries().at(WorkerId(2)).kernel_mark(), 8);
}

}  // namespace
}  // namespace eshuf
