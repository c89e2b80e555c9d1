#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/waves.h"
#include "cluster/worker/exchange/test_worker.h"
#include "records/files/storage.h"
#include "records/order/mixture.h"
#include "runtime/base/checksum.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

constexpr uint32_t kCells = 4000;

class PartitionTaskTest : public testing::Test {
 protected:
  using Records = std::multimap<uint64_t, std::string>;  // By number.

  PartitionTaskTest() {
    worker_.job.set_cells(kCells);
    pb::Waves& waves = *worker_.job.mutable_waves();
    waves.set_count(1);
    waves.set_tasks(8);
    waves.set_segments(80);
  }

  // Every hundredth record is empty. Returns their bytes.
  std::string AddBlock(uint32_t records, uint32_t size_min, uint32_t size_max) {
    std::string bytes;
    std::vector<uint32_t> sizes;
    for (uint32_t index = 0; index < records; ++index) {
      const bool is_empty = size_min < size_max && index % 100 == 99;
      sizes.push_back(is_empty ? 0 : size_min + (random_() % (size_max - size_min + 1)));
      for (uint32_t i = 0; i < sizes.back(); ++i) bytes += static_cast<char>(random_());
    }
    *request_.add_blocks() = worker_.AddBlock(bytes, sizes);
    request_.mutable_id()->set_end(request_.blocks_size());
    return bytes;
  }

  void Want(const std::vector<CellRange>& places) { SetWanted(request_, places); }

  Records RecordsAt(const JobState& state, const std::vector<CellRange>& places) {
    Records records;
    const RecordLabels labels(state.plan.numbers());
    for (const CellRange range : places) {
      PieceReader reader(state.plan, range);
      reader.Add(state.runs.Get(SlotsOf(request_.id())));
      const uint64_t bytes = reader.Locate();
      std::string piece(bytes + RecordLabels::kBytesMax, '\0');
      reader.Read(std::span(piece).first(bytes));
      for (uint64_t at = 0; at < bytes;) {
        const RecordRow row = labels.Read(&piece[at]);
        records.emplace(row.number, piece.substr(at + labels.BytesFor(row.size), row.size));
        at += labels.BytesFor(row.size) + row.size;
      }
    }
    return records;
  }

  void ExpectSameAsWholeRun() {
    Want({});
    JobState whole = worker_.NewState();
    worker_.MakeRun(whole, request_);
    for (const auto& places : std::vector<std::vector<CellRange>>{
             {{77, 78}}, {{0, 5}, {49, 101}, {3999, 4000}}, {{500, 1500}}, {{1, 3000}}}) {
      Want(places);
      JobState some = worker_.NewState();
      worker_.MakeRun(some, request_);
      EXPECT_TRUE(RecordsAt(some, places) == RecordsAt(whole, places)) << places.front().begin;
      EXPECT_THROW(RecordsAt(some, {{3500, 3501}}), Error);
    }
  }

  TestFolder folder_;
  LoneWorker worker_{folder_.Path("worker"), 32'000'000};
  pb::RunTask request_;
  std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

// The last block is too large for the worker, even in a quarter of its places.
TEST_F(PartitionTaskTest, ARunForSomePlacesHasTheirRecordsWhateverTheirSizes) {
  AddBlock(120'000, 1, 9);
  AddBlock(1, 5, 5);
  AddBlock(300, 2000, 3000);
  AddBlock(70, 1, 900'000);
  ExpectSameAsWholeRun();
}

TEST_F(PartitionTaskTest, SoItHasOfAMixtureThatRepeatsAndHoldsOut) {
  AddBlock(60'000, 1, 20);
  AddBlock(300, 2000, 3000);
  for (const bool by_content : {false, true}) {
    pb::MixRules& mix = *worker_.job.mutable_mix();
    mix.set_key(std::string(32, 'k'));
    mix.set_holdout(kBillion / 4);
    mix.set_holdout_by_content(by_content);
    mix.set_numbers(3 * worker_.job.records());
    for (pb::BlockSource& source : *request_.mutable_blocks()) {
      source.mutable_mixed()->set_repeat(kBillion / 2 * 5);
      source.mutable_mixed()->set_source_records(worker_.job.records());
      source.mutable_mixed()->set_first_index(source.first_number());
    }
    ExpectSameAsWholeRun();
  }
}

TEST_F(PartitionTaskTest, SoItHasOfRowsThatAreLeftInPlace) {
  constexpr uint32_t kRowBytes = 300'000;
  const std::string bytes = AddBlock(45, kRowBytes, kRowBytes);
  pb::BlockSource& source = *request_.mutable_blocks(0);
  source.mutable_format()->set_name(fmt::format("fixed:{}", kRowBytes));
  for (const uint64_t first : {0, 15, 30}) {
    const std::string name = fmt::format("rows-{}", first);
    folder_.Write(name,
                  std::string(kRowBytes, 'x') + bytes.substr(first * kRowBytes, 15 * kRowBytes));
    pb::Extent& extent = *source.mutable_block()->mutable_in_place()->add_extents();
    *extent.mutable_file() = StorageFor(name).Stat(folder_.Path(name)).value_or(pb::InputFile());
    extent.set_begin(kRowBytes);
    extent.set_end(extent.file().size());
  }
  worker_.blobs.RemoveOwner(LoneWorker::kDataset);
  ExpectSameAsWholeRun();
}

TEST_F(PartitionTaskTest, ItTakesMemoryOnlyForWhatItKeepsAndOpensNoOtherBlock) {
  for (int blocks = 0; blocks < 100; ++blocks) AddBlock(2, 100'000, 100'000);
  Want({{0, 200}});
  JobState first = worker_.NewState();
  EXPECT_LT(worker_.MakeRun(first, request_), worker_.job.bytes() / 10);
  const Records records = RecordsAt(first, {{0, 200}});
  ASSERT_FALSE(records.empty());

  for (const pb::BlockSource& source : request_.blocks()) {
    if (records.contains(source.first_number()) || records.contains(source.first_number() + 1))
      continue;
    worker_.blobs.Remove(LoneWorker::kDataset, source.block().blob().name());
  }
  JobState second = worker_.NewState();
  worker_.MakeRun(second, request_);
  EXPECT_TRUE(RecordsAt(second, {{0, 200}}) == records);
}

}  // namespace
}  // namespace eshuf
