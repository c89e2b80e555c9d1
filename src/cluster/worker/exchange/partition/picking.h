// Reads only the records that a run takes of a block, and keeps only those in memory. So a run for
// a few places, or for a small sample, costs little more than its own bytes.
#pragma once

#include <cstdint>
#include <span>

#include "cluster/protocol/exchange.pb.h"
#include "runtime/base/task.h"
#include "shuffle/plan.h"

namespace eshuf {

class RunMaker;

// A block in which each record can be read by itself.
class SeekableBlock {
 public:
  virtual ~SeekableBlock() = default;

  // Of the records from index `first` on.
  virtual Task<> ReadSizes(uint64_t first, std::span<uint32_t> sizes) = 0;

  // Puts the records at these ascending offsets into `into`, end to end. It may use `buffer`.
  virtual Task<> ReadPicked(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                            std::span<char> into, std::span<char> buffer) = 0;
};

// How many records the run may take for each one of the block, on average.
double ShareToRead(const ExchangePlan& plan, const pb::BlockSource& source);

// Whether to pick from a block in which a read costs as much as `read_bytes` more bytes do.
bool PaysToPick(const ExchangePlan& plan, const pb::BlockSource& source, uint64_t read_bytes);

// For the block that the maker has begun, without an auditor. Throws as `block` does.
Task<> AddPicked(SeekableBlock& block, RunMaker& maker);

}  // namespace eshuf
