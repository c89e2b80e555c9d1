#include "cluster/worker/notice.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "cluster/protocol/limits.h"
#include "cluster/protocol/notice_timing.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 32;

pb::Peer PeerAt(const std::string& address) {
  pb::Peer coordinator;
  coordinator.set_address(address);
  return coordinator;
}

// Its coordinator knows it only from the register, which has no addresses.
bool IsUnheard(const pb::Peer& worker) { return worker.address().empty(); }

bool LacksRegister(const pb::NoticeReply& word) {
  return std::ranges::count(word.staying(), uint64_t{0}, &pb::Peer::id) > 0;
}

// Each worker that any host's last word has in that field.
std::vector<pb::Peer> Named(const auto& hosts, const auto& field) {
  std::map<uint64_t, pb::Peer> by_id;
  for (const auto& host : hosts) {
    for (const pb::Peer& worker : field(host.last_word)) by_id[worker.id()].MergeFrom(worker);
  }
  const auto workers = std::views::values(by_id);
  return {workers.begin(), workers.end()};
}

struct StayingService {
  Task<pb::Staying> Answer(const pb::AskWhetherStaying& question) {
    if (question.you_stop()) stops_until = host->Now() + kNoticeRepeatedWithin;
    pb::Staying answer;
    answer.set_stays(host->Now() >= stops_until);
    co_return answer;
  }

  Host* host;
  Instant stops_until = Instant::min();
};

}  // namespace

Task<> ServeNotices(WorkerContext& worker) {
  StayingService service{.host = &worker.host};
  worker.server.Handle(service, &StayingService::Answer);
  co_await Forever();
}

NoticeGiver::NoticeGiver(RpcClient& rpc, LeavingNode node)
    : rpc_(&rpc),
      host_(&rpc.host()),
      node_(std::move(node)),
      hosts_(node_.coordinators.size(), {.heard = host_->Now()}) {}

// Each by itself, so that a dead one hides no farewell of another.
Task<> NoticeGiver::FollowHosts() {
  return ForEach(*host_, hosts_.size(), hosts_.size(),
                 [this](size_t index) { return Follow(index); });
}

Task<> NoticeGiver::Follow(size_t index) {
  const pb::Peer coordinator = PeerAt(node_.coordinators[index]);
  pb::Notice notice;
  notice.mutable_workers()->Assign(node_.workers.begin(), node_.workers.end());
  notice.set_is_given(given_at_.has_value());
  notice.set_from_your_node(index == node_.own_coordinator);
  notice.set_node(id_);
  for (;; co_await host_->Sleep(kHeartbeatInterval)) {
    notice.set_needs_farewell(!hosts_[index].left() || LacksRegister(hosts_[index].last_word));
    const Instant asked = host_->Now();
    notice.set_milliseconds_given((asked - given_at_.value_or(asked)) / 1ms);
    auto word = co_await Try(rpc_->Ask<pb::NoticeReply>(coordinator, notice, kNoticePatience));
    if (given_at_) hosts_[index].answers = word.ok();
    if (word.ok()) Note(hosts_[index], asked, std::move(word.value()));
    news_.NotifyAll();
  }
}

void NoticeGiver::Note(MetadataHost& from, Instant asked, pb::NoticeReply word) {
  const Instant now = host_->Now();
  from.maintained_until = now + (word.maintenance_seconds() * 1s);
  for (MetadataHost& any : hosts_) {
    if (word.has_maintenance_seconds())
      any.maintained_until = std::min(any.maintained_until, from.maintained_until);
  }
  if (from.last_word.has_started() && from.last_word.started() != word.started())
    from.new_until = now + kStayerSilenceMax;
  // The others would wait out their notices if that were its last word.
  if (!drains_ && word.others_listen() && LacksRegister(word))
    ends_ = std::min(now + kStopSpread, *given_at_ + kFarewellMax);
  from.last_word = std::move(word);
  from.asked = asked;
  from.heard = now;
  if (!HostsStop()) all_stop_since_.reset();
}

Task<> NoticeGiver::Give(Duration limit) {
  given_at_ = host_->Now();
  ends_ = *given_at_ + limit;
  TaskGroup telling(*host_);
  telling.Spawn(FollowHosts());
  telling.Spawn(TellOwnWorkers());
  telling.Spawn(WatchForPauses());
  telling.Spawn(WatchForAStop());
  co_await Race(*host_, DrainAndStay(), UntilTimeIsUp());
  if (!drain_is_over_ || (host_->Now() >= ends_ && co_await MustDrainAgain()))
    host_->Log("drain_given_up", "its time is up");
  telling.Cancel();
  co_await ForEach(*host_, hosts_.size(), hosts_.size(),
                   [this](size_t index) { return TakeLeaveOf(index); });
}

Task<> NoticeGiver::UntilTimeIsUp() {
  while (host_->Now() < ends_) co_await host_->Sleep(ends_ - host_->Now());
}

Task<> NoticeGiver::TakeLeaveOf(size_t index) {
  if (hosts_[index].answers == false) co_return;
  const pb::Peer coordinator = PeerAt(node_.coordinators[index]);
  pb::Notice last;
  last.set_node(id_);
  (void)co_await Try(rpc_->Ask<pb::NoticeReply>(coordinator, last, kHeartbeatInterval));
}

Task<> NoticeGiver::SayFarewell() {
  if (!node_.own_coordinator) co_return;
  node_ = {.coordinators = {node_.coordinators[*node_.own_coordinator]}, .own_coordinator = 0};
  hosts_.resize(1);
  drains_ = false;
  co_await Give(kStopSpread);
}

Task<> NoticeGiver::DrainAndStay() {
  while (!drain_is_over_) {
    TaskGroup staying(*host_);
    staying.Spawn(StayForOthers());
    if (!node_.workers.empty()) co_await Drain();
    drain_is_over_ = true;
    co_await staying.Join();
    drain_is_over_ = !co_await MustDrainAgain();
  }
  // Nodes that had not yet learnt of the stop would have to wait out this one's silence.
  if (all_stop_since_) co_await host_->Sleep(kNodesHearWithin);
}

// While a host stays, its maintenance may end, or its notice lapse so that it takes data again.
Task<bool> NoticeGiver::MustDrainAgain() {
  if (!node_.own_coordinator || node_.workers.empty()) co_return false;
  if (gave_up_ && all_stop_since_) co_return false;
  co_return !(co_await WhatIsAwaited()).empty();
}

Task<> NoticeGiver::Drain() {
  gave_up_ = false;
  for (std::string shown;; co_await news_.Wait()) {
    std::string awaited = co_await WhatIsAwaited();
    if (awaited.empty()) co_return host_->Log("node_drained", "its workers can be stopped");
    if (all_stop_since_) {
      gave_up_ = WasSignalledWithTheHosts() || host_->Now() - *all_stop_since_ >= kHostRestartMax;
      if (gave_up_) co_return host_->Log("drain_given_up", "the whole cluster is stopping");
      awaited = "a minute, since the metadata hosts may only be restarting";
    }
    if (std::exchange(shown, awaited) != awaited)
      host_->Log("node_draining", "waiting for {}", shown);
  }
}

// A maintenance can have been ended behind this node's back, unless most hosts left during it.
Task<std::string> NoticeGiver::WhatIsAwaited() {
  std::vector<std::string> waits;
  for (const MetadataHost& one : hosts_) {
    if (Answers(one) && one.last_word.has_waits_for()) waits.push_back(one.last_word.waits_for());
  }
  if (!waits.empty()) co_return std::ranges::min(waits);  // One word that it is drained will do.
  const auto left_during_maintenance = [now = host_->Now()](const MetadataHost& one) {
    return one.left() && now < one.maintained_until;
  };
  if (std::ranges::any_of(hosts_, [](const auto& one) { return !one.answers.has_value(); }))
    co_return "the next check";
  if (MostHosts(left_during_maintenance)) co_return "";
  if (!co_await node_.holds_data()) co_return "";
  co_return "a coordinator to answer. SIGINT stops the node as it is";
}

// The others must hear a metadata host's farewell, and their drains may need its etcd.
Task<> NoticeGiver::StayForOthers() {
  if (!node_.own_coordinator) co_return;
  const MetadataHost& own = hosts_[*node_.own_coordinator];
  const pb::NoticeReply& word = own.last_word;
  const Instant began = host_->Now();
  Instant answered = began;
  Instant needed_until = began;
  for (;; co_await news_.Wait()) {
    const Instant now = host_->Now();
    if (word.others_wait()) needed_until = std::max(needed_until, now + kStopSpread);
    if (drains_ && own.answers.has_value() && !Answers(own)) needed_until = now + kStayerSilenceMax;
    const bool misses_some = now < own.new_until || std::ranges::any_of(word.staying(), IsUnheard);
    const bool is_needed = (now < needed_until || (drains_ && misses_some)) && !all_stop_since_;
    bool is_free = all_stop_since_ && now - answered > kOwnCoordinatorPatience;
    if (Answers(own)) {
      answered = now;
      const bool more_may_stop = now - began < kStopSpread && (drains_ || word.others_listen());
      is_free = word.others_know() && (all_stop_since_ || !more_may_stop);
    }
    if (is_free && !is_needed && drain_is_over_) co_return;
  }
}

Task<> NoticeGiver::TellOwnWorkers() {
  pb::AskWhetherStaying word;
  word.set_you_stop(true);
  for (;; co_await host_->Sleep(kHeartbeatInterval)) {
    for (const pb::Peer& worker : Named(hosts_, [](const auto& last) { return last.workers(); }))
      rpc_->Tell(worker, word, kNoticePatience);
  }
}

Task<> NoticeGiver::WatchForPauses() {
  for (;; co_await host_->Sleep(kHeartbeatInterval)) {
    if (ran_at_ && host_->Now() - *ran_at_ > kWordAgeMax)
      has_listened_at_ = host_->Now() + kStayerSilenceMax;
    ran_at_ = host_->Now();
  }
}

// Others have not been silent for as long as this node has been paused.
bool NoticeGiver::HasListened() const {
  return ran_at_ && host_->Now() - *ran_at_ <= kWordAgeMax && host_->Now() >= has_listened_at_;
}

Task<> NoticeGiver::WatchForAStop() {
  for (;; co_await host_->Sleep(kHeartbeatInterval)) {
    const bool any_stays = co_await AnyStays();
    if (!any_stays && HostsStop() && HasListened()) {
      all_stop_since_ = all_stop_since_.value_or(host_->Now());
    } else {
      all_stop_since_.reset();
    }
    news_.NotifyAll();
  }
}

Task<bool> NoticeGiver::AnyStays() {
  std::vector workers = Named(hosts_, [](const auto& last) { return last.staying(); });
  // A host that answers would tell of their return.
  if (std::ranges::none_of(hosts_, [this](const MetadataHost& one) { return Answers(one); })) {
    std::ranges::copy(Named(hosts_, [](const auto& last) { return last.may_return(); }),
                      std::back_inserter(workers));
  }
  bool one_stays = !MostHosts(&MetadataHost::left);
  co_await ForEach(*host_, workers.size(), kAskedAtOnce,
                   [&](size_t index) { return AskUnlessOneStays(workers[index], one_stays); });
  if (one_stays) {
    stopped_from_.clear();
    co_return true;
  }
  // The hosts may know more by now.
  co_return std::ranges::any_of(hosts_, [this](const MetadataHost& from) {
    return std::ranges::any_of(from.last_word.staying(),
                               [&](const pb::Peer& one) { return MayStay(one, from); });
  });
}

// Its silence towards this node may be a cut between the two, while that host hears it.
bool NoticeGiver::MayStay(const pb::Peer& worker, const MetadataHost& named_by) const {
  const auto stopped = stopped_from_.find(worker.id());
  if (stopped == stopped_from_.end() || Answers(named_by)) return true;
  const bool has_answered = stopped->second == Instant::min();
  return !has_answered &&
         host_->Now() < std::max(stopped->second, named_by.heard + kStayerSilenceMax);
}

// One without an address cannot be asked, so its silence says nothing.
Task<> NoticeGiver::AskUnlessOneStays(pb::Peer worker, bool& one_stays) {
  if (one_stays || IsUnheard(worker)) co_return;
  stopped_from_.try_emplace(worker.id(), host_->Now() + kStayerSilenceMax);
  const pb::AskWhetherStaying question;
  auto answer = co_await Try(rpc_->Ask<pb::Staying>(worker, question, kNodesHearWithin));
  if (!answer.ok()) co_return;
  one_stays |= answer.value().stays();
  stopped_from_[worker.id()] = Instant::min();
}

bool NoticeGiver::Answers(const MetadataHost& one) const {
  return one.answers == true && host_->Now() - one.asked <= kWordAgeMax;
}

bool NoticeGiver::MostHosts(const std::function<bool(const MetadataHost&)>& are_so) const {
  return 2 * std::ranges::count_if(hosts_, are_so) > std::ssize(hosts_);
}

bool NoticeGiver::WasSignalledWithTheHosts() const {
  return MostHosts([this](const MetadataHost& one) {
    const Instant signalled = one.heard - (one.last_word.milliseconds_given() * 1ms);
    return one.left() && std::chrono::abs(signalled - *given_at_) <= kStopSpread;
  });
}

bool NoticeGiver::HostsStop() const {
  const auto may_stay = [this](const MetadataHost& one) {
    return !one.left() && (one.answers != false || host_->Now() - one.heard < kStayerSilenceMax);
  };
  return MostHosts(&MetadataHost::left) && std::ranges::none_of(hosts_, may_stay);
}

}  // namespace eshuf
