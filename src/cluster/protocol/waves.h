// How a job's slots are dealt out to waves, and its cells to segments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/intervals.h"
#include "runtime/base/bytes.h"
#include "shuffle/deal.h"

namespace eshuf {

// The fraction of its work that an order task reports once it has pulled all slots.
inline constexpr double kFractionPulled = 0.9;

// Stripes of slots go to the waves in a circle. A worker's blocks are consecutive slots, so each
// wave has about one stripe of every worker. A run lies within one stripe.
inline uint32_t WaveOf(const pb::Waves& waves, uint32_t slot) {
  return waves.count() == 0 ? 0 : slot / waves.stripe_slots() % waves.count();
}

// A job of one wave is one stripe.
inline std::vector<SlotRange> StripesOf(const pb::Waves& waves, uint32_t slots, uint32_t wave) {
  const uint64_t width = waves.count() == 0 ? slots : waves.stripe_slots();
  std::vector<SlotRange> stripes;
  for (uint64_t slot = wave * width; slot < slots; slot += std::max(waves.count(), 1U) * width) {
    stripes.push_back({.begin = static_cast<uint32_t>(slot),
                       .end = static_cast<uint32_t>(std::min<uint64_t>(slot + width, slots))});
  }
  return stripes;
}

// How many those have together.
inline uint32_t SlotsInWave(const pb::Waves& waves, uint32_t slots, uint32_t wave) {
  if (waves.count() == 0) return slots;
  const uint64_t width = waves.stripe_slots();
  const uint64_t round = width * waves.count();
  const uint64_t last =
      std::clamp(slots % round, wave * width, (wave + 1) * width) - (wave * width);
  return (slots / round * width) + last;
}

inline bool IsInOneStripe(const pb::Waves& waves, uint32_t slots, SlotRange run) {
  const uint32_t width = waves.count() == 0 ? slots : waves.stripe_slots();
  return run.begin < run.end && run.end <= slots && run.begin / width == (run.end - 1) / width;
}

inline void PackWavesLacked(pb::TaskStatus& status) {
  std::string bits(DivideUp(status.lacks_wave_size(), 8), '\0');
  for (size_t wave = 0; const bool lacks : status.lacks_wave()) {
    bits[wave / 8] = static_cast<char>(bits[wave / 8] | ((lacks ? 1 : 0) << (wave % 8)));
    ++wave;
  }
  status.clear_lacks_wave();
  status.set_lacks_wave_bits(std::move(bits));
}

inline void UnpackWavesLacked(pb::TaskStatus& status, uint32_t waves) {
  const std::string& bits = status.lacks_wave_bits();
  if (bits.size() != DivideUp(waves, 8)) return;
  status.mutable_lacks_wave()->Resize(static_cast<int>(waves), false);
  for (size_t wave = 0; bool& lacks : *status.mutable_lacks_wave()) {
    lacks = ((bits[wave / 8] >> (wave % 8)) & 1) != 0;
    ++wave;
  }
}

// The ranges must ascend. A wide job has thousands, for each run of a wave that opens again.
inline void SetWanted(pb::RunTask& run, std::span<const CellRange> places) {
  run.clear_wanted_steps();
  for (uint32_t end = 0; const CellRange range : places) {
    run.add_wanted_steps(range.begin - std::exchange(end, range.end));
    run.add_wanted_steps(range.size());
  }
}

// Empty if the run is to hold all places.
inline std::vector<CellRange> WantedOf(const pb::ExchangeJob& job, const pb::RunTask& run) {
  std::vector<CellRange> places;
  uint32_t end = 0;
  for (int index = 1; index < run.wanted_steps_size(); index += 2) {
    const uint32_t begin = end + run.wanted_steps(index - 1);
    end = begin + run.wanted_steps(index);
    places.push_back({.begin = begin, .end = end});
  }
  if (!places.empty()) return places;
  for (const pb::CellRange& range : job.wanted()) places.push_back(CellsOf(range));
  return places;
}

// Cuts `range` wherever one of `shares` equal shares of all `cells` ends.
inline std::vector<CellRange> CutEvenly(CellRange range, uint32_t cells, uint64_t shares) {
  std::vector<CellRange> parts;
  for (uint64_t share = ShareStart(shares, range.begin, cells) + 1; range.size() > 0; ++share) {
    const auto end =
        static_cast<uint32_t>(std::min<uint64_t>(ShareStart(cells, share, shares), range.end));
    if (end > range.begin) parts.push_back({.begin = range.begin, .end = end});
    range.begin = std::max(range.begin, end);
  }
  return parts;
}

inline Deal DealOf(const pb::ExchangeJob& job) {
  if (!job.has_waves()) return {};
  const pb::Waves& waves = job.waves();
  return {.tasks = waves.undealt() ? 1 : waves.tasks(), .segments = waves.segments()};
}

// The cells of the segments that an order task makes.
inline std::vector<CellRange> SegmentsOf(const pb::ExchangeJob& job, CellRange places) {
  return DealOf(job).CellsAt(job.cells(), places);
}

}  // namespace eshuf
