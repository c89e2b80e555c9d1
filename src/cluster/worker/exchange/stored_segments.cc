#include "cluster/worker/exchange/stored_segments.h"

#include <span>

#include "cluster/protocol/ids.h"
#include "cluster/store/segment.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

Task<> FindCutsOfOne(WorkerContext& worker, const pb::CutSegment& request, pb::SegmentCuts& cuts) {
  const std::span records(request.records().data(), request.records().size());
  co_await worker.host.Offload([&] {
    for (const SegmentCut& cut : CutSegment(worker.blobs, request.segment(), records)) {
      cuts.add_offsets(cut.offset);
      cuts.add_crcs(cut.crc);
    }
  });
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
  co_await ForEach(worker.host, request.segments_size(), request.segments_size(),
                   [&](size_t index) {
                     return FindCutsOfOne(worker, request.segments(static_cast<int>(index)),
                                          *reply.add_segments());
                   });
  co_return reply;
}

}  // namespace eshuf
