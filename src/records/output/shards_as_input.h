// Checks the shards of earlier outputs before they are read as inputs. Calls block.
#pragma once

#include <cstdint>
#include <span>

#include "records/format/format.pb.h"

namespace eshuf {

// Reads each of `files` that the manifest beside it lists, within the --memory `memory_bytes`.
// Throws kInvalid if it is not what that manifest says.
void CheckShardsAmong(std::span<const pb::InputFile> files, uint64_t memory_bytes,
                      unsigned threads_max);

}  // namespace eshuf
