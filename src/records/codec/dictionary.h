// Compressing short pieces of bytes, each on its own, with a dictionary of what they have in
// common.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"

struct ZSTD_CCtx_s;
struct ZSTD_CDict_s;
struct ZSTD_DDict_s;

namespace eshuf {

inline constexpr int kCompressionLevel = 3;
inline constexpr size_t kDictionaryBytesMax = 64 * kKiB;
inline constexpr size_t kPieceBytesMax = 32 * kKiB;

// How small `bytes` become when they are compressed quickly, as a whole.
size_t CompressedSizeOf(std::string_view bytes);

// A dictionary made ready for compressing. Threads may share it.
class Dictionary {
 public:
  explicit Dictionary(std::string bytes);  // Throws kInvalid if they are no dictionary.

  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  friend class Compressor;

  std::string bytes_;
  std::shared_ptr<const ZSTD_CDict_s> tables_;
};

// For one thread. The dictionary must outlive it.
class Compressor {
 public:
  explicit Compressor(const Dictionary& dictionary);

  // The piece itself, unless compressing makes it shorter. The view lasts until the next call.
  std::string_view Compress(std::string_view piece);

 private:
  const Dictionary* dictionary_;
  std::shared_ptr<ZSTD_CCtx_s> context_;
  std::string frame_;
};

// Threads may share it.
class Decompressor {
 public:
  explicit Decompressor(std::string_view dictionary);  // Throws kCorrupt if that is none.

  [[nodiscard]] size_t memory_bytes() const;

  // Undoes Compress into exactly the piece's size. False if the bytes cannot have come from it.
  [[nodiscard]] bool Decompress(std::string_view compressed, std::span<char> piece) const;

 private:
  std::shared_ptr<const ZSTD_DDict_s> tables_;
};

}  // namespace eshuf
