#include "records/format/tokens.h"

#include <algorithm>
#include <cstring>

#include "records/format/format_names.h"
#include "records/format/llmc.h"
#include "records/format/magic.h"
#include "records/format/megatron_index.h"
#include "records/format/npy_header.h"
#include "records/format/record_format.h"
#include "records/format/text/text_checks.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// No vocabulary is larger, so ids above it are two tokens of 16 bits.
constexpr uint32_t kIdsLikely = 1 << 20;
constexpr size_t kSampleIdsMin = 64;
constexpr size_t kPiecesMax = 2048;  // Nearly in a row. See IsPieceOfWiderTokens.

template <typename Id>
size_t EndOfId(std::string_view tokens, Id id) {
  using Block = Id __attribute__((ext_vector_type(64 / sizeof(Id))));
  size_t at = 0;
  for (; at + sizeof(Block) <= tokens.size(); at += sizeof(Block)) {
    Block block;
    std::memcpy(&block, &tokens[at], sizeof block);
    if (__builtin_reduce_or(block == id) != 0) break;
  }
  for (; at + sizeof id <= tokens.size(); at += sizeof id) {
    if (LoadAs<Id>(&tokens[at]) == id) return at + sizeof id;
  }
  return 0;
}

struct Tokens {
  uint64_t bytes = 0;  // Of one.
  uint32_t eos = 0;
  bool drop_remainder = false;

  [[nodiscard]] std::string Name() const { return fmt::format("tokens:uint{}:{}", 8 * bytes, eos); }
  [[nodiscard]] std::string_view EosBytes() const {
    return BytesOf(std::span(&eos, 1)).substr(0, bytes);
  }
};

// Whether the sample looks like tokens of the other type.
bool SeemsOtherType(std::string_view sample, uint64_t token_bytes) {
  const size_t ids = sample.size() / sizeof(uint32_t);
  size_t unlikely = 0;
  bool lopsided = false;  // Some lower half is larger than any likely upper half.
  for (size_t i = 0; i < ids; ++i) {
    const auto id = LoadAs<uint32_t>(&sample[i * sizeof(uint32_t)]);
    unlikely += id >= kIdsLikely ? 1 : 0;
    lopsided = lopsided || static_cast<uint16_t>(id) >= kIdsLikely >> 16;
  }
  return ids >= kSampleIdsMin &&
         (token_bytes == sizeof(uint16_t) ? unlikely == 0 && lopsided : 8 * unlikely > ids);
}

// NumPy and PyTorch make integers of 64 bits unless they are told otherwise.
bool SeemsInt64(std::string_view sample) {
  const size_t ids = sample.size() / sizeof(uint64_t);
  uint64_t bits = 0;
  for (size_t i = 0; i < ids; ++i) bits |= LoadAs<uint64_t>(&sample[i * sizeof(uint64_t)]);
  return ids >= kSampleIdsMin && bits > 0 && bits < kIdsLikely;
}

// With the EOS 0, wider tokens are cut after each one whose upper half is 0. So a piece has only
// ids above 65,535 before its last.
bool IsPieceOfWiderTokens(std::string_view record, uint64_t token_bytes) {
  if (record.size() <= 2 * token_bytes) return true;
  if (token_bytes != sizeof(uint16_t) || record.size() % sizeof(uint32_t) != 0) return false;
  uint32_t bits = 0;
  for (size_t at = 0; at < record.size() && bits < kIdsLikely; at += sizeof bits) {
    bits |= LoadAs<uint32_t>(&record[at]);
  }
  return bits<kIdsLikely&& static_cast<uint16_t>(bits)> UINT8_MAX;
}

class TokensCutter final : public Cutter {
 public:
  TokensCutter(const pb::InputFile& file, Tokens tokens)
      : Cutter(file),
        tokens_(tokens),
        shard_(file.shard()),
        hint_(fmt::format(". Check TYPE and EOS in --format {}", tokens.Name())) {}

  std::optional<Preamble> ReadPreamble(std::string_view head, bool at_end) override {
    if (head.starts_with(kNpyMagic)) {
      if (!ReadNpyHeader(head, at_end)) return std::nullopt;
    } else if (const auto foreign = ForeignMagicInBinary(head)) {
      Refuse(0, "{}", *foreign);
    } else if (llmc_ = LlmcHeader::Parse(head); llmc_) {
      if (head.size() < LlmcHeader::kBytes) {
        if (at_end) Refuse(head.size(), "the file is cut short within its llm.c header");
        return std::nullopt;
      }
      if (llmc_->usual_token_bytes > tokens_.bytes) RefuseType("llm.c", llmc_->usual_token_bytes);
      header_bytes_ = LlmcHeader::kBytes;
    } else {
      CheckSample(head.substr(0, kSampleBytes));
    }
    mutable_skipped().headers += header_bytes_ > 0 ? 1 : 0;
    from_start_ = true;
    return Preamble{.bytes = header_bytes_};
  }

  void Cut(Window& window) override {
    while (window.wants_record()) {
      const size_t end = EndOfToken(window.pending(), tokens_.EosBytes());
      if (end == 0) break;
      if (tokens_.eos == 0 && seeks_damage()) {
        CountPiece(window.pending().substr(0, end), window.offset());
      }
      window.TakeRecord(end);
    }
    const bool unended = window.at_end() && window.wants_record() && !window.pending().empty();
    if (!unended) return;
    if (reads_input()) return EndFile(window);
    lacks_eos_ = !shard_ && window.pending().size() % tokens_.bytes == 0;  // As it was once taken.
  }

  [[nodiscard]] std::string_view MissingEnd() const override {
    return lacks_eos_ ? tokens_.EosBytes() : "";
  }

  void CheckWholeFile(const std::function<std::string_view()>& next_bytes) const override {
    if (lacks_eos_) RequireEosFirst(LlmcHeader::Parse(next_bytes()));
  }

  void CheckLength(uint64_t file_bytes) const override {
    if (file_bytes == given_end()) file_bytes -= tokens_.bytes;
    const uint64_t bytes = file_bytes - header_bytes_;
    if (llmc_ && llmc_->tokens > 0 && llmc_->TokenBytes(bytes) != tokens_.bytes) {
      RefuseType("llm.c", llmc_->TokenBytes(bytes));
    }
    if (const uint64_t torn = bytes % tokens_.bytes; torn != 0) {
      Refuse(file_bytes - torn, "the file is cut short: it ends within a token{}", hint_);
    }
    const std::optional<uint64_t> announced = llmc_ ? llmc_->tokens : npy_tokens_;
    if (announced && *announced != bytes / tokens_.bytes) {
      Refuse(0, "its header announces {} tokens, but {} follow it", *announced,
             bytes / tokens_.bytes);
    }
  }

  [[nodiscard]] std::string_view Hint() const override { return hint_; }

 private:
  [[noreturn]] void RefuseType(std::string_view header, uint64_t token_bytes) const {
    Refuse(0, "its {} header announces tokens of {} bytes. Use --format {}", header, token_bytes,
           Tokens{.bytes = token_bytes, .eos = tokens_.eos}.Name());
  }

  void CountPiece(std::string_view record, uint64_t offset) {
    pieces_ = IsPieceOfWiderTokens(record, tokens_.bytes) ? pieces_ + 1
                                                          : pieces_ - std::min<size_t>(pieces_, 16);
    if (pieces_ < kPiecesMax) return;
    Refuse(offset, "{} is not its format. Its tokens look like {} here", tokens_.Name(),
           tokens_.bytes == 2 ? "uint32" : "int64");
  }

  bool ReadNpyHeader(std::string_view head, bool at_end) {
    std::optional<NpyHeader> header;
    try {
      header = NpyHeader::Read(head, at_end);
    } catch (const Error& error) {
      Refuse(0, "{}", error.what());
    }
    if (!header) return false;
    if (header->shape.size() != 1) {
      Refuse(0,
             "its array has {} axes, and a stream of tokens has one. To shuffle its rows, use "
             "--format npy",
             header->shape.size());
    }
    const std::string& type = header->type;
    if (type != "<u2" && type != "<i2" && type != "<u4" && type != "<i4") {
      Refuse(0, "its array has the type {}. Save it after `.astype('<u{}')`", type, tokens_.bytes);
    }
    if (header->item_bytes != tokens_.bytes) RefuseType("NumPy", header->item_bytes);
    if (header->bytes % tokens_.bytes != 0) Refuse(0, "its NumPy header has an odd length");
    npy_tokens_ = header->shape.front();
    header_bytes_ = header->bytes;
    return true;
  }

  // A file of the other type mostly fails for its end. That cannot be relied on if the remainder is
  // dropped, or if EOS is 0, which is also the upper half of a wider token.
  void CheckSample(std::string_view sample) {
    if (SeemsInt64(sample)) {
      Refuse(0, "its tokens look like int64. Write them after `.astype('<u{}')`", tokens_.bytes);
    }
    if (!SeemsOtherType(sample, tokens_.bytes)) return;
    const Tokens other{.bytes = tokens_.bytes == 2 ? 4U : 2U, .eos = tokens_.eos};
    const std::string doubt = fmt::format("Its tokens look like uint{}", 8 * other.bytes);
    const bool has_wider_eos = other.bytes == 4 && EndOfToken(sample, other.EosBytes()) > 0;
    if (tokens_.drop_remainder || has_wider_eos) {
      Refuse(0, "{} is not its format. {}", tokens_.Name(), doubt);
    }
    hint_ = ". " + doubt;
    doubts_type_ = true;
  }

  // With the wrong type or EOS, dropping the remainder would hide that documents are torn.
  [[nodiscard]] std::string WayOn() const {
    if (doubts_type_) return "";
    return fmt::format(
        ". Only if both are right and the files end within documents, leave those "
        "tokens out with --format {}{}",
        tokens_.Name(), kDropRemainder);
  }

  // Only then is the last document whole without an EOS.
  void RequireEosFirst(const std::optional<LlmcHeader>& header) const {
    if (header && header->first_id == tokens_.eos) return;
    Refuse(rest_.offset,
           "the last document has no end: {} tokens follow the last EOS, and the last of them is "
           "{}{}{}",
           rest_.tokens, rest_.last_id, hint_, WayOn());
  }

  void EndFile(Window& window) {
    const std::string_view rest = window.pending();
    CheckLength(window.offset() + rest.size());
    uint32_t last = 0;
    std::memcpy(&last, &rest[rest.size() - tokens_.bytes], tokens_.bytes);
    if (from_start_ && window.offset() == header_bytes_) {
      Refuse(window.offset(), "none of its {} tokens is the EOS {}, and the last is {}{}",
             rest.size() / tokens_.bytes, tokens_.eos, last, hint_);
    }
    if (!tokens_.drop_remainder) {
      lacks_eos_ = true;
      rest_ = {.offset = window.offset(), .tokens = rest.size() / tokens_.bytes, .last_id = last};
      if (from_start_) RequireEosFirst(llmc_);
      return;
    }
    mutable_skipped().remainder_bytes += rest.size();
    window.Drop(rest.size());
  }

  Tokens tokens_;
  bool shard_;
  std::string hint_;
  bool doubts_type_ = false;
  bool from_start_ = false;
  size_t pieces_ = 0;
  uint64_t header_bytes_ = 0;
  std::optional<LlmcHeader> llmc_;
  std::optional<uint64_t> npy_tokens_;
  bool lacks_eos_ = false;
  struct {
    uint64_t offset = 0;
    uint64_t tokens = 0;
    uint32_t last_id = 0;
  } rest_;  // What follows the last EOS.
};

class TokensFormat final : public RecordFormat {
 public:
  explicit TokensFormat(Tokens tokens) : tokens_(tokens) {}

  [[nodiscard]] std::string_view terminator() const override { return tokens_.EosBytes(); }
  [[nodiscard]] uint64_t token_bytes() const override { return tokens_.bytes; }
  [[nodiscard]] size_t hole_bytes() const override { return 4 * kKiB; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    Tokens tokens = tokens_;
    tokens.drop_remainder &= !file.keeps_remainder();
    return std::make_unique<TokensCutter>(file, tokens);
  }

 private:
  Tokens tokens_;
};

}  // namespace

uint64_t TokenBytesOf(const pb::Format& format) {
  const bool has_tokens = format.name().starts_with("tokens") || IsMegatron(format.name());
  return has_tokens ? MakeRecordFormat(format)->token_bytes() : 0;
}

size_t EndOfToken(std::string_view tokens, std::string_view token) {
  if (token.size() == 1) return tokens.find(token.front()) + 1;
  return token.size() == 2 ? EndOfId(tokens, LoadAs<uint16_t>(token.data()))
                           : EndOfId(tokens, LoadAs<uint32_t>(token.data()));
}

std::unique_ptr<RecordFormat> MakeTokensFormat(const pb::Format& format) {
  const std::string& name = format.name();
  const Tokens tokens{
      .bytes = name.starts_with("tokens:uint16:") ? 2U : 4U,
      .eos = ParseWholeNumber<uint32_t>(name.substr(name.rfind(':') + 1)).value_or(0),
      .drop_remainder = format.drop_remainder()};
  if (tokens.Name() != name) {
    throw Error(ErrorKind::kInvalid,
                "the format `{}` needs the type, uint16 or uint32, and the id that ends a "
                "document: tokens:uint16:50256",
                name);
  }
  if (tokens.bytes == 2 && tokens.eos > UINT16_MAX) {
    throw Error(ErrorKind::kInvalid, "the EOS {} does not fit in a uint16. Use tokens:uint32:{}",
                tokens.eos, tokens.eos);
  }
  return std::make_unique<TokensFormat>(tokens);
}

}  // namespace eshuf
