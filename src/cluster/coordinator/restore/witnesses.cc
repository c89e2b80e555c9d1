#include "cluster/coordinator/restore/witnesses.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "cluster/coordinator/meta/etcd_names.h"

namespace eshuf {
namespace {

// A cluster goes on without so many machines by default, so none waits for so few.
constexpr uint32_t kMachinesDispensable = 2;

// The marks of the starts after which witnesses were heard, or kAwaited. That outlasts the marks,
// which a member loses when it rejoins.
constexpr const char* kWitnessedKey = "restore/witnessed";
constexpr const char* kAwaited = "awaited";

}  // namespace

bool HearsWitnesses(const Membership& membership, bool has_no_milestones) {
  const auto is_witness = [&](const Member& worker) {
    const pb::FolderClaim& claim = worker.heartbeat.claim();
    if (!worker.live || claim.on_metadata_host()) return false;
    return claim.milestone().cluster() != 0 || (has_no_milestones && !claim.is_new());
  };
  return membership.MachinesStaying() <= membership.MachinesHeard() + kMachinesDispensable ||
         std::ranges::any_of(membership.members() | std::views::values, is_witness);
}

Task<bool> SettleWitnesses(MetaStore& meta, std::set<std::string> marks, bool hears) {
  std::erase_if(marks, [](const std::string& mark) { return !mark.starts_with(kStartFromDisk); });
  const MetaEntry stored = (co_await meta.Get(kWitnessedKey)).value_or(MetaEntry());
  const auto is_recorded = [&](const std::string& mark) {
    return stored.value.find(mark) != std::string::npos;
  };
  if (stored.value != kAwaited && std::ranges::all_of(marks, is_recorded)) co_return true;
  const std::string value = hears ? fmt::to_string(fmt::join(marks, " ")) : kAwaited;
  if (value == stored.value) co_return hears;
  MetaTransaction record{.conditions = {{kWitnessedKey, stored.revision}},
                         .puts = {{kWitnessedKey, value}}};
  std::ignore = co_await Try(meta.Commit(std::move(record)));
  co_return hears;
}

}  // namespace eshuf
