// Workers that come and go: keeps the register, answers nodes that are about to stop, and forgets
// workers that are gone.
#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/api/old_workers.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/membership/forgetting.h"
#include "cluster/coordinator/membership/register.h"
#include "cluster/protocol/notice.pb.h"
#include "cluster/protocol/notice_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kDrainsPeriod = 500ms;
static_assert(2 * kDrainsPeriod < kDrainNewsAgeMax);  // Or jobs would often wait for the news.

constexpr Duration kForgettingPeriod = 5s;

// Missing spares do not count: a busy cluster always lacks some, and no silent worker has them.
// Nor do copies that are away while others are live, as they may be for a whole maintenance.
bool NothingIsMissing(const nlohmann::json& report) {
  const auto is_zero = [&](const char* field) { return report.value(field, uint64_t{1}) == 0; };
  return report.at("current") == true && report.at("troubled").empty() &&
         std::ranges::all_of(
             std::array{"to_check", "blobs_lost", kBytesOutOfReach, "dataset_copies_missing"},
             is_zero);
}

class Membership {
 public:
  explicit Membership(CoordinatorContext& coordinator)
      : coordinator_(&coordinator),
        roster_(&coordinator.fleet.roster),
        meta_(&coordinator.catalog.meta),
        register_(coordinator.host, coordinator.catalog.unfenced, *roster_,
                  [this] { return RegisterOfOldRelease(*meta_); }) {
    coordinator.server.Handle(*this, &Membership::HearNotice);
  }

  Task<> Run() {
    TaskGroup tasks(coordinator_->host);
    tasks.Spawn(register_.Run());
    tasks.Spawn(CountListening());
    tasks.Spawn(KeepBindingOldDrains(*coordinator_));
    tasks.Spawn(Repeat(kDrainsPeriod, &Membership::ReadDrains));
    tasks.Spawn(Repeat(kForgettingPeriod, &Membership::Forget));
    tasks.Spawn(Repeat(kForgettingPeriod, &Membership::DropEndedMaintenance));
    co_await tasks.Join();
  }

 private:
  struct OtherNode {
    Instant asked;
    bool needs_farewell = false;
  };

  Task<> Repeat(Duration period, Task<> (Membership::*step)()) {
    while (true) {
      co_await coordinator_->host.Sleep(period);
      (void)co_await Try((this->*step)());
    }
  }

  // In steps, so that a pause of this process does not count as the silence of others.
  Task<> CountListening() {
    for (; listened_ < kStayerSilenceMax; listened_ += kHeartbeatInterval)
      co_await coordinator_->host.Sleep(kHeartbeatInterval);
  }

  Task<pb::NoticeReply> HearNotice(const pb::Notice& notice) {
    Host& host = coordinator_->host;
    const Instant lapses = host.Now() + kNoticeRepeatedWithin;
    if (!notice.from_your_node()) {
      listeners_[notice.node()] = {host.Now(), notice.needs_farewell()};
    } else if (notice.is_given()) {
      stopping_until_ = lapses;
      signalled_ = host.Now() - (notice.milliseconds_given() * 1ms);
    }
    co_await roster_->Settled();
    pb::NoticeReply reply;
    reply.set_started(started_.time_since_epoch().count());
    bool waits = false;
    if (notice.is_given() && !notice.workers().empty()) {
      const Result<> known = co_await Try(
          Within(host, kNoticeMetadataPatience, "the metadata", roster_->DrainsKnown()));
      const std::string wait = TakeNotice(notice);
      if (known.ok()) reply.set_waits_for(wait);
      waits = !wait.empty() && !notice.from_your_node();
    }
    // One that falls silent in its wait may only be cut off.
    waiting_until_[notice.node()] = host.Now() + (waits ? kStayerSilenceMax : 0s);
    std::erase_if(waiting_until_, [&](const auto& one) { return one.second <= host.Now(); });
    DescribeWorkers(notice, reply);
    std::erase_if(listeners_, [oldest = host.Now() - kStayerSilenceMax](const auto& one) {
      return one.second.asked < oldest;
    });
    if (host.Now() < stopping_until_) AddFarewell(reply);
    co_return reply;
  }

  [[nodiscard]] std::vector<const Member*> WorkersOf(const pb::Notice& notice) const {
    const std::set<std::string_view> names(notice.workers().begin(), notice.workers().end());
    std::vector<const Member*> workers;
    for (const auto& [id, worker] : roster_->members()) {
      if (!worker.replaced && names.contains(worker.name())) workers.push_back(&worker);
    }
    return workers;
  }

  // Returns what it waits for. A worker in maintenance is expected back, so its data stays.
  std::string TakeNotice(const pb::Notice& notice) {
    std::set<std::string_view> unheard(notice.workers().begin(), notice.workers().end());
    std::string wait;
    for (const Member* const worker : WorkersOf(notice)) {
      if (worker->live) roster_->NoteNotice(worker->id());
      if (worker->duty == Duty::kServes) continue;  // It is silent, and may hold anything.
      unheard.erase(worker->name());
      if (worker->duty == Duty::kMaintained) continue;
      asked_until_ = coordinator_->host.Now() + kNoticeRepeatedWithin;
      if (wait.empty()) wait = drains_.value(IdText(worker->id()), "the next check");
    }
    return unheard.empty() ? wait : fmt::format("{} to answer", *unheard.begin());
  }

  void DescribeWorkers(const pb::Notice& notice, pb::NoticeReply& reply) const {
    std::vector<int64_t> ends;
    for (const Member* const worker : WorkersOf(notice)) {
      *reply.add_workers() = worker->peer();
      if (worker->duty == Duty::kMaintained)
        ends.push_back(roster_->maintenance().at(worker->id()));
    }
    if (roster_->Machines() == kEverSoMany) return;
    const bool all_are = !ends.empty() && std::cmp_equal(ends.size(), notice.workers_size());
    reply.set_maintenance_seconds(all_are ? std::ranges::min(ends) - roster_->clock().UnixSeconds()
                                          : 0);
  }

  void AddFarewell(pb::NoticeReply& reply) const {
    reply.set_farewell(true);
    reply.set_milliseconds_given((coordinator_->host.Now() - signalled_) / 1ms);
    if (roster_->Machines() == kEverSoMany && listened_ < kStayerSilenceMax) reply.add_staying();
    for (const auto& [name, worker] : roster_->ByName()) {
      const bool is_gone = worker->silent_ticks * kReviewInterval >= kStayerSilenceMax;
      if (!worker->gave_notice && !worker->drains() && !is_gone) {
        *reply.add_staying() = worker->peer();
      } else if (worker->gave_notice || worker->duty == Duty::kServes ||
                 worker->duty == Duty::kMaintained) {
        *reply.add_may_return() = worker->peer();
      }
    }
    reply.set_others_listen(!listeners_.empty());
    reply.set_others_know(
        std::ranges::none_of(std::views::values(listeners_), &OtherNode::needs_farewell));
    reply.set_others_wait(!waiting_until_.empty());
  }

  // Once for all the nodes that ask, since a third of the cluster may.
  Task<> ReadDrains() {
    if (coordinator_->host.Now() >= asked_until_) {
      drains_.clear();
      co_return;
    }
    Result<nlohmann::json> report =
        co_await Try(ReadReport(*meta_, *roster_, coordinator_->options.DocumentCopies()));
    drains_ = report.ok() ? report.value().at("drains") : nlohmann::json::object();
  }

  [[nodiscard]] std::map<WorkerId, std::string> Forgettable() const {
    std::set<std::string_view> writing;
    for (const Member* const worker : roster_->Usable()) {
      if (!worker->disk_fails()) writing.insert(worker->machine());
    }
    const CoordinatorOptions& options = coordinator_->options;
    std::map<WorkerId, std::string> workers;
    for (const auto& [name, worker] : roster_->ByName()) {
      const Absentee absentee{.worker = static_cast<const Condition&>(*worker),
                              .silence = worker->silent_ticks * kReviewInterval,
                              .gave_notice = worker->gave_notice,
                              .machine_writes = writing.contains(worker->machine()),
                              .machines_writable = roster_->MachinesWritable()};
      if (MayForget(absentee, options.forget_after, options.DocumentCopies())) {
        workers[worker->id()] = name;
      }
    }
    return workers;
  }

  Task<> Forget() {
    std::map<WorkerId, std::string> workers = Forgettable();
    if (workers.empty() || !NothingIsMissing(co_await ReadReport(
                               *meta_, *roster_, coordinator_->options.DocumentCopies())))
      co_return;
    const std::map<WorkerId, std::string> still = Forgettable();
    std::erase_if(workers, [&](const auto& one) { return !still.contains(one.first); });
    const auto keys = std::views::keys(workers);
    const std::vector<WorkerId> ids(keys.begin(), keys.end());
    co_await register_.Forget(ids);
    for (const auto& [id, name] : workers) {
      coordinator_->host.Log("worker_forgotten", "{} no longer counts", name);
    }
  }

  Task<> DropEndedMaintenance() {
    if (roster_->maintenance().empty()) co_return;
    for (const MetaEntry& one : (co_await meta_->List(keys::Of(keys::kMaintenance), 0)).entries) {
      if (std::cmp_greater(StoredId(one.value), roster_->clock().UnixSeconds())) continue;
      MetaTransaction drop{.conditions = {{one.key, one.revision}}, .deletes = {one.key}};
      co_await meta_->Commit(std::move(drop));
    }
  }

  CoordinatorContext* coordinator_;
  Roster* roster_;
  MetaStore* meta_;
  Register register_;
  Instant started_ = coordinator_->host.Now();
  Duration listened_{};
  Instant signalled_;  // Its own node.
  Instant asked_until_ = Instant::min();
  Instant stopping_until_ = Instant::min();  // Its own node's notice lapses like any other.
  std::map<uint64_t, OtherNode> listeners_;
  std::map<uint64_t, Instant> waiting_until_;         // Other nodes, for their drains.
  nlohmann::json drains_ = nlohmann::json::object();  // As in the healer's report.
};

}  // namespace

Task<> ServeMembership(CoordinatorContext& coordinator) {
  Membership membership(coordinator);
  co_await membership.Run();
}

}  // namespace eshuf
