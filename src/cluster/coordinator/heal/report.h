// What the healer has found, kept in the metadata store so that any coordinator can tell it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/heal/plan.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

inline constexpr const char* kHealerKey = "healing/healer";

// Changes with the healer, and with each restore.
enum class HealerTerm : uint64_t {};

// No value while there is no healer, or while a backup is being restored.
Task<std::optional<HealerTerm>> ReadHealerTerm(MetaStore& meta);

// What the healer's findings rest on: those made in one situation say nothing about another. It is
// a hash of the healer's term, and of each live worker's id, state and whether
// its disk fails unless it is drained, and so the same on all coordinators that hear the same
// workers.
enum class Situation : uint64_t {};

std::optional<Situation> SituationOf(std::optional<HealerTerm> term, const Membership& membership);

// The same with only the worker of this drain, whose end no other worker's change undoes.
std::optional<Situation> SituationOfDrain(std::optional<HealerTerm> term,
                                          const Membership& membership, const std::string& id);

// The workers' part in it.
uint64_t HashOfWorkers(const Membership& membership);

struct Drain {
  std::string name;  // Of the worker when it was asked for. Empty if its key is that name, as it
                     // was before release 0.3.0.
  // Tells it from an earlier drain of the same worker. Negative if the worker is only leaving.
  int64_t revision = 0;
};

// By the end of each key, which is the worker's id. A worker that is leaving has no key.
Task<std::map<std::string, Drain>> ListDrains(MetaStore& meta, const Membership& membership);

// Jobs, loads and rebuilds: whatever stores blobs that no document lists yet. Each has its key in
// the metadata store, and a few words for people.
using Writers = std::map<std::string, std::string>;

struct DrainState {
  int64_t revision = 0;
  Instant began;
  std::optional<Situation> checked_in;  // When `waits_for` was found. So is the next.
  std::optional<Situation> situation;   // See SituationOfDrain.
  std::string waits_for;                // Empty once the worker can be stopped.

  // Those that were under way when its last copy had moved. They may have left blobs with it, and
  // jobs know only the old holders of their datasets.
  std::optional<Writers> older_writers;

  // Of a drain by the operator: those have all ended, and no later one has used the worker.
  [[nodiscard]] bool OutlivedItsWriters() const {
    return revision > 0 && older_writers && older_writers->empty();
  }
};

using DrainStates = std::map<std::string, DrainState>;  // As ListDrains.

// What each block of a dataset is owed. It can rise while the situation stays, as by an `undrain`.
struct CopySpread {
  uint32_t copies = 0;
  uint32_t racks = 0;

  [[nodiscard]] CopySpread AtMost(CopySpread other) const {
    return {.copies = std::min(copies, other.copies), .racks = std::min(racks, other.racks)};
  }
  bool operator==(const CopySpread&) const = default;
};

// Datasets are to have `copies`, if there are enough machines.
CopySpread SpreadOwed(const Membership& membership, uint32_t copies);

struct HealingReport {
  std::optional<HealerTerm> term;
  std::optional<Situation> situation;  // The latest in which everything has been checked.
  CopySpread owed;                     // To datasets at that time.
  uint64_t checked = 0;
  uint64_t to_check = 0;
  Shortfall left;
  uint64_t dataset_copies_missing = 0;
  uint64_t bytes_copied = 0;
  std::vector<std::string> troubled;
  std::set<std::string> damaged;  // The datasets that have lost a block or their document.
  DrainStates drains;
  std::set<WorkerId> dispensable;  // Silent workers that no data needs.
};

// A report, as far as it holds for the coordinator that has read it.
struct HealingStatus {
  struct Drain {
    std::string name;       // Of the worker.
    std::string waits_for;  // Empty once the worker can be stopped.
  };

  // If it is not current, everything is `to_check`. Nobody is `dispensable` by an earlier healer.
  HealingReport report;

  // The report was made in the situation that this coordinator sees, and for what is now owed.
  bool current = false;
  std::map<std::string, Drain> drains;  // As ListDrains.
};

class ReportWriter {
 public:
  ReportWriter(Host& host, MetaStore& meta) : host_(&host), meta_(&meta) {}

  // One that is the same as the last is seldom written.
  Task<> Write(const HealingReport& report);

 private:
  Host* host_;
  MetaStore* meta_;
  std::string written_;
  Instant written_at_;
};

// The ids of the datasets that the last report, however old, calls damaged.
Task<std::set<std::string>> ReadDamaged(MetaStore& meta);

// The drains of the last report, however old.
Task<DrainStates> ReadDrainStates(MetaStore& meta);

// Datasets are to have `copies`. Throws kUnavailable before the first report, and for an old one if
// this coordinator seems cut off, so that the client asks another.
Task<HealingStatus> ReadReport(MetaStore& meta, const Membership& membership, uint32_t copies);

// The body of GET /v1/healing.
nlohmann::json ToJson(const HealingStatus& status);

}  // namespace eshuf
