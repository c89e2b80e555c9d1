// Tells whether all copies of a committed epoch exist. Every trainer of a run may ask at once.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/fresh_answers.h"
#include "runtime/base/task.h"

namespace eshuf {

class CopyCheck {
 public:
  explicit CopyCheck(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // Whether every segment is on as many live machines as the job asked for, or on all of them.
  // False also while the list of segments cannot be had, or its holders stall.
  Task<bool> HasAllCopies(const pb::JobRecord& job);

 private:
  using Key = std::pair<JobId, std::string>;  // With the document's name.

  Task<bool> Count(const pb::JobRecord& job);

  CoordinatorContext* coordinator_;
  FreshAnswers<Key, bool> counts_{coordinator_->host};
  uint64_t workers_ = 0;  // A hash of the workers, to notice a change.

  // The fewest copies of a segment, and when they were counted.
  std::map<Key, std::pair<size_t, Instant>> found_;
};

}  // namespace eshuf
