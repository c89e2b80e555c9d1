// A worker's share in measuring the cluster's links for a load. See client/load/link_speeds.h.
#pragma once

#include <cstddef>

#include "cluster/protocol/load_link_requests.pb.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"

namespace eshuf {

class LinkTests {
 public:
  explicit LinkTests(WorkerContext& worker) : worker_(&worker) {}

  Task<> Test(const pb::TestLinks& request, Caller caller);
  Task<> Fill(const pb::SendFiller& request, Caller caller);

 private:
  WorkerContext* worker_;
  size_t running_ = 0;
};

}  // namespace eshuf
