// `lines`: a record is the bytes up to and including an LF. Given as --format, it takes any bytes.

#include <algorithm>

#include "records/format/file_names.h"
#include "records/format/record_format.h"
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
        tsv_(DecodedName(GivenPath(file)).ends_with(".tsv")),
        named_as_text_(tsv_ || DecodedName(GivenPath(file)).ends_with(".txt")) {}

  void CheckGuess(std::string_view /*header*/, std::string_view below) const override {
    if (LooksBinary(below)) {
      if (!named_as_text_) Refuse(0, "{}{}", kBinaryData, kOrAsLines);
    } else if (const auto cause = ForeignLineEnds(below, ToleratedEnds(below))) {
      Refuse(0, "{}{}", *cause, kOrAsLines);
    }
    if (!tsv_) return;
    // A first record may well end with empty fields.
    const bool one_field = below.find('\t') > below.find('\n');
    if (TableSample(below, "\t", Quotes::kDoubled).BeginsWithTitle(one_field)) {
      Refuse(0, "its first row looks like a title or a comment. Remove it{}", kOrAsLines);
    }
    if (TableSample(below, "\t", Quotes::kNone).BeginsWithHeader()) {
      Refuse(0,
             "its first row looks like a header. To keep it at the top of every shard, use "
             "--format tsv. If it is a record, use --format lines");
    }
    QuotedBreaks breaks;
    for (size_t at = 0, end = 0; (end = below.find('\n', at)) != std::string::npos; at = end + 1) {
      breaks.Add(below.substr(at, end - at), at);
    }
    if (const std::optional<uint64_t> offset = breaks.first()) RefuseTornRow(*offset);
  }

  void Cut(Window& window) override {
    std::string_view text = window.pending();
    if (tsv_ && guessed()) {
      const UntornLines lines = FindTornLine(text, window.at_end());
      if (lines.torn) RefuseTornRow(window.offset() + lines.bytes);
      const UntornLines unescaped = FindEscapedBreak(text, window.at_end());
      if (unescaped.torn)
        Refuse(window.offset() + unescaped.bytes, "{}{}", kEscapedBreak, kOrAsLines);
      text = text.substr(0, std::min(lines.bytes, unescaped.bytes));
    }
    ByteFinder finder;
    ForEachChunk(window, text, [&](size_t at, uint64_t chunk_offset) {
      TakeLines(window, {finder.Find<'\n'>(text.substr(at)), chunk_offset});
    });
  }

 private:
  [[noreturn]] void RefuseTornRow(uint64_t offset) const {
    Refuse(offset,
           "a quoted field seems to hold a line break. To keep such rows whole, use --format "
           "tsv:quoted, or without a header --format tsv:quoted,noheader. If quotes are "
           "plain text here, use --format lines");
  }

  [[nodiscard]] size_t ToleratedEnds(std::string_view sample) const {
    if (!sample.ends_with('\n')) return 0;
    sample.remove_suffix(1);
    return sample_got_lf() && EndsWithForeignLineEnd(sample) ? 0 : kStrayEnds;
  }

  bool tsv_;
  bool named_as_text_;
};

class LinesFormat final : public RecordFormat {
 public:
  [[nodiscard]] bool is_text() const override { return true; }
  [[nodiscard]] bool splits_at_newlines() const override { return true; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<LinesCutter>(file);
  }
};

}  // namespace

std::unique_ptr<RecordFormat> MakeLinesFormat(const pb::Format& /*format*/) {
  return std::make_unique<LinesFormat>();
}

}  // namespace eshuf
