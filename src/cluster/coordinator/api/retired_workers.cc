#include "cluster/coordinator/api/retired_workers.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/heal/report.h"

namespace eshuf {
namespace {

using MarksById = std::map<std::string, uint64_t>;

}  // namespace

// The marks are counted first, so that a later undrain and drain make the count too low.
Task<> AddRetiredToBackup(CoordinatorContext& coordinator, MetaListing& catalog) {
  MetaStore& meta = coordinator.catalog.meta;
  const Membership& membership = coordinator.fleet.membership;
  MarksById retired;
  for (const auto& [id, drain] : co_await ListDrains(meta, membership)) {
    if (drain.revision <= 0) continue;
    const uint64_t marks = co_await CountDrainMarks(meta, id);
    retired[id] = marks;
  }
  if (retired.empty()) co_return;
  auto status = co_await Try(ReadReport(meta, membership, coordinator.options.DocumentCopies()));
  if (!status.ok()) co_return;
  const auto& drains = status.value().drains;
  std::erase_if(retired, [&](const auto& worker) {
    const auto drain = drains.find(worker.first);
    return drain == drains.end() || !drain->second.waits_for.empty();
  });
  if (retired.empty()) co_return;
  catalog.entries.push_back({keys::Of(keys::kRetiredAtBackup), nlohmann::json(retired).dump()});
}

Task<MetaTransaction::Put> ClearRetiredWorkers(MetaStore& meta, const pb::Registry& former,
                                               const std::set<WorkerId>& heard) {
  std::set<std::string> cleared;
  const std::optional<MetaEntry> entry = co_await meta.Get(keys::Of(keys::kRetiredAtBackup));
  if (!entry) co_return ClearedEntry(cleared);
  const auto retired = nlohmann::json::parse(entry->value).get<MarksById>();
  const auto is_accounted_for = [&](const pb::Registry::Worker& worker) {
    return heard.contains(WorkerId(worker.id())) || retired.contains(IdText(worker.id()));
  };
  if (!std::ranges::all_of(former.workers(), is_accounted_for)) co_return ClearedEntry(cleared);
  for (const auto& [id, marks] : retired) {
    if (co_await CountDrainMarks(meta, id) == marks) cleared.insert(id);
  }
  co_return ClearedEntry(cleared);
}

}  // namespace eshuf
