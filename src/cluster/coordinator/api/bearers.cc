#include "cluster/coordinator/api/bearers.h"

#include "cluster/coordinator/catalog/grants.h"
#include "cluster/protocol/ids.h"

namespace eshuf {
namespace {

uint64_t ShareOf(const Principal& reader, const pb::JobRecord& job) {
  return reader.Owns(job) ? 0 : GrantId(job, reader.team.name());
}

// The job may have been removed in what the metadata has forgotten.
Task<> RequireGeneration(ReadContext& reads, const pb::Bearer& bearer) {
  if (!bearer.has_generation()) co_return;
  if (bearer.generation() == co_await reads.coordinator.gatekeeper.Generation()) co_return;
  throw Error(ErrorKind::kDenied,
              "this address has expired, since the metadata was restored or rolled back after it "
              "was signed; `eshuf urls` gives new ones");
}

}  // namespace

pb::Bearer BearerFor(const Principal& caller, const pb::JobRecord* job) {
  pb::Bearer bearer;
  bearer.set_token_hash(caller.token_hash);
  if (job != nullptr) {
    bearer.set_job(job->id());
    bearer.set_share(ShareOf(caller, *job));
  }
  return bearer;
}

Task<std::string> ConfirmBearer(ReadContext& reads, pb::Bearer bearer) {
  if (bearer.token_hash().empty()) {
    if (bearer.job() != 0) co_await reads.epochs.Record(JobId(bearer.job()));
    co_await RequireGeneration(reads, bearer);
    co_return "";
  }
  const std::optional<Principal> holder =
      co_await reads.coordinator.gatekeeper.HolderOf(bearer.token_hash());
  if (!holder)
    throw Error(ErrorKind::kDenied,
                "the token that this was given for is revoked or has expired, or its team is "
                "closed after a restore");
  if (bearer.job() == 0) co_return holder->team.name();
  const pb::JobRecord job = co_await reads.epochs.Record(JobId(bearer.job()));
  if (!holder->Sees(job) || ShareOf(*holder, job) != bearer.share()) {
    throw Error(ErrorKind::kDenied, "this job was unshared with team {} after this was given",
                holder->team.name());
  }
  co_await RequireGeneration(reads, bearer);
  co_return holder->team.name();
}

}  // namespace eshuf
