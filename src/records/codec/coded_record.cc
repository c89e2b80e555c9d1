#include "records/codec/coded_record.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Sink = std::function<void(std::string_view)>;

// These return how many bytes they gave.

size_t PutHead(std::string_view record, const Sink& sink) {
  std::array<char, kCodedHeadBytesMax> head{};
  const uint32_t crc = Crc32(record);
  std::memcpy(head.data(), &crc, sizeof crc);
  size_t used = sizeof crc;
  for (size_t rest = record.size(); rest > 0; rest >>= 7) {
    head.at(used++) = static_cast<char>((rest & 0x7f) | (rest > 0x7f ? 0x80 : 0));
  }
  sink({head.data(), used});
  return used;
}

size_t PutPiece(Compressor& compressor, std::string_view piece, const Sink& sink) {
  const std::string_view body = compressor.Compress(piece);
  const size_t head_bytes = PutHead(piece, sink);
  sink(body);
  return head_bytes + body.size();
}

}  // namespace

CodedHead ReadCodedHead(std::string_view coded) {
  uint32_t size = 0;
  for (size_t at = 4; at < std::min(coded.size(), kCodedHeadBytesMax); ++at) {
    const auto byte = static_cast<uint8_t>(coded[at]);
    size |= (byte & 0x7fU) << (7 * (at - 4));
    if (byte > 0x7f) continue;
    if (size == 0) break;
    return {.crc = LoadAs<uint32_t>(coded.data()), .size = size, .bytes = at + 1};
  }
  throw Error(ErrorKind::kCorrupt, "a compressed record has a malformed head");
}

void EncodeRecord(Compressor& compressor, std::string_view record, const Sink& sink) {
  CHECK(!record.empty());
  if (!IsLongRecord(record.size())) {
    PutPiece(compressor, record, sink);
    return;
  }
  std::string offsets;
  size_t offset = PutHead(record, sink);
  for (size_t done = 0; done < record.size(); done += kPieceBytesMax) {
    AppendAs<uint32_t>(offsets, offset);
    offset += PutPiece(compressor, record.substr(done, kPieceBytesMax), sink);
  }
  AppendAs<uint32_t>(offsets, offset);
  sink(offsets);
}

void DecodeRecord(const Decompressor& decompressor, std::string_view coded, std::span<char> into) {
  const CodedHead head = ReadCodedHead(coded);
  if (head.size != into.size() || !decompressor.Decompress(coded.substr(head.bytes), into) ||
      Crc32(View(into)) != head.crc) {
    throw Error(ErrorKind::kCorrupt, "a compressed record does not decode to what was loaded");
  }
}

std::string_view CodedPieceAt(std::string_view coded, uint64_t size, uint64_t offset) {
  if (!IsLongRecord(size)) return coded;
  const std::string_view offsets = coded.substr(coded.size() - PieceOffsetsBytes(size))
                                       .substr(offset / kPieceBytesMax * sizeof(uint32_t));
  const auto begin = LoadAs<uint32_t>(offsets.data());
  return coded.substr(begin, LoadAs<uint32_t>(offsets.data() + sizeof begin) - begin);
}

std::string DecodeWholeRecord(const Decompressor& decompressor, std::string_view coded) {
  std::string record(ReadCodedHead(coded).size, '\0');
  for (size_t done = 0; done < record.size(); done += kPieceBytesMax) {
    DecodeRecord(decompressor, CodedPieceAt(coded, record.size(), done),
                 std::span(record).subspan(done, std::min(kPieceBytesMax, record.size() - done)));
  }
  return record;
}

}  // namespace eshuf
