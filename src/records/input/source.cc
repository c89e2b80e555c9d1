#include "records/input/source.h"

#include "records/format/file_names.h"
#include "records/format/refusal.h"
#include "records/input/decoder.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b\x08";
constexpr size_t kStoredStepBytes = 128 * kKiB;

bool BeginsAsZstd(std::string_view head) {
  const bool skippable = head.size() >= 4 && LoadAs<uint32_t>(head.data()) >> 4 == 0x184d2a5;
  return skippable || head.starts_with(kZstdMagic);
}

// Gzip's magic is so short that a row of tokens, or a TFRecord's length, can begin with it.
bool DecodesAsGzip(FileReader& reader) {
  std::string head(Decoder::kLookaheadBytes, '\0');
  head.resize(reader.Read(0, head));
  std::string decoded(64 * kKiB, '\0');
  std::string_view in = head;
  std::span<char> out = decoded;
  try {
    MakeGzipDecoder()->Decode(in, out);
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::unique_ptr<Decoder> MakeDecoder(Compression compression, const ReadLimits& limits,
                                     bool seeks_holes) {
  if (compression == Compression::kGzip) return MakeGzipDecoder(seeks_holes);
  return compression == Compression::kZstd ? MakeZstdDecoder(limits) : nullptr;
}

}  // namespace

Compression DetectCompression(const pb::InputFile& file, FileReader& reader) {
  const bool named = !LowerCase(GivenPath(file)).ends_with(DecodedName(GivenPath(file)));
  if (file.shard() && !named) return Compression::kNone;
  std::string head(kZstdMagic.size(), '\0');
  head.resize(reader.Read(0, head));
  if (BeginsAsZstd(head)) return Compression::kZstd;
  if (head.starts_with(kGzipMagic) && (named || DecodesAsGzip(reader))) return Compression::kGzip;
  if (named && (kGzipMagic.starts_with(head) || kZstdMagic.starts_with(head))) {
    throw Refusal(file.path(), head.size(), "the compressed data is cut short");
  }
  return Compression::kNone;
}

Source::Source(const pb::InputFile& file, const ReadLimits& limits)
    : Source(file, limits, Compression::kNone, 0) {
  decoder_ = MakeDecoder(DetectCompression(file, *reader_), limits, !file.accepted());
}

Source::Source(const pb::InputFile& file, const ReadLimits& limits, Compression compression,
               uint64_t offset)
    : path_(file.path()),
      reader_(StorageFor(path_).Open(file)),
      decoder_(MakeDecoder(compression, limits, /*seeks_holes=*/false)),
      offset_(offset) {}

Source::~Source() = default;

size_t Source::ReadStored(std::span<char> bytes) {
  ReadMonitor::Tell();
  const size_t count = reader_->Read(offset_, bytes);
  offset_ += count;
  stored_ended_ = count < bytes.size();
  return count;
}

size_t Source::Read(std::span<char> bytes) {
  if (!decoder_) return ReadStored(bytes);
  std::span<char> out = bytes;
  while (!out.empty()) {
    if (const size_t left = stored_.size() - stored_used_;
        left < Decoder::kLookaheadBytes && !stored_ended_) {
      stored_.erase(0, std::exchange(stored_used_, 0));
      stored_.resize(kStoredStepBytes);
      stored_.resize(left + ReadStored(std::span(stored_).subspan(left)));
    }
    std::string_view in = std::string_view(stored_).substr(stored_used_);
    const size_t work_before = in.size() + out.size();
    try {
      decoder_->Decode(in, out);
    } catch (const WindowTooLarge& error) {
      throw WindowTooLarge(Refusal(path_, offset_ - in.size(), "{}", error.what()),
                           error.window_bytes());
    } catch (const Error& error) {
      throw Refusal(path_, offset_ - in.size(), "{}", error.what());
    }
    stored_used_ = stored_.size() - in.size();
    if (in.size() + out.size() < work_before) continue;
    if (!decoder_->between_frames()) {
      throw Refusal(path_, offset_ - in.size(), "the compressed data is cut short");
    }
    if (in.empty()) break;
  }
  return bytes.size() - out.size();
}

std::string FirstBytesOf(const pb::InputFile& file, size_t count) {
  Source source(file, {.decoder_bytes_max = SIZE_MAX});
  source.ExpectEnd(count);
  std::string bytes(count, '\0');
  bytes.resize(source.Read(bytes));
  return bytes;
}

}  // namespace eshuf
