#include "cluster/coordinator/restore/forced_starts.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/context/repeat.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/store/checked_file.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "forced-starts";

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

// Others may have made a quorum since the member looked. It then joins that, and loses nothing.
Task<pb::ForcedStarts> ForcedStartWatch::Note(const pb::ForcedStarts& told) {
  Task<Stored<pb::History>> read = ReadHistory(coordinator_->catalog.unfenced);
  if ((co_await Try(Within(coordinator_->host, kPingTimeout / 2, "etcd", std::move(read)))).ok()) {
    throw Error(ErrorKind::kConflict, "etcd has a quorum");
  }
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
  for (const uint64_t id : starts.ids()) co_await EndGenerationOnce(*coordinator_, id);
  const Semaphore::Permit turn = co_await turns_.Acquire();
  if (pending_.ids_size() != starts.ids_size()) co_return;
  pending_.Clear();
  coordinator_->catalog.fenced.set_suspended(false);
  co_await coordinator_->host.Offload([&] { coordinator_->disk.Remove(kFile); });
}

}  // namespace eshuf
