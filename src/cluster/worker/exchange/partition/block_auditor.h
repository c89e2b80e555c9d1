// Says what a mixture's epoch must have of one block, which no digest from the load can say.
//
// It uses neither the filter's flags nor the run. Nor does it trust that the task has read the
// right bytes: either all of the block adds up to its digest from the load, or the auditor reads
// the few records that matter for itself.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/blob_store.h"
#include "records/order/appearances.h"
#include "shuffle/filter.h"

namespace eshuf {

// The arguments must outlive it. It is shown the block's records in order, in one of two ways.
class BlockAuditor {
 public:
  BlockAuditor(const pb::MixRules& rules, const pb::BlockSource& source)
      : rules_(&rules), source_(&source) {}

  // Whether so few records appear that reading them twice costs less than reading all once.
  [[nodiscard]] bool ExpectsFew() const;

  // The records' bytes are all there. It notes in them which are held out by content.
  void SeeAll(SourceBlock& records);

  // The same for the first of the `rest`, which have these bytes. It takes them off.
  void SeeNext(SourceBlock& rest, std::string_view bytes);

  // The records begin at `offset` in the blob. `room` is as large as any of them. Blocks, and
  // throws as the reader does.
  void ReadAppearing(const SourceBlock& records, BlobReader& blob, uint64_t offset,
                     std::span<char> room);

  // Throws kInvalid if what it has seen is not what was loaded.
  [[nodiscard]] pb::Appearances Finish() const;

 private:
  void CountExcluded(const SourceBlock& records);
  void Add(const AppearanceCounter& counter, const CountedRecord& record, std::string_view bytes,
           uint64_t hash);

  const pb::MixRules* rules_;
  const pb::BlockSource* source_;
  Digest seen_;
  uint64_t records_passed_ = 0;  // By ReadAppearing.
  Digest appearances_;
  uint64_t decoded_bytes_ = 0;
  uint64_t excluded_ = 0;
  std::optional<pb::KeylessRecord> keyless_;  // The first.
};

}  // namespace eshuf
