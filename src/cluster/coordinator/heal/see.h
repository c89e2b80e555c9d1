// The healer's first step: seeing what exists.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/coordinator/replicas/survey.h"
#include "runtime/base/task.h"

namespace eshuf {

// Which owners each worker has blobs of, in short. That takes one request for each worker however
// many datasets and epochs there are, and tells which of them have changed.
class BlobSummary {
 public:
  struct Owner {
    uint64_t fingerprint = 0;    // As a Survey's.
    uint64_t draining_part = 0;  // Of that.
    std::vector<WorkerId> workers;
  };

  // Of the live workers that answer. One that IsProbablyGone is not waited for.
  static Task<BlobSummary> Take(Fleet fleet);

  [[nodiscard]] const Owner& Of(OwnerId owner) const;
  [[nodiscard]] const std::vector<WorkerId>& answered() const { return answered_; }
  [[nodiscard]] const std::vector<WorkerId>& unanswered() const { return unanswered_; }
  [[nodiscard]] const std::unordered_map<OwnerId, Owner>& owners() const { return owners_; }
  [[nodiscard]] Instant begun() const { return begun_; }

 private:
  Task<> Ask(Fleet fleet, const Member& worker);

  Instant begun_ = Instant::min();
  std::unordered_map<OwnerId, Owner> owners_;
  std::vector<WorkerId> answered_;
  std::vector<WorkerId> unanswered_;
};

// One holding in full: what is listed, and what the workers have.
struct Sight {
  Holding holding;
  Inventory inventory;
  Survey survey;
  CopyCounts counts;
  CopyCounts document_counts;
  size_t machines = 0;       // That take data.
  size_t machine_names = 0;  // That workers give. Some may have been taken for one machine.
  RoomByRack racks;
  bool documents_need_leavers = false;  // See Headcount::CopiesWritable.

  [[nodiscard]] std::vector<OwnerId> Sources() const;  // The datasets of an epoch.

  // See CopyWanted.
  [[nodiscard]] size_t set_size() const {
    return holding.kind == Holding::kEpoch ? 0 : counts.wanted;
  }

  // Whether more racks should have one of these copies, and whether one of those has room.
  [[nodiscard]] bool SharesRacks(const std::vector<WorkerId>& holders) const;
  [[nodiscard]] bool CanSpread(const std::vector<WorkerId>& holders) const;
};

// `may_fail_rebuilds` tells of an epoch's datasets whether it cannot rely on one of them. Throws as
// FindInventory does.
Task<Sight> See(CoordinatorContext& coordinator, Holding holding, SurveyScope scope,
                std::function<bool(const std::vector<OwnerId>&)> may_fail_rebuilds = nullptr);

}  // namespace eshuf
