// Reads some blocks, from this worker's disk if it can, and makes their run.
#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <numeric>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/waves.h"
#include "cluster/worker/exchange/partition/in_place_block.h"
#include "cluster/worker/exchange/partition/run_maker.h"
#include "cluster/worker/exchange/partition/stored_block.h"
#include "cluster/worker/exchange/task_context.h"

namespace eshuf {
namespace {

// Some consecutive records of a block.
struct Stretch {
  uint64_t records = 0;
  uint64_t bytes = 0;
};

// As many of the first records as the maker has room for. It holds their sizes already.
Stretch LongestThatFits(std::span<const uint32_t> sizes, const RunMaker& maker) {
  const uint64_t fixed = PartitionBytesFor(0, 0) - 16;
  const uint64_t each = PartitionBytesFor(1, 0) - PartitionBytesFor(0, 0) - sizeof(uint32_t);
  const uint64_t room = maker.room();
  Stretch stretch;
  for (const uint32_t size : sizes) {
    if (fixed + ((stretch.records + 1) * each) + stretch.bytes + size > room) break;
    ++stretch.records;
    stretch.bytes += size;
  }
  return stretch;
}

// False if this worker has no good copy of the block.
Task<bool> WithOwnCopy(WorkerContext& worker, const pb::BlockSource& source,
                       std::function<void(BlobReader&)> read) {
  const Result<> done = co_await Try(worker.host.Offload([&] {
    BlobReader blob(worker.blobs, source.block().blob());
    read(blob);
  }));
  co_return done.ok();
}

// Has the auditor read for itself the few records that appear.
Task<> AuditAppearing(WorkerContext& worker, StoredBlock& stored, BlockAuditor& auditor,
                      RunMaker& maker) {
  const pb::BlockSource& source = maker.source();
  const pb::Digest& totals = source.block().digest();
  if (maker.room() < totals.bytes()) co_await maker.Flush();
  for (Stretch done; done.records < totals.records();) {
    std::span<char> buffer = maker.Buffer();
    const std::span<uint32_t> sizes = Carve<uint32_t>(
        buffer, std::min(totals.records() - done.records, buffer.size() / sizeof(uint32_t)));
    co_await stored.ReadSizes(done.records, sizes);
    const NumberedBlock records{.first_number = source.first_number() + done.records,
                                .sizes = sizes};
    uint64_t bytes = 0;
    size_t largest = 0;
    const std::function<void(BlobReader&)> read = [&](BlobReader& blob) {
      bytes = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
      largest = std::ranges::max_element(sizes) - sizes.begin();
      if (sizes[largest] <= maker.room())
        auditor.ReadAppearing(maker.InSource(records), blob, done.bytes, maker.Unused());
    };
    if (!co_await WithOwnCopy(worker, source, read)) {
      throw Error(ErrorKind::kNotFound, "this worker's copy of a block was lost as it was read");
    }
    if (sizes[largest] > maker.room())
      maker.RefuseRecord(records.NumberOf(largest), sizes[largest]);
    done = {.records = done.records + sizes.size(), .bytes = done.bytes + bytes};
  }
}

// A block that was cut for larger workers is taken in stretches.
Task<> AddAllRecords(StoredBlock& stored, RunMaker& maker) {
  const pb::BlockSource& source = maker.source();
  const pb::Digest& totals = source.block().digest();
  for (Stretch done; done.records < totals.records();) {
    const Stretch left{.records = totals.records() - done.records,
                       .bytes = totals.bytes() - std::min(totals.bytes(), done.bytes)};
    if (!maker.Fits(left.records, left.bytes)) co_await maker.Flush();
    const uint64_t likely = std::clamp<uint64_t>(
        ShareStart(left.records,
                   std::min(maker.room(), PartitionBytesFor(left.records, left.bytes)),
                   PartitionBytesFor(left.records, left.bytes)),
        1, left.records);
    const std::span<uint32_t> sizes = maker.Hold<uint32_t>(likely);
    co_await stored.ReadSizes(done.records, sizes);
    Stretch next;
    co_await MoveBytes(maker.host(), sizes.size(), [&] { next = LongestThatFits(sizes, maker); });
    if (next.records == 0) maker.RefuseRecord(source.first_number() + done.records, sizes.front());
    const std::span<char> bytes = maker.Hold<char>(next.bytes);
    const NumberedBlock records{.first_number = source.first_number() + done.records,
                                .bytes = View(bytes),
                                .sizes = sizes.first(next.records)};
    if (maker.ReadsOnce()) {
      maker.AddUnread(records, stored, done.bytes, bytes);
    } else {
      co_await stored.Read(done.bytes, bytes);
      maker.Add(maker.InSource(records));
    }
    done = {.records = done.records + next.records, .bytes = done.bytes + next.bytes};
  }
}

// Below a third, picking needs so much less memory that it pays even if it reads every page.
bool PicksFromStored(const ExchangePlan& plan, const pb::BlockSource& source) {
  return PaysToPick(plan, source, ShareToRead(plan, source) < 1.0 / 3 ? 0 : kPageBytes);
}

// `auditor` may be null.
Task<> AddStoredBlock(TaskContext& task, BlockAuditor* auditor, RunMaker& maker) {
  const pb::BlockSource& source = maker.source();
  StoredBlock stored(task.worker, source, task.state.failed_holders);
  const std::function<void(BlobReader&)> only_open = [](BlobReader& /*blob*/) {};
  if (auditor != nullptr && auditor->ExpectsFew()) {
    if (co_await WithOwnCopy(task.worker, source, only_open)) {
      co_await AuditAppearing(task.worker, stored, *std::exchange(auditor, nullptr), maker);
      maker.Begin(source, nullptr);
    }
  }
  const bool picks = auditor == nullptr && PicksFromStored(maker.plan(), source);
  co_await (picks ? AddPicked(stored, maker) : AddAllRecords(stored, maker));
}

// What the task wants for the block. Of picked records, chance may give it some more than the mean.
uint64_t BytesWanted(const ExchangePlan& plan, const pb::BlockSource& source) {
  const pb::Digest& block = source.block().digest();
  if (!source.block().has_in_place() && !source.mixed().audited() &&
      PicksFromStored(plan, source)) {
    const auto all = static_cast<double>(PickedBytesFor(block.records(), block.bytes()));
    return static_cast<uint64_t>(1.25 * ShareToRead(plan, source) * all) + PickedBytesFor(0, 0);
  }
  return PartitionBytesFor(block.records(), block.bytes()) +
         (source.has_mixed() ? PartitionBytesForRepeat(block.records(), source.mixed().repeat())
                             : 0);
}

std::vector<CellRange> PlacesWanted(const pb::ExchangeJob& job, const pb::RunTask& request) {
  std::vector<CellRange> places = WantedOf(job, request);
  if (places.empty()) places.push_back({.end = job.cells()});
  return places;
}

Task<> MakeRun(TaskContext& task, const pb::RunTask& request) {
  const SlotRange slots = SlotsOf(request.id());
  if (std::cmp_not_equal(request.blocks_size(), slots.size())) {
    throw Error(ErrorKind::kInvalid, "a run needs one block for each of its slots");
  }
  WorkerContext& worker = task.worker;
  const ExchangePlan plan = PlanOf(task.state.job, request);
  const uint64_t fixed = PartitionBytesFixed(plan);
  if (fixed > LargeTaskBytesMax(worker.memory) / 2) {
    throw Error(ErrorKind::kInvalid, "the job is cut too finely for a worker of {}; raise --memory",
                FormatSize(worker.memory.total_bytes));
  }

  uint64_t bytes = fixed;
  uint64_t bytes_min = fixed;
  for (const pb::BlockSource& source : request.blocks()) {
    const uint64_t more = BytesWanted(plan, source);
    bytes += more;
    // Nothing says how long a block's longest record is.
    const uint64_t longest = PickedBytesFor(1, source.block().digest().bytes());
    bytes_min = std::max(bytes_min, fixed + std::max(more, longest));
  }
  bytes = std::max(bytes, bytes_min);
  std::unique_ptr<Counted> being_made;
  if (request.unsent_bytes_max() > 0) {
    const pb::ExchangeJob& job = task.state.job;
    const uint64_t likely = ShareStart(ShareStart(job.bytes(), slots.size(), job.slots()),
                                       plan.CellsWanted(), job.cells());
    being_made = co_await task.state.runs.AwaitPace(likely + 1, request.unsent_bytes_max());
  }
  Semaphore::Permit turn;
  if (being_made && bytes > worker.memory.ScanBytes())
    turn = co_await task.state.work_pool_scan.Acquire();
  const MemoryPool::Grant grant = co_await task.Begin(
      pb::TaskId::PARTITION, std::min(bytes, LargeTaskBytesMax(worker.memory)), bytes_min);
  RunMaker maker(task, request, plan, grant.bytes());
  std::deque<BlockAuditor> auditors;
  for (const pb::BlockSource& source : request.blocks()) {
    BlockAuditor* const auditor =
        source.mixed().audited() ? &auditors.emplace_back(task.state.job.mix(), source) : nullptr;
    maker.Begin(source, auditor);
    co_await (source.block().has_in_place() ? AddInPlaceBlock(maker)
                                            : AddStoredBlock(task, auditor, maker));
    maker.EndBlock();
  }
  KeptRun parts = co_await maker.Finish();
  pb::TaskStatus report;
  for (const BlockAuditor& auditor : auditors) *report.add_appearances() = auditor.Finish();
  task.state.runs.Add(slots, {.parts = std::move(parts),
                              .places = PlacesWanted(task.state.job, request),
                              .appearances = report.SerializeAsString(),
                              .is_acknowledged = task.state.job.has_waves(),
                              .is_paced = being_made != nullptr});
}

bool IsMade(const JobState& state, const pb::RunTask& request) {
  const SlotRange slots = SlotsOf(request.id());
  const auto is_ready = [&](CellRange places) {
    return state.runs.StateOf(slots, places) == pb::PullReply::READY;
  };
  const auto is_audited = [](const pb::BlockSource& source) { return source.mixed().audited(); };
  return std::ranges::all_of(PlacesWanted(state.job, request), is_ready) &&
         (std::ranges::none_of(request.blocks(), is_audited) ||
          !state.runs.AppearancesOf(slots).empty());
}

}  // namespace

Task<> RunPartitionTask(TaskContext& task, const pb::RunTask& request) {
  const SlotRange slots = SlotsOf(request.id());
  if (!IsMade(task.state, request)) co_await MakeRun(task, request);
  CHECK(task.status.MergeFromString(task.state.runs.AppearancesOf(slots)));
}

}  // namespace eshuf
