#include "records/codec/record_bytes.h"

#include <algorithm>

#include "records/codec/coded_record.h"

namespace eshuf {

RecordBytes::RecordBytes(std::string_view dictionary) {
  if (!dictionary.empty()) decompressor_.emplace(dictionary);
}

void RecordBytes::Open(std::string_view stored) {
  stored_ = stored;
  size_ = decompressor_ ? ReadCodedHead(stored).size : stored.size();
  piece_offset_.reset();
}

std::string_view RecordBytes::From(uint64_t offset) {
  if (offset >= size_) return {};
  if (!decompressor_) return stored_.substr(offset);
  const uint64_t begin = offset - (offset % kPieceBytesMax);
  if (piece_offset_ != begin) {
    piece_.resize(std::min<uint64_t>(kPieceBytesMax, size_ - begin));
    DecodeRecord(*decompressor_, CodedPieceAt(stored_, size_, begin), piece_);
    piece_offset_ = begin;
  }
  return std::string_view(piece_).substr(offset - begin);
}

}  // namespace eshuf
