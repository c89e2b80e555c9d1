// The first pass: blocks become a run, which is their labelled records sorted by cell, with the
// cells in the order of shuffle/deal.h.
// A run is a pure function of the plan and the blocks, so anyone can make any part of it again.
//
// On one machine and on a cluster alike, a run is stored in a File, which may be memory: first a
// mark for each wanted cell and one for their end, and then the records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "runtime/io/disk.h"
#include "shuffle/cell_lines.h"
#include "shuffle/cells.h"
#include "shuffle/plan.h"
#include "shuffle/record_label.h"

namespace eshuf {

struct NumberedBlock {
  uint64_t first_number = 0;
  std::string_view bytes;
  std::span<const uint32_t> sizes;

  // A flag for each record, from shuffle/filter.h, or empty if all go into the run. The bytes of
  // the others are never touched.
  std::span<const uint8_t> chosen{};

  // If the records were picked from among others: how far each one's number lies beyond the first.
  std::span<const uint32_t> indexes{};

  [[nodiscard]] uint64_t NumberOf(size_t index) const {
    return first_number + (indexes.empty() ? index : indexes[index]);
  }
  [[nodiscard]] bool Chosen(size_t index) const { return chosen.empty() || chosen[index] != 0; }
};

// Where a cell begins in a run. Two marks give the place and the checksum of any range of cells.
struct RunMark {
  uint32_t offset;
  uint32_t crc;  // Of the run's records before the offset.
};

struct PartitionOptions {
  // Each label is followed by its record's address, not its bytes, so the blocks must stay put.
  bool by_reference = false;
  std::span<uint32_t> cell_records;  // Unless it is empty, it gets each cell's count.
};

// The scratch memory that WriteRun needs for so many chosen records, with a flag for each.
size_t PartitionScratchBytes(uint64_t records, uint32_t cells);

// The room that the run of these blocks takes, with a label's worth to spare at its end.
uint64_t RunBytes(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                  bool by_reference = false);

// Stores the run at `offset`, and returns its marks, which live in `scratch`.
// A mark's offset has 32 bits, so the run must stay under 4 GiB.
std::span<const RunMark> WriteRun(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
                                  std::span<char> scratch, File& file, uint64_t offset,
                                  const PartitionOptions& options = {});

// Makes the same run in memory. Each record's place follows from the numbers and sizes alone, so
// the bytes can come through a small buffer, and then cross main memory only once. The marks have
// no CRCs: damage shows in the digests of what is made of the run.
class RunScatter {
 public:
  // `run` has RunBytes and begins with a cache line, and `scratch` is as WriteRun needs it. The
  // arguments must outlive it, and only the size of the blocks' bytes matters.
  RunScatter(const ExchangePlan& plan, std::span<const NumberedBlock> blocks,
             std::span<char> scratch, std::span<char> run);

  // Takes the next bytes of the blocks, cut anywhere.
  void Add(std::string_view bytes);
  [[nodiscard]] bool whole() const { return blocks_.empty(); }

 private:
  struct Target {
    uint32_t offset;        // Of a chosen record's label.
    uint32_t size_or_cell;  // The cell if there are lines.
  };

  // Puts some bytes of a record in their place, after its label if they are the first.
  void AppendToLine(Target target, RecordRow row, size_t within, std::string_view part) const;

  // False if `bytes` end before the first block does.
  template <bool kLined>
  bool AddToFirstBlock(std::string_view& bytes);

  RecordLabels labels_;
  std::span<char> run_;
  char* records_;
  std::span<RunMark> marks_;
  CellLines lines_;
  bool lined_ = false;                     // The lines pay, and there is room for them.
  std::span<const NumberedBlock> blocks_;  // Those that have not ended. So is the next.
  std::span<Target> targets_;
  size_t index_ = 0;   // Of the record that comes next, in its block.
  size_t within_ = 0;  // The bytes of that record that have come.
};

// Some cells of a run, in its file.
struct RunPiece {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t crc_before = 0;  // Continued over the piece's bytes, it gives the next.
  uint32_t crc_after = 0;
};

// For the run that was stored at `offset`. All of `range` is wanted. Throws kCorrupt.
RunPiece FindPiece(const ExchangePlan& plan, File& file, uint64_t offset, CellRange range);

}  // namespace eshuf
