#include "cluster/coordinator/jobs/awaited_input.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/job_rights.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/membership/absentees.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/exchange.pb.h"

namespace eshuf {
namespace {

// Only a job's driver asks a source, so the job tries again after this long.
constexpr Duration kSourceAwayPause = kFaultMemory / 3;

// Of a blob that no worker shows.
struct Absence {
  std::string holders;
  bool one_is_heard = false;  // It does not say what it holds, and may only be slow.
};

Task<std::optional<Absence>> FindAbsence(Fleet fleet, std::vector<pb::Blob> blobs) {
  BlobList list;
  for (const pb::Blob& blob : blobs) list.Append(BlobList(blob));
  const Survey survey = co_await Survey::Take(fleet.ForJob(), std::move(list));
  const Absentees absentees(fleet.membership);
  const auto lacks_report = [&](WorkerId id) {
    return fleet.membership.IsLive(id) && fleet.membership.Find(id)->reach == Reach::kNoBlobReport;
  };
  for (const pb::Blob& blob : blobs) {
    const std::vector<WorkerId> holders(blob.holders().begin(), blob.holders().end());
    if (survey.Of(blob).readable() || !absentees.HasAny(holders)) continue;
    co_return Absence{absentees.Names(holders), std::ranges::any_of(holders, lacks_report)};
  }
  co_return std::nullopt;
}

std::vector<pb::Blob> KeysOf(const PackedDataset& document) {
  return {document.rest().keys().begin(), document.rest().keys().end()};
}

bool IsAnyAbsent(const Membership& membership) {
  std::vector<WorkerId> all;
  for (const auto& [name, member] : membership.ByName()) all.push_back(member->id());
  return Absentees(membership, Absentees::WantedFor::kTasks).HasAny(all);
}

// Another worker each time, since the mount may hang only on some machines. What it finds missing
// or changed, an absent worker may still see.
Task<bool> AreAway(Fleet fleet, pb::InputUnit extents) {
  const std::vector<const Member*> workers = fleet.membership.Unstuck();
  if (workers.empty()) co_return true;
  const pb::Peer worker = workers[fleet.host.Random() % workers.size()]->peer();
  pb::TouchFiles request;
  *request.mutable_extents() = std::move(extents);
  const auto touched = co_await Try(fleet.rpc.Ask(worker, request, kTransferTimeout));
  co_return touched.Is(ErrorKind::kUnavailable) || (!touched.ok() && IsAnyAbsent(fleet.membership));
}

}  // namespace

Task<std::optional<pb::AwaitedInput>> FindAwaitedIndex(CoordinatorContext& coordinator,
                                                       const pb::JobRecord& job) {
  const std::vector<StoredDataset> datasets = co_await DatasetsOf(coordinator, job);
  for (int index = 0; const StoredDataset& dataset : datasets) {
    pb::AwaitedInput awaited;
    awaited.set_dataset(index++);
    const pb::Blob& pointer = dataset->contents().document();
    auto document = co_await Try(coordinator.documents.Dataset(pointer));
    if (document.ok()) {
      if (datasets.size() == 1) break;  // Only the keys of several datasets are compared.
      awaited.set_keys(true);
    }
    std::vector<pb::Blob> blobs = document.ok() ? KeysOf(*document.value()) : std::vector{pointer};
    const std::optional<Absence> absence =
        co_await FindAbsence(coordinator.fleet, std::move(blobs));
    if (!absence) continue;
    awaited.set_what(fmt::format("a worker that holds the {} of dataset {}: {}",
                                 awaited.keys() ? "keys" : "index", job.datasets(index - 1).name(),
                                 absence->holders));
    co_return awaited;
  }
  co_return std::nullopt;
}

Task<std::optional<pb::AwaitedInput>> FindClosedInput(Catalog& catalog, const pb::JobRecord& job) {
  co_await RequireOpen(catalog.meta, job.team());
  const std::set<OwnerId> borrowed = BorrowedDatasets(job);
  if (borrowed.empty()) co_return std::nullopt;
  const std::set<std::string> closed = co_await ListClosedTeams(catalog.meta);
  for (int index = 0; index < job.datasets_size() && !closed.empty(); ++index) {
    const OwnerId id(job.datasets(index).id());
    if (!borrowed.contains(id)) continue;
    const StoredDataset dataset = co_await catalog.datasets.Get(id);
    const bool needs_grant = job.team() != kAdminTeam || dataset->contents().in_place();
    if (!needs_grant || !closed.contains(dataset->team())) continue;
    pb::AwaitedInput awaited;
    awaited.set_dataset(index);
    awaited.set_what(fmt::format("`eshuf team confirm {}`", dataset->team()));
    co_return awaited;
  }
  co_return std::nullopt;
}

Task<MetaTransaction> RequireQuota(CoordinatorContext& coordinator, pb::AwaitedInput::Quota need) {
  const StoredTeam team = co_await coordinator.catalog.teams.Get(need.team());
  const Usage more{.stored_bytes = need.more_bytes()};
  co_return co_await CheckQuota(coordinator.host, coordinator.catalog, team.record, more);
}

Task<bool> IsStillAway(CoordinatorContext& coordinator, const pb::AwaitedInput& awaited) {
  if (awaited.has_quota()) {
    co_return !(co_await Try(RequireQuota(coordinator, awaited.quota()))).ok();
  }
  const Fleet fleet = coordinator.fleet;
  const StoredDataset dataset =
      co_await coordinator.catalog.datasets.Get(OwnerId(awaited.dataset_id()));
  if (awaited.part_case() == pb::AwaitedInput::PART_NOT_SET &&
      co_await IsClosed(coordinator.catalog.meta, dataset->team())) {
    co_return true;
  }
  // Only another try shows what the source gives. A cache's holders are not waited for.
  if (awaited.source_is_away() || (awaited.has_block() && dataset->contents().cached())) {
    co_await fleet.host.Sleep(kSourceAwayPause);
    co_return false;
  }
  auto found = co_await Try(FindDocument(coordinator, dataset));
  std::vector<pb::Blob> blobs;
  if (!found.ok()) {
    blobs.push_back(dataset->contents().document());
  } else if (awaited.keys()) {
    blobs = KeysOf(*found.value());
  } else if (awaited.has_block() && awaited.block() < found.value()->size()) {
    const pb::Block block = found.value()->item(awaited.block());
    if (block.has_in_place()) {
      co_await RequireRoots(coordinator, dataset.record, *found.value());
      co_return co_await AreAway(fleet, block.in_place());
    }
    blobs.push_back(block.blob());
  }
  const std::optional<Absence> absence = co_await FindAbsence(fleet, std::move(blobs));
  co_return absence && !absence->one_is_heard;
}

}  // namespace eshuf
