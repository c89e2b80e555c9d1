#include "shuffle/cell_filter.h"

#include <algorithm>
#include <bitset>
#include <vector>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// So many of a key's top bits rule out most records, by a table that fits the first-level cache.
constexpr int kTopBits = 15;

constexpr uint64_t TopOf(uint64_t key) { return key >> (64 - kTopBits); }

struct Entry {
  CellRange range;
  uint32_t before;  // The number of wanted places below the place of its first cell.
};

// The last that begins at or before `number`, or else the first. The search has no branches, which
// would be mispredicted half of the time.
const Entry& EntryAt(std::span<const Entry> entries, uint32_t number) {
  const Entry* entry = entries.data();
  for (size_t count = entries.size(); count > 1; count -= count / 2) {
    entry += static_cast<size_t>(entry[count / 2].range.begin <= number) * (count / 2);
  }
  return *entry;
}

uint32_t RankIn(std::span<const Entry> entries, uint32_t number) {
  const Entry& entry = EntryAt(entries, number);
  return entry.before + std::clamp(number, entry.range.begin, entry.range.end) - entry.range.begin;
}

}  // namespace

struct CellFilter::Tables {
  uint32_t cell_count = 0;
  std::vector<Entry> places;  // Ascending. So are the next.
  std::vector<Entry> cells;
  std::bitset<size_t{1} << kTopBits> tops;  // Those that the keys of wanted cells have.

  void AddCellsOf(DealtSegment segment) {
    const auto end_of = [](const Entry& entry) { return entry.range.end; };
    for (auto wanted = std::ranges::upper_bound(places, segment.places.begin, {}, end_of);
         wanted != places.end() && wanted->range.begin < segment.places.end; ++wanted) {
      const uint32_t begin = std::max(wanted->range.begin, segment.places.begin);
      const uint32_t end = std::min(wanted->range.end, segment.places.end);
      const uint32_t first = segment.cells.begin + (begin - segment.places.begin);
      const CellRange own{.begin = first, .end = first + (end - begin)};
      cells.push_back({.range = own, .before = RankIn(places, begin)});
      const uint64_t last = TopOf(FirstKeyOf(own.end, cell_count) - 1);
      for (uint64_t top = TopOf(FirstKeyOf(first, cell_count)); top <= last; ++top) tops.set(top);
    }
  }
};

CellFilter::CellFilter(std::span<const CellRange> places, uint32_t cells, Deal deal) {
  if (places.empty()) return;
  const auto tables = std::make_shared<Tables>();
  tables->cell_count = cells;
  for (uint32_t end = 0, before = 0; const CellRange range : places) {
    if (range.begin < end || range.begin >= range.end || range.end > cells) {
      throw Error(ErrorKind::kInvalid, "the wanted cells do not ascend");
    }
    tables->places.push_back({.range = range, .before = before});
    before += range.size();
    end = range.end;
  }
  if (RankIn(tables->places, cells) == cells) return;
  deal.ForEach(cells, [&](DealtSegment segment) { tables->AddCellsOf(segment); });
  tables_ = tables;
}

uint32_t CellFilter::CountBefore(uint32_t place) const {
  return all() ? place : RankIn(tables_->places, place);
}

void CellFilter::KeepWanted(std::span<const uint64_t> keys, std::span<uint8_t> flags) const {
  const Tables& tables = *tables_;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!tables.tops[TopOf(keys[i])]) {
      flags[i] = 0;
      continue;
    }
    const uint32_t cell = CellOf(keys[i], tables.cell_count);
    const CellRange near = EntryAt(tables.cells, cell).range;
    flags[i] &= cell - near.begin < near.size() ? 1 : 0;
  }
}

uint32_t CellFilter::RankOfCell(uint32_t cell) const {
  const Entry& entry = EntryAt(tables_->cells, cell);
  CHECK(cell - entry.range.begin < entry.range.size());
  return entry.before + (cell - entry.range.begin);
}

}  // namespace eshuf
