// Where a file's leaf columns stand in a row, and what their levels are there.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "records/arrow/schema.h"

namespace eshuf {

// A row counts definition levels as if every field could be null. A file has none for a required
// one.
struct RowLeaf {
  static constexpr int16_t kNoList = std::numeric_limits<int16_t>::max();

  int column = 0;
  std::vector<int16_t> row_levels;   // By the file's level.
  std::vector<int16_t> file_levels;  // By the row's level. -1 where a required field is null.
  int16_t list_level = kNoList;      // From here on, its outermost list has elements.

  // From here on, the struct that it shares with the leaf before it is present. A row in which that
  // leaf stays below it has the same levels for both, and holds them once.
  int16_t shared_level = 0;

  bool old = false;  // As in version 1 of the encoding.

  // Whether its part of each row is one level and at most one value, whatever other leaves hold.
  [[nodiscard]] bool IsFlat() const { return list_level == kNoList && shared_level == 0; }
};

// Those of a top-level column, in the row's order.
std::vector<RowLeaf> LeavesOf(const FieldView& column);

// Those of a whole row, in its order.
std::vector<RowLeaf> LeavesOf(const std::shared_ptr<parquet::FileMetaData>& metadata, bool old);

}  // namespace eshuf
