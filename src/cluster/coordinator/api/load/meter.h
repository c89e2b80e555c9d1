// What the workers hold of the uploads that count against a quota, so that a client that reports
// too little cannot store without end.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class UploadMeter {
 public:
  using BytesOfLoads = std::map<std::pair<uint32_t, uint64_t>, uint64_t>;  // As Reading::loads.

  explicit UploadMeter(CoordinatorContext& coordinator)
      : coordinator_(&coordinator), countings_(coordinator.host) {}

  // The larger of what the client reports and the last count. This begins the next count if one is
  // due, and waits a moment for it. What earlier loads have left is the healer's to delete.
  Task<uint64_t> BytesToCharge(Load load, const pb::UploadRequest& request, uint32_t parts);

  struct Charge {
    uint64_t bytes = 0;
    uint64_t quota_bytes = 0;
    bool operator==(const Charge&) const = default;
  };

  // The last charge of this load that the quota had room for. It needs no second check, since
  // whatever else takes room counts the load's bytes, or ends the load.
  Charge& LastAllowed(Load load) {
    return readings_[load.upload].loads[{load.part, load.incarnation}].allowed;
  }

 private:
  struct Tally {
    uint64_t bytes = 0;
    Charge allowed;
    Instant wanted;
    bool cached = false;

    // What each worker held when it came back. The client has made those copies again elsewhere.
    std::map<WorkerId, uint64_t> replaced_bytes;
  };
  struct Reading {
    Instant next_due;  // Far off while the workers are being asked.
    std::map<std::pair<uint32_t, uint64_t>, Tally> loads;  // By part and incarnation.
    std::optional<Instant> last_count;
    std::set<WorkerId> present;  // The workers that took data at the last count.
  };

  Task<> Count(OwnerId upload, uint32_t parts);
  Task<> AddWorker(const Member& worker, pb::CountLoaded request, Reading& reading,
                   BytesOfLoads& all);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, Reading> readings_;
  Signal counted_;
  TaskGroup countings_;
};

}  // namespace eshuf
