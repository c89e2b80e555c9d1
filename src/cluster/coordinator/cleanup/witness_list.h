// Applies the rules of witnesses.h to a cluster that changes. Every worker and coordinator keeps
// the list of today's workers on its disk, so a restore learns of those that its backup does not
// know. The metadata has the last list that half of its own machines, and of the list before,
// recorded.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/cleanup/witnesses.h"
#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// Whether the metadata has ever had a team, a dataset or a backup.
Task<bool> IsInUse(MetaStore& meta);

// Of the live workers and coordinators. Only metadata that is in use gives them one.
Task<bool> AnyDiskHasList(CoordinatorContext& coordinator);

// Has what ends later wait for the machines of this backup.
Task<> NoteBackup(MetaStore& meta, const FormerCluster& backup);

// The one rule by which all that ends is confirmed. Throws kUnavailable unless every restore will
// hear one of these workers.
Task<> RequireWitnesses(CoordinatorContext& coordinator, std::set<WorkerId> recorded);

// Adds the revocations to the list on the disks. Throws kUnavailable unless most coordinators have
// recorded that.
Task<> EntrustToCoordinators(CoordinatorContext& coordinator, std::set<std::string> hashes,
                             Ending ending);

// The revocations in the list, and how to take out those that RequireWitnesses has confirmed.
Task<std::set<std::string>> ReadEntrusted(MetaStore& meta);
Task<> DropEntrusted(MetaStore& meta, const std::set<std::string>& hashes);

// For a restore. Throws kUnavailable unless these workers are enough for the backup, and for each
// list that they and the coordinators keep. Returns the revocations in those lists.
Task<std::set<std::string>> HearWitnesses(CoordinatorContext& coordinator,
                                          const std::set<WorkerId>& answered, FormerCluster former);

// Tells each process that has started, or has missed a change of the list.
class WitnessHerald {
 public:
  Task<> CatchUp(CoordinatorContext& coordinator);

 private:
  std::string list_;
  std::set<uint64_t> told_;  // The incarnations that have it.
};

}  // namespace eshuf
