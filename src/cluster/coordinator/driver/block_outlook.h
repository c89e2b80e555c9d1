// A wave's runs are placed only when it opens, but a lost block must be sought, or read from its
// source again, long before. So this looks through all of a job's stored blocks whenever a worker
// goes out of reach, and has the supply await those that nobody can read.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/coordinator/driver/block_supply.h"
#include "cluster/coordinator/driver/job_blocks.h"
#include "cluster/coordinator/driver/job_workers.h"

namespace eshuf {

class BlockOutlook {
 public:
  BlockOutlook(const Membership& membership, const JobWorkers& job_workers, const JobBlocks& slots,
               BlockSupply& supply);

  // Whenever a worker's state may have changed.
  void Review();

  // For slots that were in no run when their wave closed.
  void Watch(SlotRange slots);

  // Once in each round of the supply. It takes only a moment.
  void Ask();

  [[nodiscard]] bool is_looking() const { return next_ < slots_->size(); }

 private:
  [[nodiscard]] std::vector<WorkerId> WithinReach() const;

  const Membership* membership_;
  const JobWorkers* job_workers_;
  const JobBlocks* slots_;
  BlockSupply* supply_;
  std::vector<WorkerId> within_reach_;
  uint32_t next_ = 0;  // The slot to look at.
};

}  // namespace eshuf
