#include "cluster/worker/exchange/stored_segments.h"

#include <span>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/segment.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// A failure must not cancel the others, since that would wait for the disk.
Task<> FindCutsOfOne(WorkerContext& worker, const pb::CutSegment& request, pb::SegmentCuts& cuts,
                     std::function<void()> on_step, std::optional<Error>& failure) {
  const std::span records(request.records().data(), request.records().size());
  const Result<> found = co_await Try(worker.host.Offload([&] {
    for (const SegmentCut& cut : CutSegment(worker.blobs, request.segment(), records, on_step)) {
      cuts.add_offsets(cut.offset);
      cuts.add_crcs(cut.crc);
    }
  }));
  if (!found.ok()) failure = found.error();
}

}  // namespace

void ListSegments(BlobStore& store, const pb::SurveyJob& request, pb::JobSurvey& survey) {
  const Disk::NameSource next = store.WalkNames(OwnerId(request.job()));
  while (const std::optional<std::string> name = next()) {
    const std::optional<CellRange> range = RangeOfSegmentName(request.cells(), *name);
    if (!range) continue;
    try {
      *survey.add_segments() =
          DescribeSegment(store, OwnerId(request.job()), request.cells(), *range);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kCorrupt) throw;
    }
  }
  if (!survey.segments().empty()) store.SyncNames(OwnerId(request.job()));
}

Task<> SegmentCutter::Cut(const pb::CutSegments& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  pb::CutsOfSegments reply;
  std::optional<Error> failure;
  const auto on_step = [steps = steps_] { ++*steps; };
  TaskGroup cutting(worker_->host);
  for (const pb::CutSegment& one : request.segments()) {
    cutting.Spawn(FindCutsOfOne(*worker_, one, *reply.add_segments(), on_step, failure));
  }
  while (cutting.running() > 0) {
    const uint64_t before = *steps_;
    co_await WaitAtMost(worker_->host, cutting.Join(), kLateMargin);
    if (failure || cutting.running() == 0 || *steps_ == before) continue;
    const Result<> sent = co_await Try(caller.channel.SendSignOfLife());
    if (!sent.ok()) failure = sent.error();
  }
  if (failure) throw Error(*failure);
  co_await caller.channel.Send(reply);
}

}  // namespace eshuf
