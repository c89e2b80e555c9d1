#include "cluster/coordinator/catalog/grants.h"

#include <map>
#include <type_traits>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/withheld.h"
#include "cluster/protocol/roots.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

template <typename Record>
constexpr bool kHasRoots = std::is_same_v<std::remove_cvref_t<Record>, pb::TeamRecord>;

auto& NamesIn(pb::TeamRecord& team) { return *team.mutable_roots(); }
auto& NamesIn(auto& shared) { return *shared.mutable_shared_with(); }

std::string SubjectOf(const pb::TeamRecord& team) { return "root:" + team.name(); }
std::string SubjectOf(const auto& shared) { return "share:" + IdText(shared.id()); }

// With those that are not listed.
std::map<std::string, pb::Grant> GrantsIn(auto& record) {
  std::map<std::string, pb::Grant> grants;
  for (const std::string& name : NamesIn(record)) grants[name].set_name(name);
  for (const pb::Grant& grant : record.grants()) grants[grant.name()] = grant;
  return grants;
}

std::string HashOf(const auto& record, const pb::Grant& grant) {
  return Hex(Sha256(fmt::format("{}:{}:{}", SubjectOf(record), IdText(grant.id()), grant.name())));
}

// `left` are the team's roots that have not ended. An earlier root outlasts the one that held it.
void AddUncoveredRoots(const pb::TeamRecord& team, std::vector<std::string>& left) {
  const std::vector<std::string> before(team.roots().begin(), team.roots().end());
  for (const pb::Grant& grant : team.grants()) {  // They are sorted, so the wider ones come first.
    const std::string& root = grant.name();
    if (IsUnderAny(root, before) && !IsUnderAny(root, left)) left.push_back(root);
  }
}

// What `use` says of the entry's record, or false if it has none that can hold grants.
bool WithRecord(std::string_view key, const std::string& value, const auto& use) {
  const auto as = [&](auto record) {
    return record.ParseFromString(value) && record.version() == VersionFor(record) && use(record);
  };
  if (key.starts_with(keys::kDatasets)) return as(pb::DatasetRecord());
  if (key.starts_with(keys::kJobs)) return as(pb::JobRecord());
  return key.starts_with(keys::kTeams) && as(pb::TeamRecord());
}

}  // namespace

template <typename Record>
MetaTransaction SetGrants(Record& record, const std::vector<std::string>& names, uint64_t random) {
  std::map<std::string, pb::Grant> grants = GrantsIn(record);
  const std::set<std::string> after(names.begin(), names.end());
  for (const std::string& name : after) {
    if (!grants.contains(name)) grants[name].set_id(random | 1);
  }
  MetaTransaction revocations;
  record.clear_grants();
  for (auto& [name, grant] : grants) {
    grant.set_name(name);
    if (after.contains(name) || (kHasRoots<Record> && IsUnderAny(name, names))) {
      *record.add_grants() = grant;
    } else {
      revocations.puts.push_back(Revocation(HashOf(record, grant)));
    }
  }
  NamesIn(record).Assign(names.begin(), names.end());
  return revocations;
}

template MetaTransaction SetGrants(pb::DatasetRecord&, const std::vector<std::string>&, uint64_t);
template MetaTransaction SetGrants(pb::JobRecord&, const std::vector<std::string>&, uint64_t);
template MetaTransaction SetGrants(pb::TeamRecord&, const std::vector<std::string>&, uint64_t);

bool ApplyRevocations(std::string_view key, std::string& value,
                      const std::set<std::string>& revoked) {
  return WithRecord(key, value, [&](auto& record) {
    std::vector<std::string> names(NamesIn(record).begin(), NamesIn(record).end());
    bool changed = false;
    for (const auto& [name, grant] : GrantsIn(record)) {
      if (!revoked.contains(HashOf(record, grant))) continue;
      std::erase(names, name);
      auto& listed = *record.mutable_grants();
      listed.erase(std::ranges::remove(listed, name, &pb::Grant::name).begin(), listed.end());
      changed = true;
    }
    if constexpr (std::is_same_v<decltype(record), pb::DatasetRecord&>) {
      if (WithholdIfRemoved(record, revoked)) {
        names.clear();
        changed = true;
      }
    }
    if (!changed) return false;
    if constexpr (kHasRoots<decltype(record)>) AddUncoveredRoots(record, names);
    NamesIn(record).Assign(names.begin(), names.end());  // Or a root that holds one would keep it.
    SetGrants(record, names, 0);
    value = Encode(record);
    return true;
  });
}

Task<> ApplyRevocations(MetaStore& meta, const std::set<std::string>& revoked) {
  for (const std::string_view prefix : {keys::kDatasets, keys::kJobs, keys::kTeams}) {
    for (bool done = false; !std::exchange(done, true);) {
      for (MetaEntry& entry : (co_await meta.List(keys::Of(prefix), 0)).entries) {
        if (!ApplyRevocations(entry.key, entry.value, revoked)) continue;
        MetaTransaction change{.conditions = {{entry.key, entry.revision}},
                               .puts = {{entry.key, entry.value}}};
        if (!co_await meta.Commit(std::move(change))) done = false;
      }
    }
  }
}

bool IsRevocable(std::string_view key, const std::string& value) {
  return key.starts_with(keys::kDatasets) ||
         WithRecord(key, value, [](auto& record) { return !NamesIn(record).empty(); });
}

}  // namespace eshuf
