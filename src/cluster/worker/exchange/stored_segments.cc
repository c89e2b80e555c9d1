#include "cluster/worker/exchange/stored_segments.h"

#include <span>

#include "cluster/protocol/ids.h"
#include "cluster/store/segment.h"

namespace eshuf {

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

Task<pb::SegmentCuts> FindCuts(WorkerContext& worker, const pb::CutSegment& request) {
  const std::span records(request.records().data(), request.records().size());
  pb::SegmentCuts cuts;
  co_await worker.host.Offload([&] {
    for (const SegmentCut& cut : CutSegment(worker.blobs, request.segment(), records)) {
      cuts.add_offsets(cut.offset);
      cuts.add_crcs(cut.crc);
    }
  });
  co_return cuts;
}

}  // namespace eshuf
