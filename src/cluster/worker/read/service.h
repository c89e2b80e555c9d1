// The parts of ServeReads.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include "cluster/protocol/ids.h"
#include "cluster/reader/reader.h"
#include "cluster/worker/context.h"
#include "cluster/worker/read/codebooks.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/http_server.h"

namespace eshuf {

// A worker's way to epochs. Coordinators tell it nothing unless the job is committed.
class EpochAccess {
 public:
  explicit EpochAccess(WorkerContext& worker) : worker_(&worker), codebooks_(*this) {}

  // Questions take turns, since each one under way has a connection to a coordinator.
  template <typename Reply, typename Request>
  Task<Reply> Ask(Request request) {
    const Semaphore::Permit turn =
        co_await Within(worker_->host, kDefaultTimeout, "coordinators", turns_.Acquire());
    co_return co_await worker_->coordinators.Ask<Reply>(request);
  }

  // The reader uses this worker's own copies where it can, and does not wait out an outage.
  EpochReader Reader(JobId job, std::set<std::string> own_hosts = {});

  [[nodiscard]] WorkerContext& worker() const { return *worker_; }
  Codebooks& codebooks() { return codebooks_; }

  // Counts a download for as long as the result lives.
  [[nodiscard]] std::shared_ptr<void> CountDownload() const { return downloads_; }
  [[nodiscard]] uint64_t downloads() const { return downloads_.use_count() - 1; }

 private:
  WorkerContext* worker_;
  std::shared_ptr<void> downloads_ = std::make_shared<char>();
  Semaphore turns_{8};
  Codebooks codebooks_;
};

// The job's ticket must have been checked.
Task<> SendShard(EpochAccess& epochs, JobId job, std::string name, const HttpRequest& request,
                 HttpReply& reply);

// These register their handlers before they first wait, and run until cancelled.
Task<> WriteExports(EpochAccess& epochs);
Task<> ServeChecks(EpochAccess& epochs);

}  // namespace eshuf
