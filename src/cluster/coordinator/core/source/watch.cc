#include "cluster/coordinator/core/source/watch.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/core/source/stretches.h"
#include "cluster/coordinator/core/withdrawn_roots.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr int kFilesInALook = 256;
constexpr int kFilesInARequest = 16;
constexpr size_t kDatasetsAtOnce = 8;
constexpr Duration kLookMax = 3s;
constexpr Duration kLookLasts = 1s;

// Gives the refusal of two workers, since one machine's mount says little. Throws if one is silent.
Task<> Ask(Fleet fleet, pb::CheckFiles request, std::optional<std::string>& cause) {
  const std::vector<const Member*> workers = fleet.roster.Unstuck();
  if (workers.empty()) throw Error(ErrorKind::kUnavailable, "no worker is live");
  const uint64_t first = fleet.host.Random() % workers.size();
  std::string refusal;
  for (const uint64_t index : {first, first + 1}) {
    const pb::Peer worker = workers[index % workers.size()]->peer();
    const auto checked = co_await Try(fleet.rpc.Ask(worker, request, kLookMax));
    if (checked.ok()) co_return;
    if (checked.Is(ErrorKind::kUnavailable)) checked.ThrowIfFailed();
    refusal = checked.error().what();
  }
  cause = std::move(refusal);
}

Task<> IgnoreFailure(Task<> task) { (void)co_await Try(std::move(task)); }

}  // namespace

Task<> SourceWatch::Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                          Watched& watched) {
  if (coordinator.host.Now() < watched.due) co_return;
  const auto document = co_await coordinator.documents.Dataset(dataset.contents().document());
  const pb::SignedRoots roots = co_await PresentRoots(coordinator, dataset.team());
  const auto& files = document->rest().files();
  const int end = std::min(watched.next_file + kFilesInALook, files.size());
  std::vector<pb::CheckFiles> requests;
  for (int index = watched.next_file; index < end; ++index) {
    if (index % kFilesInARequest == 0) *requests.emplace_back().mutable_roots() = roots;
    *requests.back().mutable_unit()->add_extents() = WholeSourceOf(files[index]);
  }
  std::optional<std::string> cause;
  co_await ForEach(coordinator.host, requests.size(), requests.size(),
                   [&](size_t index) { return Ask(coordinator.fleet, requests[index], cause); });
  if (!cause) watched.next_file = end == files.size() ? 0 : end;
  watched.cause = std::move(cause);
  watched.due = coordinator.host.Now() + kLookLasts;
}

Task<size_t> SourceWatch::Look(CoordinatorContext& coordinator) {
  static_assert(kFilesInALook % kFilesInARequest == 0);
  Host& host = coordinator.host;
  std::vector<StoredDataset> caches;
  for (const auto& [key, dataset] : *co_await coordinator.catalog.all_datasets.Read()) {
    if (dataset->contents().cached()) caches.push_back(dataset);
  }
  std::map<OwnerId, Watched> listed;
  for (const StoredDataset& cache : caches) {
    listed[OwnerId(cache->id())] = watched_[OwnerId(cache->id())];
  }
  watched_ = std::move(listed);
  const auto watched = [&](const StoredDataset& cache) { return &watched_[OwnerId(cache->id())]; };
  // Those that the last look had no time for come first.
  std::ranges::sort(caches, {}, [&](const auto& cache) { return watched(cache)->due; });
  const auto check = [&](size_t index) {
    return IgnoreFailure(Check(coordinator, caches[index].record, *watched(caches[index])));
  };
  co_await Race(host, ForEach(host, caches.size(), kDatasetsAtOnce, check), host.Sleep(kLookMax));
  gone_.clear();
  for (const StoredDataset& cache : caches) {
    if (const std::optional<std::string>& cause = watched(cache)->cause) {
      gone_.push_back({.team = cache->team(),
                       .dataset = cache->name(),
                       .cause = *cause,
                       .record = cache.record});
    }
  }
  co_return gone_.size();
}

}  // namespace eshuf
