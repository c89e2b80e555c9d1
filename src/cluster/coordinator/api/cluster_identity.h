// Keeps the cluster's id in the metadata and in the coordinator's folder. The rules are in
// membership/folder_check.h.
#pragma once

#include "cluster/coordinator/catalog/backup.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/store/folder_identity.h"
#include "runtime/base/task.h"

namespace eshuf {

class ClusterIdentity {
 public:
  ClusterIdentity(CoordinatorContext& coordinator, FolderIdentity& folder);

  // Runs until cancelled. Throws kConflict if the coordinator's folder is another cluster's.
  Task<> Run();

  // After a request that may have been the first use of the metadata, and before its answer. The
  // live workers then know their cluster before they get any data.
  Task<> AfterChange();

 private:
  Task<> Follow();
  Task<> Read();
  Task<> Settle();
  void Announce();
  Task<> TellWorkers();

  CoordinatorContext* coordinator_;
  FolderCheck* folders_;
  FolderIdentity* folder_;
  Semaphore reading_{1};  // So that no answer replaces a later one.
};

bool MayBeFirstUse(const HttpRequest& request);

// Throws kConflict if the restore would mix two clusters. `first` has the first entries of its
// backup, whose id becomes that of the restored cluster. It is null for a restore afresh.
Task<> RequireOneCluster(CoordinatorContext& coordinator, BackupEntries* first);

}  // namespace eshuf
