// Deals an epoch's segments out to order tasks in a circle, as cards are dealt.
//
// All ranks read about the same stretch of an epoch at once, so neighbouring segments must lie on
// different workers. But a task should pull one piece of each run. So a run has its cells in the
// order of the tasks, and a cell's number in that order is its *place*. Tasks and pulls name ranges
// of places, and stored segments name ranges of cells. With one task, the two are the same.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "shuffle/cells.h"

namespace eshuf {

struct DealtSegment {
  CellRange cells;
  CellRange places;
};

// The places are cut evenly into tasks and into segments. The first count divides the second.
struct Deal {
  uint32_t tasks = 1;
  uint32_t segments = 1;

  // Calls `visit` with each DealtSegment that is not empty, in the order of the epoch.
  void ForEach(uint32_t cells, const auto& visit) const {
    const auto start = [&](uint64_t index) {
      return static_cast<uint32_t>(index * cells / segments);
    };
    const uint64_t rounds = segments / tasks;
    uint32_t cell = 0;
    for (uint64_t round = 0; round < rounds; ++round) {
      for (uint64_t index = round; index < segments; index += rounds) {
        const CellRange places{.begin = start(index), .end = start(index + 1)};
        if (places.size() == 0) continue;
        const CellRange own{.begin = cell, .end = cell + places.size()};
        visit(DealtSegment{.cells = own, .places = places});
        cell = own.end;
      }
    }
  }

  // The cells at `places`, ascending, and cut wherever a segment ends.
  [[nodiscard]] std::vector<CellRange> CellsAt(uint32_t cells, CellRange places) const;
};

// The way back, from cells to places.
class PlaceFinder {
 public:
  PlaceFinder(Deal deal, uint32_t cells);

  // Nothing if they are no range of places, as with a segment of another deal.
  [[nodiscard]] std::optional<CellRange> PlacesOf(CellRange cells) const;

 private:
  std::vector<DealtSegment> stretches_;  // Ascending. Segments whose places adjoin too are joined.
};

}  // namespace eshuf
