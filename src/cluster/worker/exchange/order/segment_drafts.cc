#include "cluster/worker/exchange/order/segment_drafts.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/waves.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/store/segment.h"
#include "cluster/store/segment_writer.h"

namespace eshuf {
namespace {

constexpr size_t kSyncsAtOnce = kSpareThreads / 2;

// Fewer bytes are not worth waiting for the disk.
constexpr uint64_t kDirectBytesMin = 2 * kMiB;

}  // namespace

std::string NameAsRecorded(const pb::ExchangeJob& job, const pb::Segment& made) {
  const pb::Blob& blob = made.blob();
  const auto wanted =
      std::ranges::lower_bound(job.wanted(), made.begin(), {}, &pb::CellRange::begin);
  const auto index = static_cast<int>(wanted - job.wanted().begin());
  if (wanted == job.wanted().end() || job.wanted_marks(index) == MarkOf(blob)) return blob.name();
  if (index < job.wanted_record_marks_size() &&
      job.wanted_record_marks(index) == MarkOfRecords(made)) {
    return fmt::format("{}-{:016x}{:08x}", blob.name(), made.digest().sum(), blob.crc());
  }
  throw Error(ErrorKind::kInvalid, "{} came out differently when it was made again", blob.name());
}

SegmentDrafts::SegmentDrafts(const TaskContext& task)
    : worker_(&task.worker),
      state_(&task.state),
      task_(&task),
      range_(task.places),
      cells_(SegmentsOf(task.state.job, range_)) {
  for (const CellRange range : cells_) drafts_.push_back({.range = range});
}

Task<> SegmentDrafts::DropGivenUp() {
  if (std::exchange(range_, task_->places) == task_->places) co_return;
  const std::vector<CellRange> kept = SegmentsOf(state_->job, range_);
  std::vector<Draft> all = std::exchange(drafts_, {});
  for (Draft& draft : all) {
    if (std::ranges::binary_search(kept, draft.range)) drafts_.push_back(std::move(draft));
  }
  CHECK(drafts_.size() == kept.size());
  co_await worker_->host.Offload([&] { all.clear(); });
}

Task<> SegmentDrafts::RunLane(const Work& work, size_t& next, size_t count, size_t lane) {
  while (!failure_ && next < count) {
    const size_t index = next++;
    const Result<> done = co_await Try(worker_->host.Offload([&] { work(index, lane); }));
    if (!done.ok()) failure_ = done.error();
  }
}

Task<> SegmentDrafts::InLanes(size_t lanes, size_t count, Work work) {
  size_t next = 0;
  TaskGroup group(worker_->host);
  for (size_t lane = 0; lane < lanes; ++lane) group.Spawn(RunLane(work, next, count, lane));
  co_await group.Join();
  if (failure_) throw Error(*failure_);
}

Task<> SegmentDrafts::ForEachDraft(size_t lanes, std::function<void(Draft&, size_t)> work) {
  return InLanes(lanes, size(), [this, work = std::move(work)](size_t index, size_t lane) {
    work(drafts_[index], lane);
  });
}

void SegmentDrafts::Write(Draft& draft, SortedRange& sorted, Lane lane) const {
  const pb::ExchangeJob& job = state_->job;
  const uint64_t first = sorted.CountBefore(draft.range.begin);
  const uint64_t count = sorted.CountBefore(draft.range.end) - first;
  if (count * (job.bytes() / std::max<uint64_t>(job.records(), 1)) < kDirectBytesMin)
    lane.stage = {};
  const auto gather_into = [&](auto& writer) {
    const auto add = [&](std::string_view bytes, auto rows) { writer.Add(bytes, rows); };
    draft.blob->WriteThrough(lane.stage);
    const Ordered ordered = sorted.Gather(first, count, add, lane.chunk);
    draft.blob->WriteThrough({});
    return ordered;
  };
  if (!draft.blob) {
    draft.blob = std::make_unique<BlobWriter>(worker_->blobs, OwnerId(job.owner()),
                                              SegmentName(job.cells(), draft.range));
  }
  if (!woven_) {
    SegmentWriter writer(*draft.blob, job, draft.range);
    draft.segment = writer.Finish(gather_into(writer));
    return;
  }
  if (!draft.weaver) {
    draft.notes = worker_->disk.CreateScratch();
    draft.weaver =
        std::make_unique<SegmentWeaver>(*draft.blob, *draft.notes, job, state_->plan, draft.range);
  }
  const uint64_t before = draft.weaver->bytes_added();
  draft.weaver->EndPart(gather_into(*draft.weaver));
  // That also starts the disk, which is not worth while for a few pages.
  if (lane.stage.empty() && draft.weaver->bytes_added() / kChunkBytes > before / kChunkBytes) {
    draft.blob->file().Evict();
  }
}

Task<> SegmentDrafts::Store(Pieces part, bool last, std::span<char> scratch,
                            std::span<const Lane> lanes) {
  do {
    std::vector<std::string_view> left_over;
    SortedRange sorted(state_->plan, cells_, part, scratch, &left_over, lanes.size());
    size_t busy = 0;
    const std::function<void()> work_alone = [&] {
      while ((busy = sorted.NextStep()) == 1) sorted.Work(0);
    };
    const Work work = [&](size_t index, size_t /*lane*/) { sorted.Work(index); };
    do {
      co_await worker_->host.Offload(work_alone);
      if (busy > 0) co_await InLanes(busy, busy, work);
    } while (busy > 0);
    if ((!last || !left_over.empty()) && !std::exchange(woven_, true)) {
      worker_->host.Log("range_woven", "job {:016x}: cells {} to {}", state_->job.id(),
                        range_.begin, range_.end);
    }
    co_await DropGivenUp();
    const auto write = [&](Draft& draft, size_t lane) { Write(draft, sorted, lanes[lane]); };
    co_await ForEachDraft(lanes.size(), write);
    part = {.in_memory = std::move(left_over)};
  } while (!part.in_memory.empty());
}

Task<> SegmentDrafts::Finish(std::span<char> memory, size_t cores) {
  const size_t share = memory.size() / cores / 64 * 64;
  const auto finish = [&](Draft& draft, size_t lane) {
    draft.segment =
        std::exchange(draft.weaver, nullptr)->Finish(memory.subspan(lane * share, share));
    draft.notes.reset();
    draft.blob->Evict();  // That starts the disk on it.
  };
  co_await DropGivenUp();
  if (woven_) co_await ForEachDraft(cores, finish);
}

Task<std::vector<pb::Segment>> SegmentDrafts::Commit() {
  co_await DropGivenUp();
  std::vector<pb::Segment> segments;
  for (Draft& draft : drafts_) {
    draft.segment.mutable_blob()->set_name(NameAsRecorded(state_->job, draft.segment));
    segments.push_back(draft.segment);
  }
  const auto commit = [](Draft& draft, size_t /*lane*/) {
    draft.blob->Rename(draft.segment.blob().name());
    draft.blob->Commit();
    draft.blob->Evict();
  };
  co_await ForEachDraft(std::min(kSyncsAtOnce, size()), commit);
  co_return segments;
}

}  // namespace eshuf
