#include "cluster/worker/exchange/runs/kept_run.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "cluster/worker/exchange/runs/run_room.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"
#include "shuffle/filter.h"

namespace eshuf {
namespace {

class KeptRunTest : public testing::Test {
 protected:
  static constexpr uint32_t kRecords = 500;
  static constexpr uint64_t kMemoryBytes = kMiB;

  KeptRunTest() {
    std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    for (uint32_t number = 0; number < kRecords; ++number) {
      sizes_.push_back(number % 100 == 7 ? 65'534 + (number / 100) : random() % 40);
      for (uint32_t i = 0; i < sizes_.back(); ++i) bytes_ += static_cast<char>(random());
    }
  }

  // Of two parts.
  KeptRun Make(const ExchangePlan& plan, uint64_t bytes_to_follow) {
    KeptRun run;
    for (const uint64_t first : {0U, kRecords}) {
      std::vector<uint8_t> chosen(kRecords);
      ChooseAppearance(plan, {.records = {.first_number = first}}, 0, chosen);
      const std::vector<NumberedBlock> blocks{
          {.first_number = first, .bytes = bytes_, .sizes = sizes_, .chosen = chosen}};
      run.push_back(
          host_->Run(room_.Take(*host_, files_, RunBytes(plan, blocks), bytes_to_follow)));
      run.back().places = plan.wanted;
      WriteRun(plan, blocks, scratch_.bytes(), *run.back().file, run.back().offset);
    }
    return run;
  }

  static std::string Read(const ExchangePlan& plan, const KeptRun& run, CellRange range,
                          size_t frame_bytes = kMiB) {
    PieceReader reader(plan, range);
    reader.Add(std::make_shared<KeptRun>(run));
    std::string all(reader.Locate(), '\0');
    for (size_t done = 0; done < all.size(); done += frame_bytes) {
      reader.Read(std::span(all).subspan(done, std::min(frame_bytes, all.size() - done)));
    }
    return all;
  }

  ExchangePlan plan_{
      .job_key = std::string(32, 'k'), .records = uint64_t{2} * kRecords, .cells = 300};
  std::string bytes_;
  std::vector<uint32_t> sizes_;
  Pages scratch_{PartitionScratchBytes(plan_.records, plan_.cells)};
  TestFolder folder_;
  std::unique_ptr<RealHost> host_ = RealHost::Make({});
  std::unique_ptr<Disk> disk_ = OpenRealDisk(folder_.Path(""));
  SpareFiles spares_;
  RunFiles files_;
  RunRoom room_{*disk_, spares_, kMemoryBytes};
};

TEST_F(KeptRunTest, ARunThatKeepsOnlySomePlacesGivesTheSameBytesForThose) {
  const auto keep = [&](const KeptRun& run, const std::vector<CellRange>& places, bool on_disk) {
    KeptRun kept;
    for (const RunPart& part : run) {
      const uint64_t bytes = BytesOfPlaces(part, places);
      kept.push_back(host_->Run(room_.Take(*host_, files_, bytes, on_disk ? kGiB : 0)));
      EXPECT_EQ(kept.back().on_disk, on_disk);
      kept.back().places = CellFilter(places, plan_.cells);
      CopyPlaces(part, places, plan_.cells, kept.back());
    }
    return kept;
  };
  const KeptRun whole = Make(plan_, 0);
  const KeptRun packed = keep(whole, {{0, 10}, {40, 90}, {290, 300}}, /*on_disk=*/false);
  const KeptRun on_disk = keep(packed, {{50, 90}, {290, 300}}, /*on_disk=*/true);
  for (const CellRange range : {CellRange{50, 90}, {61, 75}, {290, 300}}) {
    EXPECT_EQ(Read(plan_, packed, range), Read(plan_, whole, range));
    EXPECT_EQ(Read(plan_, on_disk, range), Read(plan_, whole, range));
  }
  EXPECT_FALSE(Holds(on_disk, {49, 90}));

  const RunPart& part = on_disk.front();
  std::string last(1, '\0');
  part.file->Read(part.offset + part.bytes - 1, last);
  part.file->Write(part.offset + part.bytes - 1, std::string(1, static_cast<char>(~last[0])));
  EXPECT_THROW(Read(plan_, on_disk, {290, 300}), Error);
}

TEST_F(KeptRunTest, MemoryGivesTheBytesThatDiskGivesWhateverTheFrames) {
  const KeptRun on_disk = Make(plan_, kGiB);
  const KeptRun in_memory = Make(plan_, 0);
  ASSERT_TRUE(on_disk.front().on_disk && !in_memory.back().on_disk);
  EXPECT_EQ(Read(plan_, on_disk, {0, 300}).size(), 2 * (bytes_.size() + (4 * kRecords) + (4 * 4)));
  for (const CellRange range : {CellRange{0, 300}, {0, 1}, {17, 17}, {17, 120}, {299, 300}}) {
    const std::string expected = Read(plan_, on_disk, range);
    for (const size_t frame_bytes : {1, 5, 13, 100, 70'000}) {
      EXPECT_TRUE(Read(plan_, in_memory, range, frame_bytes) == expected)
          << "cells from " << range.begin << " in frames of " << frame_bytes;
    }
  }
}

TEST_F(KeptRunTest, MemoryComesBackOnlyWhenTheLastPieceIsDone) {
  const auto is_free = [&] {
    return !host_->Run(room_.Take(*host_, files_, kMemoryBytes, 0)).on_disk;
  };
  {
    PieceReader reader(plan_, {0, 300});
    reader.Add(std::make_shared<KeptRun>(Make(plan_, 0)));
    EXPECT_FALSE(is_free());
  }
  EXPECT_TRUE(is_free());
}

TEST_F(KeptRunTest, AFilteredRunHasTheWantedCellsAndNothingElse) {
  const std::vector<CellRange> wanted{{3, 4}, {4, 60}, {290, 300}};
  ExchangePlan filtered = plan_;
  filtered.wanted = CellFilter(wanted, plan_.cells);
  const KeptRun whole = Make(plan_, kGiB);
  const KeptRun some = Make(filtered, kGiB);
  uint64_t bytes = 2 * (filtered.CellsWanted() + 1) * sizeof(RunMark);
  for (const CellRange range : wanted) {
    EXPECT_TRUE(Read(filtered, some, range) == Read(plan_, whole, range));
    bytes += Read(plan_, whole, range).size();
  }
  EXPECT_EQ(some.front().file->Size() + some.back().file->Size(), bytes);
}

TEST_F(KeptRunTest, ARunForSomePlacesHasWhatAWholeRunHasThereAndRefusesOtherPlaces) {
  plan_.deal = {.tasks = 7, .segments = 35};
  const std::vector<CellRange> wanted{{3, 4}, {8, 60}, {290, 300}};
  ExchangePlan filtered = plan_;
  filtered.wanted = CellFilter(wanted, plan_.cells, plan_.deal);
  const KeptRun whole = Make(plan_, kGiB);
  const KeptRun some = Make(filtered, 0);
  for (const CellRange range : {wanted[0], wanted[1], wanted[2], CellRange{17, 25}}) {
    EXPECT_TRUE(Read(plan_, some, range) == Read(plan_, whole, range));
  }
  EXPECT_THROW(Read(plan_, some, {3, 9}), Error);
}

TEST_F(KeptRunTest, ManyPartsShareAFewFiles) {
  const KeptRun one = Make(plan_, kGiB);
  KeptRun many;
  std::string expected;
  for (int times = 0; times < 100; ++times) {
    std::ranges::move(Make(plan_, 100 * kGiB), std::back_inserter(many));
    expected += Read(plan_, one, {17, 120});
  }
  std::set<const File*> files;
  for (const RunPart& part : many) files.insert(part.file.get());
  EXPECT_LE(files.size(), 40);
  EXPECT_TRUE(Read(plan_, many, {17, 120}, 1000) == expected);
}

TEST_F(KeptRunTest, DamageOnDiskIsFound) {
  const KeptRun run = Make(plan_, kGiB);
  run.back().file->Write(50'000, "damage");
  EXPECT_THROW(Read(plan_, run, {0, 300}), Error);
}

}  // namespace
}  // namespace eshuf
