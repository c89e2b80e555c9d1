// Keeps the WorkerList in the metadata store. A coordinator that has just started hears only the
// workers that are up and within reach, and would take those for the whole cluster: after a power
// loss it would confirm data with one copy, on the first machine to come back.
#pragma once

#include <functional>
#include <span>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr const char* kRegistryKey = "fleet/workers-3";  // A pb::Registry, of version 3.
inline constexpr Duration kRegistryReadPeriod = 2 * kUpkeepPeriod;

class WorkerRegistry {
 public:
  // `first` gives the registry of a cluster that has none yet.
  WorkerRegistry(Host& host, MetaStore& meta, Membership& membership,
                 std::function<Task<pb::Registry>()> first);

  // Keeps the stored list up to date, until cancelled.
  Task<> Run();

  // Live workers stay listed. Throws kConflict if another coordinator wrote meanwhile.
  Task<> Forget(std::span<const WorkerId> workers) { return Reconcile(workers); }

 private:
  Task<> Reconcile(std::span<const WorkerId> forgotten);

  Host* host_;
  MetaStore* meta_;
  Membership* membership_;
  std::function<Task<pb::Registry>()> first_;
};

}  // namespace eshuf
