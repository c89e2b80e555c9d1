// Workers that come and go: keeps the registry, and forgets workers that are gone.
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
#include "cluster/coordinator/membership/worker_registry.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

class MembershipService {
 public:
  explicit MembershipService(CoordinatorContext& coordinator)
      : coordinator_(&coordinator),
        membership_(&coordinator.fleet.membership),
        meta_(&coordinator.catalog.meta),
        registry_(coordinator.host, coordinator.catalog.unfenced, *membership_,
                  [this] { return RegistryOfOldRelease(*meta_); }) {}

  Task<> Run() {
    TaskGroup tasks(coordinator_->host);
    tasks.Spawn(registry_.Run());
    tasks.Spawn(KeepBindingOldDrains(*coordinator_));
    tasks.Spawn(Repeat(kUpkeepPeriod, &MembershipService::Forget));
    tasks.Spawn(Repeat(kUpkeepPeriod, &MembershipService::DropEndedMaintenance));
    co_await tasks.Join();
  }

 private:
  Task<> Repeat(Duration period, Task<> (MembershipService::*step)()) {
    while (true) {
      co_await coordinator_->host.Sleep(period);
      (void)co_await Try((this->*step)());
    }
  }

  [[nodiscard]] std::map<WorkerId, std::string> Forgettable() const {
    std::set<std::string_view> writing;
    for (const Member* const worker : membership_->Usable()) {
      if (!worker->disk_fails()) writing.insert(worker->machine());
    }
    const CoordinatorOptions& options = coordinator_->options;
    std::map<WorkerId, std::string> workers;
    for (const auto& [name, worker] : membership_->ByName()) {
      const Absentee absentee{.worker = static_cast<const Condition&>(*worker),
                              .silence = worker->silent_ticks * kReviewInterval,
                              .gave_notice = worker->gave_notice,
                              .machine_writes = writing.contains(worker->machine()),
                              .machines_writable = membership_->MachinesWritable()};
      if (MayForget(absentee, options.forget_after, options.DocumentCopies())) {
        workers[worker->id()] = name;
      }
    }
    return workers;
  }

  Task<> Forget() {
    if (Forgettable().empty()) co_return;
    const HealingStatus status =
        co_await ReadReport(*meta_, *membership_, coordinator_->options.DocumentCopies());
    std::map<WorkerId, std::string> workers = Forgettable();
    std::erase_if(workers,
                  [&](const auto& one) { return !status.report.dispensable.contains(one.first); });
    if (workers.empty()) co_return;
    const auto keys = std::views::keys(workers);
    const std::vector<WorkerId> ids(keys.begin(), keys.end());
    co_await registry_.Forget(ids);
    for (const auto& [id, name] : workers) {
      coordinator_->host.Log("worker_forgotten", "{} no longer counts", name);
    }
  }

  Task<> DropEndedMaintenance() {
    if (membership_->maintenance().empty()) co_return;
    for (const MetaEntry& one : (co_await meta_->List(keys::Of(keys::kMaintenance), 0)).entries) {
      if (std::cmp_greater(StoredId(one.value), membership_->clock().UnixSeconds())) continue;
      MetaTransaction drop{.conditions = {{one.key, one.revision}}, .deletes = {one.key}};
      co_await meta_->Commit(std::move(drop));
    }
  }

  CoordinatorContext* coordinator_;
  Membership* membership_;
  MetaStore* meta_;
  WorkerRegistry registry_;
};

}  // namespace

Task<> ServeMembership(CoordinatorContext& coordinator) {
  MembershipService service(coordinator);
  co_await service.Run();
}

}  // namespace eshuf
