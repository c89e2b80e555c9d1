// Finds the caches whose source has changed, is gone or may no longer be read, before a lost worker
// shows that.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/core/context.h"
#include "runtime/base/task.h"

namespace eshuf {

struct GoneSource {
  std::string team;
  std::string dataset;
  std::string cause;  // It names a file.
  pb::DatasetRecord record;
};

// Each look has workers ask for the sizes and versions of some of each cache's files, and the next
// goes on with the following ones. So a store is asked only as often as somebody wants to know.
class SourceWatch {
 public:
  // One look at a time. It takes a few seconds at most; a source that is slower is as it was last.
  // Returns how many are gone.
  Task<size_t> Look(CoordinatorContext& coordinator);

  [[nodiscard]] const std::vector<GoneSource>& gone() const { return gone_; }

 private:
  struct Watched {
    int next_file = 0;  // It stays at those that have been refused.
    std::optional<std::string> cause;
    Instant due;
  };

  static Task<> Check(CoordinatorContext& coordinator, const pb::DatasetRecord& dataset,
                      Watched& watched);

  std::map<OwnerId, Watched> watched_;
  std::vector<GoneSource> gone_;
};

}  // namespace eshuf
