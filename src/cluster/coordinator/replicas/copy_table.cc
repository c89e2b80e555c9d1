#include "cluster/coordinator/replicas/copy_table.h"

#include <algorithm>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr size_t kFetchedAhead = 16;

}  // namespace

CopyTable::CopyTable(size_t blobs_max) : entries_(blobs_max + (blobs_max / 4) + 1) {}

size_t CopyTable::StartOf(uint64_t mark) const {
  return static_cast<size_t>((static_cast<__uint128_t>(mark) * entries_.size()) >> 64);
}

size_t CopyTable::PlaceOf(uint64_t mark) const {
  size_t place = StartOf(mark);
  while (entries_[place].is_used && entries_[place].mark != mark) {
    if (++place == entries_.size()) place = 0;
  }
  return place;
}

// Nearly all of the time goes into waiting for memory.
CopyTable::Entry& CopyTable::EntryOf(std::span<const uint64_t> marks, size_t index) {
  if (index + kFetchedAhead < marks.size()) {
    __builtin_prefetch(&entries_[StartOf(marks[index + kFetchedAhead])]);
  }
  return entries_[PlaceOf(marks[index])];
}

void CopyTable::Seek(std::span<const uint64_t> marks) {
  for (size_t index = 0; index < marks.size(); ++index) {
    Entry& entry = EntryOf(marks, index);
    entry.mark = marks[index];
    if (!std::exchange(entry.is_used, true)) ++sought_;
    CHECK(sought_ < entries_.size());
  }
}

std::vector<uint64_t> CopyTable::Note(WorkerId worker, std::span<const uint64_t> marks) {
  const size_t number = numbers_.try_emplace(worker, workers_.size()).first->second;
  if (number == workers_.size()) workers_.push_back(worker);
  std::vector<uint64_t> others;
  for (size_t index = 0; index < marks.size(); ++index) {
    Entry& entry = EntryOf(marks, index);
    if (!entry.is_used) {
      others.push_back(marks[index]);
      continue;
    }
    if (std::ranges::count(entry.holders, number) > 0) continue;
    auto* const unused = std::ranges::find(entry.holders, 0);
    if (unused != entry.holders.end() && std::in_range<uint16_t>(number)) {
      *unused = static_cast<uint16_t>(number);
    } else {
      entry.has_more = true;
      more_.emplace(entry.mark, worker);
    }
  }
  return others;
}

CopyTable::Holders CopyTable::HoldersOf(uint64_t mark) const {
  const Entry& entry = entries_[PlaceOf(mark)];
  Holders holders;
  for (const uint16_t number : entry.holders) {
    if (number != 0) holders.push_back(workers_[number]);
  }
  if (entry.has_more) {
    for (auto [one, end] = more_.equal_range(mark); one != end; ++one) {
      holders.push_back(one->second);
    }
  }
  // A folder that changes while it is listed may give a name twice.
  std::ranges::sort(holders);
  holders.erase(std::ranges::unique(holders).begin(), holders.end());
  return holders;
}

}  // namespace eshuf
