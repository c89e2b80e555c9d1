// Which workers' disks count as room for rebuilds, and which losses they are judged by.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/room/account.pb.h"
#include "cluster/coordinator/room/losses.h"
#include "cluster/coordinator/room/promise.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

struct Survivors {
  std::vector<WorkerId> ids;
  std::vector<WorkerRoom> rooms;  // In the same order.
  std::vector<Loss> losses;
  bool one_may_remain = false;  // A promised loss can leave a single machine or rack.
};

// For new data, which must survive `count` losses from now on. A worker that may only be restarting
// counts with the room that it last had, since its absence may be one of those losses. So does any
// silent one that could be the only survivor. `account` has the room of those never heard.
Survivors SurvivorsForNewData(const Membership& membership, const pb::RoomAccount& account,
                              const ExposedData& data, uint32_t count);

// Of all workers that are not drained, however long they have been silent. It counts no more than
// `count` losses need.
CountedDomains DomainsPresent(const Membership& membership, uint32_t count);

// Whether the healer counts on the worker's copies just now.
bool Answers(const Membership& membership, const Member& worker);

// For further copies of what is stored. Only workers that answer count, and the silent machines and
// racks are among the `count` losses. No copy waits for the sake of a further loss whose room is
// short by more than `passing_bytes`, which running jobs may give back.
Survivors SurvivorsForCopies(const Membership& membership, const ExposedData& data, uint32_t count,
                             uint64_t passing_bytes);

}  // namespace eshuf
