#include "cluster/coordinator/catalog/job_rights.h"

#include <algorithm>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using Conditions = std::vector<MetaTransaction::Condition>;

constexpr size_t kDatasetsAtOnce = 8;

std::string HashOfSubmitters(JobId job) {
  const std::string hash = HashOfToken("submitters-of:" + IdText(job));
  return hash.substr(TokenId(hash).size());
}

// What has become of a job's tokens.
struct Submitters {
  bool any_lost = false;   // It is newer than a backup that was restored.
  int64_t revoked_at = 0;  // The latest revision.
};

Task<bool> Upholds(MetaStore& meta, std::string token_id, Submitters& all, Conditions& unchanged) {
  // A token's id is the beginning of its hash.
  const std::vector<MetaEntry> found =
      co_await meta.ListFirst(keys::Of(keys::kTokens, token_id), 1);
  all.any_lost |= found.empty();
  if (found.empty()) co_return false;
  const MetaEntry& token = found.front();
  if (!IsRevoked(token)) {
    unchanged.push_back({token.key, token.revision});
    co_return true;
  }
  all.revoked_at = std::max(all.revoked_at, token.revision);
  co_return (co_await meta.Get(keys::Of(keys::kTokens, HashOfKeptJobs(token_id)))).has_value();
}

Task<> RequireToken(MetaStore& meta, const pb::JobRecord& job, Conditions& unchanged) {
  const JobId id(job.id());
  Submitters all;
  if (co_await Upholds(meta, job.submitter(), all, unchanged) || all.any_lost) co_return;
  std::set<std::string> later(job.later_submitters().begin(), job.later_submitters().end());
  const std::string marks = keys::Of(keys::kTokens, HashOfSubmitters(id));
  const MetaListing marked = co_await meta.List(marks, 0);
  for (const MetaEntry& mark : marked.entries) later.insert(mark.key.substr(marks.size()));
  for (const std::string& token_id : later) {
    if (co_await Upholds(meta, token_id, all, unchanged)) co_return;
  }
  // A lost token was valid until the restore, so it outweighs only the revocations before that.
  if (all.any_lost && !co_await meta.Get(keys::Of(keys::kTokens, HashOfDenial(id)))) {
    const std::optional<MetaEntry> restore = co_await meta.Get(keys::Of(keys::kLastRestore));
    if (!restore || all.revoked_at < restore->revision) co_return;
  }
  throw Error(ErrorKind::kDenied, "the token {} was revoked before the job had committed",
              job.submitter());
}

Task<Conditions> RequireAll(MetaStore& meta, const pb::JobRecord& job, DatasetsSeen* seen) {
  DatasetsSeen own;
  if (seen == nullptr) seen = &own;
  std::vector<MetaTransaction::Condition> unchanged;
  if (job.team() == kAdminTeam) co_return unchanged;
  if (!job.submitter().empty()) co_await RequireToken(meta, job, unchanged);
  for (const OwnerId id : BorrowedDatasets(job)) {
    const std::string key = keys::Of(keys::kDatasets, id);
    if (!seen->contains(id)) seen->emplace(id, co_await ReadRecord<pb::DatasetRecord>(meta, key));
    const auto& dataset = seen->at(id);
    if (!dataset) continue;
    const pb::DatasetRecord& record = dataset->record;
    if (std::ranges::count(record.shared_with(), job.team()) == 0) {
      const bool removed = record.state() == pb::DatasetRecord::REMOVED;
      throw Error(ErrorKind::kDenied, "dataset {}/{} was {} before the job had committed",
                  record.team(), record.name(),
                  removed ? "removed" : "unshared with team " + job.team());
    }
    unchanged.push_back({key, dataset->revision});
  }
  co_return unchanged;
}

std::set<std::string> TeamsOf(const pb::JobRecord& job) {
  std::set<std::string> teams{job.team()};
  for (const pb::JobRecord::Input& input : job.datasets()) {
    const size_t slash = input.name().find('/');
    if (slash != std::string::npos) teams.insert(input.name().substr(0, slash));
  }
  return teams;
}

// Each of the next three adds its conditions if it finds the usual case, and otherwise none.
Task<> AddIfOpen(MetaStore& meta, std::set<std::string> teams, Conditions& unchanged) {
  if (!(co_await ListClosedTeams(meta)).empty()) co_return;
  for (const std::string& team : teams) unchanged.push_back({keys::Of(keys::kClosed, team), 0});
}

Task<> AddIfValid(MetaStore& meta, std::string token_id, Conditions& unchanged) {
  Submitters ignored;
  co_await Upholds(meta, std::move(token_id), ignored, unchanged);
}

Task<> AddIfShared(MetaStore& meta, OwnerId id, std::string team, Conditions& unchanged) {
  const std::string key = keys::Of(keys::kDatasets, id);
  const auto dataset = co_await ReadRecord<pb::DatasetRecord>(meta, key);
  if (dataset && std::ranges::count(dataset->record.shared_with(), team) > 0) {
    unchanged.push_back({key, dataset->revision});
  }
}

}  // namespace

std::set<OwnerId> BorrowedDatasets(const pb::JobRecord& job) {
  std::set<OwnerId> borrowed;
  for (const pb::JobRecord::Input& input : job.datasets()) {
    const size_t slash = input.name().find('/');
    if (slash != std::string::npos && input.name().substr(0, slash) != job.team()) {
      borrowed.emplace(input.id());
    }
  }
  return borrowed;
}

Task<Conditions> RequireOpenTeams(MetaStore& meta, const pb::JobRecord& job) {
  Conditions still_open;
  if (job.team() == kAdminTeam) co_return still_open;
  for (const std::string& team : TeamsOf(job))
    still_open.push_back(co_await RequireOpen(meta, team));
  co_return still_open;
}

std::string HashOfCommit(JobId job) { return HashOfToken("commit-of:" + IdText(job)); }

std::string HashOfDenial(JobId job) { return HashOfToken("denial-of:" + IdText(job)); }

std::string HashOfSubmitter(JobId job, const std::string& token_id) {
  return HashOfSubmitters(job) + token_id;
}

Task<Conditions> RequireRights(MetaStore& meta, const pb::JobRecord& job, DatasetsSeen* seen) {
  Result<Conditions> rights = co_await Try(RequireAll(meta, job, seen));
  const std::string commit = keys::Of(keys::kTokens, HashOfCommit(JobId(job.id())));
  if (rights.Is(ErrorKind::kDenied) && co_await meta.Get(commit)) co_return Conditions();
  co_return std::move(rights.value());
}

Task<std::optional<Conditions>> ReadUsualRights(RunQueue& queue, MetaStore& meta,
                                                const pb::JobRecord& job) {
  if (job.team() == kAdminTeam || job.submitter().empty()) co_return std::nullopt;
  const std::set<std::string> teams = TeamsOf(job);
  const std::set<OwnerId> borrowed = BorrowedDatasets(job);
  Conditions unchanged;
  const auto add_share = [&, next = borrowed.begin()](size_t) mutable {
    return AddIfShared(meta, *next++, job.team(), unchanged);
  };
  TaskGroup reads(queue);
  reads.Spawn(RequireNoRestore(meta));
  reads.Spawn(AddIfOpen(meta, teams, unchanged));
  reads.Spawn(AddIfValid(meta, job.submitter(), unchanged));
  reads.Spawn(ForEach(queue, borrowed.size(), kDatasetsAtOnce, add_share));
  const Result<> read = co_await Try(reads.Join());
  if (!read.ok() || unchanged.size() != teams.size() + 1 + borrowed.size()) co_return std::nullopt;
  co_return unchanged;
}

}  // namespace eshuf
