// Reading parts of a record, coded or not, with memory for only one piece of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/codec/dictionary.h"

namespace eshuf {

// For one thread.
class RecordBytes {
 public:
  // Without a dictionary, records are not coded. Throws as Decompressor does.
  explicit RecordBytes(std::string_view dictionary = {});

  // Turns to another record, whose `stored` bytes must last while it is read.
  void Open(std::string_view stored);

  // Some of the record's bytes from the offset on, and none only at or past its end. The view lasts
  // until the next call. Throws as DecodeRecord does.
  std::string_view From(uint64_t offset);

 private:
  std::optional<Decompressor> decompressor_;
  std::string_view stored_;
  uint64_t size_ = 0;
  std::string piece_;
  std::optional<uint64_t> piece_offset_;
};

}  // namespace eshuf
