#include "cluster/coordinator/restore/forced_starts.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/context/repeat.h"
#include "cluster/store/checked_file.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "forced-starts";

Task<> CloseTeamsOnce(Catalog& catalog, uint64_t start) {
  const std::string key = keys::Of(keys::kForcedStarts, start);
  const MetaTransaction::Condition not_yet{key, 0};
  if (!co_await CloseAllTeams(catalog.unfenced, not_yet)) co_return;
  const Event event = ClusterEvent(Actor(), "teams_closed", "etcd was forced to start");
  MetaTransaction done{.conditions = {not_yet}, .puts = {{key, ""}}};
  co_await catalog.unfenced.Commit(catalog.events.Note(event, std::move(done)));
}

}  // namespace

ForcedStartWatch::ForcedStartWatch(CoordinatorContext& coordinator) : coordinator_(&coordinator) {
  coordinator.server.Handle(*this, &ForcedStartWatch::Note);
}

// A coordinator whose disk has failed still serves. The others were told too.
Task<> ForcedStartWatch::Load() {
  std::optional<std::string> stored;
  (void)co_await Try(
      coordinator_->host.Offload([&] { stored = LoadCheckedFile(coordinator_->disk, kFile); }));
  if (!stored || !pending_.ParseFromString(*stored)) pending_.Clear();
  coordinator_->catalog.fenced.set_suspended(!pending_.ids().empty());
}

Task<> ForcedStartWatch::Run() {
  return Repeat(coordinator_->host, "teams_not_closed", kPauseBeforeRetry,
                [this] { return CloseTeams(); });
}

Task<pb::ForcedStarts> ForcedStartWatch::Note(const pb::ForcedStarts& told) {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  for (const uint64_t id : told.ids()) {
    if (std::ranges::count(pending_.ids(), id) == 0) pending_.add_ids(id);
  }
  coordinator_->catalog.fenced.set_suspended(!pending_.ids().empty());
  const std::string bytes = pending_.SerializeAsString();
  co_await coordinator_->host.Offload([&] { SaveCheckedFile(coordinator_->disk, kFile, bytes); });
  co_return pb::ForcedStarts();
}

Task<> ForcedStartWatch::CloseTeams() {
  const pb::ForcedStarts starts = pending_;
  if (starts.ids().empty()) co_return;
  for (const uint64_t id : starts.ids()) co_await CloseTeamsOnce(coordinator_->catalog, id);
  const Semaphore::Permit turn = co_await turns_.Acquire();
  if (pending_.ids_size() != starts.ids_size()) co_return;
  pending_.Clear();
  coordinator_->catalog.fenced.set_suspended(false);
  co_await coordinator_->host.Offload([&] { coordinator_->disk.Remove(kFile); });
}

}  // namespace eshuf
