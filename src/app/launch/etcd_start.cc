#include "app/launch/etcd_start.h"

#include <algorithm>
#include <vector>

namespace eshuf {
namespace {

using Members = std::span<const MemberView>;

size_t Count(Members members, MemberState state) {
  return std::ranges::count(members, state, &MemberView::state);
}

size_t Majority(Members members) { return (members.size() / 2) + 1; }

// Term 1 holds only the list of the first members.
bool IsNew(const MemberView& member) {
  return member.state == MemberState::kWaiting && (!member.log || member.log->term == 1);
}

// A running etcd cannot show that it is new, so none starts before all have seen the others wait.
bool MayFound(Members members, size_t self) {
  const auto still_looking = [&](const MemberView& member) {
    return IsNew(member) && member.founding != members[self].founding;
  };
  return std::ranges::none_of(members, still_looking) ||
         Count(members, MemberState::kLeaderless) > 0;
}

// Every log that is left must run in etcd, and be too few for a quorum. Members go one at a time,
// since two that are starting would wait for each other's answers.
bool MayVoteEmpty(Members members, size_t self) {
  const size_t learners = std::ranges::count_if(members, &MemberView::learner);
  const size_t survivors = Count(members, MemberState::kLeaderless) - learners;
  const size_t without_vote = learners + std::ranges::count_if(members, IsNew);
  const bool its_turn =
      std::ranges::find_if(members, &MemberView::may_vote_empty) == members.begin() + self &&
      std::ranges::none_of(members.subspan(self + 1), &MemberView::about_to_vote);
  return its_turn && survivors > 0 && survivors < Majority(members) &&
         survivors + without_vote == members.size();
}

// Only a bare majority starts, and it includes the longest log. Its leader then needs that log's
// vote, so members that are behind cannot elect one of their own, whatever their disks forgot.
bool IsAmongFirstToResume(Members members, size_t self) {
  const std::optional<LogEnd>& own = members[self].log;
  size_t before = Count(members, MemberState::kLeaderless);
  size_t equal_and_before = 0;
  for (size_t other = 0; other < members.size(); ++other) {
    if (members[other].log > own) ++before;
    if (members[other].log == own && other < self) ++equal_and_before;
  }
  // Logs that are as long as the longest can do no harm.
  return before == 0 || before + equal_and_before < Majority(members);
}

// A committed write is on a majority. It may be only on those that are away and on those whose
// disks have since been emptied or rolled back, if together they make one.
bool AnswersHoldEveryWrite(Members members) {
  const size_t away = Count(members, MemberState::kAway);
  const size_t forgetful = std::max<size_t>(members.size() - Majority(members), 1);
  return away == 0 || away + forgetful < Majority(members);
}

EtcdStart ChooseWithLog(Members members, size_t self, Duration steady_for) {
  // The others may have a quorum out of this member's sight, and it could not make one anyway.
  const size_t away = Count(members, MemberState::kAway);
  if (members.size() - away < Majority(members)) return EtcdStart::kWait;
  if (!AnswersHoldEveryWrite(members)) {
    return members[self].may_resume_anyway ? EtcdStart::kResume : EtcdStart::kWait;
  }
  const int waits = (away > 0 ? 1 : 0) + (IsAmongFirstToResume(members, self) ? 0 : 1);
  return steady_for >= waits * kQuorumWait ? EtcdStart::kResume : EtcdStart::kWait;
}

// To this cluster a stranger is an empty disk that will never vote.
EtcdStart ChooseBesideStrangers(Members members, size_t self, Duration steady_for) {
  std::vector<MemberView> ours(members.begin(), members.end());
  size_t with_logs = 0;
  for (MemberView& member : ours) {
    if (IsStranger(member, members[self])) member = {.state = MemberState::kWaiting};
    if (member.log || member.state >= MemberState::kLeaderless) ++with_logs;
  }
  if (!members[self].log || with_logs < Majority(members)) return EtcdStart::kWait;
  return ChooseWithLog(ours, self, steady_for);
}

}  // namespace

bool AllAreNew(Members members) { return std::ranges::all_of(members, IsNew); }

uint64_t FoundingOf(Members members, size_t self, uint64_t drawn) {
  if (!AllAreNew(members)) return members[self].founding;
  const auto first = std::ranges::find_if(members, &MemberView::founding);
  if (first != members.end()) return first->founding;
  return self == 0 ? drawn : 0;
}

bool IsStranger(const MemberView& other, const MemberView& self) {
  if (other.other_hosts) return true;
  if (IsNew(self) || IsNew(other)) return false;
  return other.cluster != 0 && self.cluster != 0 && other.cluster != self.cluster;
}

bool MayFollow(const MemberView& other, const MemberView& self) {
  return other.state == MemberState::kInQuorum && !other.other_hosts &&
         (other.restored || !IsStranger(other, self));
}

bool MayLoseWrites(EtcdStart start, Members members) {
  return start == EtcdStart::kVoteEmpty ||
         (start == EtcdStart::kResume && !AnswersHoldEveryWrite(members));
}

EtcdStart ChooseEtcdStart(Members members, size_t self, Duration steady_for) {
  const auto any = [&](auto holds) {
    return std::ranges::any_of(members,
                               [&](const auto& other) { return holds(other, members[self]); });
  };
  if (any(MayFollow)) return EtcdStart::kRejoin;
  if (any(IsStranger)) return ChooseBesideStrangers(members, self, steady_for);
  if (members[self].founding != 0) {
    return MayFound(members, self) ? EtcdStart::kFound : EtcdStart::kWait;
  }
  if (AllAreNew(members)) return EtcdStart::kWait;  // For the first member's number.
  if (members[self].log) return ChooseWithLog(members, self, steady_for);
  return MayVoteEmpty(members, self) ? EtcdStart::kVoteEmpty : EtcdStart::kWait;
}

}  // namespace eshuf
