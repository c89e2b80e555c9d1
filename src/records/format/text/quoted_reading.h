// TSV may have quoted fields, or quotes that are plain text. A file is in doubt if both readings
// fit all of it, and differ.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "records/format/text/dialect.h"

namespace eshuf {

// Reads TSV as if its fields were quoted, from the start of a row.
class QuotedReading {
 public:
  // `bytes` lie at `offset`. They may have come before, and lines without a quote may be left out.
  void Add(std::string_view bytes, uint64_t offset);

  // All rows must have as many tabs as this one.
  void AddHeader(std::string_view header, uint64_t offset);

  // The quoting that fits the text so far, if any does.
  [[nodiscard]] std::optional<Quotes> quotes() const;

  // Where the first row of several lines begins, if a quoting fits.
  [[nodiscard]] std::optional<uint64_t> first_break() const;

  // Where the first row with a quoted field begins, if a quoting fits and is needed: a quoted field
  // holds a tab, or no quote stands outside the quoted fields.
  [[nodiscard]] std::optional<uint64_t> first_quoted() const;

  // Whether a line has ended within a quoted field, whatever came of that.
  [[nodiscard]] bool met_break() const { return tries_[0].met_break || tries_[1].met_break; }

 private:
  enum class State : uint8_t { kFieldStart, kPlain, kQuoted, kEscape, kAfterQuote, kBroken };

  struct Try {
    void Pass(char byte, uint64_t offset);
    void PassQuoted(char byte);
    void EndRow();

    Quotes quotes;
    State state = State::kFieldStart;
    std::optional<ptrdiff_t> tabs{};
    std::optional<uint64_t> first_break{};
    std::optional<uint64_t> first_quoted{};
    bool met_break = false;
    bool met_tab = false;
    bool met_stray_quote = false;
    std::optional<uint64_t> row_offset{};
    ptrdiff_t row_tabs = 0;
    bool row_breaks = false;
  };

  // One whose last field is closed, if there is a choice.
  [[nodiscard]] const Try* Fitting() const;

  std::array<Try, 2> tries_{{{.quotes = Quotes::kDoubled}, {.quotes = Quotes::kBackslash}}};
  uint64_t seen_bytes_ = 0;
};

}  // namespace eshuf
