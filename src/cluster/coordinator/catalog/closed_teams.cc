#include "cluster/coordinator/catalog/closed_teams.h"

#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

Error Closed(ErrorKind kind, const std::string& team) {
  return {kind, "team {0} is closed until the administrator runs `eshuf team confirm {0}`", team};
}

}  // namespace

Task<bool> CloseAllTeams(MetaStore& meta, MetaTransaction::Condition condition) {
  std::vector<MetaEntry> teams = (co_await meta.List(keys::Of(keys::kTeams), 0)).entries;
  while (!teams.empty()) {
    MetaTransaction batch{.conditions = {condition}};
    for (; !teams.empty() && batch.puts.size() < kBatchEntries; teams.pop_back()) {
      batch.puts.push_back(
          {keys::Of(keys::kClosed, teams.back().key.substr(keys::kTeams.size())), ""});
    }
    if (!co_await meta.Commit(std::move(batch))) co_return false;
  }
  co_return true;
}

Task<std::set<std::string>> ListClosedTeams(MetaStore& meta) {
  std::set<std::string> teams;
  for (const MetaEntry& entry : (co_await meta.List(keys::Of(keys::kClosed), 0)).entries) {
    teams.insert(entry.key.substr(keys::kClosed.size()));
  }
  co_return teams;
}

Task<bool> IsClosed(MetaStore& meta, std::string team) {
  if (team == kAdminTeam) co_return false;
  co_await RequireNoRestore(meta);
  co_return (co_await meta.Get(keys::Of(keys::kClosed, team))).has_value();
}

Task<> RefuseIfClosed(MetaStore& meta, std::string team) {
  if (co_await IsClosed(meta, team)) throw Closed(ErrorKind::kConflict, team);
}

Task<MetaTransaction::Condition> RequireOpen(MetaStore& meta, std::string team) {
  if (co_await IsClosed(meta, team)) throw Closed(ErrorKind::kUnavailable, team);
  co_return MetaTransaction::Condition{keys::Of(keys::kClosed, team), 0};
}

}  // namespace eshuf
