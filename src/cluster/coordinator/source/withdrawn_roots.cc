#include "cluster/coordinator/source/withdrawn_roots.h"

#include <algorithm>
#include <functional>
#include <string>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/recent_roots.h"
#include "cluster/protocol/roots.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

constexpr Duration kCheckPeriod = 2 * kSlowPoll;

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
  const pb::SignedRoots present = co_await PresentRoots(coordinator, name);
  const std::vector<std::string> roots(present.roots().begin(), present.roots().end());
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

struct RootsService {
  Task<pb::SignedRoots> Answer(const pb::AskRoots& request) {
    return roots.After(host->Now(), request.team());
  }

  Host* host;
  RecentRoots roots;
};

}  // namespace

Task<pb::SignedRoots> PresentRoots(CoordinatorContext& coordinator, std::string team) {
  pb::SignedRoots roots;
  roots.set_team(team);
  roots.set_anywhere(team == kAdminTeam);
  if (roots.anywhere()) co_return roots;
  MetaStore& meta = coordinator.catalog.meta;
  const std::string key = keys::Of(keys::kTeams, team);
  auto stored = co_await ReadRecord<pb::TeamRecord>(meta, key);
  if (!stored) {  // It was removed, and has no roots, unless a restore brings it back.
    co_await coordinator.gatekeeper.CheckMetadata();
    co_await RequireNoRestore(meta);
    stored = co_await ReadRecord<pb::TeamRecord>(meta, key);
  }
  co_await RequireOpen(meta, team);
  if (stored) *roots.mutable_roots() = stored->record.roots();
  co_return roots;
}

Task<> ServePresentRoots(CoordinatorContext& coordinator) {
  RootsService service{&coordinator.host,
                       {coordinator.host, std::bind_front(PresentRoots, std::ref(coordinator))}};
  coordinator.server.Handle(service, &RootsService::Answer);
  co_await Forever();
}

Task<> RequireRootsOfLoad(CoordinatorContext& coordinator, std::string team,
                          const PackedDataset& part, bool cached) {
  if (team == kAdminTeam) co_return;
  if (part.any_in_place()) {
    const std::vector<std::string> paths = co_await FilesInPlace(coordinator.host, part);
    co_await RequireUnderRoots(coordinator, team, paths);
  }
  if (!HasSource(part.rest())) co_return;
  const pb::SignedRoots present = co_await PresentRoots(coordinator, team);
  const std::vector<std::string> roots(present.roots().begin(), present.roots().end());
  co_await coordinator.host.Offload([&] {
    std::vector<std::string> doubted;  // Unless links lead them under a root.
    for (const pb::DatasetFile& file : part.rest().files()) {
      const std::string& path = SourcePathOf(file);
      const bool by_workers = file.has_source() && (cached || IsS3Url(path));
      if (by_workers && !IsUnderAny(path, roots) && !IsUnderAny(file.real_path(), roots)) {
        doubted.push_back(path);
      }
    }
    Confine(team, roots, doubted);
  });
}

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
