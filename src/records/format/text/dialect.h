// The variants of `csv` and `tsv`, as --format and the manifest name them:
// "csv:backslash,noheader".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

inline constexpr std::string_view kSeparators = ",;\t|\x01";  // The likeliest first.

enum class Quotes : uint8_t {
  kDoubled,    // RFC 4180.
  kBackslash,  // Spark: within a quoted field, a backslash escapes the next byte.
  kNone,       // A quote is text.
  kUnstated,   // A quote is text, but a line that is only a part of a row is refused.
};

struct Dialect {
  // Throws kInvalid for an option that is unknown, or that contradicts another.
  static Dialect Parse(std::string_view name);

  // The options stand in a fixed order, and only where they differ from the defaults.
  [[nodiscard]] std::string Name() const;
  [[nodiscard]] bool has_quoted_fields() const {
    return quotes == Quotes::kDoubled || quotes == Quotes::kBackslash;
  }
  [[nodiscard]] Dialect With(Quotes other) const;
  [[nodiscard]] Dialect With(char other_separator) const;
  [[nodiscard]] Dialect With(pb::InputFile::HeaderRows other) const;

  bool tsv = false;
  Quotes quotes = Quotes::kDoubled;
  bool header = true;
  std::optional<char> separator;  // If it is not left to the header to show.
  // It goes with each input file, and is no part of a dataset's or a shard's format.
  pb::InputFile::HeaderRows header_rows = pb::InputFile::UNSTATED;
};

}  // namespace eshuf
