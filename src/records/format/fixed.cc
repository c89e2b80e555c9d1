// `fixed:BYTES`: a record is so many bytes.

#include "records/format/format_names.h"
#include "records/format/llmc.h"
#include "records/format/magic.h"
#include "records/format/row_cutter.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Whoever counted a row in tokens must not be led to drop the remainder, which would hide that
// rows end within tokens.
std::string HintFor(uint64_t row_bytes) {
  std::string hint = ". BYTES in --format fixed:BYTES is the size of a row in bytes, not in tokens";
  if (row_bytes % 2 != 0) return hint;
  return fmt::format(
      "{}. To leave out what follows the last whole row of a stream of tokens{}, use --format "
      "fixed:{}{}",
      hint, row_bytes % 4 == 0 ? "" : " of 16 bits", row_bytes, kDropRemainder);
}

class FixedCutter final : public RowCutter {
 public:
  FixedCutter(const pb::InputFile& file, uint64_t row_bytes, bool drop_remainder)
      : RowCutter(file, row_bytes), drop_remainder_(drop_remainder), hint_(HintFor(row_bytes)) {}

  std::optional<Preamble> ReadPreamble(std::string_view head, bool at_end) override {
    if (const auto foreign = ForeignMagicInBinary(head)) Refuse(0, "{}", *foreign);
    header_ = LlmcHeader::Parse(head);
    if (!header_) return Preamble{};
    if (head.size() < LlmcHeader::kBytes) {
      if (at_end) Refuse(head.size(), "the file is cut short within its llm.c header");
      return std::nullopt;
    }
    ++mutable_skipped().headers;
    return Preamble{.bytes = LlmcHeader::kBytes};
  }

  void Cut(Window& window) override {
    RowCutter::Cut(window);
    const size_t rest = window.pending().size();
    if (!drop_remainder_ || !window.at_end() || !window.wants_record() || rest >= row_bytes())
      return;
    mutable_skipped().remainder_bytes += rest;
    window.Drop(rest);
  }

  void CheckLength(uint64_t file_bytes) const override {
    const uint64_t bytes = file_bytes - (header_ ? LlmcHeader::kBytes : 0);
    if (header_) CheckTokens(*header_, bytes);
    const uint64_t rest = bytes % row_bytes();
    if (rest == 0 || drop_remainder_) return;
    Refuse(file_bytes - rest, "the file is cut short: it ends {} bytes into a record{}", rest,
           hint_);
  }

  [[nodiscard]] std::string_view Hint() const override {
    return drop_remainder_ ? std::string_view() : hint_;
  }

 private:
  void CheckTokens(const LlmcHeader& header, uint64_t bytes) const {
    const uint64_t token_bytes = header.TokenBytes(bytes);
    if (bytes != header.tokens * token_bytes) {
      Refuse(0, "its llm.c header announces {} tokens of {} bytes, but {} bytes follow it",
             header.tokens, token_bytes, bytes);
    }
    if (row_bytes() % token_bytes != 0) {
      Refuse(0, "its llm.c header announces tokens of {} bytes, which rows of {} bytes would tear",
             token_bytes, row_bytes());
    }
  }

  bool drop_remainder_;
  std::string hint_;
  std::optional<LlmcHeader> header_;
};

class FixedFormat final : public RecordFormat {
 public:
  FixedFormat(uint64_t row_bytes, bool drop_remainder)
      : row_bytes_(row_bytes), drop_remainder_(drop_remainder) {}

  [[nodiscard]] uint64_t row_bytes() const override { return row_bytes_; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<FixedCutter>(file, row_bytes_, drop_remainder_);
  }

 private:
  uint64_t row_bytes_;
  bool drop_remainder_;
};

}  // namespace

std::unique_ptr<RecordFormat> MakeFixedFormat(const pb::Format& format) {
  const size_t colon = format.name().find(':');
  const std::string size = colon == std::string::npos ? "" : format.name().substr(colon + 1);
  const bool number = size.find_first_of("0123456789") == 0;
  const uint64_t row_bytes = number ? ParseSize(size) : 0;
  if (row_bytes == 0 || row_bytes >= 4 * kGiB) {
    throw Error(ErrorKind::kInvalid,
                "the format `{}` needs the bytes in a row, from 1 to under 4 GiB: fixed:4096",
                format.name());
  }
  return std::make_unique<FixedFormat>(row_bytes, format.drop_remainder());
}

}  // namespace eshuf
