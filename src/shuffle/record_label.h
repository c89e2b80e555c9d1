// In a run and on the wire, a record follows a label with its size and number. Its key does not
// travel: the receiver computes it again.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {

struct RecordRow {
  uint64_t number;  // In the input.
  uint64_t size;
};

// A label is a 16-bit size and the number in as few bytes as the job needs. A size of 65,535
// means that the true one follows in 32 bits.
class RecordLabels {
 public:
  // Reading a label may touch this many bytes, however short it is.
  static constexpr size_t kBytesMax = 12;

  explicit RecordLabels(uint64_t job_records)
      : short_bytes_(2 + DivideUp(std::bit_width(job_records), 8)) {
    CHECK(short_bytes_ <= 8);
  }

  [[nodiscard]] size_t BytesFor(uint64_t size) const {
    return short_bytes_ + (size >= kLongSize ? 4 : 0);
  }

  // The word's low bytes are the label, but for a size that follows.
  static uint64_t WordOf(RecordRow row) {
    return (row.number << 16) | std::min(row.size, kLongSize);
  }

  // Returns where the record's bytes go.
  char* Write(char* label, RecordRow row) const {
    const uint64_t word = WordOf(row);
    for (const size_t pair : {0, 2, 4, 6}) {
      const size_t at = std::min(pair, short_bytes_ - 2);
      const auto bytes = static_cast<uint16_t>(word >> (8 * at));
      std::memcpy(label + at, &bytes, 2);
    }
    if (row.size >= kLongSize) std::memcpy(label + short_bytes_, &row.size, 4);
    return label + BytesFor(row.size);
  }

  [[nodiscard]] RecordRow Read(const char* label) const {
    const uint64_t word = LoadAs<uint64_t>(label) & (~uint64_t{0} >> (64 - 8 * short_bytes_));
    const uint64_t size = word & kLongSize;
    return {.number = word >> 16,
            .size = size == kLongSize ? LoadAs<uint32_t>(label + short_bytes_) : size};
  }

 private:
  static constexpr uint64_t kLongSize = 0xffff;

  size_t short_bytes_;
};

}  // namespace eshuf
