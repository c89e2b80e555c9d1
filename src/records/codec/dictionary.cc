// A compressed piece is the content of one compressed block of zstd (RFC 8878). The headers of its
// frame and of its block would add nine bytes or more, and follow from the two sizes.
#include "records/codec/dictionary.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr size_t kBlockHeaderBytes = 3;
constexpr size_t kRoomBehindBytes = 64;

// Of a frame's last block, which is compressed.
uint32_t BlockHeaderFor(size_t bytes) { return (static_cast<uint32_t>(bytes) << 3) | 0b101; }

// The byte after a frame's magic number says which further fields its header has.
size_t FrameHeaderBytes(std::string_view frame) {
  const auto flags = static_cast<uint8_t>(frame[4]);
  const bool has_window = (flags & 0x20) == 0;
  const std::array<size_t, 4> dictionary_id{0, 1, 2, 4};
  const std::array<size_t, 4> content_size{has_window ? 0U : 1U, 2, 4, 8};
  return 5 + (has_window ? 1 : 0) + dictionary_id.at(flags & 3) + content_size.at(flags >> 6);
}

// Puts the headers back. The frame has a window of 128 KiB, and does not state its size.
// The view lasts until the thread's next call.
std::string_view FrameAround(std::string_view content) {
  static thread_local std::string frame;
  frame.assign("\x28\xb5\x2f\xfd\x00\x38", 6);
  const uint32_t header = BlockHeaderFor(content.size());
  frame += BytesOf(std::span(&header, 1)).substr(0, kBlockHeaderBytes);
  return frame += content;
}

}  // namespace

size_t CompressedSizeOf(std::string_view bytes) {
  std::string frame(bytes.size(), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  return ZSTD_isError(size) != 0 ? bytes.size() : size;
}

Dictionary::Dictionary(std::string bytes)
    : bytes_(std::move(bytes)),
      tables_(ZSTD_createCDict(bytes_.data(), bytes_.size(), kCompressionLevel), ZSTD_freeCDict) {
  if (!tables_) throw Error(ErrorKind::kInvalid, "a dictionary is malformed");
}

Compressor::Compressor(const Dictionary& dictionary)
    : dictionary_(&dictionary),
      context_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      frame_(ZSTD_compressBound(kPieceBytesMax), '\0') {
  CHECK(context_ != nullptr);
}

std::string_view Compressor::Compress(std::string_view piece) {
  CHECK(piece.size() <= kPieceBytesMax);
  const size_t size =
      ZSTD_compress_usingCDict(context_.get(), frame_.data(), frame_.size(), piece.data(),
                               piece.size(), dictionary_->tables_.get());
  if (ZSTD_isError(size) != 0) {
    throw Error(ErrorKind::kExhausted, "compressing failed: {}", ZSTD_getErrorName(size));
  }
  const std::string_view block = View(frame_).substr(0, size).substr(FrameHeaderBytes(frame_));
  const std::string_view content = block.substr(kBlockHeaderBytes);
  const uint32_t header = BlockHeaderFor(content.size());
  const bool usable =
      block.starts_with(BytesOf(std::span(&header, 1)).substr(0, kBlockHeaderBytes));
  return usable && content.size() < piece.size() ? content : piece;
}

Decompressor::Decompressor(std::string_view dictionary)
    : tables_(ZSTD_createDDict(dictionary.data(), dictionary.size()), ZSTD_freeDDict) {
  if (!tables_) throw Error(ErrorKind::kCorrupt, "a dictionary is malformed");
}

size_t Decompressor::memory_bytes() const { return ZSTD_sizeof_DDict(tables_.get()); }

bool Decompressor::Decompress(std::string_view compressed, std::span<char> piece) const {
  if (piece.size() > kPieceBytesMax || compressed.size() > piece.size()) return false;
  if (compressed.size() == piece.size()) {
    compressed.copy(piece.data(), piece.size());
    return true;
  }
  static thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  CHECK(kContext != nullptr);
  const std::string_view frame = FrameAround(compressed);
  // Near the end of its output zstd copies with care, and a short piece is mostly end.
  static thread_local std::string roomy;
  roomy.resize(std::max(roomy.size(), piece.size() + kRoomBehindBytes));
  const size_t size = ZSTD_decompress_usingDDict(kContext.get(), roomy.data(), roomy.size(),
                                                 frame.data(), frame.size(), tables_.get());
  if (size != piece.size()) return false;
  roomy.copy(piece.data(), size);
  return true;
}

}  // namespace eshuf
