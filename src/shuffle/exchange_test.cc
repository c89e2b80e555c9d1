#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "records/order/job_key.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "shuffle/key_sort.h"
#include "shuffle/ordering.h"
#include "shuffle/partition.h"

namespace eshuf {
namespace {

Ordered Order(const ExchangePlan& plan, CellRange range, const Pieces& pieces,
              std::span<char> scratch, const ByteSink& sink) {
  SortedRange sorted(plan, {&range, 1}, pieces, scratch);
  return sorted.Gather(0, sorted.size(),
                       [&](std::string_view chunk, auto /*rows*/) { sink(chunk); });
}

class StringFile : public File {
 public:
  void Read(uint64_t offset, std::span<char> into) override {
    ASSERT_EQ(bytes_.copy(into.data(), into.size(), offset), into.size());
  }
  void Write(uint64_t offset, std::string_view bytes) override {
    bytes_.resize(std::max(bytes_.size(), offset + bytes.size()));
    bytes_.replace(offset, bytes.size(), bytes);
  }
  uint64_t Size() override { return bytes_.size(); }
  void Sync() override {}

 private:
  std::string bytes_;
};

struct BuiltRun {
  std::string bytes;
  std::vector<RunMark> marks;

  [[nodiscard]] std::string_view Piece(CellRange range) const {
    return std::string_view(bytes).substr(marks[range.begin].offset,
                                          marks[range.end].offset - marks[range.begin].offset);
  }
};

BuiltRun RunOf(const ExchangePlan& plan, uint64_t first, std::span<const std::string> records) {
  std::string bytes;
  std::vector<uint32_t> sizes;
  for (const std::string& record : records) {
    bytes += record;
    sizes.push_back(record.size());
  }
  const NumberedBlock block{.first_number = first, .bytes = bytes, .sizes = sizes};
  const Pages scratch(PartitionScratchBytes(records.size(), plan.cells));
  BuiltRun run;
  StringFile file;
  const auto marks = WriteRun(plan, {&block, 1}, scratch.bytes(), file, 0);
  run.bytes.resize(marks.back().offset);
  file.Read(marks.size_bytes(), run.bytes);
  EXPECT_EQ(file.Size() + RecordLabels::kBytesMax, RunBytes(plan, {&block, 1}));
  run.marks.assign(marks.begin(), marks.end());
  run.bytes.append(RecordLabels::kBytesMax, '\0');
  return run;
}

std::string ReferenceShuffle(const ExchangePlan& plan, uint64_t first,
                             const std::vector<std::string>& records) {
  KeyCipher cipher(plan.job_key);
  std::vector<size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t i) { return cipher.KeyOf(first + i); });
  std::string output;
  for (const size_t i : order) output += records[i];
  return output;
}

std::vector<std::string> SomeRecords() {
  const auto size = rc::gen::weightedOneOf<size_t>({{60, rc::gen::inRange<size_t>(1, 400)},
                                                    {2, rc::gen::inRange<size_t>(2040, 2056)},
                                                    {2, rc::gen::inRange<size_t>(65530, 65540)},
                                                    {1, rc::gen::just<size_t>(600'000)}});
  std::vector<std::string> records;
  for (const size_t bytes : *rc::gen::container<std::vector<size_t>>(size)) {
    records.push_back(std::to_string(records.size()));
    records.back().resize(bytes, static_cast<char>(records.size()));
  }
  return records;
}

RC_GTEST_PROP(Exchange, AnyCutsAndAnySpillGiveTheOrderOfTheKeys, ()) {
  const std::vector<std::string> records = SomeRecords();
  const uint64_t first = *rc::gen::element<uint64_t>(0, 250, (1ULL << 32) - 5, 39'999'999'000);
  const ExchangePlan plan{.job_key = MakeJobKey("seed", *rc::gen::arbitrary<uint32_t>()),
                          .records = first + records.size(),
                          .cells = *rc::gen::inRange<uint32_t>(1, 40)};
  const size_t split = *rc::gen::inRange<size_t>(0, records.size() + 1);
  const std::vector runs{RunOf(plan, first, std::span(records).first(split)),
                         RunOf(plan, first + split, std::span(records).subspan(split))};

  std::string output;
  Digest digest;
  const Pages scratch(OrderScratchBytes(records.size()));
  for (CellRange range; range.end < plan.cells;) {
    range = {.begin = range.end, .end = *rc::gen::inRange(range.end + 1, plan.cells + 1)};
    StringFile file;
    Pieces pieces{.spill_file = &file};
    for (const BuiltRun& run : runs) {
      const std::string_view piece = run.Piece(range);
      RC_ASSERT(Crc32(piece, run.marks[range.begin].crc) == run.marks[range.end].crc);
      if (*rc::gen::arbitrary<bool>()) {
        pieces.in_memory.push_back(piece);
      } else {
        pieces.spilled.push_back({.offset = file.Size(), .size = piece.size()});
        file.Write(file.Size(), piece);
      }
    }
    digest.Merge(Order(plan, range, pieces, scratch.bytes(), [&](std::string_view chunk) {
                   output += chunk;
                 }).digest);
  }

  Digest input;
  for (size_t i = 0; i < records.size(); ++i) input.Add(first + i, records[i]);
  RC_ASSERT(output == ReferenceShuffle(plan, first, records));
  RC_ASSERT(digest == input);
}

RC_GTEST_PROP(Exchange, DealtSegmentsGiveTheOrderOfTheKeys, ()) {
  const std::vector<std::string> records = SomeRecords();
  const auto tasks = *rc::gen::inRange<uint32_t>(2, 8);
  const ExchangePlan plan{
      .job_key = MakeJobKey("seed", *rc::gen::arbitrary<uint32_t>()),
      .records = records.size(),
      .cells = *rc::gen::inRange<uint32_t>(1, 100),
      .deal = {.tasks = tasks, .segments = tasks * *rc::gen::inRange<uint32_t>(1, 8)}};
  const BuiltRun run = RunOf(plan, 0, records);
  const Pages scratch(OrderScratchBytes(records.size()));
  std::map<CellRange, std::string> segments;
  for (CellRange places; places.end < plan.cells;) {
    places = {.begin = places.end, .end = *rc::gen::inRange(places.end + 1, plan.cells + 1)};
    const std::vector<CellRange> ranges = plan.deal.CellsAt(plan.cells, places);
    const Pieces pieces{.in_memory = {run.Piece(places)}};
    SortedRange sorted(plan, ranges, pieces, scratch.bytes());
    for (const CellRange range : ranges) {
      const uint64_t first = sorted.CountBefore(range.begin);
      sorted.Gather(first, sorted.CountBefore(range.end) - first,
                    [&](std::string_view chunk, auto /*rows*/) { segments[range] += chunk; });
    }
  }
  std::string output;
  for (const auto& [range, bytes] : segments) output += bytes;
  RC_ASSERT(output == ReferenceShuffle(plan, 0, records));
}

TEST(Exchange, LeavesOverTheRecordsThatItsScratchMemoryCannotSort) {
  std::vector<std::string> records;
  Digest input;
  for (size_t i = 0; i < 1000; ++i) input.Add(i, records.emplace_back(i % 70, 'a' + (i % 26)));
  const ExchangePlan plan{.job_key = MakeJobKey("42", 0), .records = records.size(), .cells = 1};
  const CellRange range{.begin = 0, .end = 1};
  const std::vector runs{RunOf(plan, 0, std::span(records).first(450)),
                         RunOf(plan, 450, std::span(records).subspan(450))};
  const Pages scratch(OrderScratchBytes(300));
  Digest output;
  std::vector<uint64_t> sizes;
  for (Pieces pieces{.in_memory = {runs[0].Piece(range), runs[1].Piece(range)}};
       !pieces.in_memory.empty();) {
    std::vector<std::string_view> left_over;
    SortedRange sorted(plan, {&range, 1}, pieces, scratch.bytes(), &left_over);
    sizes.push_back(sorted.size());
    output.Merge(sorted.Gather(0, sorted.size(), [](auto /*chunk*/, auto /*rows*/) {}).digest);
    pieces.in_memory = left_over;
  }
  EXPECT_EQ(sizes, (std::vector<uint64_t>{300, 300, 300, 100}));
  EXPECT_EQ(output, input);
}

TEST(Exchange, SeveralThreadsSortTogetherAndLoseNothingThatIsLeftOver) {
  std::vector<std::string> records;
  Digest input;
  for (size_t i = 0; i < 300'000; ++i) input.Add(i, records.emplace_back(std::to_string(i) + '\n'));
  const ExchangePlan plan{.job_key = MakeJobKey("42", 0), .records = records.size(), .cells = 100};
  const CellRange all{.begin = 0, .end = plan.cells};
  const BuiltRun run = RunOf(plan, 0, records);
  for (const size_t room : {records.size() + 1000, size_t{200'000}}) {
    const Pages scratch(OrderScratchBytes(room));
    Pieces pieces;
    for (uint32_t cell = 0; cell < plan.cells; ++cell) {
      pieces.in_memory.push_back(run.Piece({.begin = cell, .end = cell + 1}));
    }
    Digest output;
    std::string bytes;
    size_t lanes_used = 0;
    while (!pieces.in_memory.empty()) {
      std::vector<std::string_view> left_over;
      SortedRange sorted(plan, {&all, 1}, pieces, scratch.bytes(), &left_over, 3);
      while (const size_t lanes = sorted.NextStep()) {
        lanes_used = std::max(lanes_used, lanes);
        std::vector<std::jthread> threads;
        while (threads.size() < lanes)
          threads.emplace_back(&SortedRange::Work, &sorted, threads.size());
      }
      const auto keep = [&](std::string_view chunk, auto /*rows*/) { bytes += chunk; };
      output.Merge(sorted.Gather(0, sorted.size(), keep).digest);
      pieces.in_memory = left_over;
    }
    EXPECT_EQ(lanes_used, 3);
    EXPECT_EQ(output, input);
    EXPECT_EQ(bytes == ReferenceShuffle(plan, 0, records), room > records.size());
  }
}

// As a mapped file's bytes do, when a page is evicted and cannot be read again.
TEST(Exchange, DigestsWhatItPassesOnOfARecordThatChangesMeanwhile) {
  std::string record(3 * kChunkBytes, 'a');
  const std::vector<uint32_t> sizes(1, record.size());
  const ExchangePlan plan{.job_key = MakeJobKey("42", 0), .records = 1, .cells = 1};
  const NumberedBlock block{.first_number = 0, .bytes = record, .sizes = sizes};
  const Pages scratch(PartitionScratchBytes(1, plan.cells) + OrderScratchBytes(1));
  StringFile file;
  const auto marks = WriteRun(plan, {&block, 1}, scratch.bytes(), file, 0, {.by_reference = true});
  std::string run(marks.back().offset + RecordLabels::kBytesMax, '\0');
  const std::span<char> piece = std::span(run).first(marks.back().offset);
  file.Read(marks.size_bytes(), piece);

  std::string output;
  const Ordered ordered = Order(plan, {.begin = 0, .end = 1}, {.by_reference = {View(piece)}},
                                scratch.bytes(), [&](std::string_view chunk) {
                                  record.back() = '\0';
                                  output += chunk;
                                });
  Digest passed_on;
  passed_on.Add(0, output);
  EXPECT_EQ(output.back(), '\0');
  EXPECT_EQ(ordered.digest, passed_on);
}

TEST(Exchange, RefusesRepeatedAndStrayRecords) {
  const std::vector<std::string> records(100, "record");
  const ExchangePlan plan{.job_key = MakeJobKey("42", 0), .records = 100, .cells = 2};
  const BuiltRun run = RunOf(plan, 0, records);
  const Pages scratch(OrderScratchBytes(200));
  const auto order_first_cell = [&](std::vector<std::string_view> pieces) {
    Order(plan, {.begin = 0, .end = 1}, {.in_memory = std::move(pieces)}, scratch.bytes(),
          [](std::string_view) {});
  };
  const std::string_view own = run.Piece({.begin = 0, .end = 1});
  EXPECT_NO_THROW(order_first_cell({own}));
  EXPECT_THROW(order_first_cell({own, own}), Error);
  EXPECT_THROW(order_first_cell({own, run.Piece({.begin = 1, .end = 2})}), Error);
  EXPECT_THROW(order_first_cell({own.substr(0, own.size() - 1)}), Error);
}

RC_GTEST_PROP(KeySort, SortsAnyKeys, (const std::vector<uint64_t>& keys)) {
  std::vector<Keyed> items;
  for (size_t copy = 0; copy < 40; ++copy) {
    for (const uint64_t key : keys) items.push_back({.key = key * (copy / 2), .value = copy});
  }
  std::vector<Keyed> expected = items;
  std::ranges::sort(expected, {}, &Keyed::key);
  std::vector<Keyed> scratch(items.size());
  const size_t lanes = *rc::gen::inRange(1, 5);
  for (KeySort sort(items, BoundsOf(items), scratch, lanes); sort.NextStep();) {
    for (size_t lane = lanes; lane-- > 0;) sort.Work(lane);
  }
  RC_ASSERT(std::ranges::equal(items, expected, {}, &Keyed::key, &Keyed::key));
}

}  // namespace
}  // namespace eshuf
