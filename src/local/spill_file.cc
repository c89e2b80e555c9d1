#include "local/spill_file.h"

#include <zstd.h>

#include <algorithm>
#include <string>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A read decodes up to one of these more than it needs, and pieces of runs may be as small.
constexpr size_t kFrameBytes = 64 * kKiB;
constexpr int kLevel = 1;

// The bytes themselves unless they shrink by an eighth. It lasts until the thread's next call.
std::string_view Compressed(std::string_view bytes) {
  static thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  static thread_local std::string frame(kFrameBytes, '\0');
  CHECK(kContext != nullptr);
  const size_t size = ZSTD_compressCCtx(kContext.get(), frame.data(), bytes.size() / 8 * 7,
                                        bytes.data(), bytes.size(), kLevel);
  return ZSTD_isError(size) != 0 ? bytes : View(frame).substr(0, size);
}

}  // namespace

SpillFile::SpillFile(std::unique_ptr<File> file, std::atomic<int64_t>& index_room)
    : file_(std::move(file)), index_room_(&index_room) {
  // What follows a piece of a run is wanted much later, and a small cache has dropped it by then.
  file_->ExpectScatteredReads();
}

void SpillFile::Write(uint64_t offset, std::string_view bytes, bool compress) {
  compress = compress && (index_.empty() || offset >= index_.back().end());
  while (!bytes.empty()) {
    compress = compress && *index_room_ > 0;
    const std::string_view part = bytes.substr(0, compress ? kFrameBytes : UINT32_MAX);
    Store(offset, part.size(), compress ? Compressed(part) : part);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void SpillFile::Store(uint64_t offset, uint32_t size, std::string_view stored) {
  file_->Write(stored_bytes_, stored);
  const Stretch added{.offset = offset,
                      .stored_offset = std::exchange(stored_bytes_, stored_bytes_ + stored.size()),
                      .size = size,
                      .stored_size = static_cast<uint32_t>(stored.size())};
  if (!index_.empty()) {
    Stretch& last = index_.back();
    if (!last.compressed() && !added.compressed() && last.end() == added.offset &&
        last.stored_offset + last.size == added.stored_offset && size <= UINT32_MAX - last.size) {
      last.stored_size = last.size += size;
      return;
    }
  }
  *index_room_ -= sizeof(Stretch);
  index_.insert(std::ranges::upper_bound(index_, offset, {}, &Stretch::offset), added);
}

void SpillFile::Read(uint64_t offset, std::span<char> into) const {
  const uint64_t end = offset + into.size();
  for (auto stretch = std::ranges::upper_bound(index_, offset, {}, &Stretch::end);
       stretch != index_.end() && stretch->offset < end; ++stretch) {
    const uint64_t begin = std::max(offset, stretch->offset);
    const std::span<char> part =
        into.subspan(begin - offset, std::min(end, stretch->end()) - begin);
    const uint64_t skip = begin - stretch->offset;
    if (stretch->compressed()) {
      Decompress(*stretch, skip, part);
    } else {
      file_->Read(stretch->stored_offset + skip, part);
    }
  }
}

void SpillFile::Decompress(const Stretch& stretch, uint64_t skip, std::span<char> into) const {
  static thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  static thread_local std::string buffer(2 * kFrameBytes, '\0');
  CHECK(kContext != nullptr);
  const std::span<char> frame = std::span(buffer).first(stretch.stored_size);
  const std::span<char> whole =
      into.size() == stretch.size ? into : std::span(buffer).last(stretch.size);
  file_->Read(stretch.stored_offset, frame);
  if (ZSTD_decompressDCtx(kContext.get(), whole.data(), whole.size(), frame.data(), frame.size()) !=
      whole.size()) {
    throw Error(ErrorKind::kCorrupt, "a scratch file was damaged; suspect the memory or the disk");
  }
  if (whole.data() != into.data())
    std::ranges::copy(whole.subspan(skip, into.size()), into.begin());
}

}  // namespace eshuf
