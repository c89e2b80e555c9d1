// What a worker tells drivers of the segments on its disk.
#pragma once

#include "cluster/protocol/exchange.pb.h"
#include "cluster/worker/context.h"

namespace eshuf {

// Adds the job's segments to `survey`, once they are synced. Leaves out damaged ones. Blocks.
void ListSegments(BlobStore& store, const pb::SurveyJob& request, pb::JobSurvey& survey);

// The offset of each of the records, and the checksum of the bytes before it.
Task<pb::CutsOfSegments> FindCuts(WorkerContext& worker, const pb::CutSegments& request);

}  // namespace eshuf
