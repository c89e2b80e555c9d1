// Keeps the WorkerList in the metadata store. A coordinator that has just started hears only the
// workers that are up and within reach, and would take those for the whole cluster: after a power
// loss it would confirm data with one copy, on the first machine to come back.
#pragma once

#include <functional>
#include <span>

#include "cluster/coordinator/membership/roster.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr const char* kRegisterKey = "fleet/workers-3";  // A pb::Register, of version 3.
inline constexpr Duration kRegisterReadPeriod = 10s;

class Register {
 public:
  // `first` gives the register of a cluster that has none yet.
  Register(Host& host, MetaStore& meta, Roster& roster, std::function<Task<pb::Register>()> first);

  // Until cancelled.
  Task<> Run();

  // Those that are live stay. Throws kConflict if another coordinator wrote meanwhile.
  Task<> Forget(std::span<const WorkerId> workers) { return Reconcile(workers); }

 private:
  Task<> Reconcile(std::span<const WorkerId> forgotten);

  Host* host_;
  MetaStore* meta_;
  Roster* roster_;
  std::function<Task<pb::Register>()> first_;
};

}  // namespace eshuf
