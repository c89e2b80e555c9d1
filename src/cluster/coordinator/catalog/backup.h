// A copy of the whole catalog, for when the metadata store is lost.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

using BackupEntries = std::vector<MetaTransaction::Put>;

// Takes a listing of the whole catalog. Gives the entries in the order in which they are restored:
// what keeps data alive comes before what lets it be deleted. Throws kConflict during a restore.
BackupEntries BackupOf(MetaListing catalog);

struct BackupPage {
  MetaListing listing;  // BackupOf gives the pages' entries, which end to end are the backup's.
  std::string next;     // The key at which the next page begins. Empty after the last.
};

// About so many bytes of the catalog as of `revision`, or of now if that is 0. The first page has
// an empty `from`.
Task<BackupPage> ListForBackup(MetaStore& meta, int64_t revision, std::string from, size_t bytes);

// The next entries of a backup. They may also be pieces of a value, under keys::kPieces.
struct RestoreStep {
  std::string backup;  // The backup's checksum.
  BackupEntries entries;
  bool first = true;
  bool completes = false;  // These are the last entries, though the restore may not end yet.
  bool last = true;
  MetaTransaction note;  // Is stored with the end of the restore.
};

// The catalog is shut from the first step to the last; see FencedStore, which `meta` must not be.
// No entry is ever overwritten, and none is stored after the step that completes them, so any step
// may be repeated, also once entries have been deleted again. False if this backup's restore had
// ended before. Throws kConflict if the catalog has records from anywhere else, or has lost the
// earlier steps. The last step closes all teams.
Task<bool> Restore(MetaStore& meta, RestoreStep step);

// The `count` pieces that were restored for this key, end to end.
Task<std::string> JoinPieces(MetaStore& meta, std::string key, uint64_t count);

// If the key has been restored, so that etcd never needs room for all the metadata twice.
Task<> DropPieces(MetaStore& meta, std::string key);

}  // namespace eshuf
