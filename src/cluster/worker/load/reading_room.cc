#include "cluster/worker/load/reading_room.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "cluster/protocol/load_blocks.h"
#include "cluster/worker/load/rows_helper.h"
#include "records/format/parquet_header.h"

namespace eshuf {
namespace {

ReadLimits Ample(const pb::Format& format, WorkerMemory smallest, const WorkerContext& worker) {
  ReadLimits limits = BlockLimits(smallest, WindowBytesMax(smallest));
  if (!IsParquet(format)) return limits;
  limits.record_bytes_max /= 4;  // Both processes hold it.
  limits.decoder_bytes_max = std::min(worker.memory.total_bytes / 8, kGiB);
  while (limits.decoder_bytes_max > kMiB &&
         limits.BufferBytes() + RowsHelperBytes(limits) > worker.work.capacity()) {
    limits.decoder_bytes_max -= kMiB;
  }
  return limits;
}

ReadLimits Frugal(const pb::Format& format, ReadLimits limits, WorkerMemory own) {
  limits.record_bytes_max = std::min(limits.record_bytes_max, limits.batch_bytes);
  limits.decoder_bytes_max =
      IsParquet(format) ? limits.decoder_bytes_max / 6 : FrugalWindowBytes(own);
  return limits;
}

using Read = std::function<Task<>(UnitOpener)>;

Task<> ReadWith(Host& host, const Read& read,
                std::function<std::unique_ptr<UnitReader>(const pb::InputUnit&)> make) {
  std::unique_ptr<UnitReader> reader;
  const UnitOpener open = [&](const pb::InputUnit& unit) -> UnitReader& {
    if (!reader) reader = make(unit);
    return *reader;
  };
  const Result<> done = co_await Try(read(open));
  if (reader) co_await host.Offload([&] { reader.reset(); });
  done.ThrowIfFailed();
}

Task<> ReadHere(WorkerContext& worker, const pb::Format& format, ReadLimits limits,
                const Read& read) {
  const bool has_long_window = limits.decoder_bytes_max > FrugalWindowBytes(worker.memory);
  const size_t decoder_bytes =
      has_long_window ? RoundUp(limits.decoder_bytes_max + kDecoderSpareBytes, 64) : 0;
  const MemoryPool::Grant room =
      co_await TakeRoomToRead(worker.work, decoder_bytes + limits.BufferBytes());
  limits.decoder_room = room.bytes().first(decoder_bytes);
  const auto make = [&](const pb::InputUnit& unit) {
    return UnitReader::Open(format, unit, limits, room.bytes().subspan(decoder_bytes));
  };
  co_await ReadWith(worker.host, read, make);
}

Task<> ReadByHelper(Host& host, RowsHelpers& helpers, const pb::Format& format, ReadLimits limits,
                    const Read& read) {
  std::unique_ptr<RowsHelpers::Lease> lease = co_await helpers.Take(limits);
  const auto make = [&](const pb::InputUnit& unit) { return lease->helper.Open(format, unit); };
  const Result<> done = co_await Try(ReadWith(host, read, make));
  co_await helpers.GiveBack(std::move(lease));
  done.ThrowIfFailed();
}

Task<> NoteWindow(Task<> read, uint64_t& window_bytes) {
  try {
    co_await std::move(read);
  } catch (const WindowTooLarge& error) {
    window_bytes = error.window_bytes();
    throw;
  }
}

}  // namespace

// Large jobs leave the top of the pool free, and may be waiting for what is read here.
Task<MemoryPool::Grant> TakeRoomToRead(MemoryPool& pool, size_t bytes) {
  return bytes <= pool.capacity() / 8 ? pool.TakeFromTop(bytes) : pool.Take(bytes);
}

Task<> WithRoomToRead(WorkerContext& worker, RowsHelpers& helpers, const pb::Format& format,
                      WorkerMemory smallest, std::function<Task<>(UnitOpener)> read,
                      size_t batch_bytes_max) {
  if (IsParquet(format) && smallest.total_bytes < kParquetWorkerBytesMin) {
    throw Error(ErrorKind::kNotFound, "workers read Parquet only with a --memory of {} or more",
                FormatSize(kParquetWorkerBytesMin));
  }
  ReadLimits ample = Ample(format, smallest, worker);
  ReadLimits limits = Frugal(format, ample, worker.memory);
  limits.batch_bytes = ample.batch_bytes = std::min(ample.batch_bytes, batch_bytes_max);
  // A helper with ample memory that dies may have been killed, so one more is tried.
  bool may_replace_helper = IsParquet(format);
  for (bool is_frugal = true;;) {
    uint64_t window_bytes = 0;
    const Read noting = [&](UnitOpener open) {
      return NoteWindow(read(std::move(open)), window_bytes);
    };
    Task<> attempt = IsParquet(format) ? ReadByHelper(worker.host, helpers, format, limits, noting)
                                       : ReadHere(worker, format, limits, noting);
    const Result<> done = co_await Try(std::move(attempt));
    // More memory brings no missing file back, and the job that waits for the answer may hold it.
    const bool refused =
        done.Is(ErrorKind::kInvalid) || (IsParquet(format) && done.Is(ErrorKind::kNotFound));
    if (window_bytes != 0 && limits.decoder_bytes_max < ample.decoder_bytes_max) {
      limits.decoder_bytes_max = std::min(
          std::bit_ceil(std::min(window_bytes, ample.decoder_bytes_max)), ample.decoder_bytes_max);
    } else if (window_bytes == 0 && refused && std::exchange(is_frugal, false)) {
      limits.record_bytes_max = ample.record_bytes_max;
      if (IsParquet(format)) limits = ample;
    } else if (!done.Is(ErrorKind::kNotFound) || !std::exchange(may_replace_helper, false)) {
      co_return done.ThrowIfFailed();
    }
  }
}

}  // namespace eshuf
