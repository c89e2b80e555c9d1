// Tests of many orders of the same few records. They are described in docs/internals/uniformity.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "app/audit/statistics.h"

namespace eshuf {

// Record numbers in output order.
using Order = std::vector<uint32_t>;

// Source blocks and output shards, in the table of one by the other.
inline constexpr size_t kBlocks = 4;

class Suite {
 public:
  explicit Suite(size_t records);  // At least 3.

  // Throws kInvalid unless `order` has each record once.
  void Add(const Order& order);

  // Leaves out the tests that have too few orders for their cells.
  [[nodiscard]] std::vector<TestOutcome> Findings() const;

 private:
  // Record 0 and another: the next one, one in the middle, or the last.
  struct Pair {
    size_t other;
    std::vector<uint64_t> places;  // By the position of record 0, and then of the other.
  };

  void TestOrders(std::vector<TestOutcome>& findings) const;
  void TestPair(const Pair& pair, std::vector<TestOutcome>& findings) const;
  [[nodiscard]] TestOutcome TestRelativeOrder() const;
  [[nodiscard]] bool HasBlocks() const { return n_ % kBlocks == 0 && n_ > kBlocks; }

  size_t n_;
  uint64_t runs_ = 0;
  std::vector<uint64_t> orders_;  // By rank among all n! orders; empty if those are too many.
  CountTable positions_;
  std::vector<Pair> pairs_;
  std::vector<uint32_t> ahead_;  // At a * n + b, for a < b: how often a came before b.
  uint64_t neighbours_ = 0;
  double block_tables_ = 0;  // The sum of each order's own chi-square.
};

}  // namespace eshuf
