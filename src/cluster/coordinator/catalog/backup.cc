#include "cluster/coordinator/catalog/backup.h"

#include <algorithm>
#include <array>
#include <initializer_list>
#include <iterator>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

bool StartsWithAny(std::string_view key, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [key](auto prefix) { return key.starts_with(prefix); });
}

constexpr int kUsualStage = 2;
constexpr int kIssuersStage = 4;

// The prefixes that are not of the usual stage. The workers are asked about all that follows them.
constexpr std::array<std::pair<std::string_view, int>, 14> kStages{{
    {keys::kCluster, -1},
    {keys::kWorkersAtBackup, -1},
    {keys::kLive, 0},
    {keys::kUses, 0},
    {keys::kDatasets, 1},
    {keys::kParts, 1},
    {keys::kJobs, 1},
    {keys::kTeams, 1},
    {keys::kRemoved, 3},
    {keys::kSeries, 3},
    {keys::kExpiries, 3},
    {keys::kActive, 3},
    {keys::kIssuers, kIssuersStage},
    {keys::kRestored, kIssuersStage},
}};

int RestoreStage(std::string_view key) {
  for (const auto& [prefix, stage] : kStages) {
    if (key.starts_with(prefix)) return stage;
  }
  return kUsualStage;
}

// All of the catalog, in the order of restoring. Wide values have spans of their own.
std::vector<KeySpan> SpansByStage() {
  std::set<std::string> bounds;
  const auto add = [&](std::string_view prefix) {
    std::string bound(prefix);
    bounds.insert(bound);
    ++bound.back();
    bounds.insert(bound);
  };
  add(keys::kAll);
  add(keys::kHeaders);
  add(keys::kLists);
  add(keys::kDictionaries);
  for (const auto& [prefix, stage] : kStages) add(prefix);
  std::vector<KeySpan> spans;
  for (auto end = std::next(bounds.begin()); end != bounds.end(); ++end) {
    spans.push_back({*std::prev(end), *end});
  }
  std::ranges::sort(spans, {}, [](const KeySpan& span) {
    return std::pair(RestoreStage(span.begin), span.begin);
  });
  return spans;
}

// An issuer may be there both open and closed. Then the later watermark stands.
void PutInOrder(BackupEntries& entries) {
  std::ranges::sort(entries, [](const auto& one, const auto& other) {
    const int stages = RestoreStage(one.key) - RestoreStage(other.key);
    return stages != 0 ? stages < 0
                       : std::tie(one.key, other.value) < std::tie(other.key, one.value);
  });
  entries.erase(std::ranges::unique(entries, {}, &MetaTransaction::Put::key).begin(),
                entries.end());
}

Task<bool> IsEmpty(MetaStore& meta) {
  for (const std::string_view prefix : {keys::kDatasets, keys::kJobs, keys::kTeams}) {
    if ((co_await meta.Glimpse(keys::Of(prefix))).count > 0) co_return false;
  }
  co_return true;
}

// Returns what holds while this restore is under way, or no value if it has ended. The mark is
// empty at first: it shuts the catalog, which only then can be known to stay empty.
Task<std::optional<MetaTransaction::Condition>> Begin(MetaStore& meta, const RestoreStep& step) {
  const std::string key = keys::Of(keys::kRestoring);
  while (true) {
    const std::optional<MetaEntry> mark = co_await meta.Get(key);
    const MetaTransaction::Condition unchanged{key, mark ? mark->revision : 0};
    if (mark && mark->value == step.backup) co_return unchanged;
    const std::optional<MetaEntry> done = co_await meta.Get(keys::Of(keys::kLastRestore));
    if (!mark && done && done->value == step.backup) co_return std::nullopt;
    if (mark && !mark->value.empty()) {
      throw Error(ErrorKind::kConflict,
                  "the restore of another backup is unfinished; repeat that, or empty etcd again");
    }
    if (!step.first) {
      throw Error(ErrorKind::kConflict, "etcd was emptied during the restore; run it again");
    }
    MetaTransaction change{.conditions = {unchanged}};
    if (co_await IsEmpty(meta)) {
      change.puts.push_back({key, mark ? step.backup : ""});
    } else if (mark) {
      change.deletes.push_back(key);
    } else if (!co_await meta.Get(key)) {
      throw Error(
          ErrorKind::kConflict,
          "the cluster has datasets, jobs or teams: a backup is restored only into empty metadata");
    }
    co_await meta.Commit(std::move(change));
  }
}

Error Overtaken() {
  return {ErrorKind::kUnavailable, "the restore went on elsewhere, or etcd was emptied, meanwhile"};
}

Task<bool> PutIfAllMissing(MetaStore& meta, BackupEntries entries,
                           MetaTransaction::Condition under_way) {
  MetaTransaction all{.conditions = {std::move(under_way)}, .puts = std::move(entries)};
  for (const MetaTransaction::Put& entry : all.puts) all.conditions.push_back({entry.key, 0});
  co_return (co_await meta.Commit(std::move(all))).has_value();
}

// Writing the mark again voids every step that is still on its way.
Task<> PutEntries(MetaStore& meta, const RestoreStep& step, MetaTransaction::Condition under_way) {
  if (co_await meta.Get(keys::Of(keys::kRestoredWhole))) co_return;
  if (!co_await PutIfAllMissing(meta, step.entries, under_way)) {
    for (const MetaTransaction::Put& entry : step.entries) {
      co_await PutIfAllMissing(meta, BackupEntries(1, entry), under_way);
    }
  }
  if (!step.completes) co_return;
  MetaTransaction complete{
      .conditions = {under_way},
      .puts = {{under_way.key, step.backup}, {keys::Of(keys::kRestoredWhole), ""}}};
  if (!co_await meta.Commit(std::move(complete))) throw Overtaken();
}

// A few at a time, since together they may be as large as all the metadata.
Task<> DeletePieces(MetaStore& meta, std::string prefix) {
  constexpr size_t kPiecesAtOnce = 16;
  while (true) {
    std::vector<MetaEntry> some = co_await meta.ListFirst(prefix, kPiecesAtOnce);
    if (some.empty()) co_return;
    co_await DeleteEntries(meta, std::move(some));
  }
}

}  // namespace

BackupEntries BackupOf(MetaListing catalog) {
  BackupEntries entries;
  for (MetaEntry& entry : catalog.entries) {
    if (entry.key == keys::kRestoring) {
      throw Error(ErrorKind::kConflict, "a restore is unfinished; run `eshuf restore` again");
    }
    // An upload in the backup may have become a dataset since, so it must not time out.
    // A load may have been given up since, so it must not go on.
    if (StartsWithAny(entry.key,
                      {keys::kCoordinators, keys::kUploads, keys::kLoads, keys::kDictionaries})) {
      continue;
    }
    // A coordinator that still runs must not go on with an issuer whose later ids were lost.
    if (entry.key.starts_with(keys::kIssuers)) {
      entry.key = keys::Of(keys::kRestored, StoredId(entry.key));
    }
    entries.push_back({std::move(entry.key), std::move(entry.value)});
  }
  PutInOrder(entries);
  return entries;
}

Task<BackupPage> ListForBackup(MetaStore& meta, int64_t revision, std::string from, size_t bytes) {
  std::vector<KeySpan> spans = SpansByStage();
  if (!from.empty()) {
    const auto has_it = [&](const KeySpan& span) { return span.begin <= from && from < span.end; };
    spans.erase(spans.begin(), std::ranges::find_if(spans, has_it));
    if (spans.empty()) throw Error(ErrorKind::kInvalid, "no page of a backup begins there");
    spans.front().begin = from;
  }
  BackupPage page{.listing = co_await meta.ListSpans(spans, revision, bytes)};
  // The issuers are on one page, since two of them may become one entry.
  if (!spans.empty() && RestoreStage(spans.front().begin) == kIssuersStage) {
    MetaListing rest = co_await meta.ListSpans(spans, page.listing.revision, SIZE_MAX);
    std::ranges::move(rest.entries, std::back_inserter(page.listing.entries));
  }
  if (!spans.empty()) page.next = spans.front().begin;
  co_return page;
}

Task<bool> Restore(MetaStore& meta, RestoreStep step) {
  CheckName("backup", step.backup);
  for (const MetaTransaction::Put& entry : step.entries) {
    if (!StartsWithAny(entry.key, {keys::kAll, keys::kPieces})) {
      throw Error(ErrorKind::kInvalid, "'{}' is no key of the catalog", entry.key);
    }
  }
  PutInOrder(step.entries);
  const std::optional<MetaTransaction::Condition> under_way = co_await Begin(meta, step);
  if (!under_way) co_return false;
  co_await PutEntries(meta, step, *under_way);
  if (!step.last) co_return true;
  co_await DeletePieces(meta, keys::Of(keys::kPieces));
  if (!co_await CloseAllTeams(meta, *under_way)) throw Overtaken();
  MetaTransaction end = std::move(step.note);
  end.conditions.push_back(*under_way);
  end.puts.push_back({keys::Of(keys::kFreed), ""});
  end.puts.push_back({keys::Of(keys::kLastRestore), step.backup});
  end.deletes = {under_way->key, keys::Of(keys::kWorkersAtBackup), keys::Of(keys::kRetiredAtBackup),
                 keys::Of(keys::kRestoredWhole)};
  if (co_await meta.Commit(std::move(end))) co_return true;
  throw Overtaken();
}

Task<std::string> JoinPieces(MetaStore& meta, std::string key, uint64_t count) {
  const MetaListing pieces = co_await meta.List(keys::Under(keys::kPieces, key), 0);
  std::string value;
  for (const MetaEntry& piece : pieces.entries) value += piece.value;
  // The value is not needed if the entry has been stored before.
  if (pieces.entries.size() != count && !co_await meta.Get(key) &&
      !co_await meta.Get(keys::Of(keys::kRestoredWhole))) {
    throw Error(ErrorKind::kConflict, "pieces of {} are missing; run the restore again", key);
  }
  co_return value;
}

Task<> DropPieces(MetaStore& meta, std::string key) {
  if (co_await meta.Get(key)) co_await DeletePieces(meta, keys::Under(keys::kPieces, key));
}

}  // namespace eshuf
