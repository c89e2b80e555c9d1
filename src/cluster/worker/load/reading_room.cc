#include "cluster/worker/load/reading_room.h"

#include <algorithm>

#include "cluster/protocol/load_blocks.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/rows_helper.h"
#include "records/format/parquet_header.h"

namespace eshuf {
namespace {

ReadLimits Ample(const pb::Format& format, WorkerMemory smallest, const WorkerContext& worker) {
  ReadLimits limits = BlockLimits(smallest, DecoderBytesMax(worker.memory));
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

Task<> ReadWithin(WorkerContext& worker, const pb::Format& format, ReadLimits limits,
                  const std::function<Task<>(UnitOpener)>& read) {
  const bool is_helped = IsParquet(format);
  const size_t elsewhere = is_helped ? RowsHelperBytes(limits)
                                     : limits.decoder_bytes_max - FrugalWindowBytes(worker.memory);
  const size_t bytes = limits.BufferBytes() + elsewhere;
  // Large jobs leave the top of the pool free, and may be waiting for what is read here.
  const MemoryPool::Grant room =
      co_await (bytes <= worker.work.capacity() / 8 ? worker.work.TakeFromTop(bytes)
                                                    : worker.work.Take(bytes));
  const std::span<char> buffer = room.bytes().first(limits.BufferBytes());
  std::unique_ptr<UnitReader> reader;
  const UnitOpener open = [&](const pb::InputUnit& unit) -> UnitReader& {
    if (reader) return *reader;
    ReturnPages(room.bytes().subspan(buffer.size()));
    reader = (is_helped ? StartRowsHelper : UnitReader::Open)(format, unit, limits, buffer);
    return *reader;
  };
  const Result<> done = co_await Try(read(open));
  if (reader) co_await worker.host.Offload([&] { reader.reset(); });
  done.ThrowIfFailed();
}

}  // namespace

Task<> WithRoomToRead(WorkerContext& worker, const pb::Format& format, WorkerMemory smallest,
                      std::function<Task<>(UnitOpener)> read, size_t batch_bytes_max) {
  if (IsParquet(format) && worker.memory.total_bytes < kParquetWorkerBytesMin) {
    throw Error(ErrorKind::kNotFound, "workers read Parquet only with a --memory of {} or more",
                FormatSize(kParquetWorkerBytesMin));
  }
  ReadLimits ample = Ample(format, smallest, worker);
  ReadLimits frugal = Frugal(format, ample, worker.memory);
  frugal.batch_bytes = ample.batch_bytes = std::min(ample.batch_bytes, batch_bytes_max);
  const Result<> done = co_await Try(ReadWithin(worker, format, frugal, read));
  if (!done.Is(ErrorKind::kInvalid) && !done.Is(ErrorKind::kNotFound))
    co_return done.ThrowIfFailed();
  co_await ReadWithin(worker, format, ample, read);
}

}  // namespace eshuf
