#include "local/parquet_footers.h"

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/parquet_header.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// These are measured, with some slack.
constexpr uint64_t kParsedBytesPerFooterByte = 14;
constexpr uint64_t kBytesPerChunk = 3000;

// A file ends with the length of its footer, and four letters.
constexpr uint64_t kTailBytes = 8;

// Walks a footer, which is in Thrift's compact protocol. Arrow can only parse one whole.
class ChunkCounter {
 public:
  ChunkCounter(const pb::InputFile& file, uint64_t footer_bytes)
      : reader_(StorageFor(file.path()).Open(file)),
        end_(file.size() - kTailBytes),
        at_(end_ - footer_bytes) {}

  // Its columns times its row groups.
  uint64_t Count() {
    Skip(kStruct, Place::kFile, 0);
    return chunks_;
  }

 private:
  enum Type : uint8_t {
    kStop,
    kTrue,
    kFalse,
    kByte,
    kI16,
    kI32,
    kI64,
    kDouble,
    kBinary,
    kList,
    kSet,
    kMap,
    kStruct
  };
  enum class Place : uint8_t { kFile, kRowGroup, kChunk, kOther };

  static constexpr int kDepthMax = 32;
  static constexpr uint64_t kRowGroupsField = 4;
  static constexpr uint64_t kColumnsField = 1;

  // Zeros follow the end, and they end every struct.
  uint8_t Byte() {
    if (at_ >= end_) return 0;
    if (at_ >= held_end_) {
      held_.resize(std::min(end_ - at_, 64 * kKiB));
      reader_->Read(at_, held_);
      held_end_ = at_ + held_.size();
    }
    return held_[held_.size() - (held_end_ - at_++)];
  }

  uint64_t Varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = Byte();
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte <= 0x7f) break;
    }
    return value;
  }

  void Pass(uint64_t bytes) { at_ += std::min(bytes, end_ - at_); }

  void Skip(int type, Place place, int depth) {
    if (depth > kDepthMax) return Pass(end_);
    switch (type) {
      case kTrue:
      case kFalse:
      case kByte:
        return Pass(1);
      case kI16:
      case kI32:
      case kI64:
        return static_cast<void>(Varint());
      case kDouble:
        return Pass(sizeof(double));
      case kBinary:
        return Pass(Varint());
      case kList:
      case kSet:
        return SkipList(place, depth);
      case kStruct:
        return SkipStruct(place, depth);
      default:  // Parquet has no maps.
        return Pass(end_);
    }
  }

  void SkipList(Place place, int depth) {
    const uint8_t head = Byte();
    for (uint64_t left = head >> 4 == 15 ? Varint() : head >> 4; left > 0 && at_ < end_; --left) {
      Skip(head & 15, place, depth + 1);
    }
  }

  void SkipStruct(Place place, int depth) {
    if (place == Place::kChunk) ++chunks_;
    uint64_t field = 0;
    for (uint8_t head = Byte(); head != kStop; head = Byte()) {
      field = head >> 4 == 0 ? Varint() / 2 : field + (head >> 4);
      Place inner = Place::kOther;
      if (place == Place::kFile && field == kRowGroupsField) inner = Place::kRowGroup;
      if (place == Place::kRowGroup && field == kColumnsField) inner = Place::kChunk;
      if ((head & 15) > kFalse)
        Skip(head & 15, inner, depth + 1);  // A field's head holds its bool.
    }
  }

  std::unique_ptr<FileReader> reader_;
  uint64_t end_;
  uint64_t at_;
  std::string held_;
  uint64_t held_end_ = 0;
  uint64_t chunks_ = 0;
};

uint32_t FooterLength(const pb::InputFile& file) {
  if (file.size() < kTailBytes) return 0;
  const std::string tail = ReadRange(file, file.size() - kTailBytes, kTailBytes);
  if (tail.size() != kTailBytes || !tail.ends_with(kParquetMagic)) return 0;
  const auto length = LoadAs<uint32_t>(tail.data());
  return length <= file.size() - kTailBytes ? length : 0;
}

}  // namespace

// The length gives a bound, which is far too high if long texts are among the statistics.
uint64_t LargestFooter(std::span<const pb::InputFile> files, uint64_t negligible_bytes) {
  std::vector<uint32_t> lengths(files.size());
  InParallel(files.size(), RequestsAtOnce(files.front().path()),
             [&](size_t index) { lengths[index] = FooterLength(files[index]); });
  uint64_t most = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const uint64_t length = lengths[index];
    uint64_t bytes = length * kParsedBytesPerFooterByte;
    if (bytes > std::max(most, negligible_bytes)) {
      const uint64_t chunks = ChunkCounter(files[index], length).Count();
      bytes = std::min(bytes, (2 * length) + (chunks * kBytesPerChunk));
    }
    most = std::max(most, bytes);
  }
  return most;
}

}  // namespace eshuf
