// What one coordinator knows of the workers. It is rebuilt from heartbeats, and it is only ever a
// hint: no right answer depends on it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/fleet/disks.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/score.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/address.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// All by name. A machine has no workers here if they are not known.
using WorkersByMachine = std::map<std::string, std::set<std::string>>;

// A job or a load begins with news of drains that is at most this old. So one that begins this long
// after a worker was drained keeps off it, also on a coordinator that has been paused.
inline constexpr Duration kDrainNewsAgeMax = 1500ms;

struct Member {
  pb::Heartbeat heartbeat;  // The latest.
  Instant heard;
  int64_t silent_ticks = 0;
  Score score;
  bool live = false;
  bool replaced = false;  // Its name came back with an emptied disk.
  Instant doubted_until;  // After a restart or damage, until the healer has surely seen to it.
  std::optional<Instant> mute_since;  // It has not said which blobs it has, though it was asked.

  [[nodiscard]] WorkerId id() const { return WorkerId(heartbeat.peer().id()); }
  [[nodiscard]] const pb::Peer& peer() const { return heartbeat.peer(); }
  [[nodiscard]] std::string_view host() const { return HostOf(peer().address()); }
};

// A Member stays at its address for as long as the roster lives.
class Roster {
 public:
  Roster(Host& host, RpcServer& server);

  // Notices silent workers, until cancelled.
  Task<> Run();

  // Returns once the coordinator has run for long enough to have heard from every live worker.
  Task<> Settled();

  [[nodiscard]] const std::map<WorkerId, Member>& members() const { return members_; }
  [[nodiscard]] const Member* Find(WorkerId id) const;  // Null if never heard of.
  [[nodiscard]] bool IsLive(WorkerId id) const;

  // For how long it has not been heard, or has not said what it holds: 0 for one that is well, and
  // for ever for one that was replaced. An unknown one is silent since this coordinator's start.
  [[nodiscard]] Duration Silence(WorkerId id) const;
  void NoteAnswer(WorkerId id, bool answered);

  // Whether it can be taken to have the copies that it once showed.
  [[nodiscard]] bool IsTrusted(const Member& member) const {
    return member.live && !member.mute_since && member.heartbeat.disk_failure().empty() &&
           host_->Now() >= member.doubted_until;
  }

  // The live workers that take new data, so that neighbours are on different machines.
  [[nodiscard]] std::vector<const Member*> Usable() const;

  // The blob's holders that have been heard of, the live ones first, and among those the
  // ones that are on time.
  [[nodiscard]] std::vector<pb::Peer> Holders(const pb::Blob& blob) const;

  // The machines that take data: those that are heard, or were until lately, and for a while the
  // remembered ones that have not been heard at all, nor drained. See machine_count.h.
  [[nodiscard]] const WorkersByMachine& MachineNames() const { return headcount().machines; }
  [[nodiscard]] uint32_t Machines() const;  // Ever so many while no names are remembered.
  [[nodiscard]] uint32_t MachinesUsable() const { return headcount().machines_usable; }
  void SetMachinesRemembered(std::optional<WorkersByMachine> names);

  // If not, this coordinator is likely the one that is cut off.
  [[nodiscard]] bool HearsMost() const { return 2 * MachinesUsable() >= Machines(); }

  // How many copies to insist on when `wanted` are asked for: one on each machine if there are
  // fewer machines. Silent machines count too while they are the majority, so that a
  // coordinator that is cut off with a few workers does not settle for fewer copies.
  [[nodiscard]] uint32_t CopiesPossible(uint32_t wanted) const;

  [[nodiscard]] bool SharesMachine(const Member& member, const auto& holders) const {
    return std::ranges::any_of(holders, [&](WorkerId id) {
      const Member* const holder = Find(id);
      return holder != nullptr && !holder->replaced &&
             holder->heartbeat.machine() == member.heartbeat.machine();
    });
  }

  // The next usable worker in turn with room for `bytes`, on a machine that none of `holders` is
  // on, and not among `shunned`. One that is late is chosen last. Its disk is charged. Null if
  // there is none.
  const Member* Place(uint64_t bytes, std::span<const WorkerId> holders,
                      const std::set<WorkerId>& shunned);

  Disks& disks() { return disks_; }
  [[nodiscard]] const Disks& disks() const { return disks_; }

  // What the workers are told; see HeartbeatReply. No value unless this coordinator is the healer.
  void set_disk_share_kept(std::optional<double> share) { disk_share_kept_ = share; }

  // Workers with these names keep serving what they hold, and get nothing new.
  void SetDraining(std::set<std::string> names);
  void NoteDrainsRead(Instant began);
  Task<> DrainsKnown();  // See kDrainNewsAgeMax.
  [[nodiscard]] bool IsDraining(const Member& member) const;

  // See Score and suspects.h.
  void AddToScore(WorkerId worker, double amount) {
    members_.at(worker).score.Add(amount, host_->Now());
  }
  [[nodiscard]] double ScoreOf(WorkerId worker) const {
    return Find(worker)->score.At(host_->Now());
  }
  [[nodiscard]] const std::set<WorkerId>& overdue() const { return overdue_; }
  [[nodiscard]] const std::set<WorkerId>& suspects() const { return suspects_; }
  [[nodiscard]] bool IsLate(WorkerId id) const {
    return overdue_.contains(id) || suspects_.contains(id);
  }

  // Has all workers keep their links' queues short for a few seconds, since more may follow.
  void MakeWayForSmallJob() { make_way_until_ = host_->Now() + 2s; }

  // Counts the changes to who is live, and the restarts. Each one is signalled.
  [[nodiscard]] uint64_t generation() const { return generation_; }
  Signal& changed() { return changed_; }

  // Counts the changes to who is overdue or suspect as well.
  [[nodiscard]] uint64_t usable_generation() const { return generation_ + late_changes_; }

 private:
  struct Headcount {
    std::optional<uint64_t> generation;
    WorkersByMachine machines;
    uint32_t machines_usable = 0;
    std::vector<const Member*> usable;
  };

  [[nodiscard]] const Headcount& headcount() const;
  Task<pb::HeartbeatReply> Hear(const pb::Heartbeat& heartbeat);
  void Changed();
  void FindLate();

  Host* host_;
  Instant started_;
  Instant make_way_until_;
  std::map<WorkerId, Member> members_;
  std::unordered_map<WorkerId, const Member*> by_id_;  // Only to find them sooner.
  std::set<std::string> draining_;
  Instant drains_read_ = Instant::min();
  Signal drains_read_again_;
  Disks disks_;
  std::optional<double> disk_share_kept_;
  std::set<WorkerId> overdue_;
  std::set<WorkerId> suspects_;
  uint64_t late_changes_ = 0;
  mutable Headcount headcount_;
  std::optional<WorkersByMachine> machines_remembered_{std::in_place};
  int64_t ticks_ = 0;
  size_t next_place_;
  uint64_t generation_ = 0;
  Signal changed_;
};

}  // namespace eshuf
