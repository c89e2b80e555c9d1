// The header of a CSV or TSV file: its row of names, below Excel's `sep=;` line if there is one.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"
#include "records/format/text/dialect.h"

namespace eshuf {

// The size of the `sep=;` line that begins `header`, or 0.
size_t SeparatorLineBytes(std::string_view header);

// The dialect's, or else the one that the header uses most. A header with none is of one column,
// or has an unusual one.
std::string SeparatorsOf(std::string_view header, const Dialect& dialect);

// Files may differ in their line ends, and in whether they quote names that need no quotes.
std::string IdentityOf(std::string_view header, const Dialect& dialect);

// Whether the format `name` differs only by naming the separator that this table has anyway.
bool FitsDialect(const pb::Format& format, std::string_view name);

// Those in the header, which begins `rows`, that fit the rows best. Several are a tie.
std::string LikelySeparators(std::string_view rows, const Dialect& dialect);

std::string_view WithoutMark(std::string_view row);

// Recognises the header where it stands again, in files that were joined end to end.
class RepeatedHeader {
 public:
  RepeatedHeader(std::string_view header, const Dialect& dialect);

  // The row is the header or its `sep=;` line, after a byte order mark or not.
  [[nodiscard]] bool Matches(std::string_view row) const;
  [[nodiscard]] bool IsSeparatorLine(std::string_view row) const;
  // The row, which began with a byte order mark, is more likely another file's header than a record
  // whose text has that mark.
  [[nodiscard]] bool IsOtherHeader(std::string_view row) const;
  // The row goes on with the header, as when the file before it lacked its last line end.
  [[nodiscard]] bool IsGluedTo(std::string_view row) const {
    return EndsLikeNames(row) && FollowsFields(row);
  }
  // A row that begins with none of these is no header.
  [[nodiscard]] std::string FirstBytes() const;
  [[nodiscard]] const std::string& names() const { return names_; }
  // It has several names, and not only numbers.
  [[nodiscard]] bool unlike_data() const { return unlike_data_; }

 private:
  [[nodiscard]] bool BeginsLikeNames(std::string_view row) const;
  [[nodiscard]] bool EndsLikeNames(std::string_view row) const;
  [[nodiscard]] bool FollowsFields(std::string_view row) const;

  Dialect dialect_;
  std::string separators_;
  std::string separator_line_;
  std::string names_;
  bool unlike_data_;
};

// For the user, on what counts as a header in these files, where no rule can be sure of that.
std::vector<std::string> HeaderNotes(const pb::Format& format,
                                     std::span<const pb::InputFile> files);

}  // namespace eshuf
