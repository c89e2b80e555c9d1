// Stops the healer from waiting for a worker that is probably gone.
#pragma once

#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/blobs.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

// What counts against a worker's graces. They are longer while all workers stall.
Duration SilenceAgainstGraces(const Membership& membership, WorkerId worker);

// Within kRestartMax, and neither drained nor in maintenance.
bool HasJustFallenSilent(const Membership& membership, const Member& worker);

// Whether the worker's heartbeat is overdue while it drains, or while others are leaving or have
// just fallen silent. The next machine may then go before this one has been missed.
bool IsProbablyGone(const Membership& membership, const Member& worker);

// Whether it is heard or only seems to stall, and is not probably gone.
bool IsExpectedToAnswer(const Membership& membership, const Member& worker);

// Whether one machine is silent or overdue after another, which went only just before or is among
// the `listed`. Machines that restart together do not count, and nor do those in maintenance.
bool LossesPileUp(const Membership& membership, const std::vector<WorkerId>& listed = {});

// Whether they also are many for the size of the cluster.
bool LossesNeedAllLinks(const Membership& membership, const std::vector<WorkerId>& listed);

// To race with a question to the worker.
Task<> ThrowOnceProbablyGone(Fleet fleet, const Member& worker);

// As ListBlobsOn, but also throws kUnavailable once the worker is probably gone.
Task<pb::HeldBlobs> ListBlobsUnlessGone(Fleet fleet, const Member& worker, pb::ListBlobs request,
                                        Duration timeout);

}  // namespace eshuf
