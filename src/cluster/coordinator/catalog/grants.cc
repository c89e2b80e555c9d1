#include "cluster/coordinator/catalog/grants.h"

#include <type_traits>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/withheld.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

auto& NamesIn(pb::TeamRecord& team) { return *team.mutable_roots(); }
auto& NamesIn(auto& shared) { return *shared.mutable_shared_with(); }

std::string SubjectOf(const pb::TeamRecord& team) { return "root:" + team.name(); }
std::string SubjectOf(const auto& shared) { return "share:" + IdText(shared.id()); }

std::string HashOf(const auto& record, const std::string& name) {
  const std::string id = IdText(GrantId(record, name));
  return Hex(Sha256(fmt::format("{}:{}:{}", SubjectOf(record), id, name)));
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
  const std::set<std::string> before(NamesIn(record).begin(), NamesIn(record).end());
  const std::set<std::string> after(names.begin(), names.end());
  MetaTransaction revocations;
  for (const std::string& name : before) {
    if (!after.contains(name)) revocations.puts.push_back(Revocation(HashOf(record, name)));
  }
  std::vector<pb::Grant> grants;
  for (const std::string& name : after) {
    pb::Grant& grant = grants.emplace_back();
    grant.set_name(name);
    grant.set_id(before.contains(name) ? GrantId(record, name) : random | 1);
  }
  record.mutable_grants()->Assign(grants.begin(), grants.end());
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
    const auto has_ended = [&](const std::string& name) {
      return revoked.contains(HashOf(record, name));
    };
    bool changed = std::erase_if(names, has_ended) != 0;
    if constexpr (std::is_same_v<decltype(record), pb::DatasetRecord&>) {
      if (WithholdIfRemoved(record, revoked)) {
        names.clear();
        changed = true;
      }
    }
    if (!changed) return false;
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
