// The header of a NumPy array file.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

inline constexpr std::string_view kNpyMagic = "\x93NUMPY";
inline constexpr size_t kNpyVersionEnd = 8;

struct NpyHeader {
  // `head` begins with the magic bytes. No value asks for a longer start, unless `at_end`.
  // Both throw kInvalid, with the cause alone.
  static std::optional<NpyHeader> Read(std::string_view head, bool at_end);
  static NpyHeader FromDictionary(std::string_view dictionary);

  std::string type;  // Such as "<u2".
  uint64_t item_bytes = 0;
  std::vector<uint64_t> shape;
  bool fortran_order = false;
  uint64_t bytes = 0;  // Of the whole header, if it was read from a file.
};

}  // namespace eshuf
