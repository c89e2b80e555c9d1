// Whether and how an etcd member may start, given what the other members say. Pure.
//
// Raft trusts a member to remember its votes and its log, and nothing on a disk shows that it is
// the latest one. So a member's own disk is used only where there is no quorum to copy from,
// and only once so many members answer that the old or empty disks that the cluster must survive,
// one of three or two of five, can hide no committed write.
//
// Each founding makes a cluster with an id of its own. A member gives up its disk only for a quorum
// of the same cluster, or of one into which an operator has restored a backup since.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "app/launch/etcd_log.h"
#include "runtime/io/host.h"

namespace eshuf {

enum class MemberState : uint8_t {
  kAway,        // The member did not answer, and may be doing anything.
  kWaiting,     // The member's launcher is deciding, as this one is.
  kLeaderless,  // etcd runs, without a quorum.
  kInQuorum,
};

struct MemberView {
  MemberState state = MemberState::kAway;
  uint64_t cluster = 0;      // The cluster id in the member's log, or 0 if unknown.
  bool learner = false;      // The member runs, and some member lists it without a vote.
  bool other_hosts = false;  // The member was started with another list of hosts.
  bool restored = false;     // The member's quorum has restored a backup since our last write.

  // The rest is known only of a waiting member.
  std::optional<LogEnd> log;       // None on an empty disk.
  uint64_t founding = 0;           // See FoundingOf. Not 0 once AllAreNew has held in its sight.
  bool may_vote_empty = false;     // An operator has said that the majority is lost for good.
  bool about_to_vote = false;      // It votes empty unless its next look shows another that does.
  bool may_resume_anyway = false;  // An operator has said not to wait for those that are away.
};

enum class EtcdStart : uint8_t {
  kWait,
  kFound,      // Start a new cluster.
  kResume,     // Start from the disk as it is, with a vote.
  kRejoin,     // Be removed, drop the disk, and come back as a learner.
  kVoteEmpty,  // Vote under the old id with an empty log, so that a survivor can be elected.
};

// How long members without a quorum wait for an election to end, or for one that they can spare.
inline constexpr Duration kQuorumWait = 5 * kEtcdCallTimeout / 2;

// Whether every member is waiting, and none has an entry from a leader. A majority of such members
// would prove nothing: the one that is away may hold everything.
bool AllAreNew(std::span<const MemberView> members);

// The number from which founders derive their cluster's id, so all must come to have the same.
// The first member draws it, unless another still has the one that it drew before a restart.
uint64_t FoundingOf(std::span<const MemberView> members, size_t self, uint64_t drawn);

// Whether `other` belongs to another cluster than the waiting member `self`.
bool IsStranger(const MemberView& other, const MemberView& self);

// Whether `self` may give up its disk, and join the quorum that `other` is in.
bool MayFollow(const MemberView& other, const MemberView& self);

// For `members[self]`, which is waiting. `steady_for` is how long as many members have been away.
EtcdStart ChooseEtcdStart(std::span<const MemberView> members, size_t self, Duration steady_for);

// Whether only an operator's word allows this start.
bool MayLoseWrites(EtcdStart start, std::span<const MemberView> members);

}  // namespace eshuf
