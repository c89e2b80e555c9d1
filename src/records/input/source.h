// The bytes of one file, after decompression.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "records/files/storage.h"
#include "records/input/input.h"

namespace eshuf {

enum class Compression : uint8_t { kNone, kGzip, kZstd };

inline constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";

// By content. The name only helps to tell a damaged file from one that is not compressed.
Compression DetectCompression(const pb::InputFile& file, FileReader& reader);

class Decoder;

class Source {
 public:
  // From the file's start. `limits` bounds the decoder's memory.
  Source(const pb::InputFile& file, const ReadLimits& limits);
  // From `offset` of a file whose compression is known. Only a plain file has offsets but 0.
  Source(const pb::InputFile& file, const ReadLimits& limits, Compression compression,
         uint64_t offset);
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  ~Source();

  // The next bytes: fewer than asked for only at the end.
  size_t Read(std::span<char> bytes);

  void ExpectEnd(uint64_t end) { reader_->ExpectEnd(end); }
  void CheckUnchanged() { reader_->CheckUnchanged(); }
  [[nodiscard]] bool compressed() const { return decoder_ != nullptr; }
  [[nodiscard]] uint64_t file_offset() const { return offset_; }

 private:
  size_t ReadStored(std::span<char> bytes);

  std::string path_;
  std::unique_ptr<FileReader> reader_;
  std::unique_ptr<Decoder> decoder_;
  uint64_t offset_ = 0;
  std::string stored_;  // Compressed bytes, of which the first `stored_used_` are decoded.
  size_t stored_used_ = 0;
  bool stored_ended_ = false;
};

// Decoded, and fewer only if that is all. It is not for a stream.
std::string FirstBytesOf(const pb::InputFile& file, size_t count);

}  // namespace eshuf
