#include "cluster/coordinator/source/watch.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/source/probe.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/coordinator/source/withdrawn_roots.h"

namespace eshuf {
namespace {

constexpr size_t kSamplesInACheck = 16;
constexpr size_t kFilesInASample = 16;
constexpr Duration kLookMax = 3 * kPingTimeout;
constexpr Duration kCheckLasts = 4 * kUpkeepPeriod;  // Beyond its rest.

// Probes may come without end, and a store charges for each file that is checked.
constexpr Duration kProbesRestForEachFile = kFastPoll / 2;

// DATASET/SAMPLE: why the workers refused that sample, after kProof or kDoubt.
constexpr std::string_view kRefusals = "healing/refused/";
constexpr std::string_view kProof = "!";
constexpr std::string_view kDoubt = "?";

bool IsProof(const MetaEntry& refusal) { return refusal.value.starts_with(kProof); }

// By dataset. Those of datasets that no longer exist are deleted.
Task<std::map<OwnerId, std::vector<MetaEntry>>> ReadRefusals(
    MetaStore& meta, const std::map<OwnerId, pb::DatasetRecord>& caches) {
  std::map<OwnerId, std::vector<MetaEntry>> all;
  for (MetaEntry& entry : (co_await meta.List(keys::Of(kRefusals), 0)).entries) {
    const OwnerId dataset(StoredId(entry.key.substr(0, entry.key.rfind('/'))));
    all[dataset].push_back(std::move(entry));
  }
  for (const auto& [id, refusals] : all) {
    if (caches.contains(id) || co_await meta.Get(keys::Of(keys::kDatasets, id))) continue;
    std::ignore = co_await Try(DeleteEntries(meta, refusals));  // etcd may be full.
  }
  co_return all;
}

// Silent workers change nothing of what is known, and a busy store undoes no proof.
void AddAnswer(const Result<>& answer, const std::string& key, const MetaEntry* earlier,
               MetaTransaction& news) {
  if (answer.ok()) {
    if (earlier != nullptr) news.deletes.push_back(key);
    return;
  }
  const bool is_proof = answer.Is(ErrorKind::kInvalid);
  if (answer.Is(ErrorKind::kUnavailable) || (earlier != nullptr && !is_proof)) return;
  std::string refusal = fmt::format("{}{}", is_proof ? kProof : kDoubt, answer.error().what());
  if (earlier == nullptr || earlier->value != refusal)
    news.puts.push_back({key, std::move(refusal)});
}

}  // namespace

Task<> SourceWatch::Ask(Fleet fleet, pb::CheckFiles request, int sample, Answers& answers) {
  const Semaphore::Permit turn = co_await requests_.Acquire();
  Result<> answer = co_await Try(ProbeFiles(fleet, request));
  answers.emplace(sample, std::move(answer));
}

// The samples that were refused come first, so that it soon shows when their files are back.
// Returns whether all that were asked for were seen.
Task<bool> SourceWatch::Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                              Watched& watched, bool is_for_rollout) {
  MetaStore& meta = coordinator.catalog.meta;
  const auto document = co_await coordinator.documents.Dataset(dataset.contents().document());
  const pb::SignedRoots roots = co_await PresentRoots(coordinator, dataset.team());
  const auto& files = document->rest().files();
  const auto samples = static_cast<int>(DivideUp(files.size(), kFilesInASample));

  if (std::exchange(watched.pass_is_due, false)) {
    for (int sample = 0; sample < samples; ++sample) watched.unseen.insert(sample);
  }

  std::map<int, MetaEntry> refused;
  for (MetaEntry& entry : (co_await meta.List(keys::Under(kRefusals, dataset.id()), 0)).entries) {
    const auto sample = static_cast<int>(StoredId(entry.key));
    refused[sample] = std::move(entry);
  }
  std::set<int> chosen(std::views::keys(refused).begin(), std::views::keys(refused).end());
  for (const int sample : watched.unseen) {
    if (!is_for_rollout || chosen.size() >= kSamplesInACheck) break;
    chosen.insert(sample);
  }
  while (chosen.size() < std::min<size_t>(kSamplesInACheck, samples)) {
    watched.next_sample %= samples;
    chosen.insert(watched.next_sample++);
  }

  watched.files_checked = 0;
  Answers answers;
  TaskGroup asking(coordinator.host);
  for (const int sample : chosen) {
    pb::CheckFiles request;
    *request.mutable_roots() = roots;
    for (int index = sample; index < files.size(); index += samples) {
      *request.mutable_unit()->add_extents() = WholeSourceOf(files[index]);
    }
    watched.files_checked += request.unit().extents_size();
    asking.Spawn(Ask(coordinator.fleet, std::move(request), sample, answers));
  }
  co_await asking.Join();

  MetaTransaction news;
  for (const auto& [sample, answer] : answers) {
    const auto earlier = refused.find(sample);
    AddAnswer(answer, keys::Of(kRefusals, dataset.id(), static_cast<uint64_t>(sample)),
              earlier == refused.end() ? nullptr : &earlier->second, news);
    if (answer.ok()) {
      watched.unseen.erase(sample);
    } else {
      watched.unseen.insert(sample);
    }
  }
  if (!news.puts.empty() || !news.deletes.empty()) co_await meta.Commit(std::move(news));
  co_return std::ranges::all_of(answers, [](const auto& one) { return one.second.ok(); });
}

// Other caches have their turns between two checks. A change of the workers during a pass begins no
// other, or a fleet that keeps changing would never end one.
Task<> SourceWatch::KeepChecking(CoordinatorContext& coordinator, pb::DatasetRecord dataset,
                                 Watched& watched, bool is_for_rollout) {
  if (is_for_rollout && watched.passed_in != coordinator.fleet.membership.generation())
    watched.pass_is_due = true;
  while (watched.is_checking) {
    const Semaphore::Permit turn = co_await datasets_.Acquire();
    const uint64_t generation = coordinator.fleet.membership.generation();
    if (is_for_rollout) watched.passed_in = generation;
    Result<bool> seen = co_await Try(Check(coordinator, dataset, watched, is_for_rollout));
    watched.seen_in = seen.ok() && seen.value() ? std::optional(generation) : std::nullopt;
    watched.ended = coordinator.host.Now();
    watched.was_for_rollout = is_for_rollout;
    watched.is_checking = is_for_rollout && watched.seen_in && !watched.unseen.empty();
    one_ended_.NotifyAll();
  }
}

Task<SourceFindings> SourceWatch::Look(CoordinatorContext& coordinator, bool is_for_rollout) {
  Host& host = coordinator.host;
  const Duration rest_for_each_file = is_for_rollout ? kProbesRestForEachFile : Duration();
  const auto was_seen = [&](const Watched& watched, Duration slack) {
    const uint64_t generation = coordinator.fleet.membership.generation();
    const bool has_passed = watched.passed_in == generation && watched.unseen.empty();
    return watched.seen_in == generation && (has_passed || !is_for_rollout) &&
           host.Now() < watched.ended + (rest_for_each_file * watched.files_checked) + slack;
  };
  std::map<OwnerId, pb::DatasetRecord> caches;
  for (const auto& [key, dataset] : *co_await coordinator.catalog.all_datasets.Read()) {
    if (dataset->contents().cached()) caches.emplace(dataset->id(), dataset.record);
  }
  SourceFindings found;
  if (caches.empty() && watched_.empty()) co_return found;
  std::erase_if(watched_, [&](const auto& one) { return !caches.contains(one.first); });
  const Instant began = host.Now();
  for (const auto& [id, cache] : caches) {
    Watched& watched = watched_[id];
    // A check for `health` is no pass, so it must not keep a probe from beginning one.
    const bool rests =
        began < watched.ended + kSlowPoll && (watched.was_for_rollout || !is_for_rollout);
    if (watched.is_checking || rests || was_seen(watched, Duration())) continue;
    watched.is_checking = true;
    watched.check.emplace(host).Spawn(KeepChecking(coordinator, cache, watched, is_for_rollout));
  }
  const auto is_awaited = [&](const Watched& watched) {
    return watched.is_checking && (is_for_rollout || watched.ended <= began);
  };
  while (host.Now() < began + kLookMax &&
         std::ranges::any_of(watched_ | std::views::values, is_awaited)) {
    co_await WaitAtMost(host, one_ended_, began + kLookMax - host.Now());
  }
  const auto refusals = co_await ReadRefusals(coordinator.catalog.meta, caches);
  for (const auto& [id, cache] : caches) {
    if (!refusals.contains(id)) {
      found.unchecked += was_seen(watched_[id], kCheckLasts) ? 0 : 1;
      continue;
    }
    watched_[id].seen_in.reset();  // Another coordinator may have found it. The rest is over.
    const MetaEntry& worst = *std::ranges::max_element(refusals.at(id), {}, IsProof);
    found.gone.push_back({.team = cache.team(),
                          .dataset = cache.name(),
                          .cause = worst.value.substr(kProof.size()),
                          .record = cache,
                          .is_proved = IsProof(worst)});
  }
  co_return found;
}

}  // namespace eshuf
