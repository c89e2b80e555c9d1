// Which workers a job does without, because they cannot exchange data with some others although all
// of them answer the driver. Both ends of a broken link wait alike, so lateness does not tell whom
// to blame. It has no clock.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "cluster/protocol/ids.h"
#include "runtime/io/host.h"

namespace eshuf {

class BrokenLinks {
 public:
  // For each report of a puller that a source does not answer it. On a busy network single pairs
  // stall for seconds, so the link is broken only once such reports have gone on for `timeout`.
  // Each worker that is already avoided adds to that, so a network that ails all over costs few.
  void Note(WorkerId puller, WorkerId source, Instant now, Duration timeout = 0s);

  // For a worker that has turned out to be silent itself.
  void Forget(WorkerId worker);

  // Few workers, among which is one end of every broken link. Of two that would do, it prefers one
  // that it has named before, then a slow one, and then a source. A slow link that is overfull can
  // seem broken, and doing without its worker loses the least.
  const std::set<WorkerId>& ToAvoid(
      Instant now, const std::function<bool(WorkerId)>& is_slow = [](WorkerId) { return false; });

 private:
  using Link = std::pair<WorkerId, WorkerId>;

  struct Reports {
    Instant first;
    Instant last;
  };

  std::map<Link, Reports> reported_;
  std::map<Link, Instant> noted_;  // The broken ones.
  std::set<WorkerId> avoided_;
};

}  // namespace eshuf
