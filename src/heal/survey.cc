#include "heal/survey.h"

#include <algorithm>
#include <utility>

#include "base/task_group.h"
#include "store/remote_blobs.h"

namespace eshuf {
namespace {

constexpr Duration kGrace = 15s;
constexpr Duration kGraceBesideJobs = 60s;
constexpr Duration kListPatience = 5s;
constexpr size_t kVisitsAtOnce = 32;

}  // namespace

Copies Survey::Of(const pb::Blob& blob) const {
  Copies copies;
  for (const uint64_t holder : blob.holders()) {
    const auto lacking = lacking_.find(holder);
    if (lacking != lacking_.end() && lacking->second.contains(blob.name())) continue;
    (copies.*standing_.at(holder)).push_back(holder);
  }
  if (copies.good.size() < 2) return copies;
  for (const uint64_t holder : std::exchange(copies.gone, {})) {
    (spared_.contains(holder) ? copies.away : copies.gone).push_back(holder);
  }
  return copies;
}

Task<Survey> Surveyor::Take(std::span<const pb::Blob* const> blobs) {
  co_await fleet_.roster.Settled();
  std::map<uint64_t, std::vector<const pb::Blob*>> by_holder;
  for (const pb::Blob* const blob : blobs) {
    for (const uint64_t holder : blob->holders()) by_holder[holder].push_back(blob);
  }
  Survey survey;
  auto next = by_holder.begin();
  co_await ForEach(fleet_.host, by_holder.size(), kVisitsAtOnce, [&](size_t) {
    const auto& [holder, held] = *next++;
    return Visit(holder, held, survey);
  });
  co_return survey;
}

Task<std::set<std::string>> Surveyor::Names(const Member& worker, uint64_t owner) {
  return ListRemoteBlobs(fleet_.rpc, worker.peer(), owner, kListPatience);
}

Task<> Surveyor::Visit(uint64_t worker, std::span<const pb::Blob* const> blobs, Survey& survey) {
  const Member* const member = fleet_.roster.Find(worker);
  if (member != nullptr && member->live) {
    Result<std::set<std::string>> names = co_await Try(Names(*member, blobs.front()->owner()));
    if (names.ok()) {
      unanswered_since_.erase(worker);
      survey.standing_[worker] =
          fleet_.roster.IsDraining(*member) ? &Copies::leaving : &Copies::good;
      for (const pb::Blob* const blob : blobs) {
        if (!names.value().contains(blob->name())) survey.lacking_[worker].insert(blob->name());
      }
      co_return;
    }
  }
  const Instant now = fleet_.host.Now();
  Instant since = unanswered_since_.try_emplace(worker, now).first->second;
  if (member != nullptr && !member->live) since = member->heard;
  const bool replaced = member != nullptr && member->replaced;
  survey.standing_[worker] = replaced || now - since > kGrace ? &Copies::gone : &Copies::away;
  if (jobs_running_ && !replaced && now - since <= kGraceBesideJobs) survey.spared_.insert(worker);
}

}  // namespace eshuf
