// Workers that come and go: keeps the register, and forgets workers that are gone.
#include <algorithm>
#include <map>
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
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kForgettingPeriod = 5s;

class Membership {
 public:
  explicit Membership(CoordinatorContext& coordinator)
      : coordinator_(&coordinator),
        roster_(&coordinator.fleet.roster),
        meta_(&coordinator.catalog.meta),
        register_(coordinator.host, coordinator.catalog.unfenced, *roster_,
                  [this] { return RegisterOfOldRelease(*meta_); }) {}

  Task<> Run() {
    TaskGroup tasks(coordinator_->host);
    tasks.Spawn(register_.Run());
    tasks.Spawn(KeepBindingOldDrains(*coordinator_));
    tasks.Spawn(Repeat(kForgettingPeriod, &Membership::Forget));
    tasks.Spawn(Repeat(kForgettingPeriod, &Membership::DropEndedMaintenance));
    co_await tasks.Join();
  }

 private:
  Task<> Repeat(Duration period, Task<> (Membership::*step)()) {
    while (true) {
      co_await coordinator_->host.Sleep(period);
      (void)co_await Try((this->*step)());
    }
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
    if (Forgettable().empty()) co_return;
    const HealingStatus status =
        co_await ReadReport(*meta_, *roster_, coordinator_->options.DocumentCopies());
    std::map<WorkerId, std::string> workers = Forgettable();
    std::erase_if(workers,
                  [&](const auto& one) { return !status.report.dispensable.contains(one.first); });
    if (workers.empty()) co_return;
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
};

}  // namespace

Task<> ServeMembership(CoordinatorContext& coordinator) {
  Membership membership(coordinator);
  co_await membership.Run();
}

}  // namespace eshuf
