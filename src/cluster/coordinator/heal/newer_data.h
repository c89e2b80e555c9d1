// After a restore, any worker may hold data that only a newer backup knows, and only that worker
// can tell. So the metadata lists the workers that are cleared: they had none when they last said
// what they hold, or an operator has given it up. No other can be drained while it is silent.
#pragma once

#include <set>
#include <string>

#include "cluster/coordinator/heal/healer.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// What the drain of a silent worker that is not cleared waits for.
inline constexpr const char* kAwaitsNewerData =
    "it to answer, since it may hold data that is newer than the restored backup. `eshuf orphans "
    "--remove` gives up all such data";

// Says that the workers with these ids hold nothing newer than the backup.
MetaTransaction::Put ClearedEntry(const std::set<std::string>& workers);

// True of orphans, and of what was under way at the backup, which may have been finished since.
Task<bool> MayBeNewerThanItsRecord(Healer& healer, const Census& census, OwnerId owner);

// For an operator who gives up all newer data.
Task<> ClearAllWorkers(CoordinatorContext& coordinator);

class NewerDataWatch {
 public:
  explicit NewerDataWatch(Healer& healer) : healer_(&healer) {}

  // Asks the live workers. Returns those that have neither answered nor been cleared, named as by
  // ListDrains.
  Task<std::set<std::string>> Update();

  // Calls that if a live worker is not cleared.
  Task<> Follow();

 private:
  Healer* healer_;
  Semaphore turns_{1};
};

}  // namespace eshuf
