// Asks workers what they hold.
#pragma once

#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/blobs.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// One that only stalls is waited for, which costs less than making its copies again.
inline bool MayAnswer(const Member& member) { return member.live || member.stalls; }

// To race with a question. Machines that fail together are not missed at the same moment, and the
// first has the others asked.
Task<> ThrowOnceMissed(Fleet fleet, const Member& member);

// Throws kUnavailable if the worker is missed, or takes longer than `timeout` for one page.
Task<pb::HeldBlobs> ListBlobsOn(Fleet fleet, const Member& member, pb::ListBlobs request,
                                Duration timeout);

// Returns once each worker has passed a new test of its disk, or the membership knows why not: it
// is silent or in another state, or its disk fails or hangs. Throws kUnavailable after
// kDiskProofMax.
Task<> TestDisks(Fleet fleet, std::vector<WorkerId> workers);

}  // namespace eshuf
