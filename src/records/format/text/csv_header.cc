#include "records/format/text/csv_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <ranges>
#include <tuple>

#include "records/format/format_names.h"
#include "records/format/text/quoting.h"
#include "records/format/text/table_sample.h"
#include "records/format/text/text_records.h"

namespace eshuf {
namespace {

constexpr std::string_view kSeparatorLine = "sep=";

bool NamesSeparator(std::string_view header) {
  return header.starts_with(kSeparatorLine) &&
         header.find_first_of("\r\n") == kSeparatorLine.size() + 1;
}

// A row may well equal a single name, or the numbers that pandas gives to columns without names.
bool IsUnlikeData(std::string_view names, const std::string& separators) {
  const size_t second = names.find_first_of(separators);
  return names.find_first_not_of(separators + std::string(kBlanks), second) != std::string::npos &&
         names.find_first_not_of(separators + "0123456789+-.eE\" ") != std::string::npos;
}

// Beyond words such as `user_id` or `Full Name`, a name may have the signs that `names` have, and
// be in another script if they are.
bool MayBeName(std::string_view field, std::string_view names) {
  const auto is_ascii = [](char byte) { return static_cast<unsigned char>(byte) < 0x80; };
  const bool other_script = !std::ranges::all_of(names, is_ascii);
  const auto is_letter = [&](char byte) {
    return is_ascii(byte) ? boost::is_alpha()(byte) : other_script;
  };
  const auto fits = [&](char byte) {
    return is_letter(byte) || boost::is_any_of("0123456789_- ")(byte) ||
           names.find(byte) != std::string::npos;
  };
  return !field.empty() && is_letter(field.front()) && std::ranges::all_of(field, fits);
}

}  // namespace

size_t SeparatorLineBytes(std::string_view header) {
  return NamesSeparator(header) ? header.find('\n') + 1 : 0;
}

std::string SeparatorsOf(std::string_view header, const Dialect& dialect) {
  if (dialect.separator) return {*dialect.separator};
  if (NamesSeparator(header)) return {header[kSeparatorLine.size()]};
  const std::string row = FirstRow(header, kSeparators, dialect.quotes).unquoted;
  const auto uses = [&](char separator) { return std::ranges::count(row, separator); };
  const char most = *std::ranges::max_element(kSeparators, {}, uses);
  if (uses(most) > 0) return {most};
  const size_t unusual = row.find_first_of(":^~");
  return unusual == std::string::npos ? "," : std::string{',', row[unusual]};
}

std::string IdentityOf(std::string_view header, const Dialect& dialect) {
  std::string identity(header.substr(0, header.find_last_not_of("\r\n") + 1));
  std::string bare = identity;
  std::erase(bare, '"');
  const std::string separators = SeparatorsOf(header, dialect);
  const auto fields = [&](std::string_view row) {
    return std::ranges::count(FirstRow(row, separators, dialect.quotes).unquoted, separators[0]);
  };
  return fields(bare) == fields(identity) ? bare : identity;
}

bool FitsDialect(const pb::Format& format, std::string_view name) {
  if (!format.name().starts_with("csv") || !name.starts_with("csv")) return false;
  const Dialect own = Dialect::Parse(format.name());
  const std::optional<char> separator = Dialect::Parse(name).separator;
  if (own.separator || !separator || own.With(*separator).Name() != name) return false;
  return format.header().empty() || SeparatorsOf(format.header(), own) == std::string{*separator};
}

std::string LikelySeparators(std::string_view rows, const Dialect& dialect) {
  if (dialect.separator || NamesSeparator(rows)) return SeparatorsOf(rows, dialect);
  const std::string names = FirstRow(rows, kSeparators, dialect.quotes).unquoted;
  std::string likely;
  std::tuple<bool, bool, ptrdiff_t> best{false, false, 1};
  for (const char separator : kSeparators) {
    const size_t first = names.find(separator);
    if (first == std::string::npos) continue;
    // In a name, a comma has a space after it.
    const std::tuple merit{TableSample(rows, {&separator, 1}, dialect.quotes).IsTable(),
                           !names.substr(first + 1).starts_with(' '),
                           std::ranges::count(names, separator)};
    if (merit > best) likely.clear();
    if (merit >= best) likely += separator;
    best = std::max(best, merit);
  }
  return likely;
}

std::string_view WithoutMark(std::string_view row) {
  return row.substr(row.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

RepeatedHeader::RepeatedHeader(std::string_view header, const Dialect& dialect)
    : dialect_(dialect),
      separators_(SeparatorsOf(header, dialect)),
      separator_line_(IdentityOf(header.substr(0, SeparatorLineBytes(header)), dialect)),
      names_(IdentityOf(header.substr(SeparatorLineBytes(header)), dialect)),
      unlike_data_(IsUnlikeData(names_, SeparatorsOf(header, dialect))) {}

bool RepeatedHeader::Matches(std::string_view row) const {
  row = WithoutMark(row);
  return IsSeparatorLine(row) || (BeginsLikeNames(row) && IdentityOf(row, dialect_) == names_);
}

bool RepeatedHeader::IsSeparatorLine(std::string_view row) const {
  return NamesSeparator(row) && IdentityOf(row, dialect_) == separator_line_;
}

bool RepeatedHeader::IsOtherHeader(std::string_view row) const {
  const std::string header = names_ + '\n';
  const std::vector<std::string_view> names = FirstRow(header, separators_, dialect_.quotes).fields;
  std::vector<std::string_view> fields = FirstRow(row, separators_, dialect_.quotes).fields;
  for (std::string_view& field : fields) {
    field = boost::trim_copy_if(field, boost::is_any_of("\" \r\n"));
  }
  const auto is_known = [&](std::string_view field) {
    return !field.empty() && std::ranges::any_of(names, [&](std::string_view name) {
      return boost::iequals(name, field);
    });
  };
  return fields.size() != names.size() || std::ranges::any_of(fields, is_known) ||
         std::ranges::all_of(fields, [&](auto field) { return MayBeName(field, names_); });
}

std::string RepeatedHeader::FirstBytes() const {
  if (!dialect_.header) return "";
  return std::string{kByteOrderMark[0], '"'} + separator_line_.substr(0, 1) + names_.substr(0, 1);
}

// Cheap, and true of few other rows.
bool RepeatedHeader::BeginsLikeNames(std::string_view row) const {
  size_t at = 0;
  for (const char byte : names_) {
    if (byte == '"') continue;
    while (at < row.size() && row[at] == '"') ++at;
    if (at == row.size() || row[at] != byte) return false;
    ++at;
  }
  return true;
}

// Likewise.
bool RepeatedHeader::EndsLikeNames(std::string_view row) const {
  const std::string& first_line = separator_line_.empty() ? names_ : separator_line_;
  row.remove_suffix(row.ends_with("\r\n") ? 2 : 1);
  for (const char byte : std::views::reverse(first_line)) {
    if (byte == '"') continue;
    while (row.ends_with('"')) row.remove_suffix(1);
    if (!row.ends_with(byte)) return false;
    row.remove_suffix(1);
  }
  return !first_line.empty();
}

// The text of a single column may well end with its name.
bool RepeatedHeader::FollowsFields(std::string_view row) const {
  if (Matches(row)) return false;
  const auto fields = [&](std::string_view text) {
    return FirstRow(text, separators_, dialect_.quotes).fields.size();
  };
  const size_t columns = fields(names_ + '\n');
  return !separator_line_.empty() || (columns > 1 && fields(row) > columns) ||
         row.find(kByteOrderMark, 1) != std::string::npos;
}

std::vector<std::string> HeaderNotes(const pb::Format& format,
                                     std::span<const pb::InputFile> files) {
  const auto is_table = [](const pb::InputFile& file) {
    return ExtensionOf(file.path()) == "tsv" && !file.shard();
  };
  if (format.name() == "lines" && format.guessed() && std::ranges::any_of(files, is_table)) {
    return {"Took each file's first row for a record. If it is a header, use --format tsv"};
  }
  const bool table = format.name().starts_with("csv") || format.name().starts_with("tsv");
  if (!table || format.header().empty() || !format.guessed()) return {};
  const Dialect dialect = Dialect::Parse(format.name());
  Dialect headless = dialect.With(SeparatorsOf(format.header(), dialect).front());
  headless.header = false;
  return {fmt::format("Took {:?} for the header. If it is a record, use --format {}",
                      RepeatedHeader(format.header(), dialect).names().substr(0, 80),
                      headless.Name())};
}

}  // namespace eshuf
