#include "records/order/contents.h"

#include "runtime/base/error.h"

namespace eshuf {

ContentReader::ContentReader(const pb::MixRules& rules, const SourcePlace& place)
    : rules_(&rules), coded_(place.coded) {
  if (!rules.has_holdout_key()) return;
  if (place.coded && place.dictionary.empty()) {
    throw Error(ErrorKind::kCorrupt, "a compressed record has no dictionary");
  }
  key_reader_ = MakeFieldReader(rules.holdout_key());
  record_ = RecordBytes(place.dictionary);
}

std::optional<uint64_t> ContentReader::ReadKey(std::string_view stored) {
  uint64_t size = 0;
  uint32_t crc = 0;
  record_.Open(stored);
  found_ = key_reader_->Read(record_, [&](uint64_t offset, std::string_view part) {
    if (offset == 0) crc = 0;
    if (!part.empty()) crc = Crc32(part, crc);
    size = offset + part.size();
  });
  if (found_ != FieldKind::kString && found_ != FieldKind::kInteger) return std::nullopt;
  return Content(size, crc);
}

std::string ContentReader::Lack() const {
  const std::string& name = rules_->holdout_key().name();
  switch (found_) {
    case FieldKind::kMissing:
      return fmt::format("has no field `{}`", name);
    case FieldKind::kNull:
      return fmt::format("has null in `{}`", name);
    case FieldKind::kMalformed:
      return fmt::format("is malformed or nested too deeply to tell its `{}`", name);
    default:
      return fmt::format("has neither a string nor an integer of up to 64 bits in `{}`", name);
  }
}

void RefuseKeyless(const pb::KeylessRecord& record, std::string_view source,
                   std::string_view file) {
  throw Error(ErrorKind::kInvalid,
              "record {0} of {1}, counted from 0{2}, {3}, so the holdout has no side for it. Give "
              "it a key, or leave it out by listing {1}:{0} for --exclude",
              record.index(), source, file.empty() ? "" : fmt::format(" and loaded from {}", file),
              record.lack());
}

}  // namespace eshuf
