// Which workers have shown each of the blobs that a survey seeks. A petabyte has 30 million blobs,
// so the table has a fixed size, of 20 bytes for each.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "cluster/protocol/ids.h"

namespace eshuf {

class CopyTable {
 public:
  using Holders = boost::container::small_vector<WorkerId, 8>;

  explicit CopyTable(size_t blobs_max = 0);

  // Blobs go by their marks.
  void Seek(std::span<const uint64_t> marks);

  // Returns the marks that are not sought.
  std::vector<uint64_t> Note(WorkerId worker, std::span<const uint64_t> marks);

  [[nodiscard]] Holders HoldersOf(uint64_t mark) const;  // Sorted.
  [[nodiscard]] bool Seeks(uint64_t mark) const { return entries_[PlaceOf(mark)].is_used; }

 private:
  struct Entry {
    uint64_t mark = 0;
    std::array<uint16_t, 3> holders{};  // Places in `workers_`, or 0.
    bool is_used = false;
    bool has_more = false;
  };

  [[nodiscard]] size_t StartOf(uint64_t mark) const;
  [[nodiscard]] size_t PlaceOf(uint64_t mark) const;  // Of an unused entry if it is not sought.
  Entry& EntryOf(std::span<const uint64_t> marks, size_t index);

  std::vector<Entry> entries_;
  std::vector<WorkerId> workers_{WorkerId()};
  std::unordered_map<WorkerId, size_t> numbers_;
  std::unordered_multimap<uint64_t, WorkerId> more_;  // Those that do not fit in their entry.
  size_t sought_ = 0;
};

}  // namespace eshuf
