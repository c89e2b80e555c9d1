#include "cluster/coordinator/api/old_workers.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr const char* kCountKey = "fleet/machines-1";
constexpr Duration kBindingPeriod = kSlowPoll / 2;

// They are on different machines.
Task<std::vector<uint64_t>> HoldersOfOneDataset(MetaStore& meta, uint64_t machines) {
  std::vector<uint64_t> most;
  for (const auto& one : co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets))) {
    const auto& holders = one->contents().document().holders();
    if (std::cmp_greater(holders.size(), most.size()) &&
        std::cmp_less_equal(holders.size(), machines)) {
      most.assign(holders.begin(), holders.end());
    }
  }
  co_return most;
}

Task<> Bind(MetaStore& meta, const Member& worker) {
  const std::string key = keys::Of(keys::kDraining, worker.FirstName());
  const std::optional<MetaEntry> drain = co_await meta.Get(key);
  if (!drain) co_return;
  MetaTransaction change{.conditions = {{key, drain->revision}}, .deletes = {key}};
  if (!worker.heartbeat.folder_is_new()) {
    change.puts.push_back({keys::Of(keys::kDraining, worker.id()), worker.name()});
  }
  co_await meta.Commit(std::move(change));
}

}  // namespace

Task<pb::Registry> RegistryOfOldRelease(MetaStore& meta) {
  pb::Registry listed;
  const std::optional<MetaEntry> count = co_await meta.Get(kCountKey);
  const uint64_t machines = count ? ParseWholeNumber(count->value).value_or(0) : 0;
  if (machines == 0) co_return listed;
  const std::vector<uint64_t> holders = co_await HoldersOfOneDataset(meta, machines);
  for (uint64_t number = 1; number <= machines; ++number) {
    pb::Registry::Worker& entry = *listed.add_workers();
    entry.set_stands_in(number > holders.size());
    entry.set_id(entry.stands_in() ? 2 * number : holders[number - 1]);  // True ids are odd.
    entry.set_name(fmt::format("unheard-{}", number));
    entry.set_machine(entry.name());
  }
  co_return listed;
}

Task<> KeepBindingOldDrains(CoordinatorContext& coordinator) {
  const Membership& membership = coordinator.fleet.membership;
  for (;; co_await coordinator.host.Sleep(kBindingPeriod)) {
    if (membership.drains_by_name().empty()) continue;
    for (const auto& [id, worker] : membership.members()) {
      if (worker.replaced || !membership.drains_by_name().contains(worker.FirstName())) continue;
      (void)co_await Try(Bind(coordinator.catalog.meta, worker));
    }
  }
}

}  // namespace eshuf
