#include "cluster/coordinator/api/copy_check.h"

#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/replicas/survey.h"
#include "runtime/io/stream_io.h"

namespace eshuf {
namespace {

// A count also changes with no change to the hash of the workers: a holder may stop answering, and
// a copy may be made again where it is listed.
constexpr Duration kCountRemembered = kSlowPoll;
constexpr size_t kRememberedMax = 4096;

Task<size_t> FewestCopies(Fleet fleet, const pb::Blob& document, BlobList segments, uint32_t owed) {
  const size_t listed = (co_await ListedRedundancyOf(fleet, segments)).good;
  if (listed < owed) co_return listed;
  co_return (co_await RedundancyOf(fleet, document, segments)).good;
}

}  // namespace

Task<bool> CopyCheck::HasAllCopies(const pb::JobRecord& job) {
  return counts_.Get({JobId(job.id()), job.document().name()}, [this, &job] { return Count(job); });
}

Task<bool> CopyCheck::Count(const pb::JobRecord& job) {
  const Fleet& fleet = coordinator_->fleet;
  const Key key(JobId(job.id()), job.document().name());
  const uint64_t workers = HashOfWorkers(fleet.membership);
  if (std::exchange(workers_, workers) != workers || found_.size() >= kRememberedMax)
    found_.clear();
  const uint32_t owed = fleet.membership.CopiesOwed(job.copies());
  if (const auto known = found_.find(key); known != found_.end()) {
    const auto [copies, when] = known->second;
    if (fleet.host.Now() - when < kCountRemembered) co_return copies >= owed;
  }
  auto epoch = co_await Try(Within(fleet.host, kLookupTimeout, "the list of segments",
                                   coordinator_->documents.Epoch(job.document())));
  if (!epoch.ok()) co_return false;
  const BlobList segments(epoch.value());
  // Workers that stall are waited for longer than a client waits for a job's status.
  const Duration timeout = fleet.membership.slack() > kLookupTimeout ? kLookupTimeout : kForever;
  auto counted = co_await Try(Within(fleet.host, timeout, "the workers",
                                     FewestCopies(fleet, job.document(), segments, owed)));
  if (!counted.ok()) co_return false;
  const size_t copies = counted.value();
  if (workers_ == workers) found_[key] = {copies, fleet.host.Now()};
  co_return copies >= owed;
}

}  // namespace eshuf
