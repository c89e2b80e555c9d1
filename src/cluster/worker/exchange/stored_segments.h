// What a worker tells drivers of the segments on its disk.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/worker/context.h"

namespace eshuf {

// Adds the job's segments to `survey`, once they are synced. Leaves out damaged ones. Blocks.
void ListSegments(BlobStore& store, const pb::SurveyJob& request, pb::JobSurvey& survey);

class SegmentCutter {
 public:
  explicit SegmentCutter(WorkerContext& worker) : worker_(&worker) {}

  // Answers with the offset of each of the records, and the checksum of the bytes before it. Calls
  // wait for each other at the disk, so each sends signs of life for as long as any gets further.
  Task<> Cut(const pb::CutSegments& request, Caller caller);

 private:
  WorkerContext* worker_;

  // Other threads count them, and may still do so while the worker stops.
  std::shared_ptr<std::atomic<uint64_t>> steps_ = std::make_shared<std::atomic<uint64_t>>();
};

}  // namespace eshuf
