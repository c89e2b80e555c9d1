// Pulls a range of cells, orders it, and stores it as segments.
#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/waves.h"
#include "cluster/store/segment.h"
#include "cluster/worker/exchange/order/puller.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/counted.h"

namespace eshuf {
namespace {

using Segments = std::vector<pb::Segment>;

constexpr Duration kAwayMin = 2 * kSlowPoll;

// The work that was shut out is seldom the last of its kind, so the pause doubles each time.
void StayAway(OrderTurns& turns, Instant now) {
  if (now < turns.away_until) return;
  turns.away_for = std::clamp(2 * turns.away_for, kAwayMin, kFaultMemory);
  turns.away_until = now + turns.away_for;
}

Task<Semaphore::Permit> TurnOf(std::optional<Semaphore>& turns, uint32_t at_once) {
  if (!turns) turns.emplace(std::max(2U, at_once));
  return turns->Acquire();
}

// To the driver, it is again a task that waits for its memory.
void BeginAgain(TaskContext& task, std::string_view event) {
  const CellRange places = task.places;
  task.worker.host.Log(event, "job {:016x}: cells {} to {}", task.state.job.id(), places.begin,
                       places.end);
  task.End();
  task.status.Clear();
  task.started.reset();
}

Task<Puller::End> PullAndWrite(TaskContext& task, PullQueue& queue, SegmentDrafts& drafts,
                               Semaphore::Permit& write_turn) {
  const pb::ExchangeJob& job = task.state.job;
  OrderTurns& turns = task.state.order_turns;
  Semaphore::Permit pull_turn;
  if (!job.has_waves()) pull_turn = co_await TurnOf(turns.pulling, job.pulling_tasks());
  Host& host = task.worker.host;
  if (host.Now() < turns.away_until) co_await host.Sleep(turns.away_until - host.Now());
  const uint64_t bytes =
      OrderTaskBytes(job, task.places.size(), task.worker.memory, turns.bytes_taken);
  const Counted taken(turns.bytes_taken, bytes);
  const MemoryPool::Grant grant = co_await task.Begin(pb::TaskId::ORDER, bytes, OrderBytesMin());
  Intake intake(task, drafts, grant.bytes());
  const Puller::End end = co_await Puller(task, queue, intake).Run();
  co_await intake.Close();
  if (end == Puller::End::kLetsGo) co_await intake.Empty();
  if (end != Puller::End::kDone) {
    if (job.has_waves() && task.worker.work.shuts_out_any()) StayAway(turns, host.Now());
    co_return end;
  }
  pull_turn.reset();
  write_turn = co_await TurnOf(turns.writing, host.cores() * 3 / 4);
  co_await intake.Finish();
  co_return end;
}

// None if it must start afresh.
Task<Segments> MakeSegments(TaskContext& task) {
  SegmentDrafts drafts(task);
  Semaphore::Permit write_turn;
  PullQueue queue(task.state.job, task.state.sources, task.worker.host.Random());
  Puller::End end = co_await PullAndWrite(task, queue, drafts, write_turn);
  while (end == Puller::End::kLetsGo) {
    BeginAgain(task, "range_lets_go");
    end = co_await PullAndWrite(task, queue, drafts, write_turn);
  }
  if (end == Puller::End::kStartsOver) co_return {};
  task.commits = true;
  // The next task has the memory while this one waits for the disk.
  co_return co_await drafts.Commit();
}

// All or none.
Task<Segments> FindMade(TaskContext& task) {
  const pb::ExchangeJob& job = task.state.job;
  const CellRange places = task.places;
  const std::vector<CellRange> ranges = SegmentsOf(job, places);
  BlobStore& store = task.worker.blobs;
  Segments segments;
  const Result<> found = co_await Try(task.worker.host.Offload([&] {
    for (const CellRange range : ranges) {
      pb::Segment& segment =
          segments.emplace_back(DescribeSegment(store, OwnerId(job.owner()), job.cells(), range));
      segment.mutable_blob()->set_name(NameAsRecorded(job, segment));
    }
    for (const pb::Segment& segment : segments) store.Confirm(segment.blob());
  }));
  if (task.places != places) co_return co_await FindMade(task);
  if (!found.ok()) segments.clear();
  task.commits = found.ok();
  co_return segments;
}

}  // namespace

Task<> RunOrderTask(TaskContext& task) {
  const CellRange range = task.places;
  if (range.begin >= range.end || range.end > task.state.job.cells()) {
    throw Error(ErrorKind::kInvalid, "the job has no cells {} to {}", range.begin, range.end);
  }
  Segments made = co_await FindMade(task);
  if (made.empty()) made = co_await MakeSegments(task);
  while (made.empty()) {
    BeginAgain(task, "range_begun_afresh");
    task.extra = true;
    made = co_await MakeSegments(task);
  }
  task.status.mutable_segments()->Assign(made.begin(), made.end());
}

}  // namespace eshuf
