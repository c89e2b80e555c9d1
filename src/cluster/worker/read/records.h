// Records or tokens by position over HTTP, from this worker's own copies of segments, or as a
// relay. See docs/internals/readers.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/reader/reader.h"
#include "cluster/reader/strided.h"
#include "cluster/worker/read/bearer_leases.h"
#include "cluster/worker/read/borrowed_cache.h"
#include "cluster/worker/read/relay.h"
#include "cluster/worker/read/service.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/http_server.h"

namespace eshuf {

// Thousands of ranks ask for the same segment, and the coordinators hear of few of them.
class RecordService {
 public:
  explicit RecordService(EpochAccess& epochs);

  // The job's ticket must have been checked. Positions count tokens unless `token_bytes` is 0.
  Task<> Send(JobId job, uint64_t token_bytes, const HttpRequest& request, HttpReply& reply);

 private:
  using Segment = std::shared_ptr<const PlacedSegment>;

  Task<> SendAsRelay(JobId job, uint64_t token_bytes, const HttpRequest& request, HttpReply& reply);
  Task<> SendDecoded(const pb::ReadDecoded& request, Caller caller);
  Task<> SendToRelay(const pb::ReadSelection& request, Caller caller);

  Task<std::vector<Stretch>> Locate(JobId job, uint64_t token_bytes,
                                    std::vector<StridedPositions> wanted);
  Task<Segment> SegmentAt(JobId job, uint64_t token_bytes, uint64_t position);
  [[nodiscard]] Segment Known(JobId job, uint64_t token_bytes,
                              uint64_t position) const;  // Or null.

  template <typename Strided>
  Task<> Answer(JobId job, Strided strided, std::string count_header, const HttpRequest& request,
                HttpReply& reply);

  EpochAccess* epochs_;
  BearerLeases leases_;
  BorrowedCache cache_;
  Relay relay_;
  Semaphore locating_{1};
  std::multimap<JobId, Segment> known_;
};

}  // namespace eshuf
