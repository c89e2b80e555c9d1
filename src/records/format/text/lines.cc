// `lines`: a record is the bytes up to and including an LF. Given as --format, it takes any bytes.

#include <algorithm>

#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/magic.h"
#include "records/format/record_format.h"
#include "records/format/text/quoted_reading.h"
#include "records/format/text/table_sample.h"
#include "records/format/text/text_checks.h"
#include "records/format/text/text_records.h"
#include "records/format/text/torn_rows.h"

namespace eshuf {
namespace {

// A line that ends with LF may hold a few CRs or NULs as text.
constexpr size_t kStrayEnds = 3;

class LinesCutter final : public Cutter {
 public:
  explicit LinesCutter(const pb::InputFile& file)
      : Cutter(file),
        extension_(ExtensionOf(GivenPath(file))),
        tsv_(extension_ == "tsv"),
        follows_part_(file.follows_part()) {}

  std::optional<Preamble> ReadPreamble(std::string_view /*head*/, bool /*at_end*/) override {
    from_start_ = true;
    return Preamble{};
  }

  void CheckGuess(std::string_view /*header*/, std::string_view below) const override {
    if (LooksBinary(below, tsv_ || extension_ == "txt")) Refuse(0, "{}{}", kBinaryData, kOrAsLines);
    if (const auto cause = ForeignLineEnds(below, ToleratedEnds(below))) {
      Refuse(0, "{}{}", *cause, kOrAsLines);
    }
    if (const auto cause = WhyNotLines(extension_, below)) Refuse(0, "{}{}", *cause, kOrAsLines);
    if (!tsv_) return;
    // A first record may well end with empty fields.
    const bool one_field = below.find('\t') > below.find('\n');
    if (TableSample(below, "\t", Quotes::kDoubled).BeginsWithTitle(one_field)) {
      Refuse(0, "its first row looks like a title or a comment. Remove it{}", kOrAsLines);
    }
    QuotedReading sample;
    sample.Add(below.substr(0, below.rfind('\n') + 1), 0);
    if (TableSample(below, "\t", Quotes::kNone).BeginsWithHeader(!follows_part_)) {
      const bool quoted = sample.first_quoted() || sample.first_break();
      Refuse(0,
             "its first row looks like a header. To keep it at the top of every shard, use "
             "--format {}. If it is a record, use --format {}",
             quoted
                 ? QuotedName(sample) + ", or if quotes are plain text here --format tsv:unquoted"
                 : "tsv",
             sample.first_break() ? QuotedName(sample) + ",noheader or --format lines" : "lines");
    }
    RefuseBreaks(sample);
  }

  void Cut(Window& window) override {
    std::string_view text = window.pending();
    if (tsv_ && guessed()) {
      const bool ended = window.at_end() && text.ends_with('\n');  // A missing LF is yet to come.
      const UntornLines lines = FindTornLine(text, ended);
      if (lines.torn) {
        FollowQuotes(text.substr(0, text.find('\n', lines.bytes) + 1), window.offset());
        RefuseTornRow(window.offset() + lines.bytes, as_quoted_);
      }
      const UntornLines unescaped = FindEscapedBreak(text, ended);
      if (unescaped.torn)
        Refuse(window.offset() + unescaped.bytes,
               "{}. If its fields are quoted, use --format tsv:quoted, or without a header "
               "--format tsv:quoted,noheader{}",
               kEscapedBreak, kOrAsLines);
      text = text.substr(0, std::min(lines.bytes, unescaped.bytes));
      FollowQuotes(text, window.offset());
      if (seeks_damage()) CheckLastRow(text, window.offset());
    }
    ByteFinder finder;
    ForEachChunk(window, text, [&](size_t at, uint64_t chunk_offset) {
      TakeLines(window, {finder.Find<'\n'>(text.substr(at)), chunk_offset});
    });
  }

  void CheckLength(uint64_t /*file_bytes*/) const override { RefuseBreaks(as_quoted_); }

  // This ends after the first rows, and at the first quote that breaks the rules, which in plain
  // text comes soon.
  void CheckWholeFile(const std::function<std::string_view()>& next_bytes) const override {
    QuotedReading whole;
    RowWidths widths = widths_;
    const auto wants_rows = [&] { return last_row_ && !from_start_ && widths.wants_rows(); };
    for (uint64_t offset = 0; wants_rows() || (as_quoted_.met_break() && whole.quotes());) {
      const std::string_view bytes = next_bytes();
      const size_t mark =
          offset == 0 && bytes.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
      whole.Add(bytes.empty() ? "\n" : bytes.substr(mark), offset + mark);
      if (wants_rows()) widths.AddLines(bytes.substr(mark));
      if (bytes.empty()) break;
      offset += bytes.size();
    }
    if (as_quoted_.met_break()) RefuseBreaks(whole);
    RefuseStump(widths);
  }

 private:
  struct UnendedRow {
    uint64_t offset = 0;
    std::string text;
  };

  // Only the file's first rows count, so that the readers of all parts decide alike.
  void CheckLastRow(std::string_view text, uint64_t offset) {
    const bool unended = !text.empty() && offset + text.size() == given_end();
    const size_t last = text.rfind('\n', text.size() - (unended ? 2 : 1)) + 1;
    if (from_start_) widths_.AddLines(widths_.Unseen(text.substr(0, last), offset));
    if (unended) last_row_ = {.offset = offset + last, .text = std::string(text.substr(last))};
    RefuseStump(widths_);
  }

  void RefuseStump(const RowWidths& widths) const {
    if (last_row_ && widths.IsStump(last_row_->text))
      Refuse(last_row_->offset, "{}{}", kStump, kOrAsLines);
  }

  void FollowQuotes(std::string_view text, uint64_t offset) {
    for (size_t at = text.find('"'); at != std::string::npos && as_quoted_.quotes();
         at = text.find('"', at)) {
      const size_t begin = text.rfind('\n', at) + 1;
      at = text.find('\n', at);
      if (at != std::string::npos)
        as_quoted_.Add(text.substr(begin, at + 1 - begin), offset + begin);
    }
  }

  static std::string QuotedName(const QuotedReading& reading) {
    return Dialect::Parse("tsv").With(reading.quotes().value_or(Quotes::kDoubled)).Name();
  }

  void RefuseBreaks(const QuotedReading& reading) const {
    if (const std::optional<uint64_t> offset = reading.first_break())
      RefuseTornRow(*offset, reading);
  }

  [[noreturn]] void RefuseTornRow(uint64_t offset, const QuotedReading& reading) const {
    Refuse(offset,
           "a quoted field seems to hold a line break. To keep such rows whole, use --format "
           "{0}, or without a header --format {0},noheader. If quotes are "
           "plain text here, use --format tsv:unquoted, or without a header --format lines",
           QuotedName(reading));
  }

  [[nodiscard]] size_t ToleratedEnds(std::string_view sample) const {
    if (!sample.ends_with('\n')) return 0;
    sample.remove_suffix(1);
    return given_end() <= kSampleBytes && EndsWithForeignLineEnd(sample) ? 0 : kStrayEnds;
  }

  std::string extension_;
  bool tsv_;
  bool follows_part_;
  QuotedReading as_quoted_;
  bool from_start_ = false;
  RowWidths widths_{"\t", Quotes::kNone};
  std::optional<UnendedRow> last_row_;
};

class LinesFormat final : public RecordFormat {
 public:
  [[nodiscard]] bool is_text() const override { return true; }
  [[nodiscard]] std::string_view terminator() const override { return "\n"; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<LinesCutter>(file);
  }
};

}  // namespace

std::unique_ptr<RecordFormat> MakeLinesFormat(const pb::Format& /*format*/) {
  return std::make_unique<LinesFormat>();
}

}  // namespace eshuf
