// Keeps a team within the limits that an administrator set for it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/loads.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Catalog;

struct Usage {
  uint64_t stored_bytes = 0;   // Of datasets, loads, and epochs that are made or to be.
  uint64_t jobs = 0;           // Queued or running.
  uint64_t loading_bytes = 0;  // The stored bytes that are in no recorded part.
};

struct Allowance {
  MetaTransaction guard;     // The beginning of a transaction that fails if the team has grown.
  uint64_t spare_bytes = 0;  // What a quota of bytes leaves besides.
  std::vector<std::vector<ListedLoad>> later;  // The loads that did not count, by part, in order.
  std::map<uint32_t, uint64_t> counted;  // The bytes of those of its upload that did, by part.
};

// What a dataset or a part counts for.
uint64_t StoredBytes(const pb::DatasetContents& contents);

void AddToTally(const pb::PartRecord& part, pb::PartTally& tally);

// Of all the parts that are recorded now.
Task<pb::PartTally> TallyParts(MetaStore& meta, pb::DatasetRecord upload);

Task<Usage> MeasureUsage(MetaStore& meta, std::string team);
Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog);

// Throws kExhausted if the team has no room for `more`, which is all that this load has sent. Of
// the loads under way, only those of earlier uploads and lower parts count, so that two never
// refuse each other. A team without quotas costs nothing.
Task<Allowance> CheckQuota(MetaStore& meta, pb::TeamRecord team, Usage more,
                           std::optional<Load> load = {});

// Has the guard end the later loads that no longer fit. Their next renewal would be refused, but
// one that was killed never makes it. `recorded` are the parts of `upload` that the guard records.
void EndLoadsWithoutRoom(Allowance& allowance, OwnerId upload, const std::set<uint32_t>& recorded);

// As CheckQuota, for growth by exactly `more`. Its guard records the usage with that growth, and
// checks in the same second start from there, so that a burst does not read the team's records each
// time.
Task<MetaTransaction> CheckQuotaForJob(MetaStore& meta, pb::TeamRecord team, Usage more,
                                       int64_t unix_seconds);

inline bool HasQuota(const pb::TeamRecord& team) {
  return team.stored_bytes_max() != 0 || team.jobs_max() != 0;
}

}  // namespace eshuf
