// A few rows of many flat columns. They are filled column by column, since going through all
// columns for each row misses the processor's cache at nearly every value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/arrow/column_cursor.h"

namespace eshuf {

class RowTile {
 public:
  // Takes at most `rows_left` rows from the cursors, and none if the next is large. `column`
  // follows the cursor at work.
  void Fill(std::span<const std::unique_ptr<ColumnCursor>> cursors, size_t rows_left,
            size_t& column);

  [[nodiscard]] bool empty() const { return next_ == rows_.size(); }

  // The view lasts until the next Fill.
  std::string_view Take();

 private:
  std::string bytes_;
  std::vector<uint64_t> sizes_;
  std::vector<RowOutput> rows_;
  size_t next_ = 0;
};

}  // namespace eshuf
