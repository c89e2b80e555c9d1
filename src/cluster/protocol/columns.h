// A table of whole numbers, stored column by column. Each column takes only the bytes that the
// difference between its least and its greatest value needs, and any value can be read in place.
// docs/internals/stored-formats.md gives the bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/bytes.h"

namespace eshuf {

// A view that keeps its bytes alive.
struct SharedBytes {
  static SharedBytes Of(std::string bytes);

  std::shared_ptr<const std::string> whole;
  std::string_view view;
};

// A table never changes, and its copies share the bytes.
class Columns {
 public:
  explicit Columns(SharedBytes stored);  // Throws kCorrupt.
  Columns(size_t rows, std::span<const std::vector<uint64_t>> columns, std::string_view tail);

  [[nodiscard]] std::string_view stored() const { return stored_.view; }
  [[nodiscard]] size_t rows() const { return rows_; }
  [[nodiscard]] size_t count() const { return columns_.size(); }
  [[nodiscard]] std::string_view tail() const { return tail_; }  // Any bytes.

  [[nodiscard]] uint64_t At(size_t column, size_t row) const {
    const Column& one = columns_[column];
    return one.least + (LoadAs<uint64_t>(one.values + (row * one.width)) & one.mask);
  }

  void Prefetch(size_t row) const {
    for (const Column& one : columns_) __builtin_prefetch(one.values + (row * one.width));
  }

 private:
  struct Column {
    uint64_t least;
    uint64_t mask;
    size_t width;
    const char* values;  // At least the footer's 8 bytes follow them.
  };

  SharedBytes stored_;
  size_t rows_ = 0;
  std::vector<Column> columns_;
  std::string_view tail_;
};

// Throws kCorrupt unless a document is.
void RequireWellFormed(bool is);

}  // namespace eshuf
