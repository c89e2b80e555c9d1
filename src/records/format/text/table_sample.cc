#include "records/format/text/table_sample.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <set>

#include "records/format/text/csv_header.h"
#include "records/format/text/quoting.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kRowsMax = 32;
constexpr size_t kTitleRowsMax = 8;
constexpr size_t kNameBytesMax = 40;
constexpr size_t kQuestionBytesMax = 256;  // A survey has its questions for a header.
constexpr std::array kSentenceEnds =
    std::to_array<std::string_view>({".", "?", "!", "\u3002", "\uff1f", "\uff01"});
constexpr std::array kMissing = std::to_array<std::string_view>(
    {"", "?", "-", "NA", "N/A", "NaN", "nan", "null", "NULL", "None", "\\N", "inf", "-inf"});

enum class Kind : uint8_t { kMissing, kNumber, kName, kSentence };

std::string_view Trimmed(std::string_view field) {
  constexpr std::string_view kAround = " \t\r\"";
  field.remove_prefix(std::min(field.size(), field.find_first_not_of(kAround)));
  return field.substr(0, field.find_last_not_of(kAround) + 1);
}

// Dates, times and amounts count as numbers.
Kind KindOf(std::string_view field) {
  if (std::ranges::count(kMissing, field) > 0) return Kind::kMissing;
  if (field.find_first_not_of("0123456789+-.,:/%$ eETZ") == std::string::npos &&
      field.find_first_of("0123456789") < field.find_first_of("eETZ")) {
    return Kind::kNumber;
  }
  const bool short_enough = field.size() <= kNameBytesMax;
  return short_enough && field.find(' ') == std::string::npos ? Kind::kName : Kind::kSentence;
}

// More than the few words that may name a column. Some scripts have no spaces.
bool IsProse(std::string_view field) {
  const auto parts_words = [](unsigned char byte) { return byte == ' ' || byte >= 0x80; };
  const auto ends = [&](std::string_view end) { return field.ends_with(end); };
  return std::ranges::any_of(field, parts_words) &&
         (field.size() > kNameBytesMax || std::ranges::any_of(kSentenceEnds, ends));
}

// Statistical offices name a column for each year.
bool HasRunOfYears(std::span<const std::string_view> fields) {
  constexpr int kYearsMin = 3;
  int run = 0;
  int last = 0;
  for (const std::string_view field : fields) {
    const int year = ParseWholeNumber<uint16_t>(field).value_or(0);
    run = year < 1800 || year > 2100 ? 0 : 1 + (year == last + 1 ? run : 0);
    if (run == kYearsMin) return true;
    last = year;
  }
  return false;
}

// Whether the first row is a header although it has numbers.
bool NumbersAreNames(std::span<const std::vector<std::string_view>> rows) {
  const auto& first = rows.front();
  // pandas writes no name above its index, and numbers above columns that have no names.
  if (first.size() > 1 && first[0].empty() && first[1] == "0") return true;
  const auto is_record_of_years = [&](const auto& row) {
    return row != first && HasRunOfYears(row);
  };
  return HasRunOfYears(first) && std::ranges::none_of(rows, is_record_of_years);
}

size_t Width(std::span<const std::string_view> fields) {
  while (!fields.empty() && fields.back().empty()) fields = fields.first(fields.size() - 1);
  return fields.size();
}

}  // namespace

TableSample::TableSample(std::string_view text, std::string_view separators, Quotes quotes) {
  while (rows_.size() < kRowsMax) {
    text = WithoutMark(text);  // Files may have been joined.
    Row row = FirstRow(text, separators, quotes);
    if (!row.whole()) break;
    text.remove_prefix(row.size);
    std::ranges::transform(row.fields, row.fields.begin(), Trimmed);
    if (Width(row.fields) > 0) {
      rows_.push_back(std::move(row.fields));
    } else if (rows_.size() == 1) {
      first_stands_apart_ = true;
    }
  }
}

bool TableSample::IsTable(std::span<const Fields> rows) {
  return std::ranges::all_of(
      rows, [&](const Fields& row) { return row.size() > 1 && row.size() == rows[0].size(); });
}

int TableSample::HeaderEvidence(std::span<const Fields> rows, bool sentences_count) {
  if (rows.empty()) return 0;
  const Fields& first = rows.front();
  if (NumbersAreNames(rows)) return 1;
  const bool only_names =
      sentences_count && first.size() > 1 && std::ranges::all_of(first, [](auto field) {
        return field.empty() || KindOf(field) == Kind::kName;
      });
  int evidence = 0;
  for (size_t column = 0; column < first.size(); ++column) {
    std::array<size_t, 4> counts{};
    bool comes_again = false;
    for (const Fields& row : rows.subspan(1)) {
      if (column >= row.size() || row == first) continue;
      ++counts.at(static_cast<size_t>(KindOf(row[column])));
      comes_again |= row[column] == first[column];
    }
    const auto [missing, numbers, names, sentences] = counts;
    const Kind kind = KindOf(first[column]);
    if (kind == Kind::kMissing) continue;
    if (kind == Kind::kNumber ? numbers >= names + sentences : comes_again && IsTable(rows)) {
      --evidence;
    } else if (kind != Kind::kNumber && first[column].size() <= kNameBytesMax) {
      evidence += static_cast<int>((numbers > 0 && names + sentences == 0) ||
                                   (only_names && sentences > 1 + (4 * (names + numbers))));
    }
  }
  return evidence;
}

bool TableSample::BeginsWithData() const {
  const int evidence = HeaderEvidence(rows_, true);
  if (evidence != 0 || rows_.empty()) return evidence < 0;
  bool all_prose = true;
  for (size_t column = 0; column < rows_[0].size(); ++column) {
    const auto is_prose = [&](const Fields& row) {
      return column < row.size() && IsProse(row[column]) && row != rows_[0];
    };
    const bool prose = IsProse(rows_[0][column]) && std::ranges::any_of(rows_, is_prose);
    if (prose && rows_[0][column].size() > kQuestionBytesMax) return true;
    all_prose = all_prose && prose;
  }
  return all_prose;
}

bool TableSample::HasSecondHeader() const {
  if (rows_.size() < 5 || rows_[1] == rows_[0] || !IsTable()) return false;
  std::set<std::string_view> names;
  for (size_t column = 0; column < rows_[1].size(); ++column) {
    const auto is_number = [&](const Fields& row) { return KindOf(row[column]) == Kind::kNumber; };
    if (is_number(rows_[1])) return false;
    if (KindOf(rows_[1][column]) != Kind::kMissing &&
        std::ranges::all_of(std::span(rows_).subspan(2), is_number)) {
      names.insert(rows_[1][column]);
    }
  }
  return names.size() > 1;
}

bool TableSample::BeginsWithTitle(bool surely_table) const {
  if (rows_.size() < 2) return false;
  if (rows_[0][0].starts_with("# ") && rows_[1][0].starts_with("# ")) return true;
  // Spreadsheets pad a title with separators.
  const bool one_field = Width(rows_[0]) == 1;
  for (size_t top = 1; top <= kTitleRowsMax && top + 1 < rows_.size(); ++top) {
    const std::span<const Fields> table = std::span(rows_).subspan(top);
    // The last row may differ, as a note at the foot does.
    if (Width(rows_[0]) >= Width(table[0]) ||
        !IsTable(table.first(std::max<size_t>(2, table.size() - 1))))
      continue;
    if (top == 1 && one_field && (surely_table || first_stands_apart_)) return true;
    if (HeaderEvidence(table, surely_table) > 0) return true;
  }
  return false;
}

}  // namespace eshuf
