// `vote-empty` and `resume-anyway` let etcd go on without writes that it may have confirmed, so
// they close the teams as a restore does. The member tells the coordinators before it starts, so
// that none acts on the older metadata even for a moment. One that it cannot reach learns of it
// from the member's name before it accepts a token: see RollbackWatch.
#pragma once

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/forced_start.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class ForcedStartWatch {
 public:
  explicit ForcedStartWatch(CoordinatorContext& coordinator);

  // Reads what an earlier run was told. Await it before anything uses the catalog.
  Task<> Load();

  Task<> Run();  // Until cancelled.

 private:
  Task<pb::ForcedStarts> Note(const pb::ForcedStarts& told);
  Task<> CloseTeams();

  CoordinatorContext* coordinator_;
  pb::ForcedStarts pending_;
  Semaphore turns_{1};  // For the file.
};

}  // namespace eshuf
