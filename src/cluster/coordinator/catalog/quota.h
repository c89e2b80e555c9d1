// Keeps a team within the limits that an administrator set for it.
//
// A team has one count. Every write by which the team grows under a quota raises that count too, on
// condition that no other write has. Nothing lowers it but a recount from the team's account. So
// the count can allow, and only the account can refuse.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/catalog/accounts.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Catalog;

class QuotaCount {
 public:
  // The count is good only during the second of its recount. A team can also grow without asking:
  // when another removes a dataset that its jobs keep, or by a request that is older than its
  // quota.
  static Task<QuotaCount> Read(MetaStore& meta, std::string team, int64_t unix_seconds);

  // At least the team's usage. There is none if a recount is due.
  [[nodiscard]] const std::optional<Usage>& usage() const { return usage_; }

  // The beginning of a transaction that makes `usage` the count, and fails if the team has grown.
  // Without `usage`, a recount is due next.
  [[nodiscard]] MetaTransaction Guard(std::optional<Usage> usage) const;

  [[nodiscard]] int64_t revision() const { return entry_.revision; }

 private:
  MetaEntry entry_;
  int64_t unix_seconds_ = 0;
  std::optional<Usage> usage_;
};

Task<Usage> MeasureUsage(Catalog& catalog, std::string team);
Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog);

// The guard for a job by which the team grows by `more`. Throws kExhausted if it has no room. A
// team without quotas costs nothing. For loads, see reservations.h.
Task<MetaTransaction> CheckQuota(Catalog& catalog, pb::TeamRecord team, Usage more,
                                 int64_t unix_seconds);

// What a team with this usage is told when it has no room for `more_bytes`.
Error QuotaPassed(const pb::TeamRecord& team, Usage usage, uint64_t more_bytes);

inline bool HasQuota(const pb::TeamRecord& team) {
  return team.stored_bytes_max() != 0 || team.jobs_max() != 0;
}

}  // namespace eshuf
