// What one coordinator knows of the workers, from their heartbeats and from the register.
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

#include "cluster/coordinator/fleet/cluster_clock.h"
#include "cluster/coordinator/fleet/disks.h"
#include "cluster/coordinator/fleet/sites.h"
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

// A job or a load begins with news of drains that is at most this old. So one that begins this long
// after a worker was drained keeps off it, also on a coordinator that has been paused.
inline constexpr Duration kDrainNewsAgeMax = 1500ms;

struct Member {
  pb::Heartbeat heartbeat;  // The latest, but with the machine and rack that it counts as in.
  Site site;                // As it gave them.
  Instant first_heard;
  Instant heard;
  int64_t silent_ticks = 0;
  Score score;
  bool live = false;
  bool replaced = false;              // Its name came back with an emptied disk.
  Instant steady_since;               // It has been live, and in the same state, from then on.
  bool was_shaken = false;            // Its state has been seen to change.
  std::optional<Instant> mute_since;  // It has not said which blobs it has, though it was asked.

  [[nodiscard]] WorkerId id() const { return WorkerId(heartbeat.peer().id()); }
  [[nodiscard]] const pb::Peer& peer() const { return heartbeat.peer(); }
  [[nodiscard]] std::string_view host() const { return HostOf(peer().address()); }

  // See sites.h. A machine in no rack is a rack of its own.
  [[nodiscard]] const std::string& machine() const { return heartbeat.machine(); }
  [[nodiscard]] const std::string& rack() const {
    return heartbeat.rack().empty() ? machine() : heartbeat.rack();
  }

  [[nodiscard]] const std::string& FirstName() const {
    return heartbeat.first_name().empty() ? heartbeat.name() : heartbeat.first_name();
  }
};

// A process that claims the id of another, as one does whose folder is a copy, or else its name.
struct Twin {
  bool only_by_name = false;
  std::string description;
  std::string machine;
  int64_t first_tick = 0;
  int64_t last_tick = 0;
};

struct Doubted {
  int64_t last_tick = 0;  // Of its last heartbeat.
  bool unreachable = false;
};

// What jobs and loads leave free for rebuilds: a share of each disk, but no more than so many
// bytes.
struct RoomKept {
  double share = 0;
  double bytes_max = 0;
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

  // The workers that have not been replaced, by name. Of one that is known only from the register,
  // the heartbeat has just the id, name and machine, and the pointer lasts until the caller waits.
  [[nodiscard]] std::map<std::string, const Member*> ByName() const;

  // Whether the cluster may have a worker that takes data, and of whose disk nothing is known.
  [[nodiscard]] bool HasUnheard() const;

  // Those that are being refused, by their incarnations.
  [[nodiscard]] const std::map<uint64_t, Twin>& twins() const { return twins_; }

  // For how long it has not been heard, or has not said what it holds: 0 for one that is well, and
  // for ever for one that was replaced. An unknown one is silent since this coordinator's start.
  [[nodiscard]] Duration Silence(WorkerId id) const;
  void NoteAnswer(WorkerId id, bool answered);

  // The workers that are heard, but have left a call unanswered. See reach.h.
  void Doubt(WorkerId id);
  [[nodiscard]] const std::map<WorkerId, Doubted>& doubted() const { return doubted_; }

  // Ends the doubt, or else has the worker's heartbeats count for nothing until it restarts.
  void NoteReached(WorkerId id, bool reached);
  [[nodiscard]] bool IsUnreachable(WorkerId id) const;

  // When all live holders of a document's blobs last showed them. See RedundancyOf.
  [[nodiscard]] Instant ShownAt(const pb::Blob& document) const;
  void NoteShown(const pb::Blob& document, Instant when);

  // The live workers that take new data, so that neighbours are on different machines.
  [[nodiscard]] std::vector<const Member*> Usable() const;

  // Whether its disk hangs while that of some usable worker does not. All its threads may then wait
  // for the disk, so that it gives signs of life but ends no work, even work that needs no disk.
  [[nodiscard]] bool IsStuck(const Member& member) const;
  [[nodiscard]] std::vector<const Member*> Unstuck() const;  // Of the usable ones.

  // The blob's holders that have been heard of, the live ones first, and among those the
  // ones that are on time.
  [[nodiscard]] std::vector<pb::Peer> Holders(const pb::Blob& blob) const;

  // Until the next is first called, the cluster is taken to have ever so many machines.
  void AwaitRegister() { unheard_.reset(); }
  void SetRegister(const pb::Register& listed);

  // The machines that are not drained; those of them that are expected to answer (see kAbsenceMax);
  // those that do; and those that can also write.
  [[nodiscard]] uint32_t MachinesInAll() const;
  [[nodiscard]] uint32_t Machines() const;
  [[nodiscard]] uint32_t MachinesUsable() const { return headcount().machines_usable; }
  [[nodiscard]] uint32_t MachinesWritable() const { return headcount().machines_writable; }

  // If not, this coordinator is likely the one that is cut off.
  [[nodiscard]] bool HearsMost() const { return 2 * MachinesUsable() >= Machines(); }

  // How many copies are promised when `wanted` are asked for: one on each machine if there are
  // fewer. A machine counts until it is drained, however long it is silent. Whatever confirms
  // something to a user goes by this.
  [[nodiscard]] uint32_t CopiesOwed(uint32_t wanted) const;

  // How many of those there can be just now, which is what healing aims for. Silent machines count
  // only while they are the majority, so that a coordinator that is cut off settles for nothing.
  [[nodiscard]] uint32_t CopiesPossible(uint32_t wanted) const;

  // The same of a blob that is new, and so is on no disk that refuses writes.
  [[nodiscard]] uint32_t CopiesWritable(uint32_t wanted) const;

  // What to wait for if so many copies cannot be written just now, in words. Otherwise empty.
  [[nodiscard]] std::string WaitFor(uint32_t copies) const;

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

  [[nodiscard]] const ClusterClock& clock() const { return clock_; }

  Disks& disks() { return disks_; }
  [[nodiscard]] const Disks& disks() const { return disks_; }

  // What the workers are told; see HeartbeatReply. No value unless this coordinator is the healer.
  void set_room_kept(std::optional<RoomKept> room) { room_kept_ = room; }

  // These workers keep serving what they hold, and get nothing new. Each is given by its id in hex,
  // or by its name if a release before 0.3.0 drained it.
  void SetDraining(const std::set<std::string>& workers);
  void NoteDrainsRead(Instant began);
  Task<> DrainsKnown();  // See kDrainNewsAgeMax.
  [[nodiscard]] bool IsDraining(const Member& member) const;

  // See Score and suspects.h.
  void AddToScore(WorkerId worker, double amount) {
    members_.at(worker).score.Add(amount, host_->Now());
  }
  [[nodiscard]] double ScoreOf(WorkerId worker) const {
    const Member* const member = Find(worker);
    return member == nullptr ? 0 : member->score.At(host_->Now());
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
    uint32_t machines_in_all = 0;
    uint32_t machines_expected = 0;
    uint32_t machines_usable = 0;
    uint32_t machines_writable = 0;
    std::vector<const Member*> usable;
  };

  [[nodiscard]] const Headcount& headcount() const;
  Task<pb::HeartbeatReply> Hear(const pb::Heartbeat& heartbeat);
  pb::HeartbeatReply ReplyTo(const Member& member);
  pb::HeartbeatReply Refuse(const pb::Heartbeat& heartbeat, bool only_by_name);
  void Changed();
  void Regroup();
  void FindLate();
  [[nodiscard]] bool MostStall() const;
  void VoteOnTheTime();

  Host* host_;
  Instant started_;
  ClusterClock clock_;
  Instant make_way_until_;
  std::map<WorkerId, Member> members_;
  std::unordered_map<WorkerId, const Member*> by_id_;          // Only to find them sooner.
  std::optional<std::vector<Member>> unheard_{std::in_place};  // As of the last SetRegister.
  std::map<uint64_t, Twin> twins_;
  std::map<WorkerId, Doubted> doubted_;
  std::unordered_map<std::string, Instant> shown_at_;
  std::set<WorkerId> draining_;
  std::set<std::string> draining_names_;
  Instant drains_read_ = Instant::min();
  Signal drains_read_again_;
  Disks disks_;
  std::optional<RoomKept> room_kept_;
  std::set<WorkerId> overdue_;
  std::set<WorkerId> suspects_;
  bool most_stall_ = false;  // The disks are then only slow, and none counts as failing for that.
  uint64_t late_changes_ = 0;
  mutable Headcount headcount_;
  int64_t ticks_ = 0;
  size_t next_place_;
  uint64_t generation_ = 0;
  Signal changed_;
};

}  // namespace eshuf
