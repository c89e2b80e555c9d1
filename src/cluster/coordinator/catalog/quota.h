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
#include "runtime/io/host.h"

namespace eshuf {

struct Catalog;

class QuotaCount {
 public:
  // A team can also grow without asking: when another removes a dataset that its jobs keep, or by a
  // request that is older than its quota. So a count is good only until the end of the second, or
  // for ten times as long as its recount took.
  static Task<QuotaCount> Read(Host& host, MetaStore& meta, std::string team);

  // To be called once the account has been read, right after this count.
  void NoteRecount();

  // At least the team's usage. There is none if a recount is due.
  [[nodiscard]] const std::optional<Usage>& usage() const { return usage_; }

  // The beginning of a transaction that makes `usage` the count, and fails if the team has grown.
  // Without `usage`, a recount is due next.
  [[nodiscard]] MetaTransaction Guard(std::optional<Usage> usage) const;

  [[nodiscard]] int64_t revision() const { return entry_.revision; }

 private:
  Host* host_ = nullptr;
  MetaEntry entry_;
  Instant read_;
  int64_t good_through_ = 0;  // A Unix second.
  std::optional<Usage> usage_;
};

Task<Usage> MeasureUsage(Catalog& catalog, std::string team);
Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog);

// The guard for a job by which the team grows by `more`. Throws kExhausted if it has no room. A
// team without quotas costs nothing. For loads, see reservations.h.
Task<MetaTransaction> CheckQuota(Host& host, Catalog& catalog, pb::TeamRecord team, Usage more);

// What a team with this usage is told when it has no room for `more_bytes`.
Error QuotaPassed(const pb::TeamRecord& team, Usage usage, uint64_t more_bytes);

inline bool HasQuota(const pb::TeamRecord& team) {
  return team.stored_bytes_max() != 0 || team.jobs_max() != 0;
}

}  // namespace eshuf
