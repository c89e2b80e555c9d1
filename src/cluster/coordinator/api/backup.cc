// /v1/backup and /v1/restore. Entries travel as [key, value in hex], or [key, number of pieces].
#include "cluster/coordinator/catalog/backup.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "cluster/coordinator/api/cluster_identity.h"
#include "cluster/coordinator/api/lost_metadata.h"
#include "cluster/coordinator/api/retired_workers.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/membership/worker_registry.h"
#include "cluster/coordinator/restore/backup_timing.h"
#include "cluster/coordinator/restore/former_workers.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/coordinator/restore/removed_jobs.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/reader/fresh_answers.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr std::string_view kFirstPage = "first";
constexpr size_t kPageBytes = 4 * kMiB;

constexpr Duration kRevokedLasts = 4 * kUpkeepPeriod;

// Keeps the janitor from compacting.
Task<> HoldHistory(MetaStore& meta) {
  const int64_t lease = co_await meta.GrantLease(kHistoryHeld);
  MetaTransaction hold{.puts = {{.key = keys::Of(keys::kBackups, lease), .lease = lease}}};
  co_await meta.Commit(std::move(hold));
}

Task<uint32_t> CountMachines(Host& host, const Membership& membership) {
  while (membership.Machines() == kMachinesUnknown) co_await host.Sleep(kFastPoll / 2);
  co_return membership.Machines();
}

std::string FromHex(const std::string& digits) {
  try {
    return boost::algorithm::unhex(digits);
  } catch (const boost::algorithm::hex_decode_error&) {
    throw Error(ErrorKind::kInvalid, "an entry's value or a page's name is not in hex");
  }
}

Task<> RequireNotLost(CoordinatorContext& coordinator) {
  if (!co_await IsMetadataLost(coordinator)) co_return;
  throw Error(ErrorKind::kConflict,
              "the cluster has lost its metadata, so an earlier backup is not replaced, and no new "
              "one is taken; restore a backup first");
}

// A page's name is "first", or the revision, a dot, and the key at which it begins, in hex. This
// adds its entries, and returns the name of the next one, if any.
Task<std::string> AddPage(CoordinatorContext& coordinator, std::string name,
                          nlohmann::json& entries) {
  MetaStore& meta = coordinator.catalog.meta;
  const bool is_first = name == kFirstPage;
  const size_t dot = name.find('.');
  const auto revision = static_cast<int64_t>(ParseId(name.substr(0, dot)).value_or(0));
  if (is_first) {
    co_await RequireNotLost(coordinator);
  } else if (revision <= 0 || dot == std::string::npos) {
    throw Error(ErrorKind::kInvalid, "a page is '{}', or the `next` of another", kFirstPage);
  }
  const std::string from = is_first ? "" : FromHex(name.substr(dot + 1));
  BackupPage page = co_await ListForBackup(meta, revision, from, kPageBytes);
  if (is_first) {
    co_await AddWorkersToBackup(coordinator, page.listing);
    co_await AddRetiredToBackup(coordinator, page.listing);
  }
  const std::string next = IdText(page.listing.revision) + '.' + Hex(page.next);
  if (!page.next.empty()) (void)co_await Try(HoldHistory(meta));  // etcd may be full.
  co_await coordinator.host.Offload([&] {
    for (const MetaTransaction::Put& entry : BackupOf(std::move(page.listing))) {
      entries.push_back(nlohmann::json::array({entry.key, Hex(entry.value)}));
    }
  });
  co_return page.next.empty() ? "" : next;
}

// One page if the query names one, and otherwise the whole backup. Only that says what it is.
Task<HttpResponse> Backup(CoordinatorContext& coordinator, const ApiCall& call) {
  nlohmann::json backup{{"entries", nlohmann::json::array()}};
  if (const auto page = call.request.query.find("page"); page != call.request.query.end()) {
    const std::string next = co_await AddPage(coordinator, page->second, backup["entries"]);
    if (!next.empty()) backup["next"] = next;
  } else {
    for (std::string next(kFirstPage); !next.empty();) {
      next = co_await AddPage(coordinator, next, backup["entries"]);
    }
    backup["eshuf_backup"] = 1;
  }
  const uint32_t machines =
      co_await Within(coordinator.host, kRegistryTimeout, "the register of workers",
                      CountMachines(coordinator.host, coordinator.fleet.membership));
  backup["machines"] = machines;
  HttpResponse response;
  co_await coordinator.host.Offload([&] {
    backup["sha256"] = Hex(Sha256(backup["entries"].dump()));
    response = JsonResponse(backup);
  });
  co_return response;
}

// `gathered` is when the workers were last asked, which serves many steps of a restore.
Task<> LeaveOutRevoked(CoordinatorContext& coordinator, std::optional<Instant>& gathered,
                       RestoreStep& step) {
  if (step.first) gathered.reset();
  const auto gives_access = [](const MetaTransaction::Put& entry) {
    return entry.key.starts_with(keys::kTokens) || IsRevocable(entry.key, entry.value);
  };
  if (std::ranges::none_of(step.entries, gives_access)) co_return;
  if (!gathered || coordinator.host.Now() - *gathered > kRevokedLasts) {
    co_await GatherRevocations(coordinator);
    gathered = coordinator.host.Now();
  }
  const std::set<std::string>& revoked = coordinator.catalog.teams.table().revoked();
  std::erase_if(step.entries, [&](const MetaTransaction::Put& entry) {
    return entry.key.starts_with(keys::kTokens) &&
           revoked.contains(entry.key.substr(keys::kTokens.size()));
  });
  for (MetaTransaction::Put& entry : step.entries) {
    if (entry.key.starts_with(keys::kTeams)) {
      co_await ResolveAsTheUpgradeDid(coordinator, entry.value);
    }
    ApplyRevocations(entry.key, entry.value, revoked);
  }
}

Task<HttpResponse> TakeRestoreStep(CoordinatorContext& coordinator,
                                   std::optional<Instant>& gathered, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  const nlohmann::json body = call.Json();
  CheckFields(body, {"sha256", "entries", "machines", "first", "last", "afresh"});
  if (body.value("afresh", false)) {
    CheckFields(body, {"afresh"});
    co_await RequireOneCluster(coordinator, nullptr);
    co_await BeginAfresh(coordinator, call.actor());
    co_return JsonResponse({{"entries", 0}});
  }
  const std::string backup = body.at("sha256");
  const bool last = body.value("last", false);
  RestoreStep step{
      .backup = backup, .first = body.value("first", true), .completes = last, .last = false};
  std::vector<std::string> joined;
  for (const nlohmann::json& entry : body.at("entries")) {
    MetaTransaction::Put put{.key = entry.at(0)};
    if (entry.at(1).is_number_unsigned()) {
      put.value = co_await JoinPieces(catalog.unfenced, put.key, entry.at(1));
      joined.push_back(put.key);
    } else {
      put.value = FromHex(entry.at(1));
    }
    step.entries.push_back(std::move(put));
  }
  if (step.first) co_await RequireOneCluster(coordinator, &step.entries);
  const size_t count = step.entries.size();
  // It may have been ended since, and would keep its worker from draining at a notice.
  std::erase_if(step.entries,
                [](const auto& one) { return one.key.starts_with(keys::kMaintenance); });
  co_await LeaveOutRevoked(coordinator, gathered, step);
  bool taken = co_await Restore(catalog.unfenced, std::move(step));
  for (const std::string& key : joined) co_await DropPieces(catalog.unfenced, key);
  if (taken && last) {
    const std::set<WorkerId> heard = co_await GatherRevocations(coordinator);
    if (!co_await RemoveRevivedJobs(coordinator, catalog.unfenced, ""))
      co_return JsonResponse({{"entries", count}, {"again", true}});
    const pb::Registry former = co_await ReadFormerWorkers(catalog.meta);
    co_await UpdateDrains(coordinator, former);
    // A worker may have come since the earlier steps, and told of entries that were not yet there.
    co_await catalog.teams.table().Refresh();
    co_await ApplyRevocations(catalog.unfenced, catalog.teams.table().revoked());
    co_await catalog.teams.PartKeptTokensFromMakers();
    co_await RegisterAbsentWorkers(coordinator, former);
    RestoreStep end{.backup = backup,
                    .first = false,
                    .note = catalog.events.Note(ClusterEvent(call.actor(), "restored", backup))};
    end.note.puts.push_back(
        {keys::Of(keys::kRestoreTime), std::to_string(coordinator.host.UnixSeconds())});
    end.note.puts.push_back(RestoredHistory(coordinator.host));
    end.note.puts.push_back(co_await ClearRetiredWorkers(catalog.meta, former, heard));
    taken = co_await Restore(catalog.unfenced, std::move(end));
    // So that each worker soon has what only the others knew.
    co_await ShareRevocations(coordinator);
    co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
  }
  co_return JsonResponse({{"entries", count}, {"ended_before", !taken}});
}

}  // namespace

void AddBackupRoutes(CoordinatorContext& coordinator) {
  // Requests that come together share one look.
  const auto looks = std::make_shared<FreshAnswers<bool, void>>(coordinator.host);
  coordinator.gatekeeper.set_metadata_check([&coordinator, looks] {
    return looks->Get(true, [&coordinator] { return RequireMetadata(coordinator); });
  });
  coordinator.router.Add("GET", "/v1/backup", Access::kAdmin, coordinator, Backup);
  coordinator.router.Add(
      "POST", "/v1/restore", Access::kAdmin,
      [&coordinator, gathered = std::make_shared<std::optional<Instant>>()](const ApiCall& call) {
        return TakeRestoreStep(coordinator, *gathered, call);
      });
}

}  // namespace eshuf
