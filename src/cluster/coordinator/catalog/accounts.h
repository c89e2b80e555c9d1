// Counts what a team stores from the catalog's own records. Any other count is derived from this.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/loads.h"
#include "cluster/coordinator/catalog/record_table.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"

namespace eshuf {

// One call to the store costs about as much as so many entries of a listing.
inline constexpr size_t kEntriesForACall = 32;

inline constexpr size_t kUploadsReadAtOnce = 8;

struct Usage {
  uint64_t stored_bytes = 0;   // Of datasets, loads, and epochs that are made or to be.
  uint64_t jobs = 0;           // Queued or running.
  uint64_t loading_bytes = 0;  // The stored bytes that are in no recorded part.
};

// An account is read in steps. A part that is recorded meanwhile may be missed, but never counts
// twice.
struct Account {
  // A killed load is listed for a while after another has recorded its part, and counts no more.
  [[nodiscard]] bool Counts(const Load& load) const {
    return uploads.contains(load.upload) && !recorded.contains({load.upload, load.part});
  }

  // Loads of one part count once, with the bytes of the largest.
  [[nodiscard]] Usage Total() const;

  Usage settled;                                         // All but the loads.
  std::map<OwnerId, Stored<pb::DatasetRecord>> uploads;  // Their tallies are true.
  std::vector<ListedLoad> loads;                         // Of those uploads.
  std::set<std::pair<OwnerId, uint32_t>> recorded;       // At least among the parts of those loads.
};

class Accounts {
 public:
  Accounts(RunQueue& queue, MetaStore& meta);

  Task<Account> Read(std::string team);
  Task<std::map<std::string, Usage>> MeasureAll(RecordTable<pb::JobRecord>& jobs);

 private:
  Task<> AddUploads(std::map<std::string, Account>& accounts);

  RunQueue* queue_;
  MetaStore* meta_;
  RecordTable<pb::DatasetRecord> datasets_;  // Not the healer's, whose reads wait for all others.
};

// What a dataset or a part counts for.
uint64_t StoredBytes(const pb::DatasetContents& contents);

void AddToTally(const pb::PartRecord& part, pb::PartTally& tally);

// Makes the transaction record the part, on condition that it is the first of its index.
void AddPart(OwnerId upload, const pb::PartRecord& part, MetaTransaction& transaction);

// Of all the parts that are recorded now.
Task<pb::PartTally> TallyParts(MetaStore& meta, pb::DatasetRecord upload);

}  // namespace eshuf
