#include "cluster/worker/read/export_room.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/protocol/load_blocks.h"
#include "records/format/parquet_header.h"

namespace eshuf {
namespace {

// With what any helper has, this is enough for a few hundred columns and rows of some megabytes.
constexpr uint64_t kUsualEncoderBytes = 32 * kMiB;

}  // namespace

Task<> ExportRooms::With(const pb::ExportShard& request, Work work) {
  const pb::OutputPlan& plan = request.target().plan();
  if (request.only_read() || !IsParquet(plan.format())) {
    const size_t heap_bytes = plan.zstd() ? ShardWriter::kCompressorBytes : 0;
    const MemoryPool::Grant memory = co_await worker_->work.Take(LanesBytes() + heap_bytes);
    ReturnPages(memory.bytes().last(heap_bytes));
    const ExportRoom room{.lanes = memory.bytes().first(LanesBytes())};
    co_return co_await work(room);
  }
  if (worker_->memory.total_bytes < kParquetWorkerBytesMin) {
    throw Error(ErrorKind::kInvalid,
                "workers write Parquet only with a --memory of {} or more; `eshuf export` writes "
                "it without them",
                FormatSize(kParquetWorkerBytesMin));
  }
  bool helper_failed = false;
  const Result<> first =
      co_await Try(WithHelper(HelperLimits(kUsualEncoderBytes), work, helper_failed));
  if (!helper_failed) co_return first.ThrowIfFailed();
  worker_->host.Log("export_helper_failed", "{}", first.error().what());
  co_await WithHelper(HelperLimits(2 * worker_->memory.RecordBytesMax()), work, helper_failed);
}

size_t ExportRooms::LanesBytes() const {
  return kExportLanes * std::clamp(worker_->work.capacity() / 128, kFrameBytes, 4 * kMiB);
}

// The lanes lie where the helper would put a batch.
ReadLimits ExportRooms::HelperLimits(uint64_t encoder_bytes) const {
  return FitHelperTo(
      worker_->work.capacity(),
      {.batch_bytes = LanesBytes(), .record_bytes_max = 0, .decoder_bytes_max = encoder_bytes});
}

Task<> ExportRooms::WithHelper(ReadLimits limits, const Work& work, bool& helper_failed) {
  std::unique_ptr<RowsHelpers::Lease> lease = co_await helpers_.Take(limits);
  const ExportRoom room{.lanes = lease->helper.batch_room(),
                        .open_parquet = std::bind_front(&RowsHelper::OpenWriter, &lease->helper)};
  const Result<> done = co_await Try(work(room));
  helper_failed = lease->helper.writer_failed();
  co_await helpers_.GiveBack(std::move(lease));
  done.ThrowIfFailed();
}

}  // namespace eshuf
