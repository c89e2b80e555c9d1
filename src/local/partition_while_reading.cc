#include <algorithm>
#include <atomic>
#include <cstring>
#include <vector>

#include "local/first_pass.h"
#include "local/shared_input.h"
#include "records/format/parquet_header.h"
#include "records/input/extent_reader.h"
#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"
#include "runtime/base/thread_team.h"

namespace eshuf {
namespace {

constexpr uint64_t kUnitBytesMin = kMiB;
constexpr uint64_t kUnitBytesMax = 64 * kMiB;

// Cells are chosen before the records are counted. This guess serves for any mean of 7 bytes or
// more. Below that, the pass may have to be repeated with the true count.
constexpr uint64_t kRecordBytesGuess = 12;

// Turns the units' counts, which arrive in any order, into the numbers of their first records.
class Numbering {
 public:
  Numbering(ThreadTeam& team, std::span<const pb::InputUnit> units, Mixer* mixer)
      : team_(&team),
        units_(units),
        mixer_(mixer),
        digests_(units.size()),
        firsts_(units.size() + 1) {}

  void Counted(size_t unit, const Digest& digest) {
    team_->Announce([&] {
      digests_[unit] = digest;
      for (size_t next = counted_units_; next < digests_.size() && digests_[next]; ++next) {
        total_.Append(*digests_[next]);
        firsts_[next + 1] = total_.records;
        ++counted_units_;
      }
    });
  }

  // Waits until all earlier units are counted.
  uint64_t FirstOf(size_t unit) {
    if (!Reached(unit)) team_->Await([&] { return Reached(unit); });
    return firsts_[unit];
  }

  // For a block that is numbered within its unit. Waits likewise.
  void Number(size_t unit, SourceBlock& block) {
    block.records.first_number += FirstOf(unit);
    if (mixer_ == nullptr) return;
    const size_t source = SourceOf(units_[unit]);
    const auto first_unit = std::ranges::lower_bound(units_, source, {}, SourceOf);
    mixer_->Take(source, firsts_[first_unit - units_.begin()], block);
  }

  [[nodiscard]] bool Reached(size_t unit) const { return unit <= counted_units_; }

  [[nodiscard]] const Digest& total() const { return total_; }

 private:
  ThreadTeam* team_;
  std::span<const pb::InputUnit> units_;
  Mixer* mixer_;  // Or null.
  std::vector<std::optional<Digest>> digests_;
  std::vector<uint64_t> firsts_;
  std::atomic<size_t> counted_units_ = 0;  // With no gap from the start.
  Digest total_;
};

// One thread's blocks, on their way into its next run.
class RunDraft {
 public:
  RunDraft(Runs& runs, const MappedInput* mapped, Numbering& numbering, unsigned thread,
           std::span<char> memory, uint64_t block_records_max, bool may_stay)
      : runs_(&runs),
        mapped_(mapped),
        numbering_(&numbering),
        thread_(thread),
        memory_(memory),
        free_(memory),
        block_records_max_(block_records_max),
        may_stay_(may_stay) {}

  void Add(size_t unit, const Block& block, uint64_t number_in_unit) {
    records_ += block.sizes.size();
    bytes_ += block.bytes.size();
    units_.push_back(unit);
    blocks_.push_back({.records = {number_in_unit, block.bytes, block.sizes}});
    NumberedBlock& added = blocks_.back().records;
    stay_ = stay_ && may_stay_ && WorthReferring(records_, bytes_) &&
            (FindMapped(added, block.extent) || MoveToStash(added));
    const uint64_t copy_bytes = (stay_ ? 0 : block.bytes.size()) + block.sizes.size_bytes() + 32;
    if (copy_bytes + ScratchBytes() > free_.size()) {
      Flush();
      return;
    }
    if (!stay_) added.bytes = View(Copy<char>(block.bytes));
    added.sizes = Copy(block.sizes);
  }

  // Reading on is better than waiting for a thread that lags, as long as another unit surely
  // fits: a flush in the middle of one holds up its count, and with that every other thread.
  void EndUnit(size_t unit) {
    const uint64_t footprint = memory_.size() - free_.size() + ScratchBytes();
    const uint64_t unit_footprint = footprint - std::exchange(footprint_, footprint);
    const bool in_step = numbering_->Reached(std::exchange(last_unit_, unit));
    if ((bytes_ >= runs_->NextRunBytes() && in_step) || bytes_ >= memory_.size() ||
        footprint + (2 * unit_footprint) > memory_.size()) {
      Flush();
    }
  }

  void Flush() {
    if (blocks_.empty()) return;
    for (size_t i = 0; i < blocks_.size(); ++i) numbering_->Number(units_[i], blocks_[i]);
    runs_->Add(thread_, blocks_, stay_, free_);
    blocks_.clear();
    units_.clear();
    free_ = memory_;
    records_ = bytes_ = 0;
    stay_ = true;
    footprint_ = ScratchBytes();
  }

 private:
  // With room for one more block, which is partitioned where it lies if its copy does not fit.
  [[nodiscard]] uint64_t ScratchBytes() const {
    return PartitionScratchBytes(records_ + block_records_max_, runs_->plan().cells);
  }

  bool FindMapped(NumberedBlock& block, const pb::Extent* extent) const {
    if (mapped_ == nullptr || extent == nullptr) return false;
    const std::optional<std::string_view> mapped = mapped_->Find(*extent, block.bytes);
    block.bytes = mapped.value_or(block.bytes);
    return mapped.has_value();
  }

  // This is then the only time that its records are copied before they are written.
  bool MoveToStash(NumberedBlock& block) {
    Stash& stash = runs_->stash();
    const std::optional<uint64_t> offset = stash.ReserveMemory(thread_, block.bytes.size());
    if (!offset) return false;
    stash.Write(*offset, block.bytes);
    block.bytes = {stash.InMemory(*offset), block.bytes.size()};
    return true;
  }

  template <typename T>
  std::span<const T> Copy(std::span<const T> values) {
    const std::span<T> copy = Carve<T>(free_, values.size());
    std::memcpy(copy.data(), values.data(), values.size_bytes());
    return copy;
  }

  Runs* runs_;
  const MappedInput* mapped_;  // Or null.
  Numbering* numbering_;
  unsigned thread_;
  std::span<char> memory_;
  std::span<char> free_;
  uint64_t block_records_max_;
  bool may_stay_;
  std::vector<SourceBlock> blocks_;  // Numbered within their units until Flush.
  std::vector<size_t> units_;        // Of each block.
  uint64_t records_ = 0;
  uint64_t bytes_ = 0;
  bool stay_ = true;  // All the blocks' records are mapped, or in the stash.
  size_t last_unit_ = 0;
  uint64_t footprint_ = 0;  // At the end of the last unit.
};

// Whatever keeps this from reading them is left for the pass itself to judge.
uint64_t FirstRecordsMeanBytes(const Inputs& inputs) {
  const ReadLimits limits{.batch_bytes = 16 * kKiB, .record_bytes_max = 16 * kKiB};
  const Pages buffer(limits.BufferBytes());
  pb::InputUnit unit;
  *unit.add_extents() = MakeExtent(inputs.files.front(), 0, inputs.files.front().size());
  try {
    const auto reader = UnitReader::Open(inputs.format, unit, limits, buffer.bytes());
    const std::optional<RecordBatch> batch = reader->Next();
    return batch ? batch->bytes.size() / batch->sizes.size() : limits.record_bytes_max;
  } catch (const Error&) {
    return limits.record_bytes_max;
  }
}

Partitioned PartitionUnits(const FirstPass& pass, const Layout& layout, uint64_t input_bytes,
                           uint64_t usual_bytes) {
  // The list of units must not outgrow the memory, nor a unit a thread's share of it.
  const uint64_t unit_bytes =
      std::clamp(std::min(layout.resident_step_bytes / 4, layout.thread_bytes / 8), kUnitBytesMin,
                 kUnitBytesMax);
  const std::vector<pb::InputUnit> units = PlanUnits(pass.inputs, unit_bytes);
  // Mapped pages count as memory, and the stash must still hold whatever cannot be referred to.
  std::unique_ptr<MappedInput> mapped;
  uint64_t stash_bytes = pass.budget.stash_bytes();
  ExchangePlan plan{.job_key = pass.job_key, .records = input_bytes};
  Mixer* const mixer = pass.mixer;
  if (mixer != nullptr) {
    mixer->Restart();
    plan.mix = mixer->Rules();
  }
  // It does not pay to keep all the input in memory for a few of its records.
  const bool may_stay = mixer == nullptr || mixer->ExpectedBytes() >= input_bytes / 4 * 3;
  if (may_stay && stash_bytes / 2 >= input_bytes && WorthReferring(1, usual_bytes)) {
    mapped = std::make_unique<MappedInput>(pass.inputs, input_bytes);
    stash_bytes -= std::min<uint64_t>(mapped->pages().bytes().size(), input_bytes);
  }
  auto runs = std::make_unique<Runs>(plan, layout, stash_bytes, pass.scratch);
  ReadLimits limits = pass.budget.large_limits();
  limits.record_bytes_max = std::min(limits.record_bytes_max, layout.thread_bytes / 8);

  SharedInput input(pass.inputs, pass.budget, pass.scratch_folder, pass.progress);
  ThreadTeam team(units.size());
  Numbering numbering(team, units, mixer);
  team.Run(layout.threads, [&](unsigned thread) {
    const Pages pages(layout.thread_bytes);
    std::span<char> memory = pages.bytes();
    const std::span<char> buffer = Carve<char>(memory, limits.BufferBytes());
    RunDraft draft(*runs, mapped.get(), numbering, thread, memory, limits.batch_bytes / 16,
                   may_stay);
    while (const std::optional<size_t> unit = team.NextJob()) {
      const SharedInput::Reader reader{
          .limits = limits,
          .buffer = buffer,
          .take = [&](const Block& block, uint64_t number) { draft.Add(*unit, block, number); },
          .before_large_turn = [&] { numbering.FirstOf(*unit); },
          .hashes = mixer == nullptr};
      numbering.Counted(*unit, input.Read(units[*unit], reader));
      draft.EndUnit(*unit);
    }
    draft.Flush();
  });
  return {.runs = std::move(runs),
          .mapped = std::move(mapped),
          .digest = mixer != nullptr ? mixer->Finish() : numbering.total(),
          .skipped = input.Finish()};
}

}  // namespace

std::optional<Budget::PlainInput> MeasurePlainInput(const Inputs& inputs) {
  if (IsParquet(inputs.format)) return std::nullopt;
  Budget::PlainInput plain;
  Inputs largest{.format = inputs.format, .files = {pb::InputFile()}};
  for (const pb::InputFile& file : inputs.files) {
    if (!CanReread(file)) return std::nullopt;
    plain.bytes += file.size();
    if (file.size() > largest.files[0].size()) largest.files[0] = file;
  }
  plain.file_bytes_max = largest.files[0].size();
  const bool splits = plain.file_bytes_max <= 4 * kUnitBytesMin ||
                      PlanUnits(largest, plain.file_bytes_max / 4).size() > 1;
  return splits ? std::optional(plain) : std::nullopt;
}

Partitioned PartitionWhileReading(const FirstPass& pass, const Budget::PlainInput& plain) {
  const uint64_t usual_bytes = FirstRecordsMeanBytes(pass.inputs);
  const uint64_t bytes = pass.mixer != nullptr ? pass.mixer->ExpectedBytes() : plain.bytes;
  const Layout guess = pass.budget.ForExchange(bytes / kRecordBytesGuess, bytes, usual_bytes);
  Partitioned result = PartitionUnits(pass, guess, plain.bytes, usual_bytes);
  const Digest found = result.digest;
  if (OrderFootprint(found.records / guess.cells, found.bytes / guess.cells) <=
      guess.thread_bytes * 7 / 8) {
    return result;
  }
  result = {};
  return PartitionUnits(pass, pass.budget.ForExchange(found.records, found.bytes, usual_bytes),
                        plain.bytes, usual_bytes);
}

}  // namespace eshuf
