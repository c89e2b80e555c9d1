// /v1/teams/NAME/confirm: shows what older metadata has of a closed team, and opens the team.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/new_tokens.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/cleanup/withdrawn_jobs.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/restore/removed_jobs.h"
#include "cluster/coordinator/restore/revocations.h"

namespace eshuf {
namespace {

using nlohmann::json;

// Those that the team gives, and those that it has.
void AddShares(const auto& record, std::string_view kind, const std::string& name,
               const std::string& team, json& shares) {
  for (const std::string& reader : record.shared_with()) {
    if (record.team() != team && reader != team) continue;
    shares.push_back({{"kind", kind}, {"name", name}, {"owner", record.team()}, {"with", reader}});
  }
}

std::string_view StateOf(const pb::DatasetRecord& dataset) {
  if (dataset.withheld()) return "withheld";
  return dataset.state() == pb::DatasetRecord::READY ? "ready" : "uploading";
}

// The workers that could not say what they remember.
json SilentWorkers(const Membership& membership, const std::set<WorkerId>& heard) {
  json names = json::array();
  for (const auto& [name, member] : membership.ByName()) {
    if (!heard.contains(member->id()) && member->duty != Duty::kDrained) names.push_back(name);
  }
  return names;
}

Task<json> Review(CoordinatorContext& coordinator, std::string name) {
  Catalog& catalog = coordinator.catalog;
  const std::set<WorkerId> heard = co_await GatherRevocations(coordinator);
  const std::set<JobId> revived = co_await FindRevivedJobs(coordinator);
  const StoredTeam team = co_await catalog.teams.Get(name);
  json review{{"team", name},
              {"was_removed", catalog.teams.WasRemoved(team.record)},
              {"roots", team->roots()},
              {"silent_workers", SilentWorkers(coordinator.fleet.membership, heard)}};
  for (const char* list : {"tokens", "shares", "datasets", "jobs"}) review[list] = json::array();
  for (const auto& [hash, token] : co_await catalog.teams.Tokens(name)) {
    if (IsOfAnotherSecret(coordinator, token)) continue;
    review["tokens"].push_back(DescribeToken(hash, token));
  }
  for (const auto& [key, dataset] : *co_await catalog.all_datasets.Read()) {
    AddShares(dataset.record, "dataset", dataset->name(), name, review["shares"]);
    if (dataset->team() != name || dataset->state() == pb::DatasetRecord::REMOVED) continue;
    review["datasets"].push_back({{"name", dataset->name()}, {"state", StateOf(dataset.record)}});
  }
  for (const auto& [key, job] : *co_await catalog.all_jobs.Read()) {
    const bool has_ended = revived.contains(JobId(job->id()));
    if (!has_ended) AddShares(job.record, "job", IdText(job->id()), name, review["shares"]);
    if (job->team() != name || !(has_ended || IsActive(job.record))) continue;
    review["jobs"].push_back({{"job", IdText(job->id())},
                              {"state", has_ended ? "removed" : StateName(job.record)},
                              {"seed", job->seed()},
                              {"epoch", job->epoch()}});
  }
  co_return review;
}

// No value if something has changed meanwhile.
Task<std::optional<json>> TryToOpen(CoordinatorContext& coordinator, const ApiCall& call,
                                    bool keep_access) {
  Catalog& catalog = coordinator.catalog;
  const std::string& name = call.arguments[0];
  co_await catalog.teams.Get(name);
  const std::optional<MetaEntry> closed = co_await catalog.meta.Get(keys::Of(keys::kClosed, name));
  if (!closed) {
    throw Error(ErrorKind::kConflict,
                "team {0} is open already; `eshuf team token {0}` makes it another token", name);
  }
  const std::set<WorkerId> heard = co_await GatherRevocations(coordinator);
  if (!co_await RemoveRevivedJobs(coordinator, catalog.meta, name)) co_return std::nullopt;
  co_await catalog.teams.PartKeptTokensFromMakers();
  StoredTeam team = co_await catalog.teams.Get(name);
  const bool was_removed = catalog.teams.WasRemoved(team.record);
  const Event event{
      .by = call.actor(),
      .team = name,
      .action = "team.confirmed",
      .subject = name,
      .detail = keep_access ? "with its earlier access" : "without its earlier access"};
  MetaTransaction opening{.conditions = {{closed->key, closed->revision}},
                          .deletes = {closed->key}};
  opening = catalog.events.Note(event, std::move(opening));
  // A team that was removed had lost all its access, and goes on as a new one.
  if (was_removed) team.record.set_id(coordinator.host.Random() | 1);
  const bool keeps_access = keep_access && !was_removed;
  if (!keeps_access && !co_await catalog.teams.EndAccess(team, opening)) co_return std::nullopt;

  pb::TokenRecord record;
  record.set_team(name);
  NewToken token = MakeToken(coordinator, call, record);
  token.answer["kept_access"] = keeps_access;
  token.answer["silent_workers"] = SilentWorkers(coordinator.fleet.membership, heard);
  opening = catalog.events.Note(token.event, std::move(opening));
  opening.puts.push_back(TokenEntry(token.hash, token.record));
  if (!co_await catalog.teams.Put(team, WithAnswer(call, token.answer, std::move(opening)))) {
    co_return std::nullopt;
  }
  co_return std::optional(std::move(token.answer));
}

Task<HttpResponse> Confirm(CoordinatorContext& coordinator, const ApiCall& call) {
  const json body = call.Json();
  CheckFields(body, {"keep_access", "dry_run"});
  const bool keep_access = FlagField(body, "keep_access").value_or(false);
  MetaStore& meta = coordinator.catalog.meta;
  const std::string& name = call.arguments[0];
  if (name == kAdminTeam) throw Error(ErrorKind::kConflict, "team {} is never closed", name);
  if (FlagField(body, "dry_run").value_or(false)) {
    json review = co_await Review(coordinator, name);
    const std::optional<MetaEntry> closed = co_await meta.Get(keys::Of(keys::kClosed, name));
    review["closed"] = closed.has_value();
    co_return JsonResponse(review);
  }
  std::optional<json> answer = co_await EarlierAnswer(meta, call);
  while (!answer) answer = co_await TryToOpen(coordinator, call, keep_access);
  co_await FailWithdrawnJobs(coordinator);
  co_await ShareRevocations(coordinator);
  co_await coordinator.host.Sleep(kTrustFor);  // Until no coordinator remembers a refusal.
  co_return WithToken(coordinator, call, *answer);
}

}  // namespace

void AddConfirmationRoute(CoordinatorContext& coordinator) {
  coordinator.router.Add("POST", "/v1/teams/{}/confirm", Access::kAdmin, coordinator, Confirm);
}

}  // namespace eshuf
