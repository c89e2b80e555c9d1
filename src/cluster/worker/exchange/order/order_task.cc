// Pulls a range of cells, orders it, and stores it as a segment.
#include <algorithm>
#include <functional>
#include <optional>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/store/segment.h"
#include "cluster/store/segment_writer.h"
#include "cluster/worker/exchange/order/puller.h"
#include "cluster/worker/exchange/task_context.h"

namespace eshuf {
namespace {

// Makes no `writer` if it must start afresh.
Task<> PullAndWrite(TaskContext& task, CellRange range, std::optional<BlobWriter>& writer,
                    pb::Segment& segment, Semaphore::Permit& write_turn) {
  WorkerContext& worker = task.worker;
  const pb::ExchangeJob& job = task.state.job;
  const ExchangePlan& plan = task.state.plan;
  Semaphore::Permit pull_turn;
  std::optional<Semaphore>& pulling = task.state.order_turns.pulling;
  if (!pulling) pulling.emplace(std::max(2U, job.pulling_tasks()));
  if (task.state.sources.whole()) pull_turn = co_await pulling->Acquire();
  const uint64_t bytes_max = LargeTaskBytesMax(worker.memory);
  const uint32_t passes = OrderPasses(plan, range.size(), bytes_max);
  const MemoryPool::Grant grant = co_await task.Begin(
      pb::TaskId::ORDER, std::min(OrderBytesWanted(job, range.size()), bytes_max));
  PulledPart part(worker, grant.bytes(),
                  OrderScratchBytes(RecordsInRangeMax(plan, range.size(), passes)));
  if (!co_await Puller(task, range, part).Run()) co_return;
  pull_turn.reset();
  std::optional<Semaphore>& writing = task.state.order_turns.writing;
  if (!writing) writing.emplace(std::max(2U, worker.host.cores() * 3 / 4));
  write_turn = co_await writing->Acquire();
  // A range that spilled takes many steps, between which a task that was given up can stop.
  std::optional<SortedRange> sorted;
  std::optional<SegmentWriter> out;
  Slice slice{.count = passes};
  const auto step = [&] {
    if (!out) {
      out.emplace(
          writer.emplace(worker.blobs, OwnerId(job.owner()), SegmentName(job.cells(), range)), job,
          range);
    }
    if (!sorted) sorted.emplace(plan, range, part.pieces(), part.scratch(), slice);
    const auto whole = sorted->GatherNext(std::bind_front(&SegmentWriter::Add, &*out));
    if (!whole) return;
    if (++slice.index < passes) {
      out->PutAside(*whole, worker.disk);
      sorted.reset();
      return;
    }
    segment = out->Finish(*whole);
    part.CheckSpilled();
  };
  while (!segment.has_blob()) co_await worker.host.Offload(step);
}

// A segment that is made again must have the bytes that it had. If its dataset has been recoded it
// may also have just the same records, and is then given a name that follows from its bytes.
std::string NameAsRecorded(const pb::ExchangeJob& job, CellRange range, const pb::Segment& made) {
  const pb::Blob& blob = made.blob();
  const auto wanted =
      std::ranges::lower_bound(job.wanted(), range.begin, {}, &pb::CellRange::begin);
  const auto index = static_cast<int>(wanted - job.wanted().begin());
  if (wanted == job.wanted().end() || job.wanted_marks(index) == MarkOf(blob)) return blob.name();
  if (index < job.wanted_record_marks_size() &&
      job.wanted_record_marks(index) == MarkOfRecords(made)) {
    return fmt::format("{}-{:016x}{:08x}", blob.name(), made.digest().sum(), blob.crc());
  }
  throw Error(ErrorKind::kInvalid, "{} came out differently when it was made again", blob.name());
}

// None if it must start afresh.
Task<std::optional<pb::Segment>> MakeSegment(TaskContext& task, CellRange range) {
  std::optional<BlobWriter> writer;
  pb::Segment segment;
  Semaphore::Permit write_turn;
  co_await PullAndWrite(task, range, writer, segment, write_turn);
  if (!writer) co_return std::nullopt;
  segment.mutable_blob()->set_name(NameAsRecorded(task.state.job, range, segment));
  // The next task has the memory while this one waits for the disk.
  BlobWriter& blob = *writer;
  blob.Rename(segment.blob().name());
  co_await task.worker.host.Offload([&] {
    blob.Commit();
    blob.Evict();
  });
  co_return segment;
}

Task<std::optional<pb::Segment>> FindMade(TaskContext& task, CellRange range) {
  const pb::ExchangeJob& job = task.state.job;
  BlobStore& store = task.worker.blobs;
  pb::Segment segment;
  const Result<> found = co_await Try(task.worker.host.Offload([&] {
    segment = DescribeSegment(store, OwnerId(job.owner()), job.cells(), range);
    segment.mutable_blob()->set_name(NameAsRecorded(job, range, segment));
    store.Confirm(segment.blob());
  }));
  if (!found.ok()) co_return std::nullopt;
  co_return segment;
}

}  // namespace

Task<> RunOrderTask(TaskContext& task, CellRange range) {
  std::optional<pb::Segment> made = co_await FindMade(task, range);
  if (!made) made = co_await MakeSegment(task, range);
  while (!made) {
    task.End();
    task.status.Clear();
    task.started.reset();
    task.extra = true;
    made = co_await MakeSegment(task, range);
  }
  *task.status.mutable_segment() = std::move(*made);
}

}  // namespace eshuf
