// Records by position over HTTP, from this worker's own copies of segments. See
// docs/internals/readers.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/reader/fresh_answers.h"
#include "cluster/reader/reader.h"
#include "cluster/worker/read/service.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/http_server.h"

namespace eshuf {

// Hundreds of ranks ask for the same segment, and the coordinators hear of few of them.
class RecordService {
 public:
  explicit RecordService(EpochAccess& epochs);

  // The job's ticket must have been checked.
  Task<> Send(JobId job, const HttpRequest& request, HttpReply& reply);

 private:
  using Segment = std::shared_ptr<const PlacedSegment>;

  Task<pb::Empty> ConfirmCommitted(JobId job);
  Task<Segment> SegmentAt(JobId job, uint64_t position);
  [[nodiscard]] Segment Known(JobId job, uint64_t position) const;  // Null if it is not.

  EpochAccess* epochs_;
  FreshAnswers<pb::Empty> committed_;
  Semaphore locating_{1};
  std::map<std::pair<JobId, uint64_t>, Segment> known_;  // By job and end position.
};

}  // namespace eshuf
