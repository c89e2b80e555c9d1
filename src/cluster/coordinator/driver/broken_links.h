// Which workers a job does without, because they cannot exchange data with some others although all
// of them answer the driver. Both ends of a broken link wait alike, so lateness does not tell whom
// to blame. It has no clock.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "cluster/protocol/ids.h"
#include "runtime/io/host.h"

namespace eshuf {

class BrokenLinks {
 public:
  // A link that is not used cannot show that it is mended, so it is tried again after this long.
  static constexpr Duration kMemory = 30s;

  void Note(WorkerId puller, WorkerId source, Instant now) { noted_[{puller, source}] = now; }

  // For a worker that has turned out to be silent itself.
  void Forget(WorkerId worker);

  // Few workers, among which is one end of every broken link. Of two that would do, it prefers one
  // that it has named before, and then a source.
  const std::set<WorkerId>& ToAvoid(Instant now);

 private:
  using Link = std::pair<WorkerId, WorkerId>;

  std::map<Link, Instant> noted_;
  std::set<WorkerId> avoided_;
};

}  // namespace eshuf
