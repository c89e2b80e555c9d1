#include "cluster/coordinator/catalog/drain_marks.h"

#include <cstdint>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

// Marks with even numbers begin a drain, and the others end it.
std::string Mark(const std::string& worker, uint64_t number) {
  return HashOfToken(fmt::format("drain:{}:{}", worker, number));
}

Task<> FollowLastOf(MetaStore& meta, const DrainSubject& worker, uint64_t marks) {
  MetaTransaction change = DrainChange(worker, marks % 2 == 1);
  change.conditions.push_back({keys::Of(keys::kTokens, Mark(worker.id, marks)), 0});
  co_await meta.Commit(std::move(change));
}

}  // namespace

Task<uint64_t> CountDrainMarks(MetaStore& meta, std::string worker) {
  uint64_t count = 0;
  while (co_await meta.Get(keys::Of(keys::kTokens, Mark(worker, count)))) ++count;
  co_return count;
}

// A drain is known by the revision of its key, so asking again leaves that alone.
MetaTransaction DrainChange(const DrainSubject& worker, bool drain) {
  const std::string key = keys::Of(keys::kDraining, worker.id);
  if (drain) return {.conditions = {{key, 0}}, .puts = {{key, worker.name}}};
  if (worker.id == worker.first_name) return {.deletes = {key}};
  return {.deletes = {key, keys::Of(keys::kDraining, worker.first_name)}};
}

Task<> AddDrainMark(MetaStore& meta, std::string worker, bool drain, MetaTransaction& change) {
  uint64_t next = co_await CountDrainMarks(meta, worker);
  change.conditions.push_back({keys::Of(keys::kTokens, Mark(worker, next)), 0});
  // An earlier release may have begun the drain, and left no mark.
  if (!drain && next == 0) change.puts.push_back(Revocation(Mark(worker, next++)));
  if (drain == (next % 2 == 0)) change.puts.push_back(Revocation(Mark(worker, next)));
}

MetaTransaction::Put EarlyDrain(const std::string& worker, bool drain) {
  return {keys::Of(keys::kEarlyDrains, worker), drain ? "drain" : ""};
}

Task<> RenumberEarlyDrains(MetaStore& meta) {
  for (const MetaEntry& early : (co_await meta.List(keys::Of(keys::kEarlyDrains), 0)).entries) {
    const std::string worker = early.key.substr(keys::kEarlyDrains.size());
    for (bool done = false; !done;) {
      MetaTransaction change{.deletes = {early.key}};
      co_await AddDrainMark(meta, worker, !early.value.empty(), change);
      done = (co_await meta.Commit(std::move(change))).has_value();
    }
  }
}

Task<> FollowDrainMarks(MetaStore& meta, DrainSubject worker) {
  const uint64_t count = co_await CountDrainMarks(meta, worker.id);
  if (count > 0) co_await FollowLastOf(meta, worker, count);
}

Task<> FollowLateMarks(MetaStore& meta, DrainSubject worker) {
  const std::string key = EarlyDrain(worker.id, true).key;
  const MetaEntry given = (co_await meta.Get(key)).value_or(MetaEntry());
  const uint64_t count = co_await CountDrainMarks(meta, worker.id);
  if (count == 0) co_return;
  if (count % 2 == 1) co_return co_await FollowLastOf(meta, worker, count);
  MetaTransaction change = given.value.empty() ? DrainChange(worker, false) : MetaTransaction();
  co_await AddDrainMark(meta, worker.id, !given.value.empty(), change);
  change.conditions.push_back({key, given.revision});
  change.conditions.push_back({keys::Of(keys::kTokens, Mark(worker.id, count)), 0});
  co_await meta.Commit(std::move(change));
}

bool HasNewDrainMark(const std::string& worker, const std::set<std::string>& known,
                     const std::set<std::string>& news) {
  for (uint64_t count = 0;; ++count) {
    const std::string mark = Mark(worker, count);
    if (known.contains(mark) || news.contains(mark)) continue;
    return count > 0 && news.contains(Mark(worker, count - 1));
  }
}

Task<> RepeatDrain(MetaStore& meta, DrainSubject worker) {
  const uint64_t count = co_await CountDrainMarks(meta, worker.id);
  if (count % 2 == 1) co_await FollowLastOf(meta, worker, count);
}

}  // namespace eshuf
