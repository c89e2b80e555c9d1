// Whether a job goes in several waves, and how large those are. None of it affects the output.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/coordinator/driver/sizing.h"
#include "cluster/protocol/exchange.pb.h"

namespace eshuf {

// What sizing needs to know of a job's blocks.
struct BlockSizes {
  uint64_t records = 0;               // That the epoch is likely to have.
  uint64_t bytes_mean = 0;            // Of a whole block, whatever the epoch takes of it.
  uint64_t partition_bytes_mean = 0;  // What a block takes in a partition task.
  uint64_t partition_bytes_max = 0;
  uint64_t homes = 0;  // The workers on which they were first stored.
  bool all_stored = true;
};

struct WavePlan {
  pb::Waves waves;
  Sizing sizing;
};

// `bytes_ahead` is what the jobs in waves before this one have left to do.
bool IsWorthWaves(const pb::ExchangeJob& job, const BlockSizes& blocks, const Sizing& sizing,
                  uint64_t bytes_ahead);

// Given the sizing for one wave. None if pulls would be too small, or the blocks are too large.
std::optional<WavePlan> SizeWaves(const pb::ExchangeJob& job, const BlockSizes& blocks,
                                  Sizing sizing);

}  // namespace eshuf
