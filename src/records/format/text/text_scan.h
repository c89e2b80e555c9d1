// Finding the bytes that give text its structure, 64 at a time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace eshuf {

// Follows JSON's strings and brackets through consecutive chunks of a text.
struct JsonStrings {
  uint64_t inside = 0;   // All ones within a string.
  uint64_t escaped = 0;  // 1 if the next byte follows an escaping backslash.
  // Not 0 once an LF was within a string or a bracket, a CR had no LF after it, or a bracket
  // opened right after one had closed.
  uint64_t doubts = 0;
  uint64_t after_cr = 0;
  uint64_t after_closing = 0;
  int64_t depth = 0;
};

class ByteFinder {
 public:
  static constexpr size_t kChunkBytes = 4096;

  // Where in `text`, of which only the first kChunkBytes count, any of the bytes is. The view lasts
  // until the next call. The sets of bytes in use are listed in text_scan.cc.
  template <char... kBytes>
  std::span<uint32_t> Find(std::string_view text);

  // As Find<'\n'>.
  std::span<uint32_t> FindJsonLines(std::string_view text, JsonStrings& strings);

 private:
  std::array<uint32_t, kChunkBytes + 8> places_;
};

}  // namespace eshuf
