// A lease lets one `shuffle --cluster` at a time own the datasets and jobs whose names begin with
// the lease's name and a dash.
//
// No clock ends it. Its holder rewrites a sign of life, and another command takes it by naming a
// sign that it has seen stand still. All changes of the earlier holder are refused from then on.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

struct LeaseName {
  std::string team;
  std::string name;

  [[nodiscard]] std::string prefix() const { return name + '-'; }  // Of what it owns.
};

struct LeaseState {
  std::string holder;  // Empty if nobody has it.
  int64_t sign = 0;    // Changes with each renewal. 0 if there is no such lease.
};

struct LeaseRequest {
  std::string holder;
  std::optional<int64_t> sign;  // With this the lease is taken, if that is still its sign.
  bool brief = false;           // What it owns is of no use to a later run.
};

// Renews the lease if the request's holder has it, or takes it, or else only tells of it.
Task<LeaseState> HoldLease(MetaStore& meta, LeaseName lease, LeaseRequest request,
                           MetaTransaction fence);

// What holds for as long as `holder` has the lease. Throws kConflict if it has not.
Task<MetaTransaction::Condition> LeaseFence(MetaStore& meta, LeaseName lease, std::string holder);

// A lease that still owns a dataset stays without a holder, so that this can expire.
Task<> ReleaseLease(MetaStore& meta, LeaseName lease, std::string holder);

struct ListedLease {
  LeaseName lease;
  bool brief = false;
  MetaTransaction::Condition unchanged;  // Fails once it is renewed or taken.
};

Task<std::vector<ListedLease>> ListLeases(MetaStore& meta);
Task<> DeleteLease(MetaStore& meta, ListedLease listed);

}  // namespace eshuf
