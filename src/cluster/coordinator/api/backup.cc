// /v1/backup and /v1/restore. Entries travel as [key, value in hex], or [key, number of pieces].
#include "cluster/coordinator/catalog/backup.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "cluster/coordinator/api/former_workers.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/cleanup/removed_jobs.h"
#include "cluster/coordinator/cleanup/revocations.h"
#include "cluster/coordinator/core/fields.h"
#include "cluster/coordinator/fleet/register.h"
#include "cluster/coordinator/heal/claim.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// A listing that ends sooner cannot lose its revision to the janitor.
constexpr Duration kHoldHistoryAfter = 5s;

constexpr Duration kRevokedLasts = 20s;
constexpr Duration kRegisterPatience = 10s;

Task<> HoldHistory(Host& host, MetaStore& meta) {
  for (const std::string key = keys::Of(keys::kBackups, host.Random());;) {
    co_await host.Sleep(kHoldHistoryAfter);
    (void)co_await Try(WhileClaiming(host, meta, key, Forever()));
  }
}

Task<uint32_t> CountMachines(Host& host, const Roster& roster) {
  while (roster.Machines() == kEverSoMany) co_await host.Sleep(50ms);
  co_return roster.Machines();
}

Task<HttpResponse> Backup(CoordinatorContext& coordinator, const ApiCall& /*call*/) {
  MetaStore& meta = coordinator.catalog.meta;
  LossWatch watch;
  if ((co_await meta.Glimpse(keys::Of(keys::kOwners))).count == 0 &&
      co_await watch.CountForgotten(coordinator) > 0) {
    throw Error(ErrorKind::kConflict,
                "the metadata is empty, though the workers hold data; restore a backup first");
  }
  TaskGroup hold(coordinator.host);
  hold.Spawn(HoldHistory(coordinator.host, meta));
  MetaListing catalog = co_await meta.List(keys::Of(keys::kAll), 0);
  const uint32_t machines =
      co_await Within(coordinator.host, kRegisterPatience, "the register of workers",
                      CountMachines(coordinator.host, coordinator.fleet.roster));
  co_await AddWorkersToBackup(meta, catalog);
  HttpResponse response;
  co_await coordinator.host.Offload([&] {
    nlohmann::json backup{
        {"eshuf_backup", 1}, {"machines", machines}, {"entries", nlohmann::json::array()}};
    for (const MetaTransaction::Put& entry : BackupOf(std::move(catalog))) {
      backup["entries"].push_back(nlohmann::json::array({entry.key, Hex(entry.value)}));
    }
    backup["sha256"] = Hex(Sha256(backup["entries"].dump()));
    response = JsonResponse(backup);
  });
  co_return response;
}

std::string FromHex(const std::string& digits) {
  try {
    return boost::algorithm::unhex(digits);
  } catch (const boost::algorithm::hex_decode_error&) {
    throw Error(ErrorKind::kInvalid, "an entry's value is not in hex");
  }
}

// `gathered` is when the workers were last asked, which serves many steps of a restore.
Task<> LeaveOutRevoked(CoordinatorContext& coordinator, uint64_t machines,
                       std::optional<Instant>& gathered, RestoreStep& step) {
  if (step.first) gathered.reset();
  const auto gives_access = [](const MetaTransaction::Put& entry) {
    return entry.key.starts_with(keys::kTokens) || IsRevocable(entry.key, entry.value);
  };
  if (std::ranges::none_of(step.entries, gives_access)) co_return;
  if (!gathered || coordinator.host.Now() - *gathered > kRevokedLasts) {
    const FormerCluster former =
        co_await ReadFormerCluster(coordinator.catalog.meta, step.entries, machines);
    co_await GatherRevocations(coordinator, former);
    gathered = coordinator.host.Now();
  }
  const std::set<std::string>& revoked = coordinator.catalog.teams.table().revoked();
  std::erase_if(step.entries, [&](const MetaTransaction::Put& entry) {
    return entry.key.starts_with(keys::kTokens) &&
           revoked.contains(entry.key.substr(keys::kTokens.size()));
  });
  for (MetaTransaction::Put& entry : step.entries) {
    ApplyRevocations(entry.key, entry.value, revoked);
    PartFromMakerIfKept(entry, revoked);
  }
}

Task<HttpResponse> TakeRestoreStep(CoordinatorContext& coordinator,
                                   std::optional<Instant>& gathered, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  const nlohmann::json body = call.Json();
  CheckFields(body, {"sha256", "entries", "machines", "first", "last"});
  const std::string backup = body.at("sha256");
  const bool last = body.value("last", false);
  RestoreStep step{
      .backup = backup, .first = body.value("first", true), .completes = last, .last = false};
  for (const nlohmann::json& entry : body.at("entries")) {
    MetaTransaction::Put put{.key = entry.at(0)};
    if (entry.at(1).is_number_unsigned()) {
      put.value = co_await JoinPieces(catalog.unfenced, put.key, entry.at(1));
    } else {
      put.value = FromHex(entry.at(1));
    }
    step.entries.push_back(std::move(put));
  }
  const size_t count = step.entries.size();
  const uint64_t machines = NumberField(body, "machines", 0, UINT32_MAX).value_or(0);
  co_await LeaveOutRevoked(coordinator, machines, gathered, step);
  bool taken = co_await Restore(catalog.unfenced, std::move(step));
  if (taken && last) {
    const BackupEntries none;
    FormerCluster former = co_await ReadFormerCluster(catalog.meta, none, machines);
    if (machines == 0) former.machines = co_await MachinesThatDatasetsShow(catalog.meta);
    if (!co_await RemoveRevivedJobs(coordinator, former))
      co_return JsonResponse({{"entries", count}, {"again", true}});
    co_await UpdateDrains(coordinator, former);
    // A worker may have come since the earlier steps, and told of entries that were not yet there.
    co_await catalog.teams.table().Refresh();
    co_await ApplyRevocations(catalog.unfenced, catalog.teams.table().revoked());
    co_await RegisterAbsentWorkers(coordinator, former.workers);
    RestoreStep end{.backup = backup,
                    .first = false,
                    .note = catalog.events.Note(ClusterEvent(call.actor(), "restored", backup))};
    end.note.puts.push_back(
        {keys::Of(keys::kRestoreTime), std::to_string(coordinator.host.UnixSeconds())});
    taken = co_await Restore(catalog.unfenced, std::move(end));
    co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
  }
  co_return JsonResponse({{"entries", count}, {"ended_before", !taken}});
}

}  // namespace

void AddBackupRoutes(CoordinatorContext& coordinator) {
  coordinator.router.Add("GET", "/v1/backup", Access::kAdmin, coordinator, Backup);
  coordinator.router.Add(
      "POST", "/v1/restore", Access::kAdmin,
      [&coordinator, gathered = std::make_shared<std::optional<Instant>>()](const ApiCall& call) {
        return TakeRestoreStep(coordinator, *gathered, call);
      });
}

}  // namespace eshuf
