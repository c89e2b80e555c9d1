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

// A sweep goes by name, since a newer backup may have a namesake of what was added again.
std::string NameOf(const pb::DatasetRecord& one) { return one.team() + "/" + one.name(); }
std::string NameOf(const pb::JobRecord& job) { return IdText(job.id()); }

// One sweep is for all roots of a team.
std::string HashOfSweep(const pb::TeamRecord& team, const std::string& /*root*/, uint32_t number) {
  return Hex(Sha256(fmt::format("root-sweep:{}:{}", team.name(), number)));
}

std::string HashOfSweep(const auto& shared, const std::string& team, uint32_t number) {
  return Hex(Sha256(fmt::format("share-sweep:{}:{}:{}", NameOf(shared), team, number)));
}

std::string HashOfSparing(std::string_view sweep, std::string_view root) {
  return Hex(Sha256(fmt::format("spared:{}:{}", sweep, root)));
}

// Whether the sweep names this root, or one that holds it.
bool Spares(std::string_view sweep, std::string_view root, const std::set<std::string>& revoked) {
  for (size_t size = root.size(); size > 0; --size) {
    const bool is_folder = size == root.size() || size == 1 || root[size] == '/';
    if (is_folder && revoked.contains(HashOfSparing(sweep, root.substr(0, size)))) return true;
  }
  return false;
}

uint32_t CountSweeps(const auto& record, const std::string& name,
                     const std::set<std::string>& revoked) {
  uint32_t count = 0;
  while (revoked.contains(HashOfSweep(record, name, count))) ++count;
  return count;
}

bool HasEnded(const auto& record, const pb::Grant& grant, const std::set<std::string>& revoked) {
  if (revoked.contains(HashOf(record, grant))) return true;
  for (uint32_t number = grant.sweeps();; ++number) {
    const std::string sweep = HashOfSweep(record, grant.name(), number);
    if (!revoked.contains(sweep)) return false;
    if (!kHasRoots<decltype(record)> || !Spares(sweep, grant.name(), revoked)) return true;
  }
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

template <typename Record>
void PassSweeps(Record& record, const std::set<std::string>& revoked) {
  for (pb::Grant& grant : *record.mutable_grants()) {
    grant.set_sweeps(CountSweeps(record, grant.name(), revoked));
  }
}

template void PassSweeps(pb::DatasetRecord&, const std::set<std::string>&);
template void PassSweeps(pb::JobRecord&, const std::set<std::string>&);
template void PassSweeps(pb::TeamRecord&, const std::set<std::string>&);

// A sweep writes the entry again, so that a grant that is given meanwhile passes it too.
std::optional<SweepStep> NextSweepStep(const MetaEntry& entry, const std::string& team,
                                       const std::set<std::string>& revoked) {
  MetaTransaction change{.conditions = {{entry.key, entry.revision}}};
  bool completes = false;
  const bool is_due = WithRecord(entry.key, entry.value, [&](auto& record) {
    if constexpr (std::is_same_v<decltype(record), pb::DatasetRecord&>) {
      if (record.state() == pb::DatasetRecord::REMOVED) return false;  // Another may have its name.
    }
    const std::set<std::string> names(NamesIn(record).begin(), NamesIn(record).end());
    const uint32_t number = CountSweeps(record, team, revoked);
    const std::string sweep = HashOfSweep(record, team, number);
    if constexpr (kHasRoots<decltype(record)>) {
      for (const std::string& root : names) {
        const std::string sparing = HashOfSparing(sweep, root);
        if (!revoked.contains(sparing)) change.puts.push_back(Revocation(sparing));
      }
      if (!change.puts.empty()) return true;
      for (pb::Grant& grant : *record.mutable_grants()) grant.set_sweeps(number + 1);
    } else if (names.contains(team)) {
      return false;
    }
    change.puts.push_back(Revocation(sweep));
    change.puts.push_back({entry.key, Encode(record)});
    completes = true;
    return true;
  });
  if (!is_due) return std::nullopt;
  return SweepStep{.change = std::move(change), .completes = completes};
}

bool ApplyRevocations(std::string_view key, std::string& value,
                      const std::set<std::string>& revoked) {
  return WithRecord(key, value, [&](auto& record) {
    std::vector<std::string> names(NamesIn(record).begin(), NamesIn(record).end());
    bool changed = false;
    for (const auto& [name, grant] : GrantsIn(record)) {
      if (!HasEnded(record, grant, revoked)) continue;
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
