// A worker serves a pass or a signed address only while a coordinator has lately confirmed its
// token. So a revoke needs no message to reach a worker, and one that is cut off serves nothing.
#pragma once

#include <map>
#include <string>

#include "cluster/protocol/ids.h"
#include "cluster/reader/fresh_answers.h"
#include "cluster/worker/read/service.h"
#include "runtime/base/task.h"

namespace eshuf {

class BearerLeases {
 public:
  explicit BearerLeases(EpochAccess& epochs) : epochs_(&epochs), host_(&epochs.worker().host) {}

  // Throws kDenied once the bearer no longer holds, and kUnavailable if no coordinator can tell.
  Task<> Confirm(pb::Bearer bearer);

  // As Confirm, and returns the holder's team, which is empty for the administrator.
  Task<std::string> TeamOf(pb::Bearer bearer);

  // Throws kNotFound or kConflict unless a coordinator has lately found the job committed.
  Task<> ConfirmCommitted(JobId job);

  // For an answer that is under way: throws once the bearer no longer holds, its job is gone, or
  // no coordinator has confirmed it for too long.
  Task<> AwaitDenial(pb::Bearer bearer);

 private:
  struct Term {
    Instant asked;
    std::string team;
  };

  Task<Term> TermOf(pb::Bearer bearer, Duration age_max);
  Task<Term> Renew(pb::Bearer bearer);

  EpochAccess* epochs_;
  Host* host_;
  std::map<std::string, Term> terms_;  // By serialized bearer. So is the next.
  FreshAnswers<std::string, Term> renewals_{*host_};
};

}  // namespace eshuf
