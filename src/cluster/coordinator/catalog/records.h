// What the parts of the catalog share: who is asking, names, and records with their revisions.
//
// Every catalog call may throw kUnavailable. A write that did so may have been applied, and
// repeating it is always safe.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/catalog.pb.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// A record has the lowest version whose readers do the right thing with it. Those of version 1
// would run a mixture as a plain job, held-out records and all. Readers of version 2 would take
// other records than a mixture that holds out by content, or has starts. Those of version 3 know
// neither exclusions nor stops. Those before version 7 know no key column.
inline uint32_t VersionFor(const pb::JobRecord& job) {
  const pb::Mixture& mix = job.mix();
  if (!mix.holdout_column().empty()) return 7;
  for (const pb::Mixture::Source& source : mix.sources()) {
    if (source.has_excluded() || !source.stops().empty()) return 5;
  }
  if (mix.holdout_by_content() || (mix.sources_size() > 0 && mix.sources(0).has_start())) return 3;
  return job.has_mix() ? 2 : 1;
}
// Readers of version 2 would take a dataset whose header is kept apart for one without a header.
// Readers of version 3 would give a withheld one to new jobs.
inline uint32_t VersionFor(const pb::DatasetRecord& dataset) {
  if (dataset.withheld()) return 5;
  return dataset.header_apart() ? 3 : 1;
}
// Coordinators up to 0.5.0 wrote earlier versions. They cannot read a board that has this one, and
// so neither take jobs nor remove anything by their old rules.
inline constexpr uint32_t kCoordinatorVersion = 3;
inline uint32_t VersionFor(const pb::CoordinatorRecord& one) {
  const bool is_earlier = one.version() != 0 && one.version() < kCoordinatorVersion;
  return is_earlier ? one.version() : kCoordinatorVersion;
}
uint32_t VersionFor(const auto& /*record*/) { return 1; }

// Few enough changes for one transaction.
inline constexpr size_t kBatchEntries = 100;

// The team of the administrator's token.
inline constexpr std::string_view kAdminTeam = "admin";

// Who is asking.
struct Principal {
  pb::TeamRecord team;
  int64_t team_revision = 0;
  bool admin = false;
  bool read_only = false;
  std::string token_hash;  // Empty for the administrator.
  int64_t expires = 0;     // When the token does, in Unix seconds. 0 for never.

  std::set<std::string> closed_teams;  // Closed teams' shares do not count. See closed_teams.h.

  // The beginning of each transaction that the request makes. See fenced_store.h.
  MetaTransaction fence;

  template <typename Record>
  [[nodiscard]] bool Owns(const Record& record) const {
    return admin || record.team() == team.name();
  }

  // Throws kDenied for a record that is only shared with the caller.
  template <typename Record>
  void MustOwn(const Record& record) const {
    if (!Owns(record)) throw Error(ErrorKind::kDenied, "only team {} may do that", record.team());
  }

  template <typename Record>
  [[nodiscard]] bool Sees(const Record& record) const {
    for (const std::string& other : record.shared_with()) {
      if (other == team.name() && !closed_teams.contains(record.team())) return true;
    }
    return Owns(record);
  }
};

// A record as it was read. Writes that take one apply only if it has not changed since.
template <typename Record>
struct Stored {
  Record record;
  int64_t revision = 0;

  const Record* operator->() const { return &record; }
};

// The id of a job or an upload as users see it: 16 hex digits.
std::string IdText(uint64_t id);
std::optional<uint64_t> ParseId(std::string_view text);

// Throws kInvalid unless `name` is 1 to 128 ASCII letters, digits, '.', '_' and '-', and begins
// with a letter or a digit. `what` is such as "dataset".
void CheckName(std::string_view what, std::string_view name);

// The id that ends a key, or that is a whole value. Throws kCorrupt.
uint64_t StoredId(std::string_view text);

// Deletes the entries, in as many transactions as that takes.
Task<> DeleteEntries(MetaStore& meta, std::vector<MetaEntry> entries);

// Leaves the `kept` entries under `prefix` that were written last, once there are a tenth more.
Task<> DeleteOldest(MetaStore& meta, std::string prefix, size_t kept);

template <typename Record>
std::string Encode(Record record) {
  record.set_version(VersionFor(record));
  return record.SerializeAsString();
}

template <typename Record>
Stored<Record> Decode(const MetaEntry& entry) {
  Stored<Record> stored{.revision = entry.revision};
  if (!stored.record.ParseFromString(entry.value) ||
      stored->version() != VersionFor(stored.record)) {
    throw Error(ErrorKind::kCorrupt, "metadata {} is damaged, or from a later eshuf", entry.key);
  }
  return stored;
}

template <typename Record>
Task<std::optional<Stored<Record>>> ReadRecord(MetaStore& meta, std::string key) {
  const std::optional<MetaEntry> entry = co_await meta.Get(std::move(key));
  if (!entry) co_return std::nullopt;
  co_return Decode<Record>(*entry);
}

template <typename Record>
Task<std::vector<Stored<Record>>> ListRecords(MetaStore& meta, std::string prefix) {
  const MetaListing listing = co_await meta.List(std::move(prefix), 0);
  std::vector<Stored<Record>> records;
  records.reserve(listing.entries.size());
  for (const MetaEntry& entry : listing.entries) records.push_back(Decode<Record>(entry));
  co_return records;
}

}  // namespace eshuf
