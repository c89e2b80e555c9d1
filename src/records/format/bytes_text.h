// Bytes of unknown meaning, such as an image, as text for people.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <string>
#include <string_view>

namespace eshuf {

// Bytes with no control character but those of white space count as text, and stay as they are.
// Of others it gives the size, and the start with escapes.
inline std::string BytesAsText(std::string_view bytes) {
  constexpr size_t kShownBytes = 128;
  const auto is_text = [](unsigned char c) { return c >= ' ' || (c >= '\t' && c <= '\r'); };
  if (std::ranges::all_of(bytes, is_text)) return std::string(bytes);
  std::string text = fmt::format("{} bytes: ", bytes.size());
  for (const unsigned char c : bytes.substr(0, kShownBytes)) {
    text +=
        c >= ' ' && c <= '~' && c != '\\' ? fmt::format("{:c}", c) : fmt::format("\\x{:02x}", c);
  }
  return bytes.size() > kShownBytes ? text + "..." : text;
}

}  // namespace eshuf
