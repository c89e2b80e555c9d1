// /v1/backup and /v1/restore. Entries travel as [key, value in hex].
#include "cluster/coordinator/catalog/backup.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/cleanup/revocations.h"
#include "cluster/coordinator/core/fields.h"
#include "cluster/protocol/revocations.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

Task<HttpResponse> Backup(MetaStore& meta, const ApiCall& /*call*/) {
  nlohmann::json entries = nlohmann::json::array();
  for (const MetaTransaction::Put& entry : co_await TakeBackup(meta)) {
    entries.push_back(nlohmann::json::array({entry.key, Hex(entry.value)}));
  }
  const std::string checksum = Hex(Sha256(entries.dump()));
  co_return JsonResponse({{"eshuf_backup", 1}, {"sha256", checksum}, {"entries", entries}});
}

std::string FromHex(const std::string& digits) {
  try {
    return boost::algorithm::unhex(digits);
  } catch (const boost::algorithm::hex_decode_error&) {
    throw Error(ErrorKind::kInvalid, "an entry's value is not in hex");
  }
}

// A token that was revoked is then in the way of its own entry.
Task<> LeaveOutRevoked(CoordinatorContext& coordinator, std::span<MetaTransaction::Put> entries) {
  const auto gives_access = [](const MetaTransaction::Put& entry) {
    return entry.key.starts_with(keys::kTokens) || HasGrants(entry.key, entry.value);
  };
  if (std::ranges::none_of(entries, gives_access)) co_return;
  if (!co_await ExchangeRevocations(coordinator)) {
    throw Error(ErrorKind::kUnavailable,
                "most machines must answer, since they know which tokens, shares and roots ended "
                "after the backup; start them, and restore it again");
  }
  const std::set<std::string> revoked =
      SplitTokenHashes((co_await coordinator.catalog.teams.Revoked()).value_or(""));
  for (MetaTransaction::Put& entry : entries) DropGrants(entry.key, entry.value, revoked);
}

Task<HttpResponse> Restore(CoordinatorContext& coordinator, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  MetaStore& meta = catalog.meta;
  const nlohmann::json body = call.Json();
  CheckFields(body, {"sha256", "entries", "last"});
  std::vector<MetaTransaction::Put> entries;
  for (const nlohmann::json& entry : body.at("entries")) {
    entries.push_back({entry.at(0), FromHex(entry.at(1))});
  }
  co_await LeaveOutRevoked(coordinator, entries);
  const size_t count = entries.size();
  co_await RestoreEntries(meta, body.at("sha256"), std::move(entries), body.value("last", false));
  if (body.value("last", false)) {
    co_await meta.Commit(
        catalog.events.Note(ClusterEvent(call.actor(), "restored", body.at("sha256"))));
  }
  co_return JsonResponse({{"entries", count}});
}

}  // namespace

void AddBackupRoutes(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  coordinator.router.Add("GET", "/v1/backup", Access::kAdmin, meta, Backup);
  coordinator.router.Add("POST", "/v1/restore", Access::kAdmin, coordinator, Restore);
}

}  // namespace eshuf
