// What the first rows of a CSV or TSV file show about the very first.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "records/format/text/dialect.h"

namespace eshuf {

class TableSample {
 public:
  // `text` may end anywhere, and must outlive the sample.
  TableSample(std::string_view text, std::string_view separators, Quotes quotes);

  // The first row has names above numbers, or a run of years. If `sentences_count`, it may also
  // have only names, and one of them above sentences.
  [[nodiscard]] bool BeginsWithHeader(bool sentences_count) const {
    return HeaderEvidence(rows_, sentences_count) > 0;
  }
  // The first row has numbers above numbers, or values that come again below, or prose above prose.
  [[nodiscard]] bool BeginsWithData() const;
  // Comments come first, or a narrower row above a table. Unless it is `surely_table`, the
  // separator may be text, so names above numbers, or a blank row, must bear that out.
  [[nodiscard]] bool BeginsWithTitle(bool surely_table) const;
  // The second row has no number, and has different names above two columns of numbers. A single
  // one may be a record's word for an unknown value.
  [[nodiscard]] bool HasSecondHeader() const;
  // All rows have the same number of fields, and more than one.
  [[nodiscard]] bool IsTable() const { return IsTable(rows_); }

 private:
  using Fields = std::vector<std::string_view>;

  static bool IsTable(std::span<const Fields> rows);
  // The columns that speak for a header, less those that speak against one.
  static int HeaderEvidence(std::span<const Fields> rows, bool sentences_count);

  std::vector<Fields> rows_;         // Without blank ones, and without quotes around fields.
  bool first_stands_apart_ = false;  // A blank row follows it.
};

}  // namespace eshuf
