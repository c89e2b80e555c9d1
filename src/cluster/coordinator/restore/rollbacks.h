// Notices that the metadata has gone back in time, and then ends all earlier access. It writes the
// milestones of history.h, has the folders keep them, and looks for those in the metadata.
//
// etcd starts from its disks only once all metadata hosts answer, and its members then have the
// milestones of those hosts' coordinators in their names. So each coordinator knows them before
// etcd answers it. If the hosts have gone back whole, only the workers can tell: see witnesses.h.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/restore/history.h"
#include "cluster/store/folder_identity.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class RollbackWatch {
 public:
  // `folder` is the coordinator's own. It gives the gatekeeper its Generation.
  RollbackWatch(CoordinatorContext& coordinator, FolderIdentity& folder);

  Task<> Run();  // Until cancelled.

  // Before a withdrawal is answered. It waits for a few seconds at most, and never throws.
  Task<> AfterWithdrawal();

  // Likewise before a part is confirmed, but only this coordinator's folder is told. The part's
  // upload may be in older metadata, so that nothing else would show its loss.
  Task<> AfterPart();

 private:
  Task<uint64_t> Generation();
  Task<uint64_t> CheckWithWitnesses();
  Task<> NoteWitnesses(std::set<std::string> marks, bool hears);
  [[nodiscard]] std::vector<pb::Milestone> MilestonesOfFolders() const;
  Task<std::optional<Stored<pb::History>>> Check();
  Task<std::optional<uint64_t>> OriginToJudge();
  [[nodiscard]] uint64_t Changes() const;
  Task<> WriteMilestone();
  Task<> Spread(pb::Milestone latest, bool awaits_workers);
  Task<> Keep();
  Task<> Witness();
  Task<> KeepInOwnFolder();

  CoordinatorContext* coordinator_;
  Host* host_;
  FolderIdentity* folder_;
  uint64_t run_;

  Semaphore checking_{1};
  Instant checked_;  // When the last check began.
  std::optional<Result<uint64_t>> outcome_;
  uint64_t generation_ = 0;
  std::optional<uint64_t> first_generation_;
  bool began_without_milestones_ = false;  // As after an upgrade from 0.5.0.
  bool has_heard_witnesses_ = false;
  std::set<uint64_t> forced_starts_ended_;
  std::set<std::string> milestones_held_;  // As text: those of the folders at the last check.

  Semaphore writing_{1};
  uint64_t withdrawals_ = 0;
  uint64_t changes_covered_ = 0;  // By a milestone.
  uint64_t changes_spread_ = 0;   // By one that the workers have.
  Instant next_spread_;
  TaskGroup telling_;
};

bool IsWithdrawal(const HttpRequest& request);
bool RecordsPart(const HttpRequest& request);

}  // namespace eshuf
