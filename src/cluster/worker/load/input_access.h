// What a worker needs to read users' files for a dataset, at its load or later.
#pragma once

#include <cstdint>
#include <functional>

#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

// At least the window of `zstd -9`. The client reads an object that needs more than this.
uint64_t DecoderBytesMax(WorkerMemory memory);

// Runs `read`, and gives what it throws the kind that a LoadUnit is answered with.
void Reading(const std::function<void()>& read);

// Refuses a file that lies outside the roots once links are resolved. From here on a team's files
// go by their resolved paths, so that turning a link changes nothing. It blocks.
void AdmitFiles(const pb::SignedRoots& roots, pb::InputUnit& unit);

}  // namespace eshuf
