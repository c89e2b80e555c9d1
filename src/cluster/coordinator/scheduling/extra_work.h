// One budget for all that a coordinator does twice because a machine seems slow. Under load
// everything seems slow, and work that is done twice then makes more of it seem so.
//
// The budget counts machines: a job that stops waiting for one redoes at most that one's share.
// A machine that is dead needs no budget, since there is nothing to wait for.
#pragma once

#include <map>
#include <string>

#include "cluster/coordinator/membership/membership.h"
#include "runtime/io/host.h"

namespace eshuf {

class ExtraWork {
 public:
  ExtraWork(Host& host, const Membership& membership);

  // For a task that has been delivered by this worker.
  void Earn(const Member& worker);

  // Whether a job may stop waiting for this worker. Its machine is paid for once, and is then free
  // for a while to all jobs, so that they agree on whom to avoid.
  [[nodiscard]] bool TrySpend(const Member& worker);

  // Whether the jobs of a silent coordinator may be taken over before its lease ends.
  [[nodiscard]] bool TrySpendOnTakeover();

 private:
  void Add(double machines);
  [[nodiscard]] bool TryTake(double machines);

  Host* host_;
  const Membership* membership_;
  double machines_;
  Instant filled_;
  std::map<std::string, Instant, std::less<>> paid_for_;  // Until then.
};

}  // namespace eshuf
