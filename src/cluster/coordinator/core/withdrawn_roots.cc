#include "cluster/coordinator/core/withdrawn_roots.h"

#include <algorithm>
#include <functional>
#include <string>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/roots.h"

namespace eshuf {
namespace {

constexpr Duration kCheckPeriod = 2s;

std::vector<std::string> FilesInPlace(const PackedDataset& document) {
  std::vector<std::string> paths;
  for (const pb::Block& block : document.items()) {
    for (const pb::Extent& extent : block.in_place().extents()) {
      const std::string& path = extent.file().path();
      if (!paths.empty() && paths.back() == path) continue;
      if (extent.file().has_index()) paths.push_back(extent.file().index().path());
      paths.push_back(path);
    }
  }
  return paths;
}

bool NeedsRoots(const pb::DatasetRecord& dataset) {
  return dataset.contents().in_place() && dataset.team() != kAdminTeam;
}

Task<> RequireUnderRoots(CoordinatorContext& coordinator, std::string name,
                         std::function<std::vector<std::string>()> paths) {
  // A team that was removed has no roots.
  const auto team =
      co_await ReadRecord<pb::TeamRecord>(coordinator.catalog.meta, keys::Of(keys::kTeams, name));
  std::vector<std::string> roots;
  if (team) roots.assign(team->record.roots().begin(), team->record.roots().end());
  co_await coordinator.host.Offload([&] { RequireStillConfined(name, roots, paths()); });
}

Task<> RequireRootsOf(CoordinatorContext& coordinator, OwnerId id, const PackedDataset& document,
                      bool& needed) {
  const StoredDataset dataset = co_await coordinator.catalog.datasets.Get(id);
  needed = NeedsRoots(dataset.record);
  co_await RequireRoots(coordinator, dataset.record, document);
}

}  // namespace

Task<> RequireRoots(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                    const PackedDataset& document) {
  if (!NeedsRoots(dataset)) co_return;
  co_await RequireUnderRoots(coordinator, dataset.team(), [&] { return FilesInPlace(document); });
}

Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, pb::JobRecord job,
                          std::vector<std::shared_ptr<const PackedDataset>> documents) {
  while (std::ranges::any_of(documents, &std::shared_ptr<const PackedDataset>::get)) {
    co_await coordinator.host.Sleep(kCheckPeriod);
    for (size_t i = 0; i < documents.size(); ++i) {
      if (!documents[i]) continue;
      bool needed = true;
      const OwnerId id(job.datasets(static_cast<int>(i)).id());
      const Result<> checked = co_await Try(RequireRootsOf(coordinator, id, *documents[i], needed));
      if (checked.Is(ErrorKind::kDenied)) throw Error(checked.error());
      if (!needed) documents[i].reset();
    }
  }
  co_await Forever();
}

Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, std::string team, std::string folder) {
  while (team != kAdminTeam) {
    co_await coordinator.host.Sleep(kCheckPeriod);
    const Result<> checked =
        co_await Try(RequireUnderRoots(coordinator, team, [&] { return std::vector{folder}; }));
    if (checked.Is(ErrorKind::kDenied)) throw Error(checked.error());
  }
  co_await Forever();
}

}  // namespace eshuf
