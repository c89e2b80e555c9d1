#include "records/format/llmc.h"

#include "records/format/refusal.h"
#include "runtime/base/bytes.h"

namespace eshuf {

std::optional<LlmcHeader> LlmcHeader::Parse(std::string_view path, std::string_view head) {
  if (head.size() < 3 * sizeof(uint32_t)) return std::nullopt;
  const auto field = [&](size_t index) { return LoadAs<uint32_t>(&head[4 * index]); };
  const bool gpt2 = field(0) == 20240520 && field(1) == 1;
  const bool llama3 = field(0) == 20240801 && field(1) == 7;
  if (!gpt2 && !llama3) return std::nullopt;
  if (head.size() < kBytes) {
    throw Refusal(path, head.size(), "the file is cut short within its llm.c header");
  }
  return LlmcHeader{.tokens = field(2), .usual_token_bytes = gpt2 ? 2U : 4U};
}

uint64_t LlmcHeader::TokenBytes(std::string_view path, uint64_t file_bytes) const {
  const uint64_t bytes = file_bytes - kBytes;
  // Some writers keep GPT-2's magic number for wider tokens.
  const uint64_t token_bytes = bytes == 4 * tokens && bytes > 0 ? 4 : usual_token_bytes;
  if (bytes == tokens * token_bytes) return token_bytes;
  throw Refusal(path, 0, "its llm.c header announces {} tokens of {} bytes, but {} bytes follow it",
                tokens, token_bytes, bytes);
}

}  // namespace eshuf
