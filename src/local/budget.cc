#include "local/budget.h"

#include <algorithm>
#include <cmath>

#include "records/files/storage.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "shuffle/memory_limits.h"
#include "shuffle/ordering.h"

namespace eshuf {
namespace {

constexpr uint64_t kArrowBytes = 48'000'000;           // Its libraries, once they are loaded.
constexpr uint64_t kThreadOverheadBytes = 256 * kKiB;  // Its stack and small allocations.
constexpr uint64_t kThreadBytesMin = 8 * kMiB;
constexpr uint64_t kThreadBytesAmple = 128 * kMiB;
constexpr uint64_t kThreadBytesMax = kGiB;  // With the largest record, a run stays under 4 GiB.
constexpr unsigned kThreadsMax = 256;
constexpr uint64_t kBatchBytes = 256 * kKiB;
constexpr uint64_t kThreadBytesPerCell = 128;
constexpr uint64_t kShortRecordBytes = 24;

// These are measured, with some slack.
constexpr uint64_t kBytesPerShard = 400;
constexpr uint64_t kCopiesOfRow = 10;  // In a writer of Parquet: pages, dictionaries, statistics.
constexpr uint64_t kRowBytesFree = kMiB;  // A writer's usual memory is enough for these.

constexpr uint64_t kArrowMemoryMin = 220'000'000;

// Sizes of the pieces in which a range is gathered from the runs.
constexpr uint64_t kResidentPieceBytes = 4 * kKiB;
constexpr uint64_t kSpilledPieceBytesMin = 32 * kKiB;
constexpr uint64_t kSpilledPieceBytes = 64 * kKiB;

// Runs and ranges of this size cut `bytes` into pieces of `piece_bytes`.
uint64_t StepFor(uint64_t bytes, uint64_t piece_bytes) {
  const double step = std::sqrt(static_cast<double>(bytes) * static_cast<double>(piece_bytes));
  return std::max(kMiB, static_cast<uint64_t>(step));
}

Layout Share(uint64_t bytes, uint64_t threads_max, uint64_t thread_bytes_min, uint64_t extra) {
  extra += kThreadOverheadBytes;
  const uint64_t threads = std::clamp<uint64_t>(bytes / (thread_bytes_min + extra), 1, threads_max);
  return {.threads = static_cast<unsigned>(threads),
          .thread_bytes = std::min((bytes / threads) - extra, kThreadBytesMax) / 64 * 64};
}

uint64_t AllFileListsBytes(const Budget::Request& request) {
  return (request.with_keys ? 2 : 1) * FileListBytes(request.files, request.path_bytes);
}

// What is kept of the files and shards. The last footer stays while the next is read.
uint64_t ListBytes(const Budget::Request& request) {
  const uint64_t footers = std::min<uint64_t>(request.files, 2);
  return AllFileListsBytes(request) + (request.shards * kBytesPerShard) +
         (footers * request.footer_bytes) + request.exclusion_bytes;
}

// While the manifests of earlier outputs are read, before any work has its memory.
uint64_t BytesWithManifests(const Budget::Request& request) {
  return kProgramBytes + (request.with_arrow ? kArrowBytes : 0) +
         FileListBytes(request.files, request.path_bytes) + request.manifest_bytes;
}

// A record may gain a few bytes as it is read, such as a last LF.
uint64_t RecordBytesMaxIn(const Budget::PlainInput& plain, uint64_t memory_bytes) {
  return std::min(RecordBytesMax(memory_bytes), plain.file_bytes_max + kBatchBytes);
}

ReadLimits LargeLimits(const Budget::Request& request) {
  RequireEnoughMemory(request);
  ReadLimits limits{.batch_bytes = kBatchBytes,
                    .record_bytes_max = RecordBytesMax(request.memory_bytes),
                    .memory_bytes = request.memory_bytes};
  if (request.plain) {
    limits.record_bytes_max = RecordBytesMaxIn(*request.plain, request.memory_bytes);
  } else {
    limits.decoder_bytes_max = request.memory_bytes / 4;
  }
  return limits;
}

// The program, and its lists of files, units, runs and samples' keys.
uint64_t OverheadBytes(const Budget::Request& request) {
  const uint64_t lists = ListBytes(request) + (request.plain ? request.plain->bytes / 8192 : 0);
  return kProgramBytes + (request.with_arrow ? kArrowBytes : 0) + (request.memory_bytes / 32) +
         std::max(ListBytes(request), std::min(lists, request.memory_bytes / 16));
}

// How much of `spare_bytes` the threads should have, at the expense of the stash.
uint64_t WorkBytesWanted(uint64_t spare_bytes, unsigned threads, uint64_t input_bytes) {
  if (input_bytes > 2 * spare_bytes) return spare_bytes;  // Too little would stay to matter.
  const uint64_t left_over = spare_bytes - std::min(spare_bytes, input_bytes + (input_bytes / 16));
  return std::max(threads * StepFor(input_bytes, kSpilledPieceBytes),
                  std::min(left_over, threads * kThreadBytesAmple));
}

}  // namespace

// Nearly half of any memory is for buffers that grow with it. The least has a 16th for lists.
void RequireEnoughMemory(const Budget::Request& request) {
  const uint64_t fixed = kProgramBytes + kArrowBytes + request.compressor_bytes + kThreadBytesMin;
  const uint64_t least = request.with_arrow
                             ? std::max(kArrowMemoryMin, RoundUp(fixed * 19 / 10, 10'000'000))
                             : kWorkerMemoryMin;
  uint64_t room = least / 16;
  if (request.plain) {
    // They need no decoder, which leaves their list as much again. Small ones have small records.
    const uint64_t first = std::min(FileListBytes(request.files, request.path_bytes), least / 16);
    const uint64_t unused = RecordBytesMax(least) - RecordBytesMaxIn(*request.plain, least);
    room += std::min(AllFileListsBytes(request), first + unused);
  }
  const uint64_t more = std::max(2 * (std::max(ListBytes(request), room) - room),
                                 std::max(BytesWithManifests(request), least) - least);
  if (request.memory_bytes >= least + more) return;
  throw Error(ErrorKind::kInvalid, "--memory must be at least {}, not {}{}",
              FormatSize(RoundUp(least + more, 1'000'000)), FormatSize(request.memory_bytes),
              more == 0 ? "" : ", for so many files, shards, row groups or exclusions");
}

// More than any run is allowed, since some files may yet be left out.
uint64_t ListingBytesMax(uint64_t memory_bytes) {
  return (std::max(memory_bytes, kWorkerMemoryMin) - kProgramBytes) / 2;
}

void RequireRoomForManifests(const Budget::Request& request) {
  if (BytesWithManifests(request) > request.memory_bytes) RequireEnoughMemory(request);
}

size_t FootersAtOnce(const Budget::Request& request) {
  const uint64_t taken = kProgramBytes + kArrowBytes + ListBytes(request);
  if (taken > request.memory_bytes) RequireEnoughMemory(request);
  return 1 + ((request.memory_bytes - taken) / 2 / (request.footer_bytes + 1));
}

uint64_t OrderFootprint(uint64_t records, uint64_t record_bytes) {
  return record_bytes + (records * sizeof(uint64_t)) + OrderScratchBytes(records);
}

Budget::Budget(const Request& request)
    : threads_(std::min(request.threads, kThreadsMax)),
      compressor_bytes_(request.compressor_bytes),
      with_arrow_(request.with_arrow),
      other_footer_bytes_(request.files > 1 ? request.footer_bytes : 0),
      large_limits_(LargeLimits(request)) {
  const uint64_t spare = request.memory_bytes - OverheadBytes(request) -
                         large_limits_.BufferBytes() - large_limits_.decoder_bytes_max;
  const uint64_t wanted = request.plain ? WorkBytesWanted(spare, threads_, request.plain->bytes)
                                        : std::min(spare / 2, threads_ * kThreadBytesMax / 4);
  const uint64_t needed = threads_ * (kThreadBytesMin + kThreadOverheadBytes + compressor_bytes_);
  work_bytes_ = std::min(spare, std::max(wanted, needed));
  stash_bytes_ = spare - work_bytes_;
  if (request.plain) {
    // Even untouched memory counts where the kernel does not overcommit.
    stash_bytes_ = std::min(stash_bytes_, (8 * request.plain->bytes) + kThreadBytesMin);
  }
}

Layout Budget::ForLoading() const {
  const uint64_t others =
      std::min<uint64_t>(threads_ - 1, work_bytes_ / 2 / (other_footer_bytes_ + 1));
  return Share(work_bytes_ - (others * other_footer_bytes_), 1 + others, kThreadBytesMin, 0);
}

ReadLimits Budget::LoadingLimits() const {
  const uint64_t thread_bytes = ForLoading().thread_bytes;
  ReadLimits limits = large_limits_;
  limits.record_bytes_max = std::min(limits.record_bytes_max, thread_bytes / 8);
  limits.decoder_bytes_max =
      std::min(limits.decoder_bytes_max, thread_bytes - limits.BufferBytes());
  return limits;
}

Layout Budget::ForExchange(uint64_t records, uint64_t record_bytes, uint64_t usual_bytes,
                           uint64_t largest_bytes) const {
  // Loading has ended, so no decoder is left.
  const uint64_t work_bytes = work_bytes_ + large_limits_.decoder_bytes_max;
  const uint64_t row_bytes =
      with_arrow_ ? std::max(largest_bytes, kRowBytesFree) - kRowBytesFree : 0;
  const uint64_t writer_bytes = compressor_bytes_ + (kCopiesOfRow * row_bytes);
  if (row_bytes > 0 && writer_bytes + kThreadBytesMin > work_bytes) {
    throw Error(ErrorKind::kInvalid, "writing Parquet rows of {} needs a --memory of about {}",
                FormatSize(largest_bytes),
                FormatSize(RoundUp(2 * (writer_bytes + kArrowBytes), 50'000'000)));
  }
  const uint64_t footprint = OrderFootprint(records, record_bytes);
  Layout layout =
      Share(work_bytes, std::min<uint64_t>(threads_, DivideUp(footprint, 4 * kMiB)),
            std::max(kThreadBytesMin, StepFor(record_bytes, kSpilledPieceBytesMin)), writer_bytes);
  layout.writer_bytes = writer_bytes;
  layout.resident_step_bytes = StepFor(record_bytes, kResidentPieceBytes);
  layout.spilled_step_bytes = layout.thread_bytes;

  const uint64_t cells = std::max(DivideUp(footprint, layout.thread_bytes / 2),
                                  DivideUp(record_bytes, layout.resident_step_bytes));
  if (cells > layout.thread_bytes / kThreadBytesPerCell) {
    throw Error(ErrorKind::kInvalid, "{} of records need more memory than this; raise --memory",
                FormatSize(record_bytes));
  }
  layout.resident_range_bytes =
      layout.resident_step_bytes / (usual_bytes < kShortRecordBytes ? 4 : 1);
  layout.cells = std::clamp(DivideUp(record_bytes, layout.resident_range_bytes), cells,
                            layout.thread_bytes / kThreadBytesPerCell);
  return layout;
}

}  // namespace eshuf
