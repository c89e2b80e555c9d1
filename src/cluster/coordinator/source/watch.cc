#include "cluster/coordinator/source/watch.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "cluster/coordinator/source/probe.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/coordinator/source/withdrawn_roots.h"

namespace eshuf {
namespace {

constexpr size_t kRequestsInALook = 16;
constexpr int kFilesInARequest = 16;
constexpr Duration kLookMax = 3 * kPingTimeout;
constexpr Duration kCheckLasts = 4 * kUpkeepPeriod;  // Beyond its rest.

}  // namespace

// Silent workers change nothing of what is known, and a busy store undoes no proof.
Task<> SourceWatch::Ask(Fleet fleet, pb::CheckFiles request, int first_file, Watched& watched) {
  const Semaphore::Permit turn = co_await requests_.Acquire();
  const Result<> probed = co_await Try(ProbeFiles(fleet, request));
  watched.has_doubts |= !probed.ok();
  if (probed.ok() || probed.Is(ErrorKind::kInvalid)) watched.refusals.erase(first_file);
  if (probed.ok() || probed.Is(ErrorKind::kUnavailable)) co_return;
  watched.refusals.emplace(first_file, probed.error());
}

// The files that were refused come first, so that it soon shows when they are back.
Task<> SourceWatch::Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                          Watched& watched) {
  const auto document = co_await coordinator.documents.Dataset(dataset.contents().document());
  const pb::SignedRoots roots = co_await PresentRoots(coordinator, dataset.team());
  const auto& files = document->rest().files();
  std::set<int> firsts;
  for (const int first : watched.refusals | std::views::keys) firsts.insert(first);
  for (; firsts.size() < kRequestsInALook && watched.next_file < files.size();
       watched.next_file += kFilesInARequest) {
    firsts.insert(watched.next_file);
  }
  if (watched.next_file >= files.size()) watched.next_file = 0;
  watched.files_checked = 0;
  TaskGroup asking(coordinator.host);
  for (const int first : firsts) {
    pb::CheckFiles request;
    *request.mutable_roots() = roots;
    for (int index = first; index < std::min(first + kFilesInARequest, files.size()); ++index) {
      *request.mutable_unit()->add_extents() = WholeSourceOf(files[index]);
    }
    watched.files_checked += request.unit().extents_size();
    asking.Spawn(Ask(coordinator.fleet, std::move(request), first, watched));
  }
  co_await asking.Join();
}

Task<> SourceWatch::CheckInTurn(CoordinatorContext& coordinator, pb::DatasetRecord dataset,
                                Watched& watched) {
  const Semaphore::Permit turn = co_await datasets_.Acquire();
  const uint64_t generation = coordinator.fleet.membership.generation();
  watched.has_doubts = false;
  const Result<> checked = co_await Try(Check(coordinator, dataset, watched));
  watched.seen_in = checked.ok() && !watched.has_doubts ? std::optional(generation) : std::nullopt;
  watched.ended = coordinator.host.Now();
  watched.is_checking = false;
  one_ended_.NotifyAll();
}

Task<SourceFindings> SourceWatch::Look(CoordinatorContext& coordinator,
                                       Duration rest_for_each_file) {
  Host& host = coordinator.host;
  const auto was_seen = [&](const Watched& watched, Duration slack) {
    return watched.seen_in == coordinator.fleet.membership.generation() &&
           host.Now() < watched.ended + (rest_for_each_file * watched.files_checked) + slack;
  };
  std::map<OwnerId, pb::DatasetRecord> caches;
  for (const auto& [key, dataset] : *co_await coordinator.catalog.all_datasets.Read()) {
    if (dataset->contents().cached()) caches.emplace(dataset->id(), dataset.record);
  }
  std::erase_if(watched_, [&](const auto& one) { return !caches.contains(one.first); });
  for (const auto& [id, cache] : caches) {
    Watched& watched = watched_[id];
    if (watched.is_checking || host.Now() < watched.ended + kSlowPoll ||
        was_seen(watched, Duration()))
      continue;
    watched.is_checking = true;
    watched.check.emplace(host).Spawn(CheckInTurn(coordinator, cache, watched));
  }
  const Instant end = host.Now() + kLookMax;
  while (host.Now() < end &&
         std::ranges::any_of(watched_ | std::views::values, &Watched::is_checking)) {
    co_await WaitAtMost(host, one_ended_, end - host.Now());
  }
  SourceFindings found;
  for (const auto& [id, cache] : caches) {
    const auto refusals = watched_[id].refusals | std::views::values;
    if (refusals.empty()) {
      found.unchecked += was_seen(watched_[id], kCheckLasts) ? 0 : 1;
      continue;
    }
    const auto is_proof = [](const Error& one) { return one.kind() == ErrorKind::kInvalid; };
    const Error worst = std::ranges::max(refusals, {}, is_proof);
    found.gone.push_back({.team = cache.team(),
                          .dataset = cache.name(),
                          .cause = worst.what(),
                          .record = cache,
                          .is_proved = is_proof(worst)});
  }
  co_return found;
}

}  // namespace eshuf
