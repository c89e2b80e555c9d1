// What one coordinator knows of the workers, from their heartbeats and from the registry.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/cluster_clock.h"
#include "cluster/coordinator/membership/disks.h"
#include "cluster/coordinator/membership/duplicate_workers.h"
#include "cluster/coordinator/membership/folder_check.h"
#include "cluster/coordinator/membership/headcount.h"
#include "cluster/coordinator/membership/member.h"
#include "cluster/coordinator/membership/showings.h"
#include "cluster/coordinator/membership/worker_list.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// A job or a load begins with news of drains that is at most this old. So one that begins this long
// after a worker was drained keeps off it, also on a coordinator that has been paused.
inline constexpr Duration kDrainNewsAgeMax = 3 * kHeartbeatInterval;

// A Member stays at its address for as long as the membership lives.
class Membership {
 public:
  Membership(Host& host, RpcServer& server);

  // Notices silent workers, until cancelled.
  Task<> Run();

  // Returns once the coordinator has run for long enough to have heard from every live worker.
  Task<> Settled();

  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] const Member* Find(WorkerId id) const;  // Null if never heard of.
  [[nodiscard]] bool IsLive(WorkerId id) const;
  [[nodiscard]] bool IsReplaced(WorkerId id) const;  // See Member::replaced.
  [[nodiscard]] bool IsGone(WorkerId id) const;      // Replaced, also if never heard of.
  [[nodiscard]] bool Drains(WorkerId id) const;      // Also for a worker never heard of.

  // The workers that have not been replaced, by name. Of one that is known only from the registry,
  // the heartbeat has just the id, name and machine, and the pointer lasts until the caller waits.
  [[nodiscard]] std::map<std::string, const Member*> ByName() const;
  [[nodiscard]] std::vector<const Member*> Counted() const;  // The same, in any order.

  // Whether the cluster may have a worker that takes data, and of whose disk nothing is known.
  [[nodiscard]] bool HasUnheard() const;

  FolderCheck& folders() { return folders_; }
  [[nodiscard]] const FolderCheck& folders() const { return folders_; }

  // The processes that are being refused, by their incarnations.
  [[nodiscard]] const std::map<uint64_t, DuplicateWorker>& duplicates() const {
    return duplicates_.all();
  }

  // For how long the worker has not been heard, or has not said what it holds: 0 if it is well, and
  // for ever if it was replaced. An unknown worker is silent since this coordinator's start.
  // Heartbeats that come and go, with no answer in between, do not start it anew.
  [[nodiscard]] Duration Silence(WorkerId id) const;
  void NoteAnswer(WorkerId id, bool answered);

  // The worker is heard, but has left a call unanswered. See reach.h.
  void Doubt(WorkerId id);

  // Ends the doubt, or else has the worker's heartbeats count for nothing until it restarts.
  void NoteReached(WorkerId id, bool reached);

  // What the live holders of a document's blobs last showed. See RedundancyOf.
  [[nodiscard]] Showings& showings() { return showings_; }
  [[nodiscard]] const Showings& showings() const { return showings_; }

  // The live workers that take new data, so that neighbours are on different machines.
  [[nodiscard]] std::vector<const Member*> Usable() const;
  [[nodiscard]] std::vector<const Member*> Unstuck() const;  // Usable, and the disk is not stuck.
  [[nodiscard]] uint64_t MarkOfUsable() const { return headcount().mark; }

  // The blob's holders that have been heard of, the live ones first, and among those the
  // ones that are on time.
  [[nodiscard]] std::vector<pb::Peer> Holders(const pb::Blob& blob) const;

  // From AwaitRegistry until the first SetRegistry, the cluster counts as having kMachinesUnknown.
  void AwaitRegistry();
  void SetRegistry(WorkerList listed);

  // See Headcount.
  [[nodiscard]] uint32_t MachinesInAll() const { return headcount().owing; }
  [[nodiscard]] uint32_t MachinesStaying() const { return headcount().staying; }
  [[nodiscard]] uint32_t Machines() const { return headcount().expected; }
  [[nodiscard]] uint32_t MachinesHeard() const { return headcount().heard; }
  [[nodiscard]] uint32_t MachineNames() const { return headcount().names; }
  [[nodiscard]] uint32_t MachinesUsable() const { return headcount().usable; }
  [[nodiscard]] uint32_t MachinesWritable() const { return headcount().writable; }
  [[nodiscard]] bool HearsMost() const { return headcount().HearsMost(); }
  [[nodiscard]] uint32_t CopiesOwed(uint32_t wanted) const {
    return headcount().CopiesOwed(wanted);
  }
  [[nodiscard]] uint32_t CopiesPossible(uint32_t wanted) const {
    return headcount().CopiesPossible(wanted);
  }
  [[nodiscard]] uint32_t CopiesWritable(uint32_t wanted) const {
    return headcount().CopiesWritable(wanted);
  }

  // As Usable and headcount, but for a job, which also writes to workers that only stall.
  [[nodiscard]] std::vector<const Member*> UsableOrStalling() const;
  [[nodiscard]] Headcount HeadcountForJobs() const;

  // What to wait for if so many copies cannot be written just now, in words. Otherwise empty.
  [[nodiscard]] std::string WaitFor(uint32_t copies) const;

  [[nodiscard]] const ClusterClock& clock() const { return clock_; }

  Disks& disks() { return disks_; }
  [[nodiscard]] const Disks& disks() const { return disks_; }

  // These workers keep serving what they hold, and get nothing new. Each is given by its id in hex,
  // or by its name if a release before 0.3.0 drained it.
  void SetDraining(const std::set<std::string>& workers);
  [[nodiscard]] const std::set<std::string>& drains_by_name() const { return draining_names_; }
  [[nodiscard]] Instant last_drain_began() const { return last_drain_began_; }  // Or a notice.
  void NoteDrainsRead(Instant began);
  Task<> DrainsKnown();  // See kDrainNewsAgeMax.

  // The node of this live worker is about to stop it, and keeps saying so. See Duty::kLeaves.
  void NoteNotice(WorkerId id);

  // A worker that seems to stall may be dead, and one that has had notice cannot wait for it.
  [[nodiscard]] bool AnyLeaves() const;

  // Until when, in Unix seconds, each of these workers is in maintenance. That ends when
  // another takes its place in the registry.
  void SetMaintenance(std::map<WorkerId, int64_t> until);
  [[nodiscard]] bool IsInMaintenance(WorkerId id) const;
  [[nodiscard]] const std::map<WorkerId, int64_t>& maintenance() const { return maintained_until_; }

  // See Score.
  void AddToScore(WorkerId worker, double amount) {
    members_.at(worker).score.Add(amount, host_->Now());
  }
  [[nodiscard]] double ScoreOf(WorkerId worker) const;

  // The workers that are late for all jobs.
  [[nodiscard]] const std::set<WorkerId>& late() const { return late_; }
  [[nodiscard]] Duration slack() const { return norm_.slack; }
  [[nodiscard]] Duration slack_for_jobs() const { return norm_for_jobs_.slack; }

  // Has all workers keep their links' queues short for a few seconds, since more may follow.
  void MakeWayForSmallJob() { make_way_until_ = host_->Now() + (4 * kHeartbeatInterval); }

  // Large jobs can delay a disk's test, so while they run a stalled disk gets a longer grace.
  void set_large_jobs_run(bool run) { large_jobs_run_ = run; }

  // Counts the changes to who is live, and the restarts. Each one is signalled.
  [[nodiscard]] uint64_t generation() const { return generation_; }
  Signal& changed() { return changed_; }

  // As generation, but also counts the changes to who is late.
  [[nodiscard]] uint64_t usable_generation() const { return generation_ + late_changes_; }

 private:
  Task<pb::HeartbeatReply> Hear(const pb::Heartbeat& heartbeat);
  void Note(const pb::Heartbeat& heartbeat, Member& member);
  void Admit(const Member& member, bool moves);
  pb::HeartbeatReply ReplyTo(const Member& member);

  [[nodiscard]] Observed Observe(const Member& member) const;
  [[nodiscard]] Observed ForJobs(const Member& member, Observed observed) const;
  void Review(Member& member) { Review(member, Observe(member)); }
  void Review(Member& member, const Observed& observed);
  void ReviewAll();
  void FollowRegistry();
  void Regroup();
  void Changed();
  void VoteOnTheTime();

  [[nodiscard]] const Headcount& headcount() const;

  Host* host_;
  Instant started_;
  ClusterClock clock_;
  Instant make_way_until_;
  bool large_jobs_run_ = false;
  Members members_;
  boost::unordered_flat_map<uint64_t, const Member*> by_id_;  // A faster index of members_.
  Members unheard_;                                           // Known only from the registry.
  WorkerList listed_;  // The registry, and the arrivals since it was read.
  bool awaits_registry_ = false;
  FolderCheck folders_{*host_};
  DuplicateWorkers duplicates_;
  Norm norm_;
  Norm norm_for_jobs_;
  Showings showings_;
  std::set<WorkerId> draining_;
  std::set<WorkerId> draining_from_before_;  // Already draining when this coordinator started.
  std::set<std::string> draining_names_;
  std::map<WorkerId, int64_t> maintained_until_;
  Instant last_drain_began_ = Instant::min();
  Instant drains_read_ = Instant::min();
  Signal drains_read_again_;
  Disks disks_;
  std::set<WorkerId> late_;
  uint64_t late_changes_ = 0;
  mutable std::optional<Headcount> headcount_;
  int64_t ticks_ = 0;
  uint64_t generation_ = 0;
  Signal changed_;
};

}  // namespace eshuf
