#include "cluster/coordinator/fleet/machine_count.h"

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr const char* kKey = "fleet/machines-2";  // A JSON array. The 2 is the version.
constexpr const char* kWorkersKey = "fleet/workers-by-machine";  // Written together with that.
constexpr Duration kReadPeriod = 10s;

Task<> Reconcile(MetaStore& meta, Roster& roster) {
  const MetaEntry stored = (co_await meta.Get(kKey)).value_or(MetaEntry());
  const std::optional<MetaEntry> stored_workers = co_await meta.Get(kWorkersKey);
  WorkersByMachine workers;
  if (stored_workers) workers = nlohmann::json::parse(stored_workers->value);
  WorkersByMachine names;
  if (!stored.value.empty()) {
    for (const std::string machine : nlohmann::json::parse(stored.value)) {
      names[machine] = workers[machine];
    }
  }
  roster.SetMachinesRemembered(names);
  co_await roster.DrainsKnown();
  if (roster.MachineNames() == names) co_return;
  nlohmann::json machines = nlohmann::json::array();
  for (const auto& [machine, its_workers] : roster.MachineNames()) machines.push_back(machine);
  MetaTransaction update{.conditions = {{kKey, stored.revision}},
                         .puts = {{kKey, machines.dump()},
                                  {kWorkersKey, nlohmann::json(roster.MachineNames()).dump()}}};
  if (!co_await meta.Commit(std::move(update))) {
    throw Error(ErrorKind::kConflict, "another coordinator has counted the machines meanwhile");
  }
}

}  // namespace

Task<> RememberMachineCount(Host& host, MetaStore& meta, Roster& roster) {
  roster.SetMachinesRemembered(std::nullopt);
  while (true) {
    const uint64_t generation = roster.generation();
    const bool done = (co_await Try(Reconcile(meta, roster))).ok();
    if (done && roster.generation() == generation) {
      co_await WaitAtMost(host, roster.changed(), kReadPeriod);
    }
    co_await host.Sleep(kPauseBeforeRetry);
  }
}

}  // namespace eshuf
