#include "cluster/reader/reader.h"

#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/streaming.h"
#include "cluster/reader/strided.h"
#include "cluster/reader/strided_tokens.h"
#include "cluster/store/record_reading.h"
#include "cluster/store/segment_writer.h"
#include "records/codec/test_text.h"
#include "runtime/base/checksum.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr WorkerId kWorker(9);
constexpr uint32_t kCells = 9;
constexpr uint64_t kFirstNumber = uint64_t{1} << 33;

Task<pb::SegmentPage> Answer(pb::SegmentPage page, bool reachable) {
  if (!reachable) throw Error(ErrorKind::kUnavailable, "no coordinator answers");
  co_return page;
}

enum class Storage : uint8_t {
  kPlain,
  kOfTheFirstRelease,
  kCoded,
  kCodedWithDictionariesInAFile,
  kCodedWithLentDictionaries
};

// An epoch on one worker's disk, whose coordinator gives pages of two segments.
class StoredEpoch : public testing::TestWithParam<Storage> {
 protected:
  StoredEpoch() {
    if (GetParam() >= Storage::kCoded) MakeCodebook();
    for (const size_t records : {0, 1, 700, 0, 0, 9000, 256, 3}) AddSegment(records);
  }

  void AddSegment(size_t count) {
    std::string stored;
    std::vector<RecordRow> rows;
    Digest digest;
    const auto is_giant = [&] { return rows.size() < 9000 && random_() % 500 == 0; };
    while (rows.size() < count) {
      const size_t size = 1 + (random_() % (is_giant() ? 200'000 : record_bytes_max_));
      const uint64_t number = kFirstNumber + records_.size();
      const size_t before = stored.size();
      const uint32_t dictionary = DictionaryOf(job_.coding(), number);
      TestText& text = texts_.at(dictionary % 2);
      const std::string& record =
          records_.emplace_back(size % 7 == 0 ? text.Noise(size) : text.Words(size));
      if (dictionary == 0) {
        stored += record;
      } else {
        Compressor compressor(dictionaries_.at(dictionary - 1));
        EncodeRecord(compressor, record, [&](std::string_view part) { stored += part; });
      }
      rows.push_back({.number = number, .size = stored.size() - before});
      digest.Add(number, View(stored).substr(before));
    }
    const auto cell = static_cast<uint32_t>(segments_.size());
    BlobWriter writer(store_, OwnerId(1), SegmentName(kCells, {cell, cell + 1}));
    SegmentWriter out(writer, job_, {cell, cell + 1});
    for (size_t at = 0, size = 0; at < stored.size(); at += size) {
      size = 1 + (random_() % 300);
      out.Add(View(stored).substr(at, size), rows);
    }
    pb::Segment& segment = *segments_.Add() = out.Finish({.digest = digest, .rows = rows});
    writer.Commit();
    EXPECT_EQ(DescribeSegment(store_, JobId(1), kCells, {cell, cell + 1}).SerializeAsString(),
              segment.SerializeAsString());
    segment.mutable_blob()->add_holders(kWorker);
    if (GetParam() == Storage::kOfTheFirstRelease) segment.clear_size_width();
  }

  void MakeCodebook() {
    AppendRange(*job_.mutable_coding(), kFirstNumber, 0);
    for (int range = 0; range < 100; ++range)
      AppendRange(*job_.mutable_coding(), 1 + (random_() % 300), (range + 1) % 3);
    const bool in_file = GetParam() >= Storage::kCodedWithDictionariesInAFile;
    const bool lent = GetParam() == Storage::kCodedWithLentDictionaries;
    disk_->MakeFolder("gone");
    no_disk_ = OpenRealDisk(folder_.Path("gone"));
    disk_->Remove("gone");
    const auto room = std::make_shared<std::atomic<int64_t>>(in_file ? 0 : kMiB);
    codebook_ = std::make_shared<Codebook>(job_.coding(), room, lent ? *no_disk_ : *disk_,
                                           std::bind_front(&StoredEpoch::Lend, this));
    for (const Dictionary& dictionary : dictionaries_) codebook_->Add(dictionary.bytes());
    EXPECT_EQ(codebook_->LacksAny(), lent);
  }

  Task<LentDictionary> Lend(uint32_t dictionary) {
    co_return LentDictionary{.decompressor =
                                 Decompressor(dictionaries_.at(dictionary - 1).bytes())};
  }

  Task<std::shared_ptr<const Codebook>> GetCodebook() { co_return codebook_; }

  Task<pb::SegmentPage> Locate(pb::LocateSegments place) {
    co_await host_->Offload([] {});
    if (place.failed() && removed_) throw Error(ErrorKind::kNotFound, "removed");
    const SegmentIndex index(segments_);
    const int first = index.At(place).value_or(index.size());
    pb::SegmentPage page;
    page.set_first_position(index.first_position(first));
    page.set_first_byte(index.first_byte(first));
    page.mutable_segments()->Add(segments_.begin() + first,
                                 segments_.begin() + std::min(first + 2, index.size()));
    page.mutable_holders()->add_live()->set_id(kWorker);
    co_return page;
  }

  Task<> Keep(const Portion& portion) {
    bytes_ += portion.bytes;
    sizes_.insert(sizes_.end(), portion.sizes.begin(), portion.sizes.end());
    rows_.insert(rows_.end(), portion.rows.begin(), portion.rows.end());
    co_return;
  }

  // As long as its first piece says.
  template <typename Strided>
  std::string BodyOf(const Strided& strided, size_t bytes_max) {
    std::string body;
    typename Strided::Cursor cursor;
    while (body.empty() || body.size() < cursor.body_bytes) {
      Decoding decoding(codebook_);
      for (const auto begin = cursor;; cursor = begin) {
        const std::string_view piece = strided.Next(
            cursor, {cache_, memory_, bytes_max, strided.coded() ? &decoding : nullptr});
        if (!decoding.NeedsAnotherPass()) {
          body += piece;
          break;
        }
        host_->Run(decoding.Borrow());
      }
    }
    EXPECT_EQ(cursor.body_bytes, body.size());
    return body;
  }

  [[nodiscard]] std::string Joined(size_t begin, size_t end) const {
    std::string joined;
    for (size_t i = begin; i < end; ++i) joined += records_[i];
    return joined;
  }

  Lanes RandomLanes() {
    const size_t count = 1 + (random_() % 5);
    memory_.resize(count * (3000 + (random_() % 100'000)));
    return {memory_, count};
  }

  ErrorKind FailureOfReading() {
    memory_.resize(Joined(0, records_.size()).size());
    return host_->Run(Try(reader_.ReadSome(0, memory_.size(), memory_))).error().kind();
  }

  std::mt19937_64 random_{5};
  TestFolder folder_;
  std::unique_ptr<RealHost> host_ = RealHost::Make({.cores = 2});
  std::unique_ptr<Disk> disk_ = OpenRealDisk(folder_.Path());
  std::unique_ptr<Disk> no_disk_;  // It takes no file.
  BlobStore store_{*disk_};
  std::string cache_memory_ = std::string(kMiB, '\0');
  SegmentCache cache_{cache_memory_};
  std::array<TestText, 2> texts_{TestText(1), TestText(2)};
  std::array<Dictionary, 2> dictionaries_{texts_[1].Train(), texts_[0].Train()};
  pb::ExchangeJob job_;
  std::shared_ptr<Codebook> codebook_;
  Segments segments_;
  std::vector<std::string> records_;
  size_t record_bytes_max_ = 120;
  bool removed_ = false;

  RpcClient rpc_{*host_, {}};
  EpochReader reader_{rpc_,
                      std::bind_front(&StoredEpoch::Locate, this),
                      {.store = &store_,
                       .worker = kWorker,
                       .codebook = std::bind_front(&StoredEpoch::GetCodebook, this)}};
  PortionSink sink_ = std::bind_front(&StoredEpoch::Keep, this);
  std::string memory_;
  std::string bytes_;
  std::vector<uint32_t> sizes_;
  std::vector<RecordRow> rows_;
};

TEST_P(StoredEpoch, AnyStretchOfBytesComesInOrder) {
  const std::string all = Joined(0, records_.size());
  for (int round = 0; round < 20; ++round) {
    const uint64_t begin = round == 0 ? 0 : random_() % all.size();
    const uint64_t end = all.size() - (round == 0 ? 0 : random_() % (all.size() - begin));
    bytes_.clear();
    host_->Run(StreamBytes(reader_, begin, end, RandomLanes(), sink_));
    ASSERT_TRUE(bytes_ == all.substr(begin, end - begin)) << begin << " to " << end;
  }
}

TEST_P(StoredEpoch, AStreamThatHasEnoughEndsWithoutAGap) {
  const std::string all = Joined(0, records_.size());
  memory_.resize(40'000);
  const Lanes lanes{.memory = memory_, .count = 4, .enough = [&] { return !bytes_.empty(); }};
  host_->Run(StreamBytes(reader_, 0, all.size(), lanes, sink_));
  EXPECT_GT(bytes_.size(), 0);
  EXPECT_LE(bytes_.size(), memory_.size());
  EXPECT_TRUE(all.starts_with(bytes_));
}

TEST_P(StoredEpoch, RecordsComeWithTheirSizesIfNoRowsAreWanted) {
  for (int round = 0; round < 20; ++round) {
    const uint64_t begin = round == 0 ? 0 : random_() % 1000;
    const uint64_t end = records_.size() - (round == 0 ? 0 : random_() % 1000);
    bytes_.clear();
    sizes_.clear();
    Lanes lanes = RandomLanes();
    if (round == 1) lanes = {lanes.memory.first(700)};  // Less than the rows between two marks.
    host_->Run(StreamRecords(reader_, begin, end, lanes, sink_, Rows::kUnwanted));
    ASSERT_TRUE(bytes_ == Joined(begin, end)) << begin << " to " << end;
    ASSERT_EQ(sizes_.size(), end - begin);
    for (size_t i = begin; i < end; ++i) ASSERT_EQ(sizes_[i - begin], records_[i].size());
  }
}

TEST_P(StoredEpoch, AnyStretchOfRecordsComesWithSizesAndNumbers) {
  for (int round = 0; round < 20; ++round) {
    const uint64_t begin = round == 0 ? 0 : random_() % 1000;
    const uint64_t end = records_.size() - (round == 0 ? 0 : random_() % 1000);
    bytes_.clear();
    rows_.clear();
    host_->Run(StreamRecords(reader_, begin, end, RandomLanes(), sink_));
    ASSERT_TRUE(bytes_ == Joined(begin, end)) << begin << " to " << end;
    ASSERT_EQ(rows_.size(), end - begin);
    for (size_t i = begin; i < end; ++i) {
      ASSERT_EQ(rows_[i - begin].number, kFirstNumber + i);
      ASSERT_EQ(rows_[i - begin].size, records_[i].size());
    }
  }
}

TEST_P(StoredEpoch, ACutHasTheOffsetAndChecksumOfTheDecodedRecords) {
  const pb::Segment& segment = segments_[5];
  const size_t first = 701;
  const std::vector<uint64_t> records{0, 1, 1, 255, 256, 257, 600, 601, 4000, 8999};
  const std::vector<SegmentCut> cuts = CutSegment(store_, segment, records);
  for (size_t i = 0; i < records.size(); ++i) {
    const std::string before = Joined(first, first + records[i]);
    EXPECT_EQ(cuts.at(i).offset, before.size());
    EXPECT_EQ(cuts.at(i).crc, Crc32(before));
  }
  EXPECT_EQ(segment.records_crc(), Crc32(Joined(first, first + 9000)));
}

TEST_P(StoredEpoch, AByteIsFoundAlsoWhereTheFirstGuessIsFarOff) {
  const size_t before = Joined(0, records_.size()).size();
  record_bytes_max_ = 4;
  AddSegment(100'000);
  const std::string all = Joined(0, records_.size());
  memory_.resize(100);
  for (int round = 0; round < 200; ++round) {
    const uint64_t byte = all.size() - 1 - (random_() % (all.size() - before));
    const std::string_view read = host_->Run(reader_.ReadSome(byte, 100, memory_));
    ASSERT_TRUE(!read.empty() && View(all).substr(byte).starts_with(read)) << byte;
  }
}

TEST_P(StoredEpoch, AMissingCopyIsAnOutageUnlessTheJobWasRemoved) {
  store_.RemoveOwner(OwnerId(1));
  EXPECT_EQ(FailureOfReading(), ErrorKind::kUnavailable);
  removed_ = true;
  EXPECT_EQ(FailureOfReading(), ErrorKind::kNotFound);
}

TEST_P(StoredEpoch, AReadWaitsForARebuildOnlyWhileACoordinatorSpeaksOfIt) {
  store_.RemoveOwner(OwnerId(1));
  constexpr int kAnswers = 8;
  int questions = 0;
  pb::SegmentPage page = host_->Run(Locate({}));
  page.mutable_holders()->set_rebuilding(true);
  const auto answer_for_a_while = [&](const pb::LocateSegments& /*place*/) {
    return Answer(page, ++questions <= kAnswers);
  };
  EpochReader reader(
      rpc_, answer_for_a_while,
      {.waits = true, .patience = 0s, .store = &store_, .worker = kWorker, .codebook = [this] {
         return GetCodebook();
       }});
  memory_.resize(1);
  EXPECT_TRUE(host_->Run(Try(reader.ReadSome(0, 1, memory_))).Is(ErrorKind::kUnavailable));
  EXPECT_GT(questions, kAnswers);
}

TEST_P(StoredEpoch, StridedPositionsAreThoseOfTheFormula) {
  for (int round = 0; round < 60; ++round) {
    StridedPositions positions{.stride = 1 + (random_() % (uint64_t{1} << (round % 15)))};
    positions.offset = random_() % positions.stride;
    positions.width = 1 + (random_() % positions.stride);
    std::vector<Stretch> stretches;
    std::string expected;
    std::string records;
    std::string numbers;
    for (const uint64_t position : {0, 800, 1, 9702}) {
      const auto placed = std::make_shared<PlacedSegment>(host_->Run(reader_.AtPosition(position)));
      const uint64_t margin = 1 + (placed->segment.digest().records() / 8);
      positions.begin = placed->first_position + (random_() % margin);
      positions.end = placed->end_position() - (random_() % margin);
      stretches.push_back({placed, positions});
      for (uint64_t p = positions.begin; p < positions.end; ++p) {
        if ((p + positions.stride - positions.offset) % positions.stride >= positions.width)
          continue;
        AppendAs<uint32_t>(expected, records_[p].size());
        records += records_[p];
        AppendAs(numbers, kFirstNumber + p);
      }
    }
    const uint64_t count = expected.size() / 4;
    expected += records;
    AppendAs(expected, Crc32(expected));

    const StridedRecords strided(store_, stretches, Selection::kContents);
    memory_.resize(kDecodingScratchBytesMin + 10'000 + (random_() % 50'000));
    EXPECT_EQ(strided.count(), count);
    const size_t record_bytes_max = round % 2 == 0 ? SIZE_MAX : 1000 + (random_() % 10'000);
    ASSERT_TRUE(BodyOf(strided, record_bytes_max) == expected) << "round " << round;
    AppendAs(numbers, Crc32(numbers));
    ASSERT_TRUE(BodyOf(StridedRecords(store_, stretches, Selection::kNumbers), 1) == numbers);
  }
}

// Each frame has its tokens, and then a bit for each that begins a record.
std::string TokenFrames(std::string_view all, std::span<const uint32_t> record_of,
                        std::span<const uint64_t> selected) {
  constexpr size_t kFrameTokens = 32 * kKiB;
  std::string frames;
  for (size_t first = 0; first < selected.size(); first += kFrameTokens) {
    const size_t count = std::min(kFrameTokens, selected.size() - first);
    std::vector<uint8_t> bits(DivideUp(count, 8));
    for (size_t i = 0; i < count; ++i) {
      const uint64_t p = selected[first + i];
      frames += all[p];
      if (record_of[p - 1] != record_of[p]) bits[i / 8] |= 1 << (i % 8);
    }
    frames += BytesOf(std::span(bits));
  }
  return frames;
}

// Each byte is a token.
TEST_P(StoredEpoch, StridedTokensAreThoseOfTheFormula) {
  const std::string all = Joined(0, records_.size());
  std::vector<uint32_t> record_of;
  for (size_t i = 0; i < records_.size(); ++i)
    record_of.insert(record_of.end(), records_[i].size(), i);
  memory_.resize(PieceMeans::kMemoryBytesAmple);
  for (const uint64_t stride : {1, 3001, 50'000, 400'000}) {
    StridedPositions positions{
        .offset = random_() % stride, .width = 1 + (random_() % stride), .stride = stride};
    std::vector<Stretch> stretches;
    std::vector<uint64_t> selected;
    std::vector<std::pair<uint32_t, uint64_t>> parts;
    for (const uint64_t position : {800, 1, 9702}) {
      const auto placed = std::make_shared<PlacedSegment>(host_->Run(reader_.AtPosition(position)));
      const uint64_t bytes = DecodedBytesOf(placed->segment);
      positions.begin = placed->first_byte + (random_() % (bytes / 8));
      positions.end = placed->first_byte + bytes - (random_() % (bytes / 8));
      stretches.push_back({placed, positions});
      for (uint64_t p = positions.begin; p < positions.end; ++p) {
        if ((p + stride - positions.offset) % stride >= positions.width) continue;
        if (selected.empty() || selected.back() != p - 1 || record_of[p - 1] != record_of[p]) {
          parts.emplace_back(0, kFirstNumber + record_of[p]);
        }
        ++parts.back().first;
        selected.push_back(p);
      }
    }
    std::string frames = TokenFrames(all, record_of, selected);
    std::string numbers;
    for (const auto& [tokens, number] : parts) {
      AppendAs(numbers, tokens);
      AppendAs(numbers, number);
    }
    AppendAs(frames, Crc32(frames));
    AppendAs(numbers, Crc32(numbers));
    for (const size_t bytes_max : {size_t{1}, kMiB}) {
      ASSERT_TRUE(BodyOf(StridedTokens(store_, stretches, Selection::kContents, 1), bytes_max) ==
                  frames)
          << stride;
    }
    ASSERT_TRUE(BodyOf(StridedTokens(store_, stretches, Selection::kNumbers, 1), 1) == numbers)
        << stride;
  }
}

INSTANTIATE_TEST_SUITE_P(All, StoredEpoch,
                         testing::Values(Storage::kPlain, Storage::kOfTheFirstRelease,
                                         Storage::kCoded, Storage::kCodedWithDictionariesInAFile,
                                         Storage::kCodedWithLentDictionaries));

}  // namespace
}  // namespace eshuf
