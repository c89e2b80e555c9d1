#include "cluster/coordinator/restore/removed_jobs.h"

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/finished_owners.pb.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 128;
constexpr size_t kRemovedAtOnce = 32;
constexpr size_t kRemovedInARound = 500;  // So that a step of a restore ends in its time.
constexpr size_t kIdsInAMessage = 8192;

static_assert(kIdsInAMessage % 2 == 0);  // No range is cut in two.

struct Contact {
  WorkerId id;
  uint64_t incarnation = 0;
  pb::Peer peer;
  std::string machine;
};

Task<std::vector<Contact>> LiveWorkers(Membership& membership) {
  co_await membership.Settled();
  std::vector<Contact> live;
  for (const auto& [id, member] : membership.members()) {
    if (!member.live) continue;
    live.push_back({id, member.heartbeat.incarnation(), member.peer(), member.machine()});
  }
  co_return live;
}

std::span<const uint64_t> PageAt(std::span<const uint64_t> ids, size_t at) {
  return ids.subspan(at, std::min(kIdsInAMessage, ids.size() - at));
}

// The live owners that workers know to be finished, with those workers.
using Revived = std::map<uint64_t, std::vector<const Contact*>>;

struct Exchange {
  std::vector<uint64_t> live;             // To ask about.
  std::vector<uint64_t> finished_bounds;  // To tell.
  Revived revived;
  std::set<WorkerId> answered;
};

Task<> ExchangeWith(RpcClient& rpc, const Contact& worker, Exchange& exchange) {
  for (size_t at = 0; at < exchange.live.size(); at += kIdsInAMessage) {
    const std::span<const uint64_t> page = PageAt(exchange.live, at);
    pb::WhichAreFinished asked;
    asked.mutable_owners()->Assign(page.begin(), page.end());
    auto finished = co_await Try(rpc.Ask<pb::WhichAreFinished>(worker.peer, asked, kLookupTimeout));
    if (!finished.ok()) co_return;
    for (const uint64_t id : finished.value().owners()) exchange.revived[id].push_back(&worker);
  }
  for (size_t at = 0; at < exchange.finished_bounds.size(); at += kIdsInAMessage) {
    const std::span<const uint64_t> page = PageAt(exchange.finished_bounds, at);
    pb::FinishedOwners told;
    told.mutable_bounds()->Assign(page.begin(), page.end());
    if (!(co_await Try(rpc.Ask<pb::Empty>(worker.peer, told, kLookupTimeout))).ok()) co_return;
  }
  exchange.answered.insert(worker.id);
}

Task<> ExchangeWithAll(const Fleet& fleet, const std::vector<Contact>& workers,
                       Exchange& exchange) {
  co_await ForEach(fleet.host, workers.size(), kAskedAtOnce,
                   [&](size_t i) { return ExchangeWith(fleet.rpc, workers[i], exchange); });
}

bool IsMarkedAsEnded(Catalog& catalog, JobId job) {
  return catalog.teams.table().revoked().contains(HashOfEnd(job));
}

// An owner finishes for good, so only metadata that went back in time has a finished one as live. A
// job that was cancelled since the census is no longer live, and keeps its record.
Task<> RemoveAgain(Jobs& jobs, Catalog& catalog, JobId id, const std::string& team,
                   size_t& removed) {
  while (removed < kRemovedInARound) {
    const std::optional<StoredJob> job = co_await jobs.Get(id);
    if (!job || (!team.empty() && job->record.team() != team)) co_return;
    if (!IsMarkedAsEnded(catalog, id) && !co_await catalog.meta.Get(keys::Of(keys::kLive, id))) {
      co_return;
    }
    if (!co_await jobs.Remove(*job, Actor(), "it had ended after the backup")) continue;
    ++removed;
    co_return;
  }
}

// False if some may be left for another round.
Task<bool> RemoveSome(CoordinatorContext& coordinator, MetaStore& meta,
                      const std::set<JobId>& revived, const std::string& team) {
  Jobs jobs(meta, coordinator.catalog.owners, coordinator.catalog.events);
  const std::vector<JobId> ids(revived.begin(), revived.end());
  size_t removed = 0;
  co_await ForEach(coordinator.host, ids.size(), kRemovedAtOnce, [&](size_t i) {
    return RemoveAgain(jobs, coordinator.catalog, ids[i], team, removed);
  });
  co_return removed < kRemovedInARound;
}

std::set<JobId> JobsIn(const Revived& revived) {
  std::set<JobId> jobs;
  for (const auto& [id, workers] : revived) jobs.emplace(id);
  return jobs;
}

// A few folders may be of a history that the cluster has given up, as by going back from an
// upgrade. So they are believed only about what a restore has brought back. Those that are not
// believed are asked again, until most machines agree.
Task<> DropDoubtful(CoordinatorContext& coordinator, Exchange& exchange) {
  if (exchange.revived.empty()) co_return;
  Catalog& catalog = coordinator.catalog;
  const bool restored = (co_await catalog.meta.Get(keys::Of(keys::kLastRestore))).has_value();
  const Revived claimed = exchange.revived;
  for (const auto& [id, workers] : claimed) {
    std::set<std::string_view> machines;
    for (const Contact* worker : workers) machines.insert(worker->machine);
    if (2 * machines.size() > coordinator.fleet.membership.MachinesInAll()) continue;
    if (restored && co_await catalog.owners.IsRestored(OwnerId(id))) continue;
    for (const Contact* worker : workers) exchange.answered.erase(worker->id);
    exchange.revived.erase(id);
  }
}

Task<> Tell(const Fleet& fleet, Exchange& exchange) {
  const std::vector<Contact> workers = co_await LiveWorkers(fleet.membership);
  co_await ExchangeWithAll(fleet, workers, exchange);
}

}  // namespace

Task<> TellOfRemoval(CoordinatorContext& coordinator, JobId job) {
  Exchange exchange{.finished_bounds = {job, job + 1}};
  (void)co_await Try(
      Within(coordinator.host, kLookupTimeout, "the workers", Tell(coordinator.fleet, exchange)));
}

Task<std::set<JobId>> FindRevivedJobs(CoordinatorContext& coordinator) {
  Catalog& catalog = coordinator.catalog;
  const Census census = co_await catalog.owners.TakeCensus();
  Exchange exchange{.live = {census.live().begin(), census.live().end()}};
  const std::vector<Contact> workers = co_await LiveWorkers(coordinator.fleet.membership);
  co_await ExchangeWithAll(coordinator.fleet, workers, exchange);
  std::set<JobId> revived;
  for (const MetaEntry& entry :
       (co_await catalog.meta.List(keys::Of(keys::kJobTeams), 0)).entries) {
    const JobId id(StoredId(entry.key));
    if (exchange.revived.contains(id) || IsMarkedAsEnded(catalog, id)) revived.insert(id);
  }
  co_return revived;
}

Task<bool> RemoveRevivedJobs(CoordinatorContext& coordinator, MetaStore& meta, std::string team) {
  const std::set<JobId> revived = co_await FindRevivedJobs(coordinator);
  co_return co_await RemoveSome(coordinator, meta, revived, team);
}

// One worker is believed, since no epoch is lost with an unfinished job.
Task<> RemoveIfItHadEnded(CoordinatorContext& coordinator, JobId job) {
  if (co_await coordinator.gatekeeper.Generation() == 0) co_return;
  Exchange exchange{.live = {job}};
  const std::vector<Contact> workers = co_await LiveWorkers(coordinator.fleet.membership);
  co_await ExchangeWithAll(coordinator.fleet, workers, exchange);
  const std::set<JobId> revived = JobsIn(exchange.revived);
  const std::string of_any_team;
  co_await RemoveSome(coordinator, coordinator.catalog.meta, revived, of_any_team);
}

Task<> RemovedJobs::CatchUp(CoordinatorContext& coordinator) {
  Catalog& catalog = coordinator.catalog;
  const std::optional<MetaEntry> freed = co_await catalog.meta.Get(keys::Of(keys::kFreed));
  const int64_t revision = freed ? freed->revision : 0;
  std::vector<Contact> behind = co_await LiveWorkers(coordinator.fleet.membership);
  std::erase_if(behind, [&](const Contact& worker) {
    return told_[worker.id] == std::pair(worker.incarnation, revision);
  });
  if (behind.empty()) co_return;
  const Census census = co_await catalog.owners.TakeCensus();
  // The end of a restore changes the key again.
  if (co_await catalog.meta.Get(keys::Of(keys::kRestoring))) co_return;
  Exchange exchange{.live = {census.live().begin(), census.live().end()},
                    .finished_bounds = census.FinishedBounds()};
  co_await ExchangeWithAll(coordinator.fleet, behind, exchange);
  co_await DropDoubtful(coordinator, exchange);
  const std::set<JobId> revived = JobsIn(exchange.revived);
  const std::string of_any_team;
  if (!co_await RemoveSome(coordinator, catalog.meta, revived, of_any_team)) co_return;
  for (const Contact& worker : behind) {
    if (exchange.answered.contains(worker.id)) told_[worker.id] = {worker.incarnation, revision};
  }
}

}  // namespace eshuf
