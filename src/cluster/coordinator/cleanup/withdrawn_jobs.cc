#include "cluster/coordinator/cleanup/withdrawn_jobs.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/job_rights.h"
#include "cluster/coordinator/source/withdrawn_roots.h"

namespace eshuf {
namespace {

constexpr size_t kJobsAtOnce = 32;

class Review {
 public:
  explicit Review(CoordinatorContext& coordinator)
      : coordinator_(&coordinator), documents_due_(coordinator.host.Now() + kLookupTimeout) {}

  Task<> FailIfWithdrawn(const pb::JobRecord& brief) {
    Jobs& jobs = coordinator_->catalog.jobs;
    while (true) {
      std::optional<StoredJob> job = co_await jobs.Get(brief.team(), JobId(brief.id()));
      if (!job || !IsActive(job->record)) co_return;
      const Result<> checked = co_await Try(Check(job->record));
      if (checked.ok() || checked.Is(ErrorKind::kNotFound)) co_return;
      if (!checked.Is(ErrorKind::kDenied)) throw Error(checked.error());
      job->record.set_state(pb::JobRecord::FAILED);
      job->record.set_error(checked.error().what());
      job->record.set_ended(coordinator_->clock().UnixSeconds());  // The janitor sets its expiry.
      job->record.clear_awaited();
      MetaTransaction mark;
      if (co_await coordinator_->catalog.owners.IsRestored(OwnerId(brief.id()))) {
        mark.puts.push_back(Revocation(HashOfDenial(JobId(brief.id()))));
      }
      if (co_await jobs.Replace(*std::move(job), std::move(mark))) co_return;
    }
  }

 private:
  Task<> Check(const pb::JobRecord& job) {
    co_await RequireRights(coordinator_->catalog.meta, job, &datasets_);
    if (job.team() == kAdminTeam && BorrowedDatasets(job).empty()) co_return;
    const Semaphore::Permit turn = co_await checking_roots_.Acquire();
    for (const pb::JobRecord::Input& input : job.datasets()) {
      const OwnerId id(input.id());
      const Duration left = documents_due_ - coordinator_->host.Now();
      // A job whose files cannot be listed in time is left to its driver, which needs them too.
      if (!roots_.contains(id) && left > 0s) {
        Result<> checked =
            co_await Try(Within(coordinator_->host, left, "a dataset's index", CheckRoots(id)));
        roots_.emplace(id, std::move(checked));
      }
      if (roots_.contains(id) && roots_.at(id).Is(ErrorKind::kDenied)) {
        throw Error(roots_.at(id).error());
      }
    }
  }

  Task<> CheckRoots(OwnerId id) {
    const StoredDataset dataset = co_await coordinator_->catalog.datasets.Get(id);
    if (!dataset->contents().in_place()) co_return;
    const auto document = co_await coordinator_->documents.Dataset(dataset->contents().document());
    co_await RequireRoots(*coordinator_, dataset.record, *document);
  }

  CoordinatorContext* coordinator_;
  Instant documents_due_;
  DatasetsSeen datasets_;
  Semaphore checking_roots_{1};
  std::map<OwnerId, Result<>> roots_;  // By dataset.
};

bool HasLostARight(const pb::JobRecord& job, const std::set<std::string>& revoked,
                   const auto& datasets) {
  const auto token = revoked.lower_bound(job.submitter());
  if (!job.submitter().empty() && token != revoked.end() && token->starts_with(job.submitter())) {
    return true;
  }
  return std::ranges::any_of(BorrowedDatasets(job), [&](OwnerId id) {
    const auto dataset = datasets.find(keys::Of(keys::kDatasets, id));
    return dataset != datasets.end() &&
           std::ranges::count(dataset->second->shared_with(), job.team()) == 0;
  });
}

Task<> MarkCommits(Catalog& catalog) {
  TokenTable& tokens = catalog.teams.table();
  co_await tokens.Refresh();
  const auto datasets = *co_await catalog.all_datasets.Read();
  std::vector<std::string> marks;
  for (const auto& [key, job] : *co_await catalog.all_jobs.Read()) {
    if (job->state() != pb::JobRecord::COMMITTED || job->team() == kAdminTeam) continue;
    if (!HasLostARight(job.record, tokens.revoked(), datasets)) continue;
    std::string mark = HashOfCommit(JobId(job->id()));
    if (!tokens.revoked().contains(mark)) marks.push_back(std::move(mark));
  }
  co_await catalog.teams.MarkRevoked(std::move(marks));
}

}  // namespace

Task<> FailWithdrawnJobs(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  std::vector<StoredJob> active =
      co_await ListRecords<pb::JobRecord>(meta, keys::Of(keys::kActive));
  const std::set<std::string> closed = co_await ListClosedTeams(meta);
  std::erase_if(active, [&](const StoredJob& job) { return closed.contains(job->team()); });
  Review review(coordinator);
  co_await ForEach(coordinator.host, active.size(), kJobsAtOnce,
                   [&](size_t i) { return review.FailIfWithdrawn(active[i].record); });
  co_await MarkCommits(coordinator.catalog);
}

}  // namespace eshuf
