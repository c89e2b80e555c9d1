#include "local/runs.h"

#include <memory>
#include <utility>

#include "runtime/base/bytes.h"
#include "shuffle/record_label.h"

namespace eshuf {

Runs::Runs(ExchangePlan plan, const Layout& layout, uint64_t memory_bytes, Disk& scratch)
    : plan_(std::move(plan)),
      layout_(layout),
      stash_(memory_bytes, scratch, layout.threads),
      cells_(layout.cells) {
  plan_.cells = layout.cells;
}

uint64_t Runs::NextRunBytes() const {
  const bool stays_in_memory = stash_.memory_bytes_left() > 2 * layout_.resident_step_bytes;
  return stays_in_memory ? layout_.resident_step_bytes : layout_.spilled_step_bytes;
}

Runs::Run Runs::Place(unsigned thread, std::span<const NumberedBlock> blocks, bool stay) {
  Totals input;
  for (const NumberedBlock& block : blocks) {
    input.records += block.sizes.size();
    input.bytes += block.bytes.size();
  }
  if (stay && WorthReferring(input.records, input.bytes)) {
    const uint64_t bytes = RunBytes(plan_, blocks, /*by_reference=*/true);
    if (const std::optional<uint64_t> offset = stash_.ReserveMemory(thread, bytes)) {
      return {.offset = *offset, .by_reference = true};
    }
  }
  return {.offset = stash_.Reserve(thread, RunBytes(plan_, blocks)), .by_reference = false};
}

void Runs::Add(unsigned thread, std::span<const SourceBlock> blocks, bool stay,
               std::span<char> scratch) {
  for (RunParts parts(plan_, blocks); !parts.done();) {
    std::span<char> free = scratch;
    const std::span<const NumberedBlock> part = parts.Next(free);
    AddRun(thread, part, stay, free);
  }
}

// The bound on the numbers stays, since the labels were written for it.
void Runs::NoteRenamed(const pb::MixRules& exact) {
  auto rules = std::make_shared<pb::MixRules>(*plan_.mix);
  *rules->mutable_renamed() = exact.renamed();
  plan_.mix = std::move(rules);
}

void Runs::AddRun(unsigned thread, std::span<const NumberedBlock> blocks, bool stay,
                  std::span<char> scratch) {
  const Run run = Place(thread, blocks, stay);
  std::vector<uint32_t> cell_records(plan_.cells);
  const std::span<const RunMark> marks =
      WriteRun(plan_, blocks, scratch, stash_, run.offset,
               {.by_reference = run.by_reference, .cell_records = cell_records});

  const std::scoped_lock lock(mutex_);
  runs_.push_back(run);
  for (uint32_t cell = 0; cell < plan_.cells; ++cell) {
    cells_[cell].records += cell_records[cell];
    cells_[cell].bytes += marks[cell + 1].offset - marks[cell].offset;
  }
}

Pieces Runs::Fetch(CellRange range, std::span<char>& buffer) {
  Pieces pieces{.spill_file = &stash_};
  for (const Run& run : runs_) {
    const auto [offset, size, crc_before, crc_after] = FindPiece(plan_, stash_, run.offset, range);
    if (const char* const place = stash_.InMemory(offset)) {
      __builtin_prefetch(place);
      (run.by_reference ? pieces.by_reference : pieces.in_memory).emplace_back(place, size);
    } else if (size + RecordLabels::kBytesMax <= buffer.size()) {
      stash_.Read(offset, buffer.first(size));
      pieces.in_memory.push_back(View(buffer.first(size)));
      buffer = buffer.subspan(size);
    } else {
      pieces.spilled.push_back({.offset = offset, .size = size});
    }
  }
  return pieces;
}

}  // namespace eshuf
