// What the cutters of text share.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "records/format/record_format.h"
#include "records/format/text/text_scan.h"
#include "records/format/window.h"

namespace eshuf {

inline constexpr std::string_view kBlanks = " \t\r\n";
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Parts of refusals.
inline constexpr std::string_view kBinaryData =
    "this looks like binary data, not text. Convert it first";
inline constexpr std::string_view kOrAsLines =
    ". To take its bytes as they are, use --format lines";

// Where records end: at the LFs that lie `places` after the file's byte `chunk_offset`.
struct RecordEnds {
  std::span<const uint32_t> places;
  uint64_t chunk_offset = 0;
};

// Calls take(at, chunk_offset) for each chunk `at` bytes into `text`, which is a start of what is
// pending, until the window wants no more records.
void ForEachChunk(Window& window, std::string_view text, const auto& take) {
  const uint64_t text_offset = window.offset();
  for (size_t at = 0; at < text.size() && window.wants_record(); at += ByteFinder::kChunkBytes) {
    take(at, text_offset + at);
  }
}

// Takes as many as the window wants, and returns how many that was.
size_t TakeLines(Window& window, RecordEnds ends);

// For formats in which blank lines are no records, nor some others.
class SiftingCutter : public Cutter {
 protected:
  // Only a line that begins with a blank or with one of `first_bytes` may be no record. A line is
  // blank if it has nothing but `blanks`.
  SiftingCutter(const pb::InputFile& file, std::string_view first_bytes,
                std::string_view blanks = kBlanks);

  // As TakeLines, but drops blank lines, and passes the others that are no records to Skip.
  void TakeRecordLines(Window& window, RecordEnds ends);

  [[nodiscard]] virtual bool IsRecord(std::string_view /*line*/) const { return true; }
  // Counts the line, or refuses it.
  virtual void Skip(std::string_view /*line*/, uint64_t /*offset*/) {}

 private:
  [[nodiscard]] bool IsBlank(std::string_view line) const;
  [[nodiscard]] size_t LeadingRecords(const Window& window, RecordEnds ends) const;

  std::string_view blanks_;
  std::array<bool, 256> in_doubt_{};  // By a line's first byte.
};

}  // namespace eshuf
