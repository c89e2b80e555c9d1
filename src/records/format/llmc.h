// The header of llm.c's token files: 256 int32s, which are a magic number, a version, the number of
// tokens, and zeros.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace eshuf {

struct LlmcHeader {
  static constexpr size_t kBytes = 1024;

  // No value unless `head` begins with one. Refuses the file if it is cut short within it, so
  // `head` must have kBytes unless that is all.
  static std::optional<LlmcHeader> Parse(std::string_view path, std::string_view head);

  // The bytes of a token. Refuses the file unless its length fits the header.
  [[nodiscard]] uint64_t TokenBytes(std::string_view path, uint64_t file_bytes) const;

  uint64_t tokens = 0;
  uint64_t usual_token_bytes = 0;
};

}  // namespace eshuf
