#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "local/first_pass.h"
#include "local/shared_input.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/thread_team.h"

namespace eshuf {
namespace {

// In the stash, a block is its sizes and then its records.
struct StashedBlock {
  uint64_t offset;
  uint64_t first_number;
  uint32_t records;
  uint32_t bytes;
  uint32_t source = 0;  // In a mixture, as is the next.
  uint32_t crc = 0;

  [[nodiscard]] uint64_t SizesBytes() const { return records * sizeof(uint32_t); }
  [[nodiscard]] uint64_t StoredBytes() const { return RoundUp(SizesBytes() + bytes, 16); }
};

struct Loaded {
  std::vector<StashedBlock> blocks;
  std::map<uint32_t, uint64_t> source_firsts;  // The first number of each source.
  Digest digest;
  Skipped skipped;
};

StashedBlock Put(Stash& stash, unsigned thread, const Block& block, uint64_t first_number) {
  const uint64_t offset = stash.Reserve(thread, block.sizes.size_bytes() + block.bytes.size());
  stash.Write(offset, BytesOf(block.sizes));
  stash.Write(offset + block.sizes.size_bytes(), block.bytes);
  return {.offset = offset,
          .first_number = first_number,
          .records = static_cast<uint32_t>(block.sizes.size()),
          .bytes = static_cast<uint32_t>(block.bytes.size())};
}

NumberedBlock Get(Stash& stash, const StashedBlock& block, std::span<char>& memory) {
  const char* stored = stash.InMemory(block.offset);
  if (stored == nullptr) {
    const std::span<char> copy = Carve<char>(memory, block.SizesBytes() + block.bytes);
    stash.Read(block.offset, copy);
    stored = copy.data();
  }
  return {.first_number = block.first_number,
          .bytes = {stored + block.SizesBytes(), block.bytes},
          .sizes = {reinterpret_cast<const uint32_t*>(stored), block.records}};
}

// A mixture's digest is taken after the stash, so this stands guard until then.
uint32_t CrcOf(std::span<const uint32_t> sizes, std::string_view bytes) {
  return Crc32(bytes, Crc32(BytesOf(sizes)));
}

Loaded Load(const FirstPass& pass, Stash& stash) {
  const std::vector<pb::InputUnit> units = PlanUnits(pass.inputs, kLoadUnitBytes);
  const Layout layout = pass.budget.ForLoading();
  const ReadLimits limits = pass.budget.LoadingLimits();

  const bool mixes = pass.mixer != nullptr;
  std::vector<Loaded> parts(units.size());
  SharedInput input(pass.inputs, pass.budget, pass.scratch_folder, pass.progress);
  ThreadTeam team(units.size());
  team.Run(layout.threads, [&](unsigned thread) {
    const Pages buffer(limits.BufferBytes());
    while (const std::optional<size_t> unit = team.NextJob()) {
      const auto take = [&](const Block& block, uint64_t number) {
        team.StopIfFailed();
        StashedBlock& stashed = parts[*unit].blocks.emplace_back(Put(stash, thread, block, number));
        stashed.source = SourceOf(units[*unit]);
        if (mixes) stashed.crc = CrcOf(block.sizes, block.bytes);
      };
      parts[*unit].digest =
          input.Read(units[*unit], {.limits = limits,
                                    .buffer = buffer.bytes(),
                                    .take = take,
                                    .hashes = !mixes || pass.mixer->NeedsHashes()});
    }
  });

  Loaded whole{.skipped = input.Finish()};
  for (size_t unit = 0; Loaded & part : parts) {
    if (mixes) pass.mixer->Count(SourceOf(units[unit++]), part.digest);
    for (StashedBlock block : std::exchange(part.blocks, {})) {
      block.first_number += whole.digest.records;
      whole.source_firsts.try_emplace(block.source, block.first_number);
      whole.blocks.push_back(block);
    }
    whole.digest.Append(part.digest);
  }
  return whole;
}

// The blocks of one run.
struct Group {
  std::span<const StashedBlock> blocks;
  uint64_t records = 0;
  uint64_t stored_bytes = 0;

  [[nodiscard]] Group With(const StashedBlock& next) const {
    return {.blocks = {&next - blocks.size(), blocks.size() + 1},
            .records = records + next.records,
            .stored_bytes = stored_bytes + next.StoredBytes()};
  }
  [[nodiscard]] uint64_t Footprint(const Layout& layout) const {
    return stored_bytes + PartitionScratchBytes(records, layout.cells);
  }
};

std::vector<Group> GroupBlocks(std::span<const StashedBlock> blocks, const Layout& layout,
                               uint64_t run_bytes) {
  std::vector<Group> groups;
  for (const StashedBlock& block : blocks) {
    if (groups.empty() || groups.back().stored_bytes >= run_bytes ||
        groups.back().With(block).Footprint(layout) > layout.thread_bytes) {
      groups.emplace_back();
    }
    groups.back() = groups.back().With(block);
  }
  return groups;
}

void Mix(Mixer& mixer, const Loaded& loaded, const StashedBlock& stashed, SourceBlock& block) {
  if (CrcOf(block.records.sizes, block.records.bytes) != stashed.crc) {
    throw Error(ErrorKind::kCorrupt, "records were damaged; suspect the memory or the disk");
  }
  mixer.Take(stashed.source, loaded.source_firsts.at(stashed.source), block);
}

void PartitionLoaded(const FirstPass& pass, const Loaded& loaded, Stash& stash, Runs& runs) {
  const Layout& layout = runs.layout();
  const std::vector<Group> groups = GroupBlocks(
      loaded.blocks, layout,
      stash.spilled_bytes() == 0 ? layout.resident_step_bytes : layout.spilled_step_bytes);
  PhaseProgress progress(pass.progress, "dealing", loaded.digest.bytes);
  std::mutex large_turn;
  ThreadTeam team(groups.size());
  team.Run(layout.threads, [&](unsigned thread) {
    const auto partition = [&](const Group& group, std::span<char> memory) {
      std::vector<SourceBlock> blocks;
      bool stay = true;
      for (const StashedBlock& block : group.blocks) {
        stay = stay && stash.InMemory(block.offset) != nullptr;
        blocks.push_back({.records = Get(stash, block, memory)});
        if (pass.mixer != nullptr) Mix(*pass.mixer, loaded, block, blocks.back());
        progress.Add(block.bytes);
      }
      runs.Add(thread, blocks, stay, memory);
    };
    const Pages own(layout.thread_bytes);
    while (const std::optional<size_t> job = team.NextJob()) {
      const Group& group = groups[*job];
      if (group.Footprint(layout) <= layout.thread_bytes) {
        partition(group, own.bytes());
      } else {
        const std::scoped_lock turn(large_turn);
        partition(group, Pages(group.Footprint(layout)).bytes());
      }
    }
  });
}

}  // namespace

Partitioned LoadThenPartition(const FirstPass& pass) {
  // The rest of the memory is for references to what this holds.
  const uint64_t block_memory_bytes = pass.budget.stash_bytes() / 8 * 7;
  auto stash = std::make_unique<Stash>(block_memory_bytes, pass.scratch, pass.budget.threads());
  const Loaded loaded = Load(pass, *stash);

  const Digest& input = loaded.digest;
  ExchangePlan plan{.job_key = pass.job_key, .records = input.records};
  uint64_t bytes = input.bytes;
  if (pass.mixer != nullptr) {
    pass.mixer->Settle();
    plan.records = MixedRecordsMax(pass.mixer->mix());
    plan.mix = pass.mixer->Rules();
    bytes = pass.mixer->ExpectedBytes();
  }
  uint32_t largest_bytes = 0;
  for (const StashedBlock& block : loaded.blocks)
    largest_bytes = std::max(largest_bytes, block.bytes);
  const Layout layout = pass.budget.ForExchange(
      plan.records, bytes, input.bytes / std::max<uint64_t>(input.records, 1), largest_bytes);
  const uint64_t run_memory_bytes =
      pass.budget.stash_bytes() - block_memory_bytes + stash->memory_bytes_left();
  auto runs = std::make_unique<Runs>(plan, layout, run_memory_bytes, pass.scratch);
  PartitionLoaded(pass, loaded, *stash, *runs);
  stash->ReleaseFiles();
  return {.runs = std::move(runs),
          .blocks = std::move(stash),
          .digest = pass.mixer != nullptr ? pass.mixer->Finish() : input,
          .skipped = loaded.skipped};
}

}  // namespace eshuf
