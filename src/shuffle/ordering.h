// The second pass: a range of cells, gathered from every run, is put in key order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "records/order/digest.h"
#include "shuffle/cells.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/plan.h"
#include "shuffle/record_label.h"
#include "shuffle/record_spot.h"

namespace eshuf {

struct Ordered {
  Digest digest;                    // Of the records as they came, before any got new keys; see
                                    // shuffle/repeat_renamer.h.
  std::span<const RecordRow> rows;  // In key order. They live in the scratch memory.
};

// A bound on the records in a range that chance passes less than once in 10^30 times.
uint64_t RecordsInRangeMax(const ExchangePlan& plan, uint32_t range_cells);

// The scratch memory that Order needs.
size_t OrderScratchBytes(uint64_t records_max);

// Takes the next bytes, and the rows of all records so far. Rows may run ahead of their bytes.
using RecordSink = std::function<void(std::string_view, std::span<const RecordRow>)>;

// The records of some ascending ranges in key order, still where the pieces have them. The
// arguments must outlive it.
class SortedRange {
 public:
  // Throws kCorrupt unless the keys strictly ascend within `ranges`, which rules out any record
  // that is there twice or does not belong. With `left_over`, it takes only as many records as
  // `scratch` can sort, and adds the rest of the pieces in memory to that list.
  SortedRange(const ExchangePlan& plan, std::span<const CellRange> ranges, const Pieces& pieces,
              std::span<char> scratch, std::vector<std::string_view>* left_over = nullptr);

  // The same on up to so many threads, which the caller brings. NextStep says for how many lanes
  // Work must be called before the next step. The records are in order once it says 0.
  SortedRange(const ExchangePlan& plan, std::span<const CellRange> ranges, const Pieces& pieces,
              std::span<char> scratch, std::vector<std::string_view>* left_over, size_t lanes);
  size_t NextStep();
  void Work(size_t lane);

  ~SortedRange();

  [[nodiscard]] uint64_t size() const;

  // How many of the records lie in cells before this one.
  [[nodiscard]] uint64_t CountBefore(uint32_t cell) const;

  // Sends records [first, first + count) to `sink`. Several threads may gather other records in
  // memory at once, if each has a `chunk` of kChunkBytes.
  Ordered Gather(uint64_t first, uint64_t count, const RecordSink& sink,
                 std::span<char> chunk = {});

 private:
  class Orderer;
  std::unique_ptr<Orderer> orderer_;
};

}  // namespace eshuf
