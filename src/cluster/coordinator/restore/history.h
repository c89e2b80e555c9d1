// What lets metadata show that it has gone back in time. Pure.
//
// The metadata has a *generation*, which rises at each restore, forced start and rollback. After a
// change, the coordinator that made it writes a *milestone*, and has that kept outside etcd, in the
// folders of the coordinators and the workers. A milestone names its writer's run, and only that
// run writes its next one, once it has found its last. So metadata that has lost a milestone lacks
// it for good, however far it goes on, as a revision alone would not show.
#pragma once

#include <cstdint>

#include "cluster/coordinator/restore/history.pb.h"
#include "cluster/protocol/membership.pb.h"

namespace eshuf {

// A loss is noticed if its witness returns before so many further runs have written a milestone.
inline constexpr int kRunsRemembered = 64;

// Whether the milestone is part of this history, or of a generation that has been ended since.
bool Holds(const pb::History& history, const pb::Milestone& seen);

// No milestone while nothing has happened.
pb::Milestone LatestOf(const pb::History& history, uint64_t cluster);

void AddMilestone(pb::History& history, uint64_t run);

}  // namespace eshuf
