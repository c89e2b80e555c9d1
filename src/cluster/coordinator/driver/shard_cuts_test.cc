#include "cluster/coordinator/driver/shard_cuts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "records/order/shards.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

constexpr WorkerId kHolder(TestFleet::kServerId);
constexpr WorkerId kFailingHolder(2);

class ShardCuts : public testing::Test {
 public:
  // A segment's blob is named after its first position.
  Task<pb::CutsOfSegments> AnswerAsHolder(const pb::CutSegments& request) {
    ++calls_;
    pb::CutsOfSegments reply;
    for (const pb::CutSegment& one : request.segments()) {
      const uint64_t first = std::stoull(one.segment().blob().name());
      pb::SegmentCuts& cuts = *reply.add_segments();
      for (const uint64_t record : one.records()) {
        const std::string before = Joined(first, first + record);
        cuts.add_offsets(before.size());
        cuts.add_crcs(Crc32(before));
      }
    }
    co_return reply;
  }

 protected:
  ShardCuts() {
    cluster_.server.Handle(*this, &ShardCuts::AnswerAsHolder);
    cluster_.AddWorker(kHolder);
    cluster_.AddWorker(kFailingHolder);
  }

  void AddSegment(uint64_t count, const std::vector<WorkerId>& holders) {
    const uint64_t first = records_.size();
    while (records_.size() < first + count) records_.push_back(std::to_string(records_.size()));
    const std::string bytes = Joined(first, records_.size());
    pb::Segment& segment = segments_.emplace_back();
    segment.set_begin(segments_.size() - 1);
    segment.set_end(segments_.size());
    segment.mutable_blob()->set_name(std::to_string(first));
    segment.mutable_blob()->mutable_holders()->Add(holders.begin(), holders.end());
    segment.mutable_digest()->set_records(count);
    segment.mutable_digest()->set_bytes(bytes.size());
    segment.set_records_crc(Crc32(bytes));
  }

  [[nodiscard]] std::string Joined(uint64_t begin, uint64_t end) const {
    std::string bytes;
    for (; begin < end; ++begin) bytes += records_.at(begin);
    return bytes;
  }

  std::optional<std::vector<pb::Shard>> Cut(uint64_t shards) {
    const auto failed = [this](const pb::Segment& segment, WorkerId holder) {
      failures_.emplace_back(segment.blob().name(), holder);
    };
    return cluster_.host->Run(
        cutter_.Cut(segments_, shards, {.if_well = 2s, .if_unwell = 2s}, failed));
  }

  void ExpectSlicesOfAllRecords(uint64_t count) {
    const std::vector<pb::Shard> shards = Cut(count).value_or(std::vector<pb::Shard>());
    ASSERT_EQ(shards.size(), count);
    for (uint64_t shard = 0; shard < count; ++shard) {
      const std::string bytes = Joined(ShardStart(records_.size(), shard, count),
                                       ShardStart(records_.size(), shard + 1, count));
      ASSERT_EQ(shards[shard].bytes(), bytes.size()) << shard << " of " << count;
      ASSERT_EQ(shards[shard].crc(), Crc32(bytes)) << shard << " of " << count;
    }
  }

  TestFleet cluster_;
  ShardCutter cutter_{cluster_.fleet()};
  int calls_ = 0;
  std::vector<std::string> records_;
  std::vector<pb::Segment> segments_;
  std::vector<std::pair<std::string, uint64_t>> failures_;
};

TEST_F(ShardCuts, GiveTheSizesAndChecksumsOfSlicesOfAllRecords) {
  for (const uint64_t count : {0, 1, 349, 0, 0, 345, 5, 0}) AddSegment(count, {kHolder});
  for (const uint64_t shards : {1, 2, 3, 64, 699, 700, 1500}) ExpectSlicesOfAllRecords(shards);
}

TEST_F(ShardCuts, OfSeveralSegmentsShareACall) {
  for (int segment = 0; segment < 20; ++segment) AddSegment(10, {kHolder});
  ExpectSlicesOfAllRecords(21);
  EXPECT_EQ(calls_, 2);
}

TEST_F(ShardCuts, AreFoundByAnotherHolderIfOneFails) {
  AddSegment(10, {kFailingHolder, kHolder});
  ExpectSlicesOfAllRecords(3);
  EXPECT_THAT(failures_, testing::IsEmpty());
}

TEST_F(ShardCuts, AreNotGuessedIfAllHoldersFail) {
  AddSegment(10, {kHolder});
  AddSegment(10, {kFailingHolder});
  EXPECT_FALSE(Cut(3).has_value());
  EXPECT_THAT(failures_, testing::ElementsAre(testing::Pair("10", kFailingHolder)));
}

TEST_F(ShardCuts, AreSoughtAgainOnlyWhereTheyWereNotFound) {
  AddSegment(10, {kHolder});
  AddSegment(10, {kFailingHolder});
  EXPECT_FALSE(Cut(3).has_value());
  segments_[0].mutable_blob()->set_holders(0, kFailingHolder);
  segments_[1].mutable_blob()->set_holders(0, kHolder);
  ExpectSlicesOfAllRecords(3);
  EXPECT_EQ(calls_, 2);
}

}  // namespace
}  // namespace eshuf
