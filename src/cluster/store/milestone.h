// Milestones as text, for the names of files and of etcd's members. See
// cluster/coordinator/restore/history.h for what they are.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/protocol/membership.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

// "seen-CLUSTER-GENERATION-STEP-RUN", in hex. Empty for no milestone.
std::string TextOf(const pb::Milestone& milestone);
std::optional<pb::Milestone> MilestoneIn(std::string_view text);

// Whether one who knows `known` has anything to gain from `other`.
bool Supersedes(const pb::Milestone& other, const pb::Milestone& known);

// A random number above `earlier`. It follows the clock, and so is nearly always above those that
// have been forgotten too.
uint64_t NewGeneration(Host& host, uint64_t earlier = 0);
int64_t UnixSecondsOfGeneration(uint64_t generation);

// "forced-ID". The id of a forced start of etcd is a NewGeneration.
std::string TextOfForcedStart(uint64_t id);
std::optional<uint64_t> ForcedStartIn(std::string_view text);

}  // namespace eshuf
