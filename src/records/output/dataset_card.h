// The hidden file that tells Hugging Face's `datasets` which files of an output hold its records.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"

namespace eshuf {

// Tells outputs apart: a hash of the manifest, and of a Parquet schema, which that does not cover.
std::string OutputId(const pb::Format& format, const Manifest& manifest);

// In `csv:backslash` a backslash escapes only within quotes, but for `datasets` everywhere or
// nowhere. So the card depends on where the shards have any.
class BackslashFinder {
 public:
  static constexpr uint32_t kWithinQuotes = 1;
  static constexpr uint32_t kOutsideQuotes = 2;
  static constexpr uint32_t kAnywhere = kWithinQuotes | kOutsideQuotes;

  explicit BackslashFinder(const pb::Format& format);

  void Add(std::string_view bytes);  // A shard's, in any pieces.
  [[nodiscard]] bool looks() const { return separator_.has_value(); }
  [[nodiscard]] uint32_t found() const { return found_; }

 private:
  enum class Place : uint8_t { kFieldStart, kUnquoted, kQuoted, kEscaped };

  std::optional<char> separator_;  // Only for that format.
  Place place_ = Place::kFieldStart;
  uint32_t found_ = 0;
};

// `backslashes` are the bits that were found in any shard.
std::string DatasetCardYaml(const pb::Format& format, const Manifest& manifest,
                            uint32_t backslashes);

}  // namespace eshuf
