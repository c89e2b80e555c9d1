// What an input holds beside its records.
#pragma once

#include <cstdint>

namespace eshuf {

struct Skipped {
  uint64_t blank_lines = 0;
  uint64_t members = 0;          // Of a tar, that are in no sample.
  uint64_t headers = 0;          // Of a CSV file, where they stand again, and of files of tokens.
  uint64_t remainder_bytes = 0;  // After the last whole record of each file.

  Skipped& operator+=(const Skipped& more) {
    blank_lines += more.blank_lines;
    members += more.members;
    headers += more.headers;
    remainder_bytes += more.remainder_bytes;
    return *this;
  }

  [[nodiscard]] uint64_t total() const { return blank_lines + members + headers + remainder_bytes; }
};

}  // namespace eshuf
