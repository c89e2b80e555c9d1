#include "shuffle/deal.h"

#include <algorithm>

namespace eshuf {

std::vector<CellRange> Deal::CellsAt(uint32_t cells, CellRange places) const {
  std::vector<CellRange> found;
  ForEach(cells, [&](DealtSegment segment) {
    const uint32_t begin = std::max(places.begin, segment.places.begin);
    const uint32_t end = std::min(places.end, segment.places.end);
    if (begin >= end) return;
    const uint32_t first = segment.cells.begin + (begin - segment.places.begin);
    found.push_back({.begin = first, .end = first + (end - begin)});
  });
  return found;
}

PlaceFinder::PlaceFinder(Deal deal, uint32_t cells) {
  deal.ForEach(cells, [this](DealtSegment segment) {
    if (stretches_.empty() || stretches_.back().places.end != segment.places.begin) {
      stretches_.push_back(segment);
    }
    stretches_.back().cells.end = segment.cells.end;
    stretches_.back().places.end = segment.places.end;
  });
}

std::optional<CellRange> PlaceFinder::PlacesOf(CellRange cells) const {
  const auto stretch = std::ranges::upper_bound(
      stretches_, cells.begin, {}, [](const DealtSegment& each) { return each.cells.end; });
  if (stretch == stretches_.end() || cells.end > stretch->cells.end) return std::nullopt;
  const uint32_t first = stretch->places.begin + (cells.begin - stretch->cells.begin);
  return CellRange{.begin = first, .end = first + cells.size()};
}

}  // namespace eshuf
