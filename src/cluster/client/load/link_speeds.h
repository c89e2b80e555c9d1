// A cache has one holder for each block, who must send it in every epoch. So a job takes as long as
// the link with the most bytes for its speed. Reading the files need not show the links, since
// cores may bind it, so all workers first exchange filler for a moment.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/client/load/session.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

using LinkSpeeds = std::map<WorkerId, double>;  // In bytes a second.

// Of the grant's workers that answer. Empty if their links carry `load_bytes` too soon to matter.
Task<LinkSpeeds> MeasureLinks(UploadSession& session, uint64_t load_bytes);

}  // namespace eshuf
