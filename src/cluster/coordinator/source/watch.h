// Finds the caches whose source has changed, is gone or may no longer be read, before a lost worker
// shows that. What one coordinator has found is in the metadata, so all know it.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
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
// goes on with others. So a store is asked only as often as somebody wants to know.
//
// The files are dealt to *samples* like cards, so that each sample spans the whole cache.
class SourceWatch {
 public:
  // It takes a few seconds at most. Slower checks go on, and later looks tell what they have found.
  // For a rollout, a change of the workers has all files checked, and the cache rests otherwise.
  Task<SourceFindings> Look(CoordinatorContext& coordinator, bool is_for_rollout);

 private:
  struct Watched {
    int next_sample = 0;
    std::set<int> unseen;               // The samples that the latest whole pass still lacks.
    std::optional<uint64_t> passed_in;  // The membership's last generation during that pass.
    Instant ended = Instant::min();     // The last check.
    int files_checked = 0;              // By that.
    std::optional<uint64_t> seen_in;    // The generation, if the last check had all its answers.
    std::optional<TaskGroup> check;
    bool pass_is_due = false;
    bool is_checking = false;
    bool was_for_rollout = false;  // The last check.
  };
  using Answers = std::map<int, Result<>>;  // By sample.

  Task<> KeepChecking(CoordinatorContext& coordinator, pb::DatasetRecord dataset, Watched& watched,
                      bool is_for_rollout);
  Task<bool> Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                   Watched& watched, bool is_for_rollout);
  Task<> Ask(Fleet fleet, pb::CheckFiles request, int sample, Answers& answers);

  Semaphore datasets_{8};
  Semaphore requests_{16};  // So few that even one worker answers all in time.
  Signal one_ended_;
  std::map<OwnerId, Watched> watched_;
};

}  // namespace eshuf
