// Counts how often records should appear, for those who check an epoch. It shares nothing but the
// draws with shuffle/filter.h, which chooses them, so that a fault cannot hide in both. Draws by
// content take a pass over the bytes, so it hands on how they fell.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "records/order/contents.h"
#include "records/order/digest.h"
#include "records/order/mixture.h"

namespace eshuf {

struct CountedRecord {
  uint64_t index;   // In its source.
  uint64_t offset;  // Among the bytes of the records that were given with it.
  uint64_t size;
  uint64_t count;  // Of its appearances, which may be 0.
  uint64_t ranks;  // The sum of their ranks, which count a record's appearances in the span from 0.
};

// Goes through a source's records in order. The rules must outlive it.
class AppearanceCounter {
 public:
  AppearanceCounter(const pb::MixRules& rules, const SourcePlace& place);

  // For the next records, of which there are at most Draws::kBatch. Neither a holdout by content
  // nor what stops have given is yet taken away.
  void CountNext(std::span<uint64_t> counts);

  // For at most Draws::kBatch records, whether a stop has given their appearance of this rank.
  void FindGiven(uint64_t first_index, uint64_t rank, std::span<bool> given);

  // False if a holdout by content leaves out this record, which has this index in its source.
  bool Admits(uint64_t index, std::string_view record);

  // The first record that would have appeared, and had no key. The caller must then refuse the
  // epoch, since the counts mean nothing.
  [[nodiscard]] const std::optional<pb::KeylessRecord>& keyless() const { return keyless_; }

  // Calls `visit` with a CountedRecord for each of the next records, which have these sizes.
  // Without their `bytes`, the caller must ask Admits.
  void VisitNext(std::span<const uint32_t> sizes, const char* bytes, const auto& visit) {
    std::array<uint64_t, Draws::kBatch> counts;
    std::array<uint64_t, Draws::kBatch> ranks;
    held_out_.clear();
    for (uint64_t offset = 0; !sizes.empty();) {
      const size_t batch = std::min(sizes.size(), counts.size());
      const uint64_t first_index = next_.first_index;
      CountNext(std::span(counts).first(batch));
      if (bytes != nullptr)
        HoldOutByContent(first_index, bytes + offset, sizes.first(batch), counts);
      TakeAwayGiven(first_index, std::span(counts).first(batch), ranks);
      for (size_t i = 0; i < batch; offset += sizes[i++]) {
        visit(CountedRecord{first_index + i, offset, sizes[i], counts[i], ranks[i]});
      }
      sizes = sizes.subspan(batch);
    }
  }

  // After VisitNext with bytes, for SourceBlock::held_out.
  std::vector<bool> TakeHeldOut() { return std::move(held_out_); }

  // Adds all appearances of a record with this XXH3, numbered as if its source began at 0.
  void AddTo(Digest& digest, const CountedRecord& record, uint64_t hash) const {
    const uint64_t count = record.count;
    const uint64_t numbers = (count * record.index) + (record.ranks * next_.source_records);
    digest.Merge({count, count * record.size, count * hash, numbers * hash});
  }

 private:
  // For records of these sizes that lie end to end. Only those with a count are read.
  void HoldOutByContent(uint64_t first_index, const char* bytes, std::span<const uint32_t> sizes,
                        std::span<uint64_t> counts);

  void TakeAwayGiven(uint64_t first_index, std::span<uint64_t> counts, std::span<uint64_t> ranks);

  const pb::MixRules* rules_;
  SourcePlace next_;
  Draws draws_;
  ContentReader contents_;
  std::optional<pb::KeylessRecord> keyless_;
  std::vector<KeyCipher> stop_ciphers_;
  std::vector<RecordKey> last_keys_;  // Of each stop.
  std::vector<bool> held_out_;
};

// All appearances of a source that is taken whole, numbered from 0. `source` is its own digest.
Digest RepeatedDigest(const Digest& source, uint64_t repeat);

}  // namespace eshuf
