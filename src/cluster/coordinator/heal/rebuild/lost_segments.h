// Finds the segments of an epoch that must be made again, and chooses which to make together.
//
// Rebuilding a few segments reads only their records. From about a hundredth of the epoch on, that
// costs nearly as much as a scan of the whole dataset, which can as well restore all that is lost.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/base/task.h"

namespace eshuf {

using SegmentList = std::vector<pb::Segment>;

// Whether no listed holder is live. It asks nobody.
bool SeemsLost(const Membership& membership, const pb::Segment& segment);

// The segments that seem lost, in the order of a reader that is at `cell` and then starts over.
SegmentList SeemingLosses(const Membership& membership, const PackedEpoch& epoch, uint32_t cell);

bool CostsAScan(const PackedEpoch& epoch, const SegmentList& segments);

// By each lost segment's first cell, the listed holders that have said that they lack it.
using Denials = std::map<uint32_t, std::set<WorkerId>>;

// Those of `suspects` that no worker can give just now. If workers turn out to have copies that are
// not listed, such as spares that are still being made, it lists them. Throws as PublishHolders
// does. It adds to `denials`, unless that is null.
Task<SegmentList> ConfirmLosses(CoordinatorContext& coordinator, SegmentList suspects,
                                Denials* denials = nullptr);

}  // namespace eshuf
