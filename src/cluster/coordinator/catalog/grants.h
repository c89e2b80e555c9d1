// A grant is a share of a dataset or a job, or a root of a team. One that ends is revoked as a
// token is, under a hash that workers remember for a restore. Given again, it has another id and
// hash.
#pragma once

#include <algorithm>
#include <cstdint>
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

// Takes out of any entry of the catalog the grants that `revoked` ends, and withholds a
// dataset whose removal it has. False if nothing changed.
bool ApplyRevocations(std::string_view key, std::string& value,
                      const std::set<std::string>& revoked);

// Applies the revocations to every stored record.
Task<> ApplyRevocations(MetaStore& meta, const std::set<std::string>& revoked);

// Whether some revocation could change the entry.
[[nodiscard]] bool IsRevocable(std::string_view key, const std::string& value);

}  // namespace eshuf
