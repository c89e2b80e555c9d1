#include "cluster/worker/exchange/order/wave_task.h"

#include <deque>
#include <memory>
#include <optional>

#include "cluster/protocol/task_memory.h"
#include "cluster/store/segment_weaver.h"
#include "cluster/worker/exchange/order/puller.h"

namespace eshuf {
namespace {

// What a task has on disk before its segments are committed.
struct Drafts {
  std::unique_ptr<File> notes;
  std::deque<SegmentWeaver> segments;
};

Task<> StorePart(TaskContext& task, CellRange range, const PulledPart& part, Drafts& drafts) {
  Host& host = task.worker.host;
  std::optional<SortedRange> sorted;
  co_await host.Offload(
      [&] { sorted.emplace(task.state.plan, range, part.pieces(), part.scratch()); });
  CHECK(sorted.has_value());
  SortedRange& records = *sorted;
  for (SegmentWeaver& segment : drafts.segments) {
    co_await host.Offload([&] { segment.AddPart(records); });
  }
  if (!part.pieces().spilled.empty()) co_await host.Offload([&] { part.CheckSpilled(); });
}

// The first parts of a worker's tasks differ in size. Otherwise all would store their parts at
// once, and the link and the disk would take turns in standing idle.
Task<bool> PullAndStore(TaskContext& task, std::span<const CellRange> ranges, Drafts& drafts) {
  WorkerContext& worker = task.worker;
  const pb::ExchangeJob& job = task.state.job;
  const CellRange range{.begin = ranges.front().begin, .end = ranges.back().end};
  const uint32_t tasks_each = job.waves().tasks_each();
  const uint32_t place = task.state.order_turns.wave_tasks_begun++ % tasks_each;
  const uint64_t bytes =
      std::min(WaveTaskBytes(job, range.size()), LargeTaskBytesMax(worker.memory));
  Puller puller(task, range);
  const MemoryPool::Grant grant = co_await task.Begin(pb::TaskId::ORDER, bytes);
  co_await worker.host.Offload([&] {
    drafts.notes = worker.disk.CreateScratch();
    for (const CellRange each : ranges) {
      drafts.segments.emplace_back(worker.blobs, job, task.state.plan, each, *drafts.notes);
    }
  });
  const uint64_t share = ShareStart(job.bytes(), range.size(), job.cells());
  for (uint64_t wanted = ShareStart(bytes, place + 1, tasks_each); !puller.complete();) {
    PulledPart part(worker, grant.bytes());
    if (!co_await puller.Fill(part, wanted)) co_return false;
    co_await StorePart(task, range, part, drafts);
    // The last parts shrink, since the link has nothing to do while they are written. They begin
    // to do so early, since a disk that is little faster than the link catches up only slowly.
    const uint64_t left = ShareStart(share, puller.slots_left(), job.slots());
    wanted = std::clamp(left / 4, bytes / 8, bytes);
  }
  co_return true;
}

}  // namespace

Task<std::vector<pb::Segment>> WeaveSegments(TaskContext& task, std::span<const CellRange> ranges) {
  Drafts drafts;
  std::vector<pb::Segment> segments;
  if (!co_await PullAndStore(task, ranges, drafts)) co_return segments;
  for (SegmentWeaver& weaver : drafts.segments) {
    const MemoryPool::Grant grant =
        co_await task.memory.Take(task.state.job.team(), weaver.CommitBytes());
    co_await task.worker.host.Offload([&] { segments.push_back(weaver.Commit(grant.bytes())); });
  }
  co_return segments;
}

}  // namespace eshuf
