// One coordinator's view of the jobs that have not ended, and of the coordinators that are present.
// The view may be out of date, so it only ever decides what to try.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/jobs/timing.h"
#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

class Board {
 public:
  using Coordinators = std::map<uint64_t, Stored<pb::CoordinatorRecord>>;

  // Tells `membership` which workers are being drained.
  Board(Host& host, MetaStore& meta, Membership& membership)
      : host_(&host), meta_(&meta), membership_(&membership) {}

  // Keeps looking at the store, until cancelled.
  Task<> Run();

  // Looks now. Afterwards the view is no older than the call.
  Task<> Refresh();

  // Makes Run look now.
  void Nudge();

  // Shows what this coordinator has just stored, without waiting for the next look.
  void Note(const pb::JobRecord& job);
  void NoteGone(JobId job);

  [[nodiscard]] const std::map<JobId, pb::JobRecord>& jobs() const { return jobs_; }  // In brief.
  [[nodiscard]] const Coordinators& coordinators() const {
    return coordinators_;
  }  // By incarnation.
  // Closed teams' jobs are left out, so that no coordinator runs them.
  [[nodiscard]] const std::set<std::string>& closed_teams() const { return closed_teams_; }
  [[nodiscard]] bool HasLargeJobRunning() const;
  [[nodiscard]] std::optional<pb::Peer> PeerOf(uint64_t coordinator) const;  // If it is present.
  [[nodiscard]] int64_t revision() const { return revision_; }
  [[nodiscard]] uint64_t looks() const { return looks_ended_; }  // Grows with each one.

  // What the start of large or contested jobs must be committed with. It fails if others have
  // started since the last look, so no room in the window or on the disks is given out twice.
  [[nodiscard]] MetaTransaction Admission() const;
  [[nodiscard]] int64_t admissions_revision() const { return admissions_revision_; }

  // After every look and note.
  Signal& changed() { return changed_; }

 private:
  void Show(const MetaListing& listing);
  void Apply(JobId id, const std::optional<pb::JobRecord>& job);

  Host* host_;
  MetaStore* meta_;
  Membership* membership_;
  std::set<std::string> draining_;
  std::set<std::string> closed_teams_;
  std::map<JobId, pb::JobRecord> jobs_;
  Coordinators coordinators_;
  int64_t admissions_revision_ = 0;
  int64_t revision_ = 0;
  std::map<JobId, std::optional<pb::JobRecord>> noted_during_look_;
  Semaphore looking_{1};
  uint64_t looks_begun_ = 0;
  uint64_t looks_ended_ = 0;
  bool nudged_ = false;
  Signal nudge_;
  Signal changed_;
};

}  // namespace eshuf
