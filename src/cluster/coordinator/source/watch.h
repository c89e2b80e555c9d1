// Finds the caches whose source has changed, is gone or may no longer be read, before a lost worker
// shows that.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/source.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

struct GoneSource {
  std::string team;
  std::string dataset;
  std::string cause;  // The text names a file.
  pb::DatasetRecord record;
  bool is_proved = false;  // Otherwise the workers only cannot read it just now.
};

// Each look has workers ask for the sizes and versions of some of each cache's files, and the next
// goes on with the following ones. So a store is asked only as often as somebody wants to know.
class SourceWatch {
 public:
  // One look at a time. It takes a few seconds at most. Slower checks go on, and later looks tell
  // what they have found. Returns how many sources cannot be read.
  Task<size_t> Look(CoordinatorContext& coordinator);

  [[nodiscard]] const std::vector<GoneSource>& gone() const { return gone_; }

 private:
  struct Watched {
    int next_file = 0;
    std::map<int, Error> refusals;  // Of requests, by their first files.
    Instant due;
    std::optional<TaskGroup> check;
    bool is_checking = false;
  };

  Task<> CheckInTurn(CoordinatorContext& coordinator, pb::DatasetRecord dataset, Watched& watched);
  Task<> Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset, Watched& watched);
  Task<> Ask(Fleet fleet, pb::CheckFiles request, int first_file, Watched& watched);

  Semaphore datasets_{8};
  Semaphore requests_{16};  // So few that even one worker answers all in time.
  Signal one_ended_;
  std::map<OwnerId, Watched> watched_;
  std::vector<GoneSource> gone_;
};

}  // namespace eshuf
