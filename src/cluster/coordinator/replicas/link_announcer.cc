#include "cluster/coordinator/replicas/link_announcer.h"

#include <utility>

#include "cluster/protocol/link_limits.h"
#include "cluster/protocol/link_news.pb.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// The next copy follows after a moment, and jobs must not fill the link meanwhile. So news that
// the link is less busy waits until it has been so for this long.
constexpr Duration kCalmAfter = kLateMargin;

constexpr Duration kTurnLasts = 2 * kLinkNewsPeriod;  // See pb::LinkNews::has_turn.

// One direction of a link, as its workers are to see it.
class Load {
 public:
  // Returns whether it has changed.
  bool Follow(const LinkAnnouncer::CopiesByClass& copies, Instant now) {
    Level level{pb::LINK_UNSHARED, copies[pb::LINK_RESCUE] >= kRescuesThatFillALink};
    for (const pb::LinkClass link_class : {pb::LINK_REPAIR, pb::LINK_URGENT, pb::LINK_RESCUE}) {
      if (copies[link_class] > 0) level.first = link_class;
    }
    if (level < level_ && now - seen_ < kCalmAfter) return false;
    seen_ = now;
    return std::exchange(level_, level) != level;
  }

  [[nodiscard]] bool is_idle() const { return level_ == Level(); }

  void Describe(pb::LinkLoad& load) const {
    load.set_most_urgent(level_.first);
    load.set_is_full_of_rescues(level_.second);
  }

 private:
  using Level = std::pair<pb::LinkClass, bool>;

  Level level_;
  Instant seen_;
};

// A worker that misses it hears the next, or lets the last one lapse.
Task<> Tell(RpcClient& rpc, pb::Peer worker, pb::LinkNews news) {
  (void)co_await Try(rpc.Ask(std::move(worker), news, 2 * kPingTimeout));
}

}  // namespace

LinkAnnouncer::Copy::Copy(LinkAnnouncer& announcer, const Member& source, const Member& destination,
                          pb::LinkClass link_class) {
  if (link_class <= pb::LINK_JOB || source.machine() == destination.machine()) return;
  if (announcer.SharesItsLink(source)) {
    out_.emplace(announcer.LinkOf(source.machine()).out[link_class]);
  }
  if (announcer.SharesItsLink(destination)) {
    in_.emplace(announcer.LinkOf(destination.machine()).in[link_class]);
  }
}

const std::vector<const Member*>& LinkAnnouncer::WorkersOn(const std::string& machine) {
  const uint64_t generation = fleet_.membership.generation();
  if (std::exchange(listed_in_, generation) != generation) {
    workers_.clear();
    for (const auto& [id, member] : fleet_.membership.members()) {
      if (member.live) workers_[member.machine()].push_back(&member);
    }
  }
  return workers_[machine];
}

LinkAnnouncer::Link& LinkAnnouncer::LinkOf(const std::string& machine) {
  const auto [entry, is_new] = links_.try_emplace(machine);
  if (is_new) tasks_.Spawn(AtPriority(fleet_.host, Priority::kInteractive, Announce(machine)));
  return entry->second;
}

// It first sleeps, so copies that take only milliseconds hold no other worker back.
Task<> LinkAnnouncer::Announce(std::string machine) {
  Host& host = fleet_.host;
  const Link& link = links_.at(machine);
  Load in;
  Load out;
  Instant told = host.Now();
  do {
    co_await host.Sleep(kReviewInterval);
    bool is_due = in.Follow(link.in, host.Now());
    is_due |= out.Follow(link.out, host.Now());
    if (!is_due && host.Now() - told < kLinkNewsPeriod) continue;
    told = host.Now();
    pb::LinkNews news;
    in.Describe(*news.mutable_in());
    out.Describe(*news.mutable_out());
    const std::vector<const Member*>& workers = WorkersOn(machine);
    for (size_t index = 0; index < workers.size(); ++index) {
      news.set_has_turn(index == (told.time_since_epoch() / kTurnLasts) % workers.size());
      tasks_.Spawn(Tell(fleet_.rpc, workers[index]->peer(), news));
    }
  } while (!in.is_idle() || !out.is_idle());
  links_.erase(machine);
}

}  // namespace eshuf
