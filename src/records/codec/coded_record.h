// A record as it is stored when its dataset is compressed: a coded record.
//
//   head     the record's CRC-32 (4 bytes), and its size (a varint)
//   body     what Compressor makes of it
//
// A record of more than kPieceBytesMax is long, and any part of it can be read without the rest.
// Its body is its pieces of that size, each as a coded record, and then the offset of each of those
// and of their end, from the start of the head (4 bytes each).
//
// With the heads, the size and the CRC of any sequence of records are known without decoding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "records/codec/dictionary.h"

namespace eshuf {

inline constexpr size_t kCodedHeadBytesMax = 9;

constexpr bool IsLongRecord(uint64_t size) { return size > kPieceBytesMax; }

// The size of the offsets that end a long record's body.
constexpr uint64_t PieceOffsetsBytes(uint64_t size) {
  return sizeof(uint32_t) * (DivideUp(size, kPieceBytesMax) + 1);
}

// The most that coding adds to some records of `bytes` in all.
constexpr uint64_t CodingBytesMax(uint64_t records, uint64_t bytes) {
  return (records * (kCodedHeadBytesMax - 2)) + (bytes / 1024);
}

struct CodedHead {
  uint32_t crc = 0;
  uint32_t size = 0;
  size_t bytes = 0;  // Of the head itself.
};

// Throws kCorrupt unless `coded` begins with a head.
CodedHead ReadCodedHead(std::string_view coded);

// Gives the coded record to `sink` in parts, none of which comes before the bytes that it stands
// for have been read. The record is not empty.
void EncodeRecord(Compressor& compressor, std::string_view record,
                  const std::function<void(std::string_view)>& sink);

// For a record that is not long, or a piece of one that is. Throws kCorrupt unless it has exactly
// the size of `into`, and the CRC of its head.
void DecodeRecord(const Decompressor& decompressor, std::string_view coded, std::span<char> into);

// What DecodeRecord takes for the piece that begins at this offset, in a record of this size.
std::string_view CodedPieceAt(std::string_view coded, uint64_t size, uint64_t offset);

// For a record of any size. Throws as DecodeRecord does.
std::string DecodeWholeRecord(const Decompressor& decompressor, std::string_view coded);

}  // namespace eshuf
