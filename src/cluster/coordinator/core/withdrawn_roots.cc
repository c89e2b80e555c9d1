#include "cluster/coordinator/core/withdrawn_roots.h"

#include <algorithm>
#include <string>

#include "cluster/coordinator/fleet/steps.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/roots.h"

namespace eshuf {
namespace {

constexpr Duration kCheckPeriod = 2s;

void AddFiles(const pb::Block& block, std::vector<std::string>& paths) {
  for (const pb::Extent& extent : block.in_place().extents()) {
    const std::string& path = extent.file().path();
    if (!paths.empty() && paths.back() == path) continue;
    if (extent.file().has_index()) paths.push_back(extent.file().index().path());
    paths.push_back(path);
  }
}

Task<std::vector<std::string>> FilesInPlace(Host& host, const PackedDataset& document) {
  std::vector<std::string> paths;
  co_await OffloadInSteps(host, document.size(), [&](size_t begin, size_t end) {
    for (; begin < end; ++begin) AddFiles(document.item(begin), paths);
  });
  co_return paths;
}

bool NeedsRoots(const pb::DatasetRecord& dataset) {
  return dataset.contents().in_place() && dataset.team() != kAdminTeam;
}

Task<> RequireUnderRoots(CoordinatorContext& coordinator, std::string name,
                         const std::vector<std::string>& paths) {
  // A team that was removed has no roots.
  const auto team =
      co_await ReadRecord<pb::TeamRecord>(coordinator.catalog.meta, keys::Of(keys::kTeams, name));
  std::vector<std::string> roots;
  if (team) roots.assign(team->record.roots().begin(), team->record.roots().end());
  co_await coordinator.host.Offload([&] { RequireStillConfined(name, roots, paths); });
}

Task<> RequireRootsOf(CoordinatorContext& coordinator, OwnerId id, const PackedDataset& document,
                      std::vector<std::string>& paths, bool& needed) {
  const StoredDataset dataset = co_await coordinator.catalog.datasets.Get(id);
  needed = NeedsRoots(dataset.record);
  if (!needed) co_return;
  if (paths.empty()) paths = co_await FilesInPlace(coordinator.host, document);
  co_await RequireUnderRoots(coordinator, dataset->team(), paths);
}

}  // namespace

Task<> RequireRoots(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                    const PackedDataset& document) {
  if (!NeedsRoots(dataset)) co_return;
  const std::vector<std::string> paths = co_await FilesInPlace(coordinator.host, document);
  co_await RequireUnderRoots(coordinator, dataset.team(), paths);
}

Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, pb::JobRecord job,
                          std::vector<std::shared_ptr<const PackedDataset>> documents) {
  std::vector<std::vector<std::string>> paths(documents.size());
  while (std::ranges::any_of(documents, &std::shared_ptr<const PackedDataset>::get)) {
    co_await coordinator.host.Sleep(kCheckPeriod);
    for (size_t i = 0; i < documents.size(); ++i) {
      if (!documents[i]) continue;
      bool needed = true;
      const OwnerId id(job.datasets(static_cast<int>(i)).id());
      const Result<> checked =
          co_await Try(RequireRootsOf(coordinator, id, *documents[i], paths[i], needed));
      if (checked.Is(ErrorKind::kDenied)) throw Error(checked.error());
      if (!needed) documents[i].reset();
    }
  }
  co_await Forever();
}

Task<> UntilRootWithdrawn(CoordinatorContext& coordinator, std::string team, std::string folder) {
  const std::vector paths{std::move(folder)};
  while (team != kAdminTeam) {
    co_await coordinator.host.Sleep(kCheckPeriod);
    const Result<> checked = co_await Try(RequireUnderRoots(coordinator, team, paths));
    if (checked.Is(ErrorKind::kDenied)) throw Error(checked.error());
  }
  co_await Forever();
}

}  // namespace eshuf
