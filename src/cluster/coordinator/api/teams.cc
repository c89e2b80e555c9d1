// /v1/teams: teams, their limits and their tokens.
#include <algorithm>
#include <limits>
#include <map>
#include <nlohmann/json.hpp>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/new_tokens.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/coordinator/cleanup/withdrawn_jobs.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/protocol/roots.h"

namespace eshuf {
namespace {

constexpr uint64_t kJobsQuotaMax = 10'000;
constexpr uint64_t kRateMax = 1'000'000;
constexpr uint64_t kTokenSecondsMax = 100ULL * 365 * 24 * 3600;
constexpr size_t kLabelBytesMax = 200;
constexpr size_t kIdsInStoredAnswerMax = 10'000;  // So that it fits in a transaction.

nlohmann::json Describe(const pb::TeamRecord& team) {
  return {{"name", team.name()},
          {"roots", team.roots()},
          {"stored_bytes_max", team.stored_bytes_max()},
          {"jobs_max", team.jobs_max()},
          {"requests_per_second_max", RequestsPerSecondMax(team)}};
}

// Changes what the body names, and nothing else. Returns as SetGrants does.
Task<MetaTransaction> ApplySettings(const nlohmann::json& body, pb::TeamRecord& team, Host& host) {
  CheckFields(body, {"name", "roots", "stored_bytes_max", "jobs_max", "requests_per_second_max"});
  MetaTransaction ended;
  if (auto roots = TextsField(body, "roots")) {
    co_await host.Offload([&] {
      for (std::string& root : *roots) root = CheckedRoot(root);
    });
    ended = SetGrants(team, *roots, host.Random());
  }
  team.set_stored_bytes_max(
      NumberField(body, "stored_bytes_max", 0, std::numeric_limits<int64_t>::max())
          .value_or(team.stored_bytes_max()));
  team.set_jobs_max(NumberField(body, "jobs_max", 0, kJobsQuotaMax).value_or(team.jobs_max()));
  team.set_requests_per_second_max(NumberField(body, "requests_per_second_max", 0, kRateMax)
                                       .value_or(team.requests_per_second_max()));
  co_return ended;
}

// The team in the path, which must be the caller's own unless that is an administrator.
const std::string& OwnTeam(const ApiCall& call) {
  const std::string& team = call.arguments[0];
  if (!call.caller.admin && team != call.caller.team.name()) {
    throw Error(ErrorKind::kDenied, "this needs a token of that team, or an administrator's");
  }
  return team;
}

MetaTransaction NoteTeam(CoordinatorContext& coordinator, const ApiCall& call, std::string action,
                         const pb::TeamRecord& team, MetaTransaction with = {}) {
  return coordinator.catalog.events.Note({.by = call.actor(),
                                          .team = team.name(),
                                          .action = std::move(action),
                                          .subject = team.name(),
                                          .detail = Describe(team).dump()},
                                         std::move(with));
}

StoredTeam NewTeam(Host& host, const std::string& name) {
  StoredTeam team;
  team.record.set_name(name);
  team.record.set_id(host.Random() | 1);
  return team;
}

Task<HttpResponse> Add(CoordinatorContext& coordinator, const ApiCall& call) {
  const nlohmann::json body = call.Json();
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call))
    co_return WithToken(coordinator, call, *earlier);
  StoredTeam team = NewTeam(coordinator.host, body.value("name", ""));
  co_await ApplySettings(body, team.record, coordinator.host);
  pb::TokenRecord first;
  first.set_team(team->name());
  NewToken token = MakeToken(coordinator, call, first);
  token.answer.update(Describe(team.record));
  MetaTransaction note = coordinator.catalog.events.Note(
      token.event, NoteTeam(coordinator, call, "team.added", team.record));
  note.puts.push_back(TokenEntry(token.hash, token.record));
  if (!co_await coordinator.catalog.teams.Put(team, WithAnswer(call, token.answer, note))) {
    throw Error(ErrorKind::kConflict,
                "team {0} already exists; `eshuf team token {0}` makes it another token",
                team->name());
  }
  co_return WithToken(coordinator, call, token.answer);
}

// Returns once no coordinator accepts what was revoked.
Task<> SettleRevocations(CoordinatorContext& coordinator) {
  const Instant forgotten = coordinator.host.Now() + kTrustFor;
  co_await FailWithdrawnJobs(coordinator);
  co_await ShareRevocations(coordinator);
  co_await coordinator.host.Sleep(forgotten - coordinator.host.Now());
}

Task<HttpResponse> Change(CoordinatorContext& coordinator, const ApiCall& call) {
  const nlohmann::json body = call.Json();
  // A repeated request cannot tell whether an earlier one withdrew a root.
  const auto settle = [&] {
    return body.contains("roots") ? SettleRevocations(coordinator)
                                  : coordinator.host.Sleep(kTrustFor);
  };
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call)) {
    co_await settle();
    co_return JsonResponse(*earlier);
  }
  for (;;) {
    StoredTeam team = co_await coordinator.catalog.teams.Get(call.arguments[0]);
    const std::vector<std::string> before(team->roots().begin(), team->roots().end());
    const MetaTransaction ended = co_await ApplySettings(body, team.record, coordinator.host);
    const auto had = [&](const std::string& root) { return IsUnderAny(root, before); };
    if (!std::ranges::all_of(team->roots(), had)) {
      co_await RefuseIfClosed(coordinator.catalog.meta, team->name());
    }
    MetaTransaction note = NoteTeam(coordinator, call, "team.changed", team.record, ended);
    if (body.contains("roots")) note.puts.push_back({keys::Of(keys::kRootsSet), ""});
    if (!co_await coordinator.catalog.teams.Put(team,
                                                WithAnswer(call, Describe(team.record), note)))
      continue;
    co_await settle();
    co_return JsonResponse(Describe(team.record));
  }
}

Task<HttpResponse> List(CoordinatorContext& coordinator, const ApiCall& call) {
  MetaStore& meta = coordinator.catalog.meta;
  const std::string& own = call.caller.team.name();
  std::map<std::string, Usage> usages;
  if (call.caller.admin) {
    usages = co_await MeasureUsageOfAll(coordinator.catalog);
  } else {
    usages[own] = co_await MeasureUsage(coordinator.catalog, own);
  }
  const std::set<std::string> closed = co_await ListClosedTeams(meta);
  nlohmann::json teams = nlohmann::json::array();
  for (const StoredTeam& team : co_await coordinator.catalog.teams.List()) {
    if (!call.caller.admin && team->name() != own) continue;
    const Usage usage = usages[team->name()];
    teams.push_back(Describe(team.record));
    teams.back().update({{"stored_bytes", usage.stored_bytes}, {"jobs", usage.jobs}});
    teams.back()["closed"] = closed.contains(team->name());
    if (closed.contains(team->name())) teams.back()["roots"] = nlohmann::json::array();
  }
  co_return JsonResponse({{"teams", teams}});
}

Task<HttpResponse> Remove(CoordinatorContext& coordinator, const ApiCall& call) {
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call)) {
    co_await SettleRevocations(coordinator);
    co_return JsonResponse(*earlier);
  }
  const StoredTeam team = co_await coordinator.catalog.teams.Get(call.arguments[0]);
  const nlohmann::json answer{{"name", call.arguments[0]}, {"removed", true}};
  co_await coordinator.catalog.teams.Remove(
      team->name(),
      WithAnswer(call, answer, NoteTeam(coordinator, call, "team.removed", team.record)));
  co_await SettleRevocations(coordinator);
  co_return JsonResponse(answer);
}

Task<HttpResponse> AddToken(CoordinatorContext& coordinator, const ApiCall& call) {
  const nlohmann::json body = call.Json();
  CheckFields(body, {"read_only", "label", "expire_after_seconds"});
  pb::TokenRecord token;
  token.set_read_only(body.value("read_only", false));
  if (!token.read_only() && !call.caller.admin) {
    throw Error(ErrorKind::kDenied, "a team can make itself only read-only tokens");
  }
  token.set_team(OwnTeam(call));
  token.set_label(body.value("label", ""));
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 127; };
  if (token.label().size() > kLabelBytesMax || std::ranges::any_of(token.label(), is_control)) {
    throw Error(ErrorKind::kInvalid, "a label is one line of at most {} bytes", kLabelBytesMax);
  }
  if (const auto seconds = NumberField(body, "expire_after_seconds", 1, kTokenSecondsMax)) {
    token.set_expires(coordinator.clock().UnixSeconds() + static_cast<int64_t>(*seconds));
  }
  // No token outlasts the one that made it.
  if (const int64_t end = call.caller.expires;
      end != 0 && (token.expires() == 0 || token.expires() > end)) {
    token.set_asked_expiry(token.expires());
    token.set_expires(end);
  }
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call))
    co_return WithToken(coordinator, call, *earlier);
  Teams& teams = coordinator.catalog.teams;
  if (call.caller.admin && (co_await Try(teams.Get(token.team()))).Is(ErrorKind::kNotFound)) {
    const StoredTeam team = NewTeam(coordinator.host, token.team());
    co_await teams.Reinstate(team, NoteTeam(coordinator, call, "team.added", team.record));
  }
  const NewToken made = MakeToken(coordinator, call, token);
  co_await teams.AddToken(
      made.hash, made.record,
      WithAnswer(call, made.answer, coordinator.catalog.events.Note(made.event)));
  co_return WithToken(coordinator, call, made.answer);
}

Task<HttpResponse> ListTokens(CoordinatorContext& coordinator, const ApiCall& call) {
  Teams& teams = coordinator.catalog.teams;
  co_await teams.Get(OwnTeam(call));
  nlohmann::json tokens = nlohmann::json::array();
  if (co_await IsClosed(coordinator.catalog.meta, OwnTeam(call))) {
    co_return JsonResponse({{"tokens", tokens}});
  }
  for (const auto& [hash, token] : co_await teams.Tokens(OwnTeam(call))) {
    if (!IsOfAnotherSecret(coordinator, token)) tokens.push_back(DescribeToken(hash, token));
  }
  co_return JsonResponse({{"tokens", tokens}});
}

// What has expired with its maker gets no more time.
Task<int64_t> KeptUntil(CoordinatorContext& coordinator, const ApiCall& call) {
  for (const auto& [hash, token] : co_await coordinator.catalog.teams.Tokens(OwnTeam(call))) {
    if (TokenId(hash) == call.arguments[1] && token.expires() != 0 &&
        token.expires() <= coordinator.clock().UnixSeconds()) {
      co_return token.expires();
    }
  }
  co_return call.caller.expires;
}

Task<HttpResponse> Revoke(CoordinatorContext& coordinator, const ApiCall& call) {
  const bool keep = call.QueryNumber("keep_made", 0) != 0;
  // Otherwise whoever stole a token could revoke it first, and keep what it had made.
  if (keep && TokenId(call.caller.token_hash) == call.arguments[1]) {
    throw Error(ErrorKind::kDenied,
                "to keep the tokens that this one made, revoke it with another of the team's "
                "tokens, or an administrator's");
  }
  const Event event{.by = call.actor(),
                    .team = OwnTeam(call),
                    .action = "token.revoked",
                    .subject = call.arguments[1],
                    .detail = keep ? "but not those that it made" : "with any that it made"};
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call)) {
    co_await SettleRevocations(coordinator);
    co_return JsonResponse(*earlier);
  }
  const auto answer = [&](const std::vector<std::string>& made) {
    return nlohmann::json{
        {"token_id", call.arguments[1]}, {"revoked", true}, {keep ? "kept" : "also_revoked", made}};
  };
  const auto note = [&](std::vector<std::string> made) {
    made.resize(std::min(made.size(), kIdsInStoredAnswerMax));
    return WithAnswer(call, answer(made), coordinator.catalog.events.Note(event));
  };
  const int64_t kept_until = keep ? co_await KeptUntil(coordinator, call) : 0;
  const std::vector<std::string> made = co_await coordinator.catalog.teams.Revoke(
      OwnTeam(call), call.arguments[1], keep, note, kept_until);
  co_await SettleRevocations(coordinator);
  co_return JsonResponse(answer(made));
}

}  // namespace

void AddTeamRoutes(CoordinatorContext& coordinator) {
  Router& router = coordinator.router;
  router.Add("POST", "/v1/teams", Access::kAdmin, coordinator, Add);
  router.Add("GET", "/v1/teams", Access::kRead, coordinator, List);
  router.Add("PATCH", "/v1/teams/{}", Access::kAdmin, coordinator, Change);
  router.Add("DELETE", "/v1/teams/{}", Access::kAdmin, coordinator, Remove);
  router.Add("POST", "/v1/teams/{}/tokens", Access::kWrite, coordinator, AddToken);
  router.Add("GET", "/v1/teams/{}/tokens", Access::kWrite, coordinator, ListTokens);
  router.Add("DELETE", "/v1/teams/{}/tokens/{}", Access::kWrite, coordinator, Revoke);
}

}  // namespace eshuf
