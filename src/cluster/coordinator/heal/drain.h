// Tells when a draining worker can be stopped: when nothing that is confirmed, or that is still
// being written, depends on it.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/task.h"

namespace eshuf {

// A load may send blocks to a draining worker for so long, until it renews its grant.
inline constexpr Duration kLoadsHearOfDrains =
    (kUploadIdleMax / kRenewalsInAGrant) + (2 * kRenewalTimeout);

class DrainWatch {
 public:
  // Checks all data of these workers that is recorded when it is called.
  using Check = std::function<Task<Dependence>(std::set<WorkerId>)>;

  DrainWatch(CoordinatorContext& coordinator, const Board& board, NewerDataWatch& newer_data,
             Check check)
      : coordinator_(&coordinator),
        board_(&board),
        newer_data_(&newer_data),
        check_(std::move(check)) {}

  // Takes from the last healer which drains have outlived their writers. Call it before all else.
  Task<> TakeOver();

  Task<> Update();

  [[nodiscard]] const DrainStates& states() const { return states_; }
  [[nodiscard]] bool AnyWaits() const;

 private:
  // Workers with notice, each with the key of a job that no longer needs it.
  using LetGo = std::set<std::pair<std::string, std::string>>;

  Task<> FollowDrains();
  Task<bool> AwaitsRestore();
  Task<Writers> ListWriters();
  Task<LetGo> AskJobs();
  Task<> AskJob(JobId job, pb::Peer driver, LetGo& let_go);

  // `machines_checked` is the fewest that took data at any moment of the check, which asks for no
  // more copies than there are such machines.
  [[nodiscard]] std::string WhyNeeded(const std::string& id, bool is_notice,
                                      const Dependence& dependence,
                                      uint32_t machines_checked) const;

  CoordinatorContext* coordinator_;
  const Board* board_;
  NewerDataWatch* newer_data_;
  Check check_;
  LossWatch losses_;
  DrainStates states_;
};

}  // namespace eshuf
