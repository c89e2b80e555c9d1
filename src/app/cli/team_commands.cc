#include "app/cli/team_commands.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <optional>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/option_checks.h"
#include "app/cli/table.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/coordinator/restore/backup_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

struct Arguments {
  std::string team;
  std::vector<std::string> roots;
  bool no_roots = false;
  std::optional<std::string> stored_max;
  std::optional<uint64_t> jobs_max;
  std::optional<uint64_t> rate_max;
  bool read_only = false;
  std::string label;
  std::optional<uint64_t> expire_after_seconds;
  std::string token;
  bool keep_made = false;
  bool keep_access = false;
  bool dry_run = false;
  std::string kind;  // "dataset" or "job".
  std::string shared;
};

std::string PathOf(const Arguments& arguments) {
  return "/v1/teams/" + PercentEncode(arguments.team);
}

Json SettingsOf(const Arguments& arguments) {
  Json settings = {{"name", arguments.team}};
  if (arguments.no_roots || !arguments.roots.empty()) settings["roots"] = arguments.roots;
  if (arguments.stored_max) settings["stored_bytes_max"] = ParseSize(*arguments.stored_max);
  if (arguments.jobs_max) settings["jobs_max"] = *arguments.jobs_max;
  if (arguments.rate_max) settings["requests_per_second_max"] = *arguments.rate_max;
  return settings;
}

Task<Json> Add(ApiClient& api, const Arguments& arguments) {
  return api.Post("/v1/teams", SettingsOf(arguments));
}

Task<Json> Set(ApiClient& api, const Arguments& arguments) {
  return api.SendForJson(
      {.method = "PATCH", .path = PathOf(arguments), .body = SettingsOf(arguments).dump()});
}

Task<Json> List(ApiClient& api, const Arguments& /*arguments*/) { return api.Get("/v1/teams"); }

Task<Json> Remove(ApiClient& api, const Arguments& arguments) {
  return api.Delete(PathOf(arguments));
}

Task<Json> Confirm(ApiClient& api, const Arguments& arguments) {
  const Json body{{"keep_access", arguments.keep_access}, {"dry_run", arguments.dry_run}};
  const HttpRequest request{
      .method = "POST", .path = PathOf(arguments) + "/confirm", .body = body.dump()};
  co_return co_await api.SendForJson(request, kRestoreStepTimeout);
}

Task<Json> AddToken(ApiClient& api, const Arguments& arguments) {
  Json token{{"read_only", arguments.read_only}, {"label", arguments.label}};
  if (arguments.expire_after_seconds)
    token["expire_after_seconds"] = *arguments.expire_after_seconds;
  return api.Post(PathOf(arguments) + "/tokens", token);
}

Task<Json> ListTokens(ApiClient& api, const Arguments& arguments) {
  return api.Get(PathOf(arguments) + "/tokens");
}

// A token never goes into a path, which may be logged.
Task<Json> Revoke(ApiClient& api, const Arguments& arguments) {
  const std::string& token = arguments.token;
  const std::string id = token.starts_with("eshuf-") ? TokenId(HashOfToken(token)) : token;
  return api.SendForJson({.method = "DELETE",
                          .path = PathOf(arguments) + "/tokens/" + PercentEncode(id),
                          .query = {{"keep_made", arguments.keep_made ? "1" : "0"}}});
}

std::string SharePath(const Arguments& arguments) {
  return fmt::format("/v1/{}s/{}/shares/{}", arguments.kind, PercentEncode(arguments.shared),
                     PercentEncode(arguments.team));
}

Task<Json> Share(ApiClient& api, const Arguments& arguments) {
  return api.SendForJson({.method = "PUT", .path = SharePath(arguments)});
}

Task<Json> Unshare(ApiClient& api, const Arguments& arguments) {
  return api.Delete(SharePath(arguments));
}

std::string Joined(const Json& texts, const char* if_none) {
  if (texts.empty()) return if_none;
  return fmt::to_string(fmt::join(texts.get<std::vector<std::string>>(), " "));
}

std::string StoredMax(const Json& team) {
  return team["stored_bytes_max"] == 0 ? "none" : FormatSize(team["stored_bytes_max"]);
}

std::string JobsMax(const Json& team) {
  return team["jobs_max"] == 0 ? "default" : TextAt(team, "jobs_max");
}

void ShowToken(const Json& issued) {
  fmt::print(stderr, "This token of team {} has the id {}, and is shown only now.\n",
             TextAt(issued, "team"), TextAt(issued, "token_id"));
  fmt::print("{}\n", TextAt(issued, "token"));
}

void ShowTeam(const Json& team) {
  PrintTable({{"team", team["name"]},
              {"roots", Joined(team["roots"], "none")},
              {"quota of bytes", StoredMax(team)},
              {"quota of jobs", JobsMax(team)},
              {"requests a second", TextAt(team, "requests_per_second_max")}});
}

void ShowTeams(const Json& listing) {
  std::vector<std::vector<std::string>> rows = {
      {"TEAM", "STORED", "QUOTA", "JOBS", "QUOTA", "STATE", "ROOTS"}};
  for (const Json& team : listing["teams"]) {
    rows.push_back({team["name"], FormatSize(team["stored_bytes"]), StoredMax(team),
                    TextAt(team, "jobs"), JobsMax(team),
                    team.value("closed", false) ? "closed" : "open",
                    Joined(team["roots"], "none")});
  }
  PrintTable(rows);
}

void ShowTokens(const Json& listing) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "RIGHTS", "CREATED", "EXPIRES", "MAKER", "LABEL"}};
  for (const Json& token : listing["tokens"]) {
    rows.push_back({token["token_id"], token["read_only"] ? "read-only" : "read and write",
                    UtcTime(token["created"]),
                    token.contains("expires") ? UtcTime(token["expires"]) : "never",
                    token.value("maker", "unknown"), token["label"]});
  }
  PrintTable(rows);
}

void ShowSection(const char* title, const Json& items, const std::vector<const char*>& fields) {
  fmt::print("\n{}{}\n", title, items.empty() ? ": none" : "");
  if (items.empty()) return;
  std::vector<std::vector<std::string>> rows(1);
  for (const char* field : fields) rows.front().push_back(boost::to_upper_copy(std::string(field)));
  for (const Json& item : items) {
    rows.emplace_back();
    for (const char* field : fields) rows.back().push_back(TextAt(item, field));
  }
  PrintTable(rows);
}

void ShowReview(const Json& review) {
  fmt::print("Team {} is {}.{}\n", TextAt(review, "team"), review["closed"] ? "closed" : "open",
             review["was_removed"] ? " Workers remember that it was removed." : "");
  fmt::print("\nTokens{}\n", review["tokens"].empty() ? ": none" : "");
  if (!review["tokens"].empty()) ShowTokens(review);
  ShowSection("Shares", review["shares"], {"kind", "name", "owner", "with"});
  fmt::print("\nRoots: {}\n", Joined(review["roots"], "none"));
  ShowSection("Datasets", review["datasets"], {"name", "state"});
  ShowSection("Unfinished jobs", review["jobs"], {"job", "state", "seed", "epoch"});
}

void ShowConfirmation(const Json& answer) {
  (answer.contains("token") ? ShowToken : ShowReview)(answer);
  if (answer["silent_workers"].empty()) return;
  fmt::print(stderr, "These workers did not say what was withdrawn or removed: {}\n",
             Joined(answer["silent_workers"], ""));
}

void ShowRemoved(const Json& team) { fmt::print("Removed team {}\n", TextAt(team, "name")); }

void ShowRevoked(const Json& token) {
  fmt::print("Revoked {}\n", TextAt(token, "token_id"));
  const bool kept = token.contains("kept");
  for (const Json& made : token[kept ? "kept" : "also_revoked"]) {
    fmt::print("{} {}, which it made\n", kept ? "Kept" : "Revoked", made.get<std::string>());
  }
}

void ShowSharing(const Json& thing) {
  fmt::print("Shared with {}\n", Joined(thing["shared_with"], "no other team"));
}

CLI::App& TakeTeam(CLI::App& command, Arguments& arguments) {
  command.add_option("TEAM", arguments.team, "The team's name")->required();
  return command;
}

CLI::App& TakeSettings(CLI::App& command, Arguments& arguments) {
  TakeTeam(command, arguments);
  command
      .add_option("--root", arguments.roots,
                  "A server-side folder or s3:// prefix that it may use; give them all")
      ->allow_extra_args(false);
  command.add_option("--max-stored", arguments.stored_max,
                     "Of datasets and epochs, such as 10TB; 0 for no limit");
  command
      .add_option("--max-jobs", arguments.jobs_max, "Queued or running at once; by default 1000")
      ->transform(WholeNumber(0, UINT32_MAX));
  command
      .add_option("--max-rate", arguments.rate_max,
                  "Requests a second at each coordinator; by default 5000")
      ->transform(WholeNumber(0, UINT32_MAX));
  return command;
}

void TakeShared(CLI::App& command, Arguments& arguments) {
  command.add_option("KIND", arguments.kind, "What to share")
      ->required()
      ->check(CLI::IsMember({"dataset", "job"}));
  command.add_option("NAME", arguments.shared, "The dataset's name or the job's id")->required();
  TakeTeam(command, arguments);
}

}  // namespace

void AddTeamCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& team = *app.add_subcommand("team", "Manage teams, their limits and their tokens");
  team.require_subcommand(1);
  const auto add = [&](const char* name, const char* summary, auto ask, auto show) -> CLI::App& {
    return AddApiCommand(team, name, summary, arguments, ask, show);
  };
  TakeSettings(add("add", "Add a team; prints its first token", Add, ShowToken), *arguments);
  TakeSettings(add("set", "Change a team's roots or limits", Set, ShowTeam), *arguments)
      .add_flag("--no-roots", arguments->no_roots, "Take all its roots away")
      ->excludes("--root");
  add("list", "List teams with what they use", List, ShowTeams);
  TakeTeam(add("rm", "Remove a team that has no datasets or jobs", Remove, ShowRemoved),
           *arguments);
  CLI::App& confirm =
      add("confirm", "Open a team after a restore; prints a new token", Confirm, ShowConfirmation);
  TakeTeam(confirm, *arguments)
      .add_flag("--keep-access", arguments->keep_access,
                "Put back the tokens, shares and roots that --dry-run lists");
  confirm.add_flag("--dry-run", arguments->dry_run,
                   "Only list the team's access, datasets and unfinished jobs");
  CLI::App& token = TakeTeam(add("token", "Make another token", AddToken, ShowToken), *arguments);
  token.add_flag("--read-only", arguments->read_only, "For trainers: it can only list and read");
  token.add_option("--label", arguments->label, "Who or what it is for");
  token
      .add_option("--expire-after", arguments->expire_after_seconds,
                  "Refuse it after this long, such as 90m, 12h or 7d")
      ->transform(SecondsWithUnit());
  TakeTeam(add("tokens", "List a team's tokens", ListTokens, ShowTokens), *arguments);
  CLI::App& revoke = add("revoke", "Revoke a token, and those that it made", Revoke, ShowRevoked);
  TakeTeam(revoke, *arguments)
      .add_option("TOKEN", arguments->token, "The token, or its id")
      ->required();
  revoke.add_flag("--keep-made", arguments->keep_made, "Keep the read-only tokens that it made");
  TakeShared(AddApiCommand(app, "share", "Let another team read a dataset or a job", arguments,
                           Share, ShowSharing),
             *arguments);
  TakeShared(AddApiCommand(app, "unshare", "Take that back", arguments, Unshare, ShowSharing),
             *arguments);
}

}  // namespace eshuf
