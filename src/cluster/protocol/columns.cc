#include "cluster/protocol/columns.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

struct Footer {
  uint32_t rows;
  uint32_t columns;
};

std::string Encode(size_t rows, std::span<const std::vector<uint64_t>> columns,
                   std::string_view tail) {
  std::string bytes;
  for (const std::vector<uint64_t>& column : columns) {
    CHECK(rows > 0 && column.size() == rows);
    const auto [least, greatest] = std::ranges::minmax(column);
    const size_t width = DivideUp(std::bit_width(greatest - least), 8);
    AppendAs(bytes, static_cast<uint8_t>(width));
    AppendAs(bytes, least);
    size_t end = bytes.size();
    bytes.resize(end + (rows * width) + sizeof(uint64_t));
    for (const uint64_t value : column) {
      const uint64_t above = value - least;
      std::memcpy(&bytes[std::exchange(end, end + width)], &above, sizeof above);
    }
    bytes.resize(end);
  }
  bytes += tail;
  AppendAs(bytes, Footer{static_cast<uint32_t>(rows), static_cast<uint32_t>(columns.size())});
  bytes.shrink_to_fit();
  return bytes;
}

}  // namespace

void RequireWellFormed(bool is) {
  if (!is) throw Error(ErrorKind::kCorrupt, "a document is malformed");
}

SharedBytes SharedBytes::Of(std::string bytes) {
  const auto whole = std::make_shared<const std::string>(std::move(bytes));
  return {whole, *whole};
}

Columns::Columns(SharedBytes stored) : stored_(std::move(stored)), tail_(stored_.view) {
  RequireWellFormed(tail_.size() >= sizeof(Footer));
  tail_.remove_suffix(sizeof(Footer));
  const auto footer = LoadAs<Footer>(tail_.end());
  rows_ = footer.rows;
  const auto take = [this](size_t size) {
    RequireWellFormed(size <= tail_.size());
    return std::exchange(tail_, tail_.substr(size)).begin();
  };
  while (columns_.size() < footer.columns) {
    const size_t width = LoadAs<uint8_t>(take(1));
    RequireWellFormed(width <= sizeof(uint64_t));
    columns_.push_back({.least = LoadAs<uint64_t>(take(sizeof(uint64_t))),
                        .mask = width == 0 ? 0 : UINT64_MAX >> (64 - (8 * width)),
                        .width = width,
                        .values = take(rows_ * width)});
  }
}

Columns::Columns(size_t rows, std::span<const std::vector<uint64_t>> columns, std::string_view tail)
    : Columns(SharedBytes::Of(Encode(rows, columns, tail))) {}

}  // namespace eshuf
