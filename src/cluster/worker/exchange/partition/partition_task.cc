// Reads some blocks, from this worker's disk if it can, and makes their run.
#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <utility>

#include "cluster/protocol/task_memory.h"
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

// A block that was cut for larger workers is taken in stretches. `witness` may be null.
Task<> AddStoredBlock(TaskContext& task, const pb::BlockSource& source, BlockWitness* witness,
                      RunMaker& maker) {
  WorkerContext& worker = task.worker;
  const std::function<void(BlobReader&)> only_open = [](BlobReader& /*blob*/) {};
  bool witness_reads = witness != nullptr && witness->ExpectsFew();
  if (witness_reads) witness_reads = co_await WithOwnCopy(worker, source, only_open);
  if (witness_reads) maker.Begin(source, nullptr);
  const pb::Digest& totals = source.block().digest();
  StoredBlock stored(worker, source, task.state.failed_holders);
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
    co_await MoveBytes(worker.host, sizes.size(), [&] { next = LongestThatFits(sizes, maker); });
    if (next.records == 0) {
      throw Error(ErrorKind::kInvalid,
                  "record {} has {}, which is more than a worker of {} can shuffle; raise --memory",
                  source.first_number() + done.records, FormatSize(sizes.front()),
                  FormatSize(worker.memory.total_bytes));
    }
    const std::span<char> bytes = maker.Hold<char>(next.bytes);
    const NumberedBlock records{.first_number = source.first_number() + done.records,
                                .bytes = View(bytes),
                                .sizes = sizes.first(next.records)};
    const std::function<void(BlobReader&)> testify = [&](BlobReader& blob) {
      witness->ReadAppearing(maker.InSource(records), blob, done.bytes, bytes);
    };
    if (witness_reads && !co_await WithOwnCopy(worker, source, testify)) {
      throw Error(ErrorKind::kNotFound, "this worker's copy of a block was lost as it was read");
    }
    if (maker.ReadsOnce()) {
      maker.AddUnread(records, stored, done.bytes, bytes);
    } else {
      const std::span<const uint8_t> wanted = co_await maker.Add(records);
      co_await stored.ReadRecords(done.bytes, records.sizes, wanted, bytes);
    }
    done = {.records = done.records + next.records, .bytes = done.bytes + next.bytes};
  }
}

std::vector<CellRange> PlacesWanted(const pb::ExchangeJob& job, const pb::RunTask& request) {
  std::vector<CellRange> places;
  for (const pb::CellRange& range : request.wanted().empty() ? job.wanted() : request.wanted()) {
    places.push_back(CellsOf(range));
  }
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
    const pb::Digest& block = source.block().digest();
    uint64_t more = PartitionBytesFor(block.records(), block.bytes());
    if (source.has_mixed())
      more += PartitionBytesForRepeat(block.records(), source.mixed().repeat());
    bytes += more;
    bytes_min = std::max(bytes_min, fixed + more);
  }
  std::unique_ptr<Counted> being_made;
  if (request.unsent_bytes_max() > 0) {
    const pb::ExchangeJob& job = task.state.job;
    const uint64_t likely = ShareStart(ShareStart(job.bytes(), slots.size(), job.slots()),
                                       plan.CellsWanted(), job.cells());
    being_made = co_await task.state.runs.AwaitPace(likely + 1, request.unsent_bytes_max());
  }
  const MemoryPool::Grant grant = co_await task.Begin(
      pb::TaskId::PARTITION, std::min(bytes, LargeTaskBytesMax(worker.memory)), bytes_min);
  RunMaker maker(task, request, plan, grant.bytes());
  std::deque<BlockWitness> witnesses;
  for (const pb::BlockSource& source : request.blocks()) {
    BlockWitness* const witness = source.mixed().witnessed()
                                      ? &witnesses.emplace_back(task.state.job.mix(), source)
                                      : nullptr;
    maker.Begin(source, witness);
    co_await (source.block().has_in_place() ? AddInPlaceBlock(worker.host, source, maker)
                                            : AddStoredBlock(task, source, witness, maker));
    maker.EndBlock();
  }
  KeptRun parts = co_await maker.Finish();
  pb::TaskStatus report;
  for (const BlockWitness& witness : witnesses) *report.add_appearances() = witness.Finish();
  task.state.runs.Add(slots, {.parts = std::move(parts),
                              .places = PlacesWanted(task.state.job, request),
                              .appearances = report.SerializeAsString(),
                              .is_paced = being_made != nullptr});
}

bool IsMade(const JobState& state, const pb::RunTask& request) {
  return std::ranges::all_of(PlacesWanted(state.job, request), [&](CellRange places) {
    return state.runs.StateOf(SlotsOf(request.id()), places) == pb::PullReply::READY;
  });
}

}  // namespace

Task<> RunPartitionTask(TaskContext& task, const pb::RunTask& request) {
  const SlotRange slots = SlotsOf(request.id());
  if (!IsMade(task.state, request)) co_await MakeRun(task, request);
  CHECK(task.status.MergeFromString(task.state.runs.AppearancesOf(slots)));
}

}  // namespace eshuf
