// llm.c and its descendants begin a file with 256 int32s: a magic number, a version, the number of
// tokens, and zeros.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "runtime/base/bytes.h"

namespace eshuf {

struct LlmcHeader {
  static constexpr size_t kBytes = 1024;

  static std::optional<LlmcHeader> Parse(std::string_view head) {
    if (head.size() < 3 * sizeof(uint32_t)) return std::nullopt;
    const auto field = [&](size_t index) { return LoadAs<uint32_t>(&head[4 * index]); };
    if (field(0) == 20240520 && field(1) == 1) return LlmcHeader{field(2), 2, 50256};   // GPT-2.
    if (field(0) == 20240801 && field(1) == 7) return LlmcHeader{field(2), 4, 128000};  // Llama 3.
    return std::nullopt;
  }

  // Given the bytes after the header. Some writers keep GPT-2's magic number for wider tokens.
  [[nodiscard]] uint64_t TokenBytes(uint64_t bytes) const {
    return bytes == 4 * tokens && bytes > 0 ? 4 : usual_token_bytes;
  }

  uint64_t tokens = 0;
  uint64_t usual_token_bytes = 0;
  uint32_t first_id = 0;  // Of each document.
};

}  // namespace eshuf
