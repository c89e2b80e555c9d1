// Finds the lines of a table that are only pieces of a row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "records/format/text/dialect.h"

namespace eshuf {

inline constexpr std::string_view kEscapedBreak =
    "a backslash seems to escape a line break within a row here, as databases write it. Export the "
    "table with quoted fields, or with \\n for line breaks";

inline constexpr std::string_view kStump =
    "the file seems to be cut short: its last row has fewer fields than the others, and no line "
    "end. If that row is whole, end it with LF";

ptrdiff_t TabsIn(std::string_view line);

struct UntornLines {
  size_t bytes = 0;
  bool torn = false;  // Of the line after them. Otherwise more text is needed to judge that one.
};

// For TSV that is read as lines, from any line on. A line is torn if it leaves a field's opening
// quote open, unless the next line looks like a row of its own: it has as many tabs, is not
// indented, and has no closing quote before its first tab.
UntornLines FindTornLine(std::string_view text, bool at_end);

// The same for a line that ends with a backslash. It is torn if one of the next two lines has other
// tabs and is not blank, or if every second line goes on to end so.
UntornLines FindEscapedBreak(std::string_view text, bool at_end);

// Whether the line's first field ends with a quote that it has not opened.
bool FirstFieldCloses(std::string_view line);

// For a line with an odd number of quotes: it begins with a tab, and its last quote ends a field.
bool IsIndentedEndOfField(std::string_view line);

// Follows the rows of a whole file, for one that ends with a backslash and goes on in the next.
class EscapedBreaks {
 public:
  // `header` is empty if there is none.
  EscapedBreaks(std::string_view header, std::string separators, Quotes quotes);

  // Whether the row, which ends with its LF, lacks fields beside such a backslash.
  bool IsTorn(std::string_view row, uint64_t offset) {
    const bool escapes = EndsWithEscape(row);
    return (escapes || offset == after_escape_ || width_ == 0) && Judge(row, offset, escapes);
  }

  static bool EndsWithEscape(std::string_view row) {
    row.remove_suffix(row.ends_with("\r\n") ? 2 : 1);
    return row.ends_with('\\') && (row.size() - row.find_last_not_of('\\')) % 2 == 0;
  }

 private:
  bool Judge(std::string_view row, uint64_t offset, bool escapes);
  [[nodiscard]] size_t WidthOf(std::string_view row) const;

  std::string separators_;
  Quotes quotes_;
  size_t width_;  // Of the header, or else of the first row that is not in doubt. 0 until then.
  size_t narrowest_in_doubt_ = SIZE_MAX;
  uint64_t after_escape_ = UINT64_MAX;
};

// Learns from a table's first rows how many fields a row has at least.
class RowWidths {
 public:
  RowWidths(std::string separators, Quotes quotes)
      : separators_(std::move(separators)), quotes_(quotes) {}

  [[nodiscard]] bool wants_rows() const { return rows_ < kRowsMax; }
  // Rows that a batch had no room for come again. This leaves them out the second time.
  std::string_view Unseen(std::string_view rows, uint64_t offset);
  void Add(std::string_view row);
  void AddLines(std::string_view bytes);  // Rows without quotes, in pieces of any size.

  [[nodiscard]] size_t Of(std::string_view row) const;
  // Whether the row has fewer fields than all that were added.
  [[nodiscard]] bool IsStump(std::string_view row) const;

 private:
  static constexpr size_t kRowsMax = 32;

  std::string separators_;
  Quotes quotes_;
  size_t rows_ = 0;
  size_t narrowest_ = SIZE_MAX;
  uint64_t seen_end_ = 0;
  std::string line_;  // The separators of an unfinished line, and a letter if it has text.
};

}  // namespace eshuf
