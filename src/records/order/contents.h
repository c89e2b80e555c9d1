// What a holdout by content or by a key column knows of a record: the size of its bytes or of its
// key, times 2^32, plus their CRC.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "records/codec/coded_record.h"
#include "records/codec/record_bytes.h"
#include "records/fields/field_reader.h"
#include "records/order/mixture.h"
#include "runtime/base/checksum.h"

namespace eshuf {

// For one thread. The rules and the place's dictionary must outlive it.
class ContentReader {
 public:
  ContentReader(const pb::MixRules& rules, const SourcePlace& place);

  // No value for a record without a usable key. Throws kCorrupt if it cannot be decoded.
  std::optional<uint64_t> Read(std::string_view stored) {
    if (key_reader_) return ReadKey(stored);
    if (!coded_) return Content(stored.size(), Crc32(stored));
    const CodedHead head = ReadCodedHead(stored);
    return Content(head.size, head.crc);
  }

  // Says what that record lacks, as in "has no field `id`".
  [[nodiscard]] std::string Lack() const;

 private:
  static uint64_t Content(uint64_t size, uint32_t crc) { return (size << 32) | crc; }

  std::optional<uint64_t> ReadKey(std::string_view stored);

  const pb::MixRules* rules_;
  bool coded_;
  std::unique_ptr<FieldReader> key_reader_;  // Only with a key column.
  RecordBytes record_;
  FieldKind found_ = FieldKind::kMissing;
};

// Throws kInvalid. `source` is as the user names it in exclusions, and `file` may be empty.
[[noreturn]] void RefuseKeyless(const pb::KeylessRecord& record, std::string_view source,
                                std::string_view file = {});

}  // namespace eshuf
