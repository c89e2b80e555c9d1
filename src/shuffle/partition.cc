#include "shuffle/partition.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "records/order/job_key.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {
namespace {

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

// From here on cells are counted among the wanted ones.
void ChooseCells(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                 std::span<uint32_t> cell_of) {
  KeyCipher cipher(plan.job_key);
  std::array<uint64_t, 256> batch{};
  auto next = cell_of.begin();
  for (const NumberedBlock& block : blocks) {
    for (size_t done = 0; done < block.sizes.size(); done += batch.size()) {
      auto keys = std::span(batch).first(std::min(batch.size(), block.sizes.size() - done));
      std::iota(keys.begin(), keys.end(), block.first_number + done);
      if (!block.chosen.empty()) {
        const auto left_out = [&](uint64_t number) {
          return !block.Chosen(number - block.first_number);
        };
        keys = keys.first(keys.size() - std::ranges::remove_if(keys, left_out).size());
      }
      cipher.ToKeyPrefixes(keys);
      for (const uint64_t key : keys) *next++ = CellOf(key, plan.cells);
    }
  }
  if (plan.wanted.all()) return;
  for (uint32_t& cell : cell_of) {
    CHECK(plan.wanted.Wants(cell));
    cell = plan.wanted.CountBefore(cell);
  }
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
    if (offset != block.bytes.size()) {
      throw Error(ErrorKind::kInvalid, "the sizes of the records from number {} on do not add up",
                  block.first_number);
    }
  }
}

// Keeps the size and the CRC of all that has been written, including what is still in the buffer.
class RunWriter {
 public:
  RunWriter(std::span<char> buffer, const ByteSink& sink, bool with_crc)
      : with_crc_(with_crc),
        flushed_([this, &sink](std::string_view chunk) {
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
    if (with_crc_) mark_.crc = Crc32(chunk.substr(counted_), mark_.crc);
    mark_.offset += chunk.size() - counted_;
    counted_ = chunk.size();
  }

  bool with_crc_;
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
  ChooseCells(plan, blocks, cell_of);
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
  RunWriter run(Carve<char>(scratch, kChunkBytes), append, options.with_crcs);
  marks[0] = run.Mark();
  size_t next = 0;
  for (uint32_t cell = 0; cell < cells; ++cell) {
    for (; next < cell_ends[cell]; ++next) {
      const RecordPlace& place = places[next];
      labels.Write(run.out().Room(RecordLabels::kBytesMax),
                   {.number = blocks[place.block].first_number + place.index, .size = place.size});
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
