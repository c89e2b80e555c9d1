// Python's `json` writes NaN, Infinity and half surrogate pairs, which a strict parser refuses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "records/codec/record_bytes.h"

namespace eshuf {

// Gives a record with a fraction in place of each such word, and U+FFFD for each such escape.
class PythonJson {
 public:
  explicit PythonJson(RecordBytes& record) : record_(&record) {}

  // The next bytes, and none only at the end. The view lasts until the next call.
  std::string_view Next();

 private:
  size_t MendAt(size_t at);  // Returns how many bytes it has dealt with.

  RecordBytes* record_;
  uint64_t offset_ = 0;  // In the record, of the end of the buffer.
  std::string buffer_;
  size_t given_ = 0;  // Of the buffer.
  bool in_string_ = false;
};

}  // namespace eshuf
