#include "cluster/store/segment_weaver.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <string>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/store/segment.h"
#include "cluster/store/segment_writer.h"
#include "records/codec/coded_record.h"
#include "records/codec/test_text.h"
#include "records/order/job_key.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr CellRange kAll{.begin = 0, .end = 4};
constexpr CellRange kRange{.begin = 1, .end = 4};
constexpr OwnerId kOwner(1);

struct Shape {
  uint64_t records;
  size_t parts;
  bool coded;
};

// The same records as one part on one disk, and as several on another.
class Woven : public testing::TestWithParam<Shape> {
 protected:
  Woven() : parts_(GetParam().parts) {
    job_.set_owner(kOwner);
    job_.set_cells(kAll.end);
    if (GetParam().coded) AppendRange(*job_.mutable_coding(), plan_.records / 2, 1);
    for (uint64_t number = 0; number < plan_.records; ++number) AddRecord(number);
  }

  void AddRecord(uint64_t number) {
    const size_t size = random_() % (random_() % 1000 == 0 ? 700'000 : 400);
    std::string record = text_.Words(size);
    if (DictionaryOf(job_.coding(), number) != 0) {
      std::string coded;
      EncodeRecord(compressor_, record + "\n", [&](std::string_view part) { coded += part; });
      record = coded;
    }
    std::string label(RecordLabels::kBytesMax, '\0');
    const RecordLabels labels(plan_.records);
    labels.Write(label.data(), {.number = number, .size = record.size()});
    label.resize(labels.BytesFor(record.size()));
    parts_[random_() % parts_.size()] += label + record;
  }

  void Sort(std::string part, const std::function<void(SortedRange&)>& use) {
    const size_t size = part.size();
    part.append(RecordLabels::kBytesMax, '\0');
    const Pieces pieces{.in_memory = {View(part).substr(0, size)}};
    const Pages scratch(OrderScratchBytes(plan_.records));
    SortedRange sorted(plan_, {&kAll, 1}, pieces, scratch.bytes());
    use(sorted);
  }

  static Ordered GatherInto(auto& writer, SortedRange& sorted) {
    const uint64_t first = sorted.CountBefore(kRange.begin);
    return sorted.Gather(first, sorted.size() - first,
                         [&](std::string_view chunk, auto rows) { writer.Add(chunk, rows); });
  }

  pb::Segment WriteWhole() {
    std::string all;
    for (const std::string& part : parts_) all += part;
    BlobWriter blob(whole_, kOwner, SegmentName(kAll.end, kRange));
    SegmentWriter writer(blob, job_, kRange);
    pb::Segment segment;
    Sort(all, [&](SortedRange& sorted) { segment = writer.Finish(GatherInto(writer, sorted)); });
    blob.Commit();
    return segment;
  }

  pb::Segment Weave(size_t bytes_for_each_part = 5000) {
    BlobWriter blob(woven_, kOwner, SegmentName(kAll.end, kRange));
    SegmentWeaver weaver(blob, *notes_, job_, plan_, kRange);
    for (const std::string& part : parts_) {
      Sort(part, [&](SortedRange& sorted) { weaver.EndPart(GatherInto(weaver, sorted)); });
    }
    before_finish_();
    pb::Segment segment = weaver.Finish(Pages(parts_.size() * bytes_for_each_part).bytes());
    blob.Commit();
    return segment;
  }

  std::mt19937_64 random_{GetParam().records};
  TestText text_{1};
  Dictionary dictionary_ = text_.Train();
  Compressor compressor_{dictionary_};
  ExchangePlan plan_{
      .job_key = MakeJobKey("7", 0), .records = GetParam().records, .cells = kAll.end};
  pb::ExchangeJob job_;
  std::vector<std::string> parts_;
  TestFolder whole_folder_;
  TestFolder woven_folder_;
  std::unique_ptr<Disk> whole_disk_ = OpenRealDisk(whole_folder_.Path());
  std::unique_ptr<Disk> woven_disk_ = OpenRealDisk(woven_folder_.Path());
  BlobStore whole_{*whole_disk_};
  BlobStore woven_{*woven_disk_};
  std::unique_ptr<File> notes_ = woven_disk_->CreateScratch();
  std::function<void()> before_finish_ = [] {};
};

INSTANTIATE_TEST_SUITE_P(Shapes, Woven,
                         testing::Values(Shape{0, 2, false}, Shape{3, 5, true},
                                         Shape{9000, 1, false}, Shape{9000, 13, false},
                                         Shape{9000, 300, true}));

TEST_P(Woven, ASegmentOfSeveralPartsReadsExactlyAsOneThatWasWrittenWhole) {
  const pb::Segment segment = Weave();
  ASSERT_EQ(segment.SerializeAsString(), WriteWhole().SerializeAsString());
  EXPECT_EQ(DescribeSegment(woven_, kOwner, kAll.end, kRange).SerializeAsString(),
            segment.SerializeAsString());
  woven_.Confirm(segment.blob());

  std::string expected(segment.blob().size(), '\0');
  BlobReader(whole_, segment.blob()).Read(0, expected);
  BlobReader reader(woven_, segment.blob());
  for (int trial = 0; trial < 200; ++trial) {
    const uint64_t offset = trial == 0 ? 0 : random_() % (expected.size() + 1);
    const uint64_t left = expected.size() - offset;
    std::string read(trial == 0 ? left : std::min(left, random_() % (uint64_t{2} << (trial % 20))),
                     '\0');
    reader.Read(offset, read);
    ASSERT_TRUE(read == View(expected).substr(offset, read.size())) << offset;
    ASSERT_EQ(reader.PrefixCrc(offset), Crc32(View(expected).substr(0, offset)));
  }
  EXPECT_EQ(reader.PrefixCrc(expected.size()), segment.blob().crc());
  EXPECT_THROW(reader.Read(1, expected), Error);
}

TEST_P(Woven, TheLeastMemoryGivesTheSameSegment) {
  EXPECT_EQ(Weave(64).SerializeAsString(), WriteWhole().SerializeAsString());
}

class LargeWoven : public Woven {
 protected:
  static ErrorKind FailureOf(const std::function<void()>& work) {
    try {
      work();
    } catch (const Error& error) {
      return error.kind();
    }
    ADD_FAILURE() << "it did not fail";
    return ErrorKind::kInvalid;
  }
};

INSTANTIATE_TEST_SUITE_P(Shapes, LargeWoven, testing::Values(Shape{3000, 4, false}));

TEST_P(LargeWoven, ARecordThatCameInTwoPartsIsRefused) {
  parts_.push_back(parts_.front());
  EXPECT_EQ(FailureOf([this] { Weave(); }), ErrorKind::kCorrupt);
  EXPECT_EQ(woven_.NameSum(kOwner), 0);
}

TEST_P(LargeWoven, ADamagedNoteIsRefused) {
  for (uint64_t from_end = 1; from_end <= 40; ++from_end) {
    before_finish_ = [&] {
      std::string byte(1, '\0');
      notes_->Read(notes_->Size() - from_end, byte);
      byte[0] = static_cast<char>(byte[0] ^ 0x80);
      notes_->Write(notes_->Size() - from_end, byte);
    };
    EXPECT_EQ(FailureOf([this] { Weave(); }), ErrorKind::kCorrupt) << from_end;
  }
}

TEST_P(LargeWoven, AFlippedBitAnywhereInTheFileIsNoticedByAReader) {
  const pb::Segment segment = Weave();
  const std::string path = "blobs/0000000000000001/" + segment.blob().name();
  std::string stored(woven_disk_->Open(path)->Size(), '\0');
  woven_disk_->Open(path)->Read(0, stored);
  const uint64_t weave_end = stored.size() - 16;
  for (const uint64_t offset :
       {uint64_t{0}, weave_end / 2, segment.blob().size() - 1, segment.blob().size() + 9,
        weave_end - 40, weave_end - 1, weave_end, weave_end + 8, weave_end + 14}) {
    stored[offset] ^= 1;
    woven_folder_.Write(path, stored);
    stored[offset] ^= 1;
    std::string read(segment.blob().size(), '\0');
    EXPECT_EQ(FailureOf([&] { BlobReader(woven_, segment.blob()).Read(0, read); }),
              ErrorKind::kCorrupt)
        << offset;
  }
}

}  // namespace
}  // namespace eshuf
