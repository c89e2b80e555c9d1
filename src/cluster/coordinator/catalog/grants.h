// A grant is a share of a dataset or a job, or a root of a team. One that ends is revoked as a
// token is, under a hash, so that no backup brings it back. Given again, it has another id and
// hash.
//
// Restored metadata lacks the grants of newer backups, and so cannot name them. A withdrawal there
// is followed by sweeps: numbered marks that end all earlier shares of one thing with one team, or
// all of a team's earlier roots that its present ones do not hold.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/catalog/records.h"

namespace eshuf {

uint64_t GrantId(const auto& record, std::string_view name) {
  const auto grant = std::ranges::find(record.grants(), name, &pb::Grant::name);
  return grant == record.grants().end() ? 0 : grant->id();
}

// Makes `names` the shares of a pb::DatasetRecord or a pb::JobRecord, or the roots of a
// pb::TeamRecord. New ones get their id from `random`. The record must be stored together with the
// result, which revokes those that end. A root does not end while one of `names` holds it.
template <typename Record>
MetaTransaction SetGrants(Record& record, const std::vector<std::string>& names, uint64_t random);

// After SetGrants has given any: exempts the record's grants from the sweeps so far. `revoked` must
// be no older than the record.
template <typename Record>
void PassSweeps(Record& record, const std::set<std::string>& revoked);

// Workers hear marks a few at a time, so the roots that a sweep spares are a step of their own.
// Commit a step only once all of `revoked` is confirmed.
struct SweepStep {
  MetaTransaction change;
  bool completes = false;
};

// Towards the next sweep of a team's entry, or of the shares with `team` in that of a dataset or a
// job. No value if that is removed, or shared with the team again.
std::optional<SweepStep> NextSweepStep(const MetaEntry& entry, const std::string& team,
                                       const std::set<std::string>& revoked);

// Takes out of any entry of the catalog the grants that `revoked` ends, and withholds a
// dataset whose removal it has. False if nothing changed.
bool ApplyRevocations(std::string_view key, std::string& value,
                      const std::set<std::string>& revoked);

// The same for all that is stored.
Task<> ApplyRevocations(MetaStore& meta, const std::set<std::string>& revoked);

// Whether some revocation could change the entry.
[[nodiscard]] bool IsRevocable(std::string_view key, const std::string& value);

}  // namespace eshuf
