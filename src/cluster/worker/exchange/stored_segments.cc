#include "cluster/worker/exchange/stored_segments.h"

#include <span>

#include "cluster/protocol/ids.h"
#include "cluster/store/segment.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// A failure must not cancel the others, since that would wait for the disk.
Task<> FindCutsOfOne(WorkerContext& worker, const pb::CutSegment& request, pb::SegmentCuts& cuts,
                     std::optional<Error>& failure) {
  const std::span records(request.records().data(), request.records().size());
  const Result<> found = co_await Try(worker.host.Offload([&] {
    for (const SegmentCut& cut : CutSegment(worker.blobs, request.segment(), records)) {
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

Task<pb::CutsOfSegments> FindCuts(WorkerContext& worker, const pb::CutSegments& request) {
  pb::CutsOfSegments reply;
  std::optional<Error> failure;
  co_await ForEach(worker.host, request.segments_size(), request.segments_size(),
                   [&](size_t index) {
                     return FindCutsOfOne(worker, request.segments(static_cast<int>(index)),
                                          *reply.add_segments(), failure);
                   });
  if (failure) throw Error(*failure);
  co_return reply;
}

}  // namespace eshuf
