// How a job's slots are dealt out to waves, and its cells to segments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/intervals.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// Stripes of slots go to the waves in a circle. A worker's blocks are consecutive slots, so each
// wave has about one stripe of every worker. A job without waves is one wave.
inline uint32_t WaveOf(const pb::Waves& waves, uint32_t slot) {
  return waves.count() == 0 ? 0 : slot / waves.stripe_slots() % waves.count();
}

// How often a job's tasks report, and its driver looks at them. A wave's memory is idle from its
// last pull until the driver has heard of it, so jobs in waves tick faster if they have few tasks.
inline Duration TickOf(const pb::ExchangeJob& job) {
  return job.has_waves() ? Duration(1ms * job.waves().tick_ms()) : kReviewInterval;
}

inline std::vector<SlotRange> StripesOf(const pb::ExchangeJob& job, uint32_t wave) {
  if (!job.has_waves()) return {{.begin = 0, .end = job.slots()}};
  const uint32_t width = job.waves().stripe_slots();
  std::vector<SlotRange> stripes;
  for (uint32_t slot = wave * width; slot < job.slots(); slot += job.waves().count() * width) {
    stripes.push_back({.begin = slot, .end = std::min(slot + width, job.slots())});
  }
  return stripes;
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

// Those that an order task makes.
inline std::vector<CellRange> SegmentsOf(const pb::ExchangeJob& job, CellRange range) {
  return CutEvenly(range, job.cells(), job.has_waves() ? job.waves().segments() : 1);
}

}  // namespace eshuf
