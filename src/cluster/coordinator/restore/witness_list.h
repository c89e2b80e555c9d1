// Applies the rules of witnesses.h to a cluster that changes. Every worker and coordinator keeps
// the list of today's workers on its disk, so a restore learns of those that its backup does not
// know. The metadata has the last list that half of its own machines, and of the list before,
// recorded.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/witnesses.h"
#include "runtime/base/task.h"

namespace eshuf {

// Whether the metadata has ever had a team or a dataset, or has been restored.
Task<bool> IsInUse(MetaStore& meta);

// Of the live workers and coordinators. Only metadata that is in use gives them one.
Task<bool> AnyDiskHasList(CoordinatorContext& coordinator);

// Has what ends later wait for the machines of this backup.
Task<> NoteBackup(MetaStore& meta, const FormerCluster& backup);

// Epochs must go on expiring while the machines of some old backup are off, so most of today's
// are enough for a removal. A withdrawal waits for half of each backup's all the same.
enum class Ending : uint8_t { kWithdrawal, kRemoval };

// The one rule by which all that ends is confirmed. Throws kUnavailable unless every restore will
// hear one of these workers.
Task<> RequireWitnesses(CoordinatorContext& coordinator, std::set<WorkerId> recorded,
                        Ending ending);

// For a restore. Throws kUnavailable unless these workers are enough for the backup, and for each
// list that they and the coordinators keep.
Task<> HearWitnesses(CoordinatorContext& coordinator, const std::set<WorkerId>& answered,
                     FormerCluster former);

// On how many of the disks that answer each worker is listed.
Task<std::map<WorkerId, size_t>> CountListings(CoordinatorContext& coordinator);

// Tells each process that has started, or has missed a change of the list.
class WitnessHerald {
 public:
  Task<> CatchUp(CoordinatorContext& coordinator);

 private:
  std::string list_;
  std::set<uint64_t> told_;  // The incarnations that have it.
};

}  // namespace eshuf
