#include "cluster/coordinator/catalog/backup.h"

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

bool StartsWithAny(std::string_view key, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [key](auto prefix) { return key.starts_with(prefix); });
}

int RestoreStage(std::string_view key) {
  if (key == keys::kWorkersAtBackup) return -1;  // They are asked about the rest.
  if (StartsWithAny(key, {keys::kLive, keys::kUses})) return 0;
  if (StartsWithAny(key, {keys::kDatasets, keys::kParts, keys::kJobs, keys::kTeams})) return 1;
  if (StartsWithAny(key, {keys::kRemoved, keys::kSeries, keys::kExpiries, keys::kActive})) return 3;
  return key.starts_with(keys::kRestored) ? 4 : 2;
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
Task<> DeletePieces(MetaStore& meta) {
  constexpr size_t kPiecesAtOnce = 16;
  while (true) {
    std::vector<MetaEntry> some = co_await meta.ListFirst(keys::Of(keys::kPieces), kPiecesAtOnce);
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
  co_await DeletePieces(meta);
  MetaTransaction end = std::move(step.note);
  end.conditions.push_back(*under_way);
  end.puts.push_back({keys::Of(keys::kFreed), ""});
  end.puts.push_back({keys::Of(keys::kLastRestore), step.backup});
  end.deletes = {under_way->key, keys::Of(keys::kWorkersAtBackup), keys::Of(keys::kRestoredWhole)};
  if (co_await meta.Commit(std::move(end))) co_return true;
  throw Overtaken();
}

Task<std::string> JoinPieces(MetaStore& meta, std::string key, uint64_t count) {
  const MetaListing pieces = co_await meta.List(keys::Under(keys::kPieces, key), 0);
  std::string value;
  for (const MetaEntry& piece : pieces.entries) value += piece.value;
  // They are deleted at the end of the restore, and by then the entry is in its own way.
  if (pieces.entries.size() != count && !co_await meta.Get(key)) {
    throw Error(ErrorKind::kConflict, "pieces of {} are missing; run the restore again", key);
  }
  co_return value;
}

}  // namespace eshuf
