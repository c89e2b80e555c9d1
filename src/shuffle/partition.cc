#include "shuffle/partition.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include <utility>

#include "records/order/job_key.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {
namespace {

// A cell's last line is written the ordinary way, so it takes a few to gain anything.
constexpr uint64_t kLinedCellBytesMin = 8 * kLineBytes;

struct RecordPlace {
  uint32_t block;
  uint32_t index;
  uint32_t offset;
  uint32_t size;
};

uint64_t MarksBytes(const ExchangePlan& plan) { return (plan.CellsWanted() + 1) * sizeof(RunMark); }

size_t CountChosen(const NumberedBlock& block) {
  return block.sizes.size() - std::ranges::count(block.chosen, 0);
}

void RequireBytes(const NumberedBlock& block, uint64_t sum_of_sizes) {
  if (sum_of_sizes == block.bytes.size()) return;
  throw Error(ErrorKind::kInvalid, "the sizes of the records from number {} on do not add up",
              block.first_number);
}

void TurnIntoPlaces(const ExchangePlan& plan, std::span<uint32_t> cells, std::span<RunMark> table) {
  plan.deal.ForEach(plan.cells, [&](DealtSegment segment) {
    for (uint32_t i = 0; i < segment.cells.size(); ++i) {
      table[segment.cells.begin + i].offset = segment.places.begin + i;
    }
  });
  for (uint32_t& cell : cells) cell = table[cell].offset;
}

// From here on cells go by their places, or are counted among the wanted ones. It overwrites
// `marks`.
void ChooseCells(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                 std::span<uint32_t> cell_of, std::span<RunMark> marks) {
  KeyCipher cipher(plan.job_key);
  std::array<uint64_t, 256> batch{};
  auto next = cell_of.begin();
  for (const NumberedBlock& block : blocks) {
    for (size_t done = 0; done < block.sizes.size(); done += batch.size()) {
      auto keys = std::span(batch).first(std::min(batch.size(), block.sizes.size() - done));
      if (block.chosen.empty() && block.indexes.empty()) {
        std::iota(keys.begin(), keys.end(), block.first_number + done);
      } else {
        size_t count = 0;
        for (size_t index = done; index < done + keys.size(); ++index) {
          keys[count] = block.NumberOf(index);
          count += block.Chosen(index) ? 1 : 0;
        }
        keys = keys.first(count);
      }
      cipher.ToKeyPrefixes(keys);
      for (const uint64_t key : keys) *next++ = CellOf(key, plan.cells);
    }
  }
  if (plan.wanted.all()) {
    if (plan.deal.tasks > 1) TurnIntoPlaces(plan, cell_of, marks);
    return;
  }
  for (uint32_t& cell : cell_of) cell = plan.wanted.RankOfCell(cell);
}

// A counting sort, which leaves in `cell_ends` where each cell's places end.
void SortByCell(std::span<const NumberedBlock> blocks, std::span<const uint32_t> cell_of,
                std::span<uint32_t> cell_ends, std::span<RecordPlace> places) {
  std::ranges::fill(cell_ends, 0);
  for (const uint32_t cell : cell_of) ++cell_ends[cell];
  std::exclusive_scan(cell_ends.begin(), cell_ends.end(), cell_ends.begin(), 0U);
  auto cell = cell_of.begin();
  for (uint32_t number = 0; number < blocks.size(); ++number) {
    const NumberedBlock block = blocks[number];
    uint32_t index = 0;
    uint64_t offset = 0;
    for (const uint32_t size : block.sizes) {
      if (block.Chosen(index)) {
        places[cell_ends[*cell++]++] = {
            .block = number, .index = index, .offset = static_cast<uint32_t>(offset), .size = size};
      }
      ++index;
      offset += size;
    }
    RequireBytes(block, offset);
  }
}

// Keeps the size and the CRC of all that has been written, including what is still in the buffer.
class RunWriter {
 public:
  RunWriter(std::span<char> buffer, const ByteSink& sink)
      : flushed_([this, &sink](std::string_view chunk) {
          Count(chunk);
          counted_ = 0;
          sink(chunk);
        }),
        out_(buffer, flushed_) {}

  ChunkWriter& out() { return out_; }

  RunMark Mark() {
    Count(out_.pending());
    return mark_;
  }

 private:
  void Count(std::string_view chunk) {
    if (chunk.size() == counted_) return;
    mark_.crc = Crc32(chunk.substr(counted_), mark_.crc);
    mark_.offset += chunk.size() - counted_;
    counted_ = chunk.size();
  }

  RunMark mark_{};
  size_t counted_ = 0;
  ByteSink flushed_;
  ChunkWriter out_;
};

}  // namespace

size_t PartitionScratchBytes(uint64_t records, uint32_t cells) {
  return (records * (sizeof(uint8_t) + sizeof(uint32_t) + sizeof(RecordPlace))) +
         ((cells + 1) * (sizeof(uint32_t) + sizeof(RunMark))) + kChunkBytes + 80;
}

uint64_t RunBytes(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                  bool by_reference) {
  const RecordLabels labels(plan.numbers());
  uint64_t bytes = MarksBytes(plan) + RecordLabels::kBytesMax;
  for (const NumberedBlock& block : blocks) {
    for (size_t index = 0; index < block.sizes.size(); ++index) {
      const uint64_t size = block.sizes[index];
      if (block.Chosen(index))
        bytes += labels.BytesFor(size) + (by_reference ? sizeof(char*) : size);
    }
  }
  return bytes;
}

std::span<const RunMark> WriteRun(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                                  std::span<char> scratch, File& file, uint64_t offset,
                                  const PartitionOptions& options) {
  size_t records = 0;
  size_t distance = 0;
  for (const NumberedBlock& block : blocks) {
    records += CountChosen(block);
    distance = std::max(distance, PrefetchDistance(block.sizes.size(), block.bytes.size()));
  }
  const uint32_t cells = plan.CellsWanted();
  const auto cell_of = Carve<uint32_t>(scratch, records);
  const auto places = Carve<RecordPlace>(scratch, records);
  const auto cell_ends = Carve<uint32_t>(scratch, cells);
  const auto marks = Carve<RunMark>(scratch, cells + 1);
  ChooseCells(plan, blocks, cell_of, marks);
  SortByCell(blocks, cell_of, cell_ends, places);
  if (!options.cell_records.empty()) {
    std::adjacent_difference(cell_ends.begin(), cell_ends.end(), options.cell_records.begin());
  }

  uint64_t end = offset + MarksBytes(plan);
  const ByteSink append = [&](std::string_view chunk) {
    file.Write(end, chunk);
    end += chunk.size();
  };
  const auto bytes_at = [&](const RecordPlace& place) {
    return blocks[place.block].bytes.data() + place.offset;
  };
  const RecordLabels labels(plan.numbers());
  RunWriter run(Carve<char>(scratch, kChunkBytes), append);
  marks[0] = run.Mark();
  size_t next = 0;
  for (uint32_t cell = 0; cell < cells; ++cell) {
    for (; next < cell_ends[cell]; ++next) {
      const RecordPlace& place = places[next];
      labels.Write(run.out().Room(RecordLabels::kBytesMax),
                   {.number = blocks[place.block].NumberOf(place.index), .size = place.size});
      run.out().Advance(labels.BytesFor(place.size));
      const char* const record = bytes_at(place);
      if (options.by_reference) {
        run.out().Append(BytesOf(std::span(&record, 1)));
        continue;
      }
      const RecordPlace& soon = places[std::min(next + distance, records - 1)];
      PrefetchRecord(bytes_at(soon), soon.size);
      run.out().Append({record, place.size});
    }
    marks[cell + 1] = run.Mark();
  }
  run.out().Flush();
  file.Write(offset, BytesOf(marks));
  return marks;
}

RunScatter::RunScatter(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                       std::span<char> scratch, std::span<char> run)
    : labels_(plan.numbers()), run_(run), records_(&run[MarksBytes(plan)]), blocks_(blocks) {
  size_t records = 0;
  for (const NumberedBlock& block : blocks) records += CountChosen(block);
  const auto cell_of = Carve<uint32_t>(scratch, records);
  const auto targets = targets_ = Carve<Target>(scratch, records);
  const auto marks = marks_ = Carve<RunMark>(scratch, plan.CellsWanted() + 1);
  ChooseCells(plan, blocks, cell_of, marks);

  // First each record's place in its cell, and then each cell's in the run.
  std::ranges::fill(marks, RunMark{});
  size_t next = 0;
  for (const NumberedBlock& block : blocks) {
    uint64_t bytes = 0;
    for (size_t index = 0; const uint32_t size : block.sizes) {
      bytes += size;
      if (!block.Chosen(index++)) continue;
      uint32_t& cell_bytes = marks[cell_of[next]].offset;
      targets[next++] = {.offset = cell_bytes, .size_or_cell = size};
      cell_bytes += labels_.BytesFor(size) + size;
    }
    RequireBytes(block, bytes);
  }
  uint64_t end = 0;
  for (RunMark& mark : marks) end += std::exchange(mark.offset, end);
  CHECK(end <= UINT32_MAX && MarksBytes(plan) + end + RecordLabels::kBytesMax == run.size());
  for (size_t i = 0; i < records; ++i) targets[i].offset += marks[cell_of[i]].offset;
  if (end >= std::max(records * kLineBytes, marks.size() * kLinedCellBytesMin) &&
      scratch.size() >= CellLines::MemoryBytes(marks.size())) {
    CHECK(PlaceInLine(run.data()) == 0);
    lined_ = true;
    lines_ = CellLines(scratch);
    for (size_t i = 0; i < records; ++i) targets[i].size_or_cell = cell_of[i];
  }
  Add({});  // The records may all be empty.
}

void RunScatter::Add(std::string_view bytes) {
  const auto add =
      lined_ ? &RunScatter::AddToFirstBlock<true> : &RunScatter::AddToFirstBlock<false>;
  for (; !blocks_.empty() && (this->*add)(bytes); index_ = 0) blocks_ = blocks_.subspan(1);
  SettleLines();
  if (!whole()) return;
  for (uint32_t cell = 0; lined_ && cell + 1 < marks_.size(); ++cell) {
    lines_.Finish(cell, {records_ + marks_[cell].offset, records_ + marks_[cell + 1].offset});
  }
  std::memcpy(run_.data(), marks_.data(), marks_.size_bytes());
}

void RunScatter::AppendToLine(Target target, RecordRow row, size_t within,
                              std::string_view part) const {
  char* const to = records_ + target.offset;
  std::array<char, RecordLabels::kBytesMax> room{};
  const std::string_view label(room.data(), labels_.Write(room.data(), row));
  if (within == 0) lines_.Append(target.size_or_cell, to, label);
  lines_.Append(target.size_or_cell, to + label.size() + within, part);
}

template <bool kLined>
bool RunScatter::AddToFirstBlock(std::string_view& bytes) {
  // Copies, which the compiler need not load again after each write to the run.
  const NumberedBlock block = blocks_.front();
  const RecordLabels labels = labels_;
  const CellLines lines = lines_;
  char* const records = records_;
  std::span<Target> targets = targets_;
  std::string_view left = bytes;
  size_t index = index_;
  size_t within = within_;

  const size_t distance = PrefetchDistance(block.sizes.size(), block.bytes.size());
  for (; index < block.sizes.size(); ++index, within = 0) {
    const size_t size = block.sizes[index];
    const std::string_view part = left.substr(0, size - within);
    const bool ends = within + part.size() == size;
    if (part.empty() && !ends) break;
    const size_t margin = std::min(bytes.size() - left.size(), left.size() - part.size());
    left.remove_prefix(part.size());
    if (block.Chosen(index)) {
      const RecordRow row{.number = block.NumberOf(index), .size = size};
      const Target target = targets.front();
      const Target soon = targets[std::min(distance, targets.size() - 1)];
      if constexpr (kLined) {
        lines.Prefetch(soon.size_or_cell);
        if (margin >= CellLines::kMarginBytes && labels.BytesFor(size) == labels.BytesFor(0)) {
          lines.AppendLabelled(target.size_or_cell, records + target.offset,
                               RecordLabels::WordOf(row), labels.BytesFor(0), part);
        } else {
          AppendToLine(target, row, within, part);
        }
      } else {
        PrefetchRecord(records + soon.offset, labels.BytesFor(0) + soon.size_or_cell);
        char* const record = labels.Write(records + target.offset, row);
        if (!part.empty()) CopyRecord(record + within, part);
      }
      targets = targets.subspan(ends ? 1 : 0);
    }
    within += part.size();
    if (!ends) break;
  }
  targets_ = targets;
  bytes = left;
  index_ = index;
  within_ = within;
  return index == block.sizes.size();
}

RunPiece FindPiece(const ExchangePlan& plan, File& file, uint64_t offset, CellRange range) {
  // One read fetches both marks of a short range.
  std::array<RunMark, 32> window;
  const size_t count = std::min<size_t>(range.size() + 1, window.size());
  const uint64_t first = offset + (plan.wanted.CountBefore(range.begin) * sizeof(RunMark));
  const std::span<RunMark> marks = std::span(window).first(count);
  file.Read(first, WritableBytesOf(marks));
  if (range.size() >= count) {
    file.Read(first + (range.size() * sizeof(RunMark)), WritableBytesOf(marks.last(1)));
  }
  if (marks.front().offset > marks.back().offset) {
    throw Error(ErrorKind::kCorrupt, "a run was damaged on disk");
  }
  return {.offset = offset + MarksBytes(plan) + marks.front().offset,
          .size = marks.back().offset - marks.front().offset,
          .crc_before = marks.front().crc,
          .crc_after = marks.back().crc};
}

}  // namespace eshuf
