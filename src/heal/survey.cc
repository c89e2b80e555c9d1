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

// What the documents say that each worker holds.
struct Surveyor::Listed {
  uint64_t owner = 0;
  std::string names;                                // Each ends with a NUL.
  std::map<uint64_t, std::vector<size_t>> held_by;  // Where names begin.
};

Task<Survey> Surveyor::Take(const BlobList& blobs) {
  co_await fleet_.roster.Settled();
  Listed listed;
  blobs.ForEach([&](const pb::Blob& blob) {
    listed.owner = blob.owner();
    for (const uint64_t holder : blob.holders())
      listed.held_by[holder].push_back(listed.names.size());
    listed.names.append(blob.name()).push_back('\0');
  });
  Survey survey;
  auto next = listed.held_by.begin();
  co_await ForEach(fleet_.host, listed.held_by.size(), kVisitsAtOnce,
                   [&](size_t) { return Visit(next++->first, listed, survey); });
  co_return survey;
}

Task<std::set<std::string>> Surveyor::Names(const Member& worker, uint64_t owner) {
  return ListRemoteBlobs(fleet_.rpc, worker.peer(), owner, kListPatience);
}

Task<> Surveyor::Visit(uint64_t worker, const Listed& listed, Survey& survey) {
  const Member* const member = fleet_.roster.Find(worker);
  if (member != nullptr && member->live) {
    Result<std::set<std::string>> names = co_await Try(Names(*member, listed.owner));
    if (names.ok()) {
      unanswered_since_.erase(worker);
      survey.standing_[worker] =
          fleet_.roster.IsDraining(*member) ? &Copies::leaving : &Copies::good;
      for (const size_t start : listed.held_by.at(worker)) {
        const std::string name(&listed.names[start]);
        if (!names.value().contains(name)) survey.lacking_[worker].insert(name);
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
