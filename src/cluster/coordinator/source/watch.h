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

struct SourceFindings {
  std::vector<GoneSource> gone;
  size_t unchecked = 0;  // Other caches, whose files the present workers have not lately seen.
};

// Each look has workers ask for the sizes and versions of some of each cache's files, and the next
// goes on with the following ones. So a store is asked only as often as somebody wants to know.
class SourceWatch {
 public:
  // It takes a few seconds at most. Slower checks go on, and later looks tell what they have found.
  // Unless the workers change, a cache rests so long for each file of its last check.
  Task<SourceFindings> Look(CoordinatorContext& coordinator, Duration rest_for_each_file);

 private:
  struct Watched {
    int next_file = 0;
    std::map<int, Error> refusals;    // Of requests, by their first files.
    Instant ended = Instant::min();   // The last check.
    int files_checked = 0;            // By that.
    bool has_doubts = false;          // The latest check lacks some answer.
    std::optional<uint64_t> seen_in;  // The membership's generation, if the last check had all.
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
};

}  // namespace eshuf
