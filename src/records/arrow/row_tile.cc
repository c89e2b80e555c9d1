#include "records/arrow/row_tile.h"

#include <algorithm>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kTileRowsMax = 128;
constexpr size_t kTileBytes = 256 * kKiB;

}  // namespace

void RowTile::Fill(std::span<const std::unique_ptr<ColumnCursor>> cursors, size_t rows_left,
                   size_t& column) {
  // Rows that did not fit last time would be measured in vain again.
  size_t count =
      std::min(rows_left, rows_.size() < sizes_.size() ? rows_.size() + 1 : kTileRowsMax);
  for (column = 0; column < cursors.size(); ++column) {
    count = std::min(count, cursors[column]->RowsAtHand());
  }
  sizes_.assign(count, 0);
  for (column = 0; column < cursors.size(); ++column) cursors[column]->AddSizes(sizes_);
  bytes_.resize(kTileBytes);
  rows_.clear();
  next_ = 0;
  for (std::span<char> room = bytes_; const uint64_t size : sizes_) {
    if (size > room.size()) break;
    rows_.emplace_back(room.first(size));
    room = room.subspan(size);
  }
  for (column = 0; column < cursors.size(); ++column) cursors[column]->CopyRows(rows_);
}

std::string_view RowTile::Take() {
  const uint64_t size = sizes_[next_];
  return {rows_[next_++].at() - size, size};
}

}  // namespace eshuf
