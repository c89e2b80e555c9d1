// Sums up the healer's findings in the pb::RoomAccount, by which all coordinators keep room for
// rebuilds. See room/keeper.h.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/agenda.h"
#include "cluster/coordinator/room/account.h"
#include "runtime/base/task.h"

namespace eshuf {

class RoomLedger {
 public:
  RoomLedger(CoordinatorContext& coordinator, Agenda& agenda)
      : coordinator_(&coordinator), agenda_(&agenda) {}

  // Until cancelled. The agenda must have all holdings by then.
  Task<> Run();

  // Whether an epoch that can be rebuilt is made from the cache. True while that is not known.
  [[nodiscard]] bool IsNeeded(OwnerId cache) const { return !idle_caches_.contains(cache); }

 private:
  // What one holding adds to the sums. Only the holdings that have changed are added anew.
  struct Entry {
    std::shared_ptr<const Exposure> exposure;
    bool is_needed = false;
    bool is_irreplaceable = false;

    bool operator==(const Entry&) const = default;
  };
  using Entries = std::map<OwnerId, Entry>;

  // What an update has found so far.
  struct Draft {
    Entries entries;
    RoomClaim owed;
    std::set<uint64_t> inputs;  // Of the epochs that can be rebuilt.
    bool is_complete = true;
    pb::RoomAccount account;
  };

  Task<> Update();
  bool Enter(Holding holding, int64_t revision, bool is_needed, Draft& draft) const;
  void EnterEpochs(const RecordTable<pb::JobRecord>::Records& jobs, Draft& draft);
  void EnterCaches(const Caches& caches, Draft& draft);
  [[nodiscard]] uint64_t HashOfFindings() const;
  [[nodiscard]] bool CanBeRebuilt(const pb::JobRecord& job) const;
  [[nodiscard]] uint64_t StalledBytes() const;  // See CopyLimits.
  void Replace(Entries entries);

  CoordinatorContext* coordinator_;
  Agenda* agenda_;
  Entries entries_;
  ExposedData sums_;
  std::set<OwnerId> idle_caches_;
  std::set<Holding> unchecked_;  // Of those that the agenda had at first.
  uint64_t findings_hash_ = 0;   // At the last update.
  bool is_complete_ = false;     // The last update found every holding looked at.
  std::string written_;
};

}  // namespace eshuf
