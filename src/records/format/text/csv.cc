// `csv` and `tsv`: a record is a row. pb::Format::header is the header row, if the dialect has one.

#include <algorithm>

#include "records/format/record_format.h"
#include "records/format/text/csv_header.h"
#include "records/format/text/dialect.h"
#include "records/format/text/quoted_reading.h"
#include "records/format/text/quoting.h"
#include "records/format/text/table_sample.h"
#include "records/format/text/text_checks.h"
#include "records/format/text/text_records.h"
#include "records/format/text/torn_rows.h"

namespace eshuf {
namespace {

std::string_view BlanksOf(const pb::InputFile& file, std::string_view separators) {
  return separators == "\t" && file.keeps_tab_rows() ? " \r\n" : kBlanks;
}

class CsvCutter final : public SiftingCutter {
 public:
  CsvCutter(const pb::InputFile& file, const pb::Format& format, const Dialect& dialect)
      : SiftingCutter(file, RepeatedHeader(format.header(), dialect).FirstBytes(),
                      BlanksOf(file, SeparatorsOf(format.header(), dialect))),
        dialect_(dialect.With(file.shard() ? pb::InputFile::KEPT : file.header_rows())),
        follows_part_(file.follows_part()),
        quoting_(SeparatorsOf(format.header(), dialect), dialect.quotes),
        header_(format.header(), dialect),
        escapes_(format.header().substr(SeparatorLineBytes(format.header())),
                 SeparatorsOf(format.header(), dialect), dialect.quotes),
        widths_(SeparatorsOf(format.header(), dialect), dialect.quotes) {
    widths_.Add(format.header().substr(SeparatorLineBytes(format.header())));
  }

  std::optional<Preamble> ReadPreamble(std::string_view head, bool at_end) override {
    if (!dialect_.header) return Preamble{};
    const size_t first = head.find_first_not_of(kBlanks);
    if (first == std::string::npos) return at_end ? std::optional(Preamble{}) : std::nullopt;
    const size_t begin = head.rfind('\n', first) + 1;
    const std::string_view text = head.substr(begin);
    const size_t above = SeparatorLineBytes(text);
    const Row row = FirstRow(text.substr(above), SeparatorsOf(text, dialect_).append(kSeparators),
                             dialect_.quotes);
    CheckLineEnds(row, text.substr(above), begin);
    if (!row.whole()) {
      if (at_end) Refuse(begin, "the file is cut short within its header{}", Hint());
      return std::nullopt;
    }
    if (reads_input() && dialect_.quotes == Quotes::kUnstated) {
      const Row quoted = FirstRow(text.substr(above), "\t", Quotes::kDoubled);
      if (quoted.whole() && quoted.size > row.size) RefuseTornRow(begin + above);
      as_quoted_.AddHeader(text.substr(above, row.size), begin + above);
    }
    mutable_skipped().blank_lines += std::ranges::count(head.substr(0, begin), '\n');
    return Preamble{.bytes = begin + above + row.size,
                    .header = std::string(text.substr(0, above + row.size))};
  }

  void CheckGuess(std::string_view header, std::string_view below) const override {
    const std::string rows = std::string(header).append(below);
    if (LooksBinary(rows)) Refuse(0, "{}. If it is CSV, use --format csv", kBinaryData);
    if (rows.starts_with("{\"") || rows.starts_with("[{")) {
      Refuse(0, "this is JSON, not CSV. Use --format jsonl");
    }
    if (follows_part_) return;  // Whose header it must have.
    const std::string likely = LikelySeparators(rows, dialect_);
    const char own = likely.empty() ? ',' : likely.front();
    const auto sample = [&](const char& separator) {
      return TableSample(std::string_view(rows).substr(SeparatorLineBytes(header)), {&separator, 1},
                         dialect_.quotes);
    };
    for (const char separator : kSeparators) {
      if (!sample(separator).BeginsWithTitle(separator == own)) continue;
      Refuse(0,
             "its first row looks like a title or a comment. Remove it. If it is the header, use "
             "--format csv");
    }
    if (likely.size() > 1) {
      Refuse(0, "two separators fit its header. Name the right one: --format {} or --format {}",
             dialect_.With(likely[0]).Name(), dialect_.With(likely[1]).Name());
    }
    if (sample(own).HasSecondHeader()) {
      Refuse(
          header.size(),
          "its second row looks like units or a second header. Remove it. If it is a record, use "
          "--format csv");
    }
    if (sample(own).BeginsWithData()) {
      Dialect without_header = dialect_.With(own);
      without_header.header = false;
      Refuse(0,
             "its first row looks like data, not a header. For a file without a header, use "
             "--format {}. If it is the header, use --format csv",
             without_header.Name());
    }
  }

  void Cut(Window& window) override {
    const Text text{.bytes = window.pending(), .offset = window.offset()};
    quoting_.Restart();
    loose_quotes_ = 0;
    ByteFinder finder;
    const bool check_escapes = reads_input() && dialect_.quotes != Quotes::kNone;
    size_t row_begin = 0;
    ForEachChunk(window, text.bytes, [&](size_t at, uint64_t chunk_offset) {
      const std::span<uint32_t> places = finder.Find<'\n', '\r', '"'>(text.bytes.substr(at));
      size_t rows = 0;
      for (const uint32_t place : places) {
        const char byte = text.bytes[at + place];
        if (byte == '"') {
          PassQuote(text, at + place);
        } else if (quoting_.quoted()) {
          continue;
        } else if (byte == '\n') {
          if (loose_quotes_ > 0) EndLooseQuotes(text, at + place);
          const size_t begin = std::exchange(row_begin, at + place + 1);
          if (check_escapes) CheckEscapes(text, begin, row_begin);
          if (seeks_damage()) CheckEnd(text, begin, row_begin);
          places[rows++] = place;
        } else if (at + place + 1 < text.bytes.size() && text.bytes[at + place + 1] != '\n') {
          CheckCarriageReturn(text, at + place);
        }
      }
      TakeRecordLines(window, {places.first(rows), chunk_offset});
    });
  }

  void CheckLength(uint64_t /*file_bytes*/) const override {
    if (const std::optional<uint64_t> offset = as_quoted_.first_break()) RefuseTornRow(*offset);
    if (const std::optional<uint64_t> offset = as_quoted_.first_quoted()) {
      Refuse(*offset, "its fields seem to be quoted. If they are, use {}", BothQuotings());
    }
  }

  [[nodiscard]] std::string_view Hint() const override {
    if (dialect_.quotes != Quotes::kDoubled) return "";
    return ". Is a quote never closed? For Spark's \\\", add the format's option `backslash`, as "
           "in --format csv:backslash; where quotes are plain text, add `unquoted`";
  }

 private:
  struct Text {
    std::string_view bytes;
    uint64_t offset = 0;
  };

  // `first` begins `text`. Above other rows, only a CR in it shows another line end.
  void CheckLineEnds(const Row& first, std::string_view text, uint64_t offset) const {
    if (!reads_input()) return;
    const std::string_view bytes = first.unquoted;
    const size_t from = first.size == text.size() ? 0 : std::min(bytes.size(), bytes.find('\r'));
    if (const auto cause = ForeignLineEnds(bytes.substr(from))) Refuse(offset, "{}", *cause);
  }

  void PassQuote(Text text, size_t at) {
    const Quoting::Quote quote = quoting_.PassQuote(text.bytes, at);
    if (quote == Quoting::Quote::kOpens) {
      loose_quotes_ = 0;
    } else if (quote == Quoting::Quote::kCloses) {
      if (at + 1 < text.bytes.size() &&
          (!quoting_.EndsField(text.bytes[at + 1]) || text.bytes[at - 1] == '\\')) {
        CheckClosingQuote(text, at);
      }
    } else if (quote == Quoting::Quote::kText && reads_input()) {
      if (guessed()) CheckQuoteInText(text, at);
      if (dialect_.quotes == Quotes::kUnstated) ++loose_quotes_;
    }
  }

  void CheckClosingQuote(Text text, size_t at) {
    if (!reads_input()) return;
    const bool doubled = dialect_.quotes == Quotes::kDoubled;
    if (doubled && text.bytes[at + 1] == '"') return;
    if (doubled && text.bytes[at - 1] == '\\') {
      backslash_offset_ = std::min(backslash_offset_, text.offset + at);
    }
    const size_t next = text.bytes.find_first_not_of(" \r", at + 1);
    if (text.bytes[at + 1] == '\r' || next == std::string::npos) return;
    if (!quoting_.EndsField(text.bytes[next])) {
      RefuseQuoting(text.offset + at, "a quoted field goes on after its closing quote");
    }
  }

  // A quote within a field that is not quoted is text, as in `5" disk`, unless it may be the other
  // end of a field that was cut in the wrong place.
  void CheckQuoteInText(Text text, size_t at) {
    if (text.offset + at > backslash_offset_) {
      RefuseQuoting(backslash_offset_, "this quote may be escaped, or may close its field");
    }
    const size_t before = text.bytes.find_last_not_of(' ', at - 1);
    if (loose_quotes_ > 0 || before == std::string::npos ||
        quoting_.EndsField(text.bytes[before]) ||
        kSeparators.find(text.bytes[before]) != std::string::npos) {
      ++loose_quotes_;
    }
  }

  void EndLooseQuotes(Text text, size_t at) {
    const bool lacks_quote = std::exchange(loose_quotes_, 0) % 2 == 1;
    if (dialect_.quotes == Quotes::kUnstated) return CheckWhole(text, at, lacks_quote);
    if (!lacks_quote) return;
    RefuseQuoting(
        text.offset + at,
        "this line leaves open a quote that follows a space or another separator. Remove "
        "spaces before quoted fields, or name the separator, as in --format csv:semicolon");
  }

  // Of the lines of a row with a quoted line break, the first or the last lacks a quote and, as a
  // rule, a tab.
  void CheckWhole(Text text, size_t end, bool lacks_quote) {
    const size_t begin = text.bytes.rfind('\n', end - 1) + 1;
    const std::string_view line = text.bytes.substr(begin, end - begin);
    as_quoted_.Add(text.bytes.substr(begin, line.size() + 1), text.offset + begin);
    if (!lacks_quote) return;
    if (TabsIn(line) < TabsIn(header_.names()) || EndsOpenField(line, text.offset + begin)) {
      RefuseTornRow(text.offset + begin);
    }
    if (FirstRow(text.bytes.substr(begin, line.size() + 1), "\t", Quotes::kDoubled).whole()) return;
    after_first_open_ = std::min(after_first_open_, text.offset + end + 1);
  }

  [[noreturn]] void RefuseTornRow(uint64_t offset) const {
    Refuse(offset,
           "this line lacks a quote, and seems to be a piece of a row whose quoted field holds a "
           "line break. To keep such rows whole, use {}",
           BothQuotings());
  }

  [[nodiscard]] std::string BothQuotings() const {
    return fmt::format("--format {}. If quotes are plain text here, use --format {}",
                       dialect_.With(as_quoted_.quotes().value_or(Quotes::kDoubled)).Name(),
                       dialect_.With(Quotes::kNone).Name());
  }

  // For a line that lacks a quote, and no tab of the header's. Plain text has stray quotes too, so
  // only the whole file can tell that a line with all of several columns is no row.
  [[nodiscard]] bool EndsOpenField(std::string_view line, uint64_t offset) const {
    if (offset < after_first_open_) return false;
    if (IsIndentedEndOfField(line)) return true;
    return dialect_.header ? TabsIn(header_.names()) == 0 : FirstFieldCloses(line);
  }

  void CheckEscapes(Text text, size_t begin, size_t end) {
    if (!escapes_.IsTorn(text.bytes.substr(begin, end - begin), text.offset + begin)) return;
    Refuse(text.offset + begin, "{}. If every line is a row, use --format {}", kEscapedBreak,
           dialect_.With(Quotes::kNone).Name());
  }

  void CheckEnd(Text text, size_t begin, size_t end) {
    const std::string_view row = text.bytes.substr(begin, end - begin);
    if (header_.IsGluedTo(row)) {
      Refuse(text.offset + begin,
             "this row goes on with the header, so a file without a last line end was joined to "
             "the next here. Give the files one by one, or put an LF before that header");
    }
    if (text.offset + end != given_end()) {
      if (widths_.wants_rows()) widths_.Add(widths_.Unseen(row, text.offset + begin));
    } else if (widths_.IsStump(row)) {
      Refuse(text.offset + begin, "{}", kStump);
    }
  }

  [[noreturn]] void RefuseQuoting(uint64_t offset, std::string_view cause) const {
    const bool doubled = dialect_.quotes == Quotes::kDoubled;
    Refuse(offset, "{}. If quotes are {}, use --format {}. If they are plain text, use --format {}",
           cause, doubled ? "escaped as \\\", as Spark writes them" : "doubled",
           dialect_.With(doubled ? Quotes::kBackslash : Quotes::kDoubled).Name(),
           dialect_.With(Quotes::kNone).Name());
  }

  // Readers of CSV end a row at a CR outside quotes. Where nothing is quoted, it may be text.
  void CheckCarriageReturn(Text text, size_t at) const {
    if (!reads_input() || !dialect_.has_quoted_fields()) return;
    const size_t next = text.bytes.find_first_not_of(" \t", at + 1);
    if (next == std::string::npos || text.bytes[next] == '\n' || text.bytes[next] == '\r') return;
    Refuse(text.offset + at, "{}. If a CR is text here, quote its field, or use --format {}",
           ForeignLineEndAtStart(text.bytes.substr(at)).value_or(""),
           dialect_.With(Quotes::kNone).Name());
  }

  [[nodiscard]] bool IsRecord(std::string_view row) const override {
    if (!dialect_.header) return true;
    if (row.starts_with(kByteOrderMark)) {
      const bool in_doubt = seeks_damage() && dialect_.header_rows != pb::InputFile::KEPT;
      return !header_.Matches(row) && !(in_doubt && header_.IsOtherHeader(WithoutMark(row)));
    }
    const bool kept = dialect_.header_rows == pb::InputFile::UNSTATED
                          ? !reads_input() && !header_.unlike_data()
                          : dialect_.header_rows == pb::InputFile::KEPT;
    return kept ? !header_.IsSeparatorLine(row) : !header_.Matches(row);
  }

  void Skip(std::string_view row, uint64_t offset) override {
    if (!header_.Matches(row)) {
      Refuse(offset,
             "a BOM shows that another file was joined on here, and its header `{:.200}` differs "
             "from the first file's `{:.200}`. If this row is a record, use --format {}",
             IdentityOf(WithoutMark(row), dialect_), header_.names(),
             dialect_.With(pb::InputFile::KEPT).Name());
    }
    if (header_.IsSeparatorLine(WithoutMark(row))) return;
    if (reads_input() && dialect_.header_rows == pb::InputFile::UNSTATED &&
        !row.starts_with(kByteOrderMark)) {
      Refuse(offset,
             "this row equals the header. If files were joined here, use --format {}. If it is a "
             "record, use --format {}",
             dialect_.With(pb::InputFile::SKIPPED).Name(),
             dialect_.With(pb::InputFile::KEPT).Name());
    }
    ++mutable_skipped().headers;
  }

  Dialect dialect_;
  bool follows_part_;
  Quoting quoting_;
  RepeatedHeader header_;
  QuotedReading as_quoted_;  // Only if the quoting is not stated.
  EscapedBreaks escapes_;
  RowWidths widths_;
  uint64_t backslash_offset_ = Window::kNoStop;  // Of the first closing quote after a backslash.
  // After the first line that ends within what may be a quoted field.
  uint64_t after_first_open_ = Window::kNoStop;
  size_t loose_quotes_ = 0;  // In this row, from the first one that is text but seems to open.
};

class CsvFormat final : public RecordFormat {
 public:
  explicit CsvFormat(const pb::Format& format)
      : format_(format), dialect_(Dialect::Parse(format.name())) {}

  [[nodiscard]] bool is_text() const override { return true; }
  [[nodiscard]] bool has_header() const override { return dialect_.header; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<CsvCutter>(file, format_, dialect_);
  }

  [[nodiscard]] std::string HeaderIdentity(std::string_view header) const override {
    return IdentityOf(header, dialect_);
  }

  // Whoever reads a shard sees only its header and the format's name.
  [[nodiscard]] std::string FullName(std::string_view header,
                                     std::string_view below) const override {
    const std::string likely = LikelySeparators(std::string(header).append(below), dialect_);
    const bool shown = likely.empty() || likely.front() == SeparatorsOf(header, dialect_).front();
    return (shown ? dialect_ : dialect_.With(likely.front())).Name();
  }

  [[nodiscard]] std::string ShardHeader(uint64_t /*records*/) const override {
    return format_.header();
  }

 private:
  pb::Format format_;
  Dialect dialect_;
};

}  // namespace

std::unique_ptr<RecordFormat> MakeCsvFormat(const pb::Format& format) {
  return std::make_unique<CsvFormat>(format);
}

}  // namespace eshuf
