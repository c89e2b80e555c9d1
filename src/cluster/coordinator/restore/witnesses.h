// If whole metadata hosts go back in time, only the workers of other machines can tell. So after
// etcd has started from its disks, no token is taken until such a *witness* has been heard.
//
// Each such start gives the members random marks. The metadata records those after which a witness
// was heard, so a coordinator that merely restarts waits for nobody.
#pragma once

#include <set>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "runtime/base/task.h"

namespace eshuf {

// A worker must have a milestone, and gets its first only once witnesses have been heard. But no
// folder of 0.5.0 has one, so with `has_no_milestones` a folder need only predate its process.
bool HearsWitnesses(const Membership& membership, bool has_no_milestones);

// Returns whether witnesses have been heard since the starts among these MetaStore::StartMarks.
// `hears` says that they are now, which is then recorded if etcd has room.
Task<bool> SettleWitnesses(MetaStore& meta, std::set<std::string> marks, bool hears);

}  // namespace eshuf
