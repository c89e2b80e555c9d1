#include "records/codec/sample.h"

#include <algorithm>
#include <utility>

#include "records/codec/coded_record.h"
#include "records/codec/training.h"

namespace eshuf {
namespace {

// zstd spends about as long on starting a record as on this many of its bytes.
constexpr size_t kMeanBytesMin = 64;

constexpr size_t kSampleBytesPerDictionaryByte = 16;
constexpr size_t kRecordsTriedMax = 1000;
constexpr size_t kLabelBytes = 6;  // What goes with every record, coded or not.

}  // namespace

void Sample::Add(std::string_view records, std::span<const uint32_t> sizes, size_t bytes_max) {
  const size_t before = bytes_.size();
  size_t offset = 0;
  for (const uint32_t size : sizes) {
    for (const size_t end = offset + size; offset < end;) {
      const std::string_view piece = records.substr(offset, std::min(end - offset, kPieceBytesMax));
      if (bytes_.size() - before <= ShareStart(bytes_max, offset, records.size())) {
        bytes_ += piece;
        sizes_.push_back(piece.size());
      }
      offset += piece.size();
    }
  }
}

void Sample::Append(const Sample& more) {
  bytes_ += more.bytes_;
  sizes_.insert(sizes_.end(), more.sizes_.begin(), more.sizes_.end());
}

std::optional<Dictionary> Sample::Train(uint64_t dataset_bytes) const {
  if (dataset_bytes < kDatasetBytesMin || bytes_.size() < kMeanBytesMin * sizes_.size() ||
      4 * CompressedSizeOf(bytes_) >= 3 * bytes_.size()) {
    return std::nullopt;
  }
  std::string bytes =
      TrainDictionary(bytes_, sizes_,
                      std::min({kDictionaryBytesMax, dataset_bytes / kDatasetBytesPerDictionaryByte,
                                bytes_.size() / kSampleBytesPerDictionaryByte}));
  if (bytes.empty()) return std::nullopt;
  Dictionary dictionary(std::move(bytes));
  return Pays(dictionary) ? std::optional(std::move(dictionary)) : std::nullopt;
}

bool Sample::Pays(const Dictionary& dictionary) const {
  Compressor compressor(dictionary);
  const size_t step = 1 + (sizes_.size() / kRecordsTriedMax);
  size_t plain = 0;
  size_t coded = 0;
  for (size_t index = 0, offset = 0; index < sizes_.size(); offset += sizes_[index++]) {
    if (index % step != 0) continue;
    plain += kLabelBytes + sizes_[index];
    coded += kLabelBytes;
    EncodeRecord(compressor, View(bytes_).substr(offset, sizes_[index]),
                 [&](std::string_view part) { coded += part.size(); });
  }
  return 3 * coded < 2 * plain;
}

}  // namespace eshuf
