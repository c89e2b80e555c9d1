// Walks through pieces of runs, and makes an item of each record: its packed key, and its Spot.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "shuffle/key_sort.h"
#include "shuffle/packed_keys.h"
#include "shuffle/plan.h"
#include "shuffle/record_spot.h"

namespace eshuf {

// The arguments must outlive it.
class RecordFinder {
 public:
  // It fills the front of `items`, in any order. Spilled pieces are read through `buffer`.
  RecordFinder(const ExchangePlan& plan, const PackedKeys& packed, const Pieces& pieces,
               std::span<Keyed> items, std::span<char> buffer, size_t lanes_max);

  [[nodiscard]] size_t lanes() const { return found_.size(); }

  // Once for each lane, on any threads. Throws kCorrupt.
  void Work(size_t lane);

  struct Found {
    uint64_t records = 0;
    uint64_t bytes = 0;
    KeyBounds bounds;
    std::vector<std::string_view> left_over;  // Of pieces in memory, if the items ran out.
  };
  [[nodiscard]] Found Sum() const;

 private:
  class Lane;

  const ExchangePlan* plan_;
  const PackedKeys* packed_;
  const Pieces* pieces_;
  std::span<Keyed> items_;
  std::span<char> buffer_;
  std::atomic<size_t> promised_ = 0;  // To the lanes. It may pass the number of items.
  std::atomic<size_t> filled_ = 0;
  std::vector<Found> found_;
};

}  // namespace eshuf
