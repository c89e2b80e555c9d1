// Reads parts of a stored block: from this worker's disk if it can, and otherwise from a holder.
// Calls throw kNotFound if no copy can be had.
#pragma once

#include <cstdint>
#include <set>
#include <span>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/worker/context.h"
#include "cluster/worker/exchange/partition/picking.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {

class StoredBlock final : public SeekableBlock {
 public:
  // Holders that fail are added to `failed_holders`, and those in it are asked last. Otherwise each
  // read of a long task would first wait for the same dead one.
  StoredBlock(WorkerContext& worker, const pb::BlockSource& source,
              std::set<WorkerId>& failed_holders)
      : worker_(&worker), source_(&source), failed_holders_(&failed_holders) {}

  Task<> ReadSizes(uint64_t first, std::span<uint32_t> sizes) override;
  Task<> ReadPicked(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                    std::span<char> into, std::span<char> buffer) override;

  Task<> Read(uint64_t offset, std::span<char> into);

  // Gives `sink` as many bytes from `offset` on as `room` has, on another thread. From this
  // worker's disk they come in steps that stay in the processor's cache.
  // If the records' `sizes` are given, each step has only whole ones.
  // Bytes that are read only `once` are kept out of the page cache.
  // With `keep`, `room` has all the bytes afterwards.
  Task<> ReadInSteps(uint64_t offset, std::span<const uint32_t> sizes, std::span<char> room,
                     bool once, bool keep, const ByteSink& sink);

 private:
  Task<> ReadRemote(uint64_t offset, std::span<char> into);

  WorkerContext* worker_;
  const pb::BlockSource* source_;
  std::set<WorkerId>* failed_holders_;
};

}  // namespace eshuf
