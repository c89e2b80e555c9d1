#include "records/input/decoder.h"

#include <isa-l/igzip_lib.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>

#include "records/format/record_format.h"
#include "records/format/tar.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

class GzipDecoder final : public Decoder {
 public:
  explicit GzipDecoder(bool seeks_holes) : seeks_holes_(seeks_holes) {}

  void Decode(std::string_view& in, std::span<char>& out) override {
    if (!in_member_) {
      if (const size_t zeros = std::min(in.find_first_not_of('\0'), in.size()); zeros > 0) {
        zeros_ += zeros;
        return Take(in, zeros);
      }
      EndZeros(/*at_end=*/in.empty());
      if (in.empty()) return;
      if (in.front() != '\x1f')
        throw Error(ErrorKind::kInvalid, "other data follows the gzip data");
      isal_inflate_init(&state_);
      state_.crc_flag = ISAL_GZIP;
      in_member_ = true;
      ++members_;
    }
    const size_t room = std::min<size_t>(out.size(), kGiB);
    state_.next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(in.data()));
    state_.avail_in = in.size();
    state_.next_out = reinterpret_cast<uint8_t*>(out.data());
    state_.avail_out = room;
    const int result = isal_inflate(&state_);
    // After an error, ISA-L's count of the input left may have wrapped around.
    Take(in, in.size() - std::min<size_t>(state_.avail_in, in.size()));
    out = out.subspan(room - state_.avail_out);
    if (result < 0) {
      throw Error(ErrorKind::kInvalid, "the gzip data is damaged{}",
                  result == ISAL_INCORRECT_CHECKSUM ? ": its checksum is wrong" : "");
    }
    in_member_ = state_.block_state != ISAL_BLOCK_FINISH;
  }

  [[nodiscard]] bool between_frames() const override { return !in_member_; }

 private:
  static constexpr uint64_t kEmptyMemberBytes = 20;
  // Tapes and tar pad a file with zeros, to a multiple of up to 20 blocks.
  static constexpr uint64_t kPaddingBytesMax = 20 * kTarBlockBytes;

  void Take(std::string_view& in, size_t count) {
    in.remove_prefix(count);
    offset_ += count;
  }

  // A crash or a stopped download can leave zeros in the place of later members.
  void EndZeros(bool at_end) {
    const bool fills_block = offset_ % kTarBlockBytes == 0;
    const bool is_padding = zeros_ < kPaddingBytesMax && (fills_block || (at_end && members_ == 1));
    if (seeks_holes_ && zeros_ > kEmptyMemberBytes && !is_padding) {
      throw Error(ErrorKind::kInvalid, "{} bytes earlier: {}", zeros_, kHole);
    }
    zeros_ = 0;
  }

  bool seeks_holes_;
  uint64_t members_ = 0;
  uint64_t offset_ = 0;
  uint64_t zeros_ = 0;  // Just before it.
  inflate_state state_{};
  bool in_member_ = false;
};

// What decoding a frame takes (RFC 8878, 3.1.1.1). 0 for one that is skipped, or that will fail.
uint64_t WindowBytesOf(std::string_view frame) {
  const uint64_t content = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content == ZSTD_CONTENTSIZE_ERROR || LoadAs<uint32_t>(frame.data()) != ZSTD_MAGICNUMBER) {
    return 0;
  }
  const bool single_segment = (frame[4] & 0x20) != 0;
  if (single_segment) return content;
  const auto descriptor = static_cast<uint8_t>(frame[5]);
  return std::min(content, uint64_t{8U + (descriptor & 7U)} << (7 + (descriptor >> 3)));
}

class ZstdDecoder final : public Decoder {
 public:
  explicit ZstdDecoder(const ReadLimits& limits)
      : limits_(limits), context_(NewContext(limits.decoder_room)) {
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  void Decode(std::string_view& in, std::span<char>& out) override {
    if (!in_frame_) {
      if (in.empty()) return;
      CheckWindowFits(in);
    }
    ZSTD_inBuffer input{.src = in.data(), .size = in.size(), .pos = 0};
    ZSTD_outBuffer output{.dst = out.data(), .size = out.size(), .pos = 0};
    const size_t result = ZSTD_decompressStream(context_.get(), &output, &input);
    in.remove_prefix(input.pos);
    out = out.subspan(output.pos);
    if (ZSTD_isError(result) != 0) {
      throw Error(ErrorKind::kInvalid, "the zstd data cannot be decoded: {}",
                  ZSTD_getErrorName(result));
    }
    in_frame_ = result != 0;
  }

  [[nodiscard]] bool between_frames() const override { return !in_frame_; }

 private:
  using Context = std::unique_ptr<ZSTD_DCtx, void (*)(ZSTD_DCtx*)>;

  static Context NewContext(std::span<char> room) {
    if (room.empty()) return {ZSTD_createDCtx(), [](ZSTD_DCtx* made) { ZSTD_freeDCtx(made); }};
    ZSTD_DCtx* const within = ZSTD_initStaticDCtx(room.data(), room.size());
    CHECK(within != nullptr);
    return {within, [](ZSTD_DCtx* /*within*/) {}};
  }

  void CheckWindowFits(std::string_view frame) const {
    const uint64_t needed = WindowBytesOf(frame);
    if (needed <= limits_.decoder_bytes_max) return;
    const uint64_t factor = DivideUp(needed, std::max<size_t>(limits_.decoder_bytes_max, 1));
    throw WindowTooLarge(
        Error(ErrorKind::kInvalid,
              "its zstd window needs {} ({} MiB) of memory, and there is {} for it. Raise "
              "--memory{}, or pipe it in through `zstd -dc --long=31`",
              FormatSize(needed), DivideUp(needed, kMiB), FormatSize(limits_.decoder_bytes_max),
              limits_.memory_bytes == 0
                  ? fmt::format(" {}-fold", factor)
                  : fmt::format(" to {}MB", DivideUp(factor * limits_.memory_bytes, 1'000'000))),
        needed);
  }

  ReadLimits limits_;
  Context context_;
  bool in_frame_ = false;
};

}  // namespace

std::unique_ptr<Decoder> MakeGzipDecoder(bool seeks_holes) {
  return std::make_unique<GzipDecoder>(seeks_holes);
}

std::unique_ptr<Decoder> MakeZstdDecoder(const ReadLimits& limits) {
  return std::make_unique<ZstdDecoder>(limits);
}

}  // namespace eshuf
