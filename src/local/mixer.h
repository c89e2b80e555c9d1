// A mixture on one machine. A source's numbers follow from the counts of those before it, and
// weights from the sizes of all, so the mixture is known only bit by bit as the input is read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "records/input/input.h"
#include "records/order/digest.h"
#include "records/order/mix_report.h"
#include "records/order/mix_request.h"
#include "shuffle/filter.h"

namespace eshuf {

// Calls throw kInvalid if the request does not fit the sources.
class Mixer {
 public:
  // `inputs` is from ListSources on `names`.
  Mixer(MixRequest request, std::span<const std::string> names, const Inputs& inputs,
        std::string seed, uint64_t epoch);

  // Whether the source must be counted before any record can be taken.
  [[nodiscard]] bool NeedsCount(size_t source) const;

  // Whether Count needs whole digests, and not only their sizes. Exclusions are checked against
  // the records that they count, and must not stay in through an equal source.
  [[nodiscard]] bool NeedsHashes() const {
    return request_.NeedsFingerprints() || request_.exclude;
  }

  // Of the source's next records.
  void Count(size_t source, const Digest& records);

  // After the last Count. The calls below come after it.
  void Settle();

  // In place of Count and Settle, for sources that were counted elsewhere. Each has its size and
  // its fingerprint. Returns the mixture's long lists.
  NumberSets SettleCounted(std::span<const MixSource> counted);

  // Of a counted source, what the epoch is likely to have. Of another, only a guess at its bytes.
  [[nodiscard]] std::vector<SourceAmount> Expected() const;
  [[nodiscard]] uint64_t ExpectedBytes() const;

  // The rules' bounds are exact only for sources that have been counted.
  [[nodiscard]] std::shared_ptr<const pb::MixRules> Rules() const;
  [[nodiscard]] const pb::Mixture& mix() const { return mix_; }

  // Forgets what has been taken.
  void Restart();

  // `block` is numbered as it would be with no mixture, and so is its source's first record. Gives
  // the block its place and its numbers, and notes what the output must have of it. Any thread may
  // call.
  void Take(size_t source, uint64_t source_first_number, SourceBlock& block);

  // After the last Take. Returns the digest that the output must have, and makes the rest exact.
  Digest Finish();

  [[nodiscard]] std::vector<SourceAmount> Taken() const;

 private:
  struct Source {
    uint64_t file_bytes = 0;
    bool counted = false;
    Digest whole;                // As it was counted.
    uint64_t numbers_added = 0;  // By the repeats of the sources before it.
    Digest read;
    Digest taken;  // Numbered as if it were the first source.
  };

  NumberSets Resolve();
  void Number();

  MixRequest request_;
  std::string seed_;
  uint64_t epoch_;
  pb::Format format_;
  std::vector<MixSource> sizes_;
  std::vector<Source> sources_;
  pb::Mixture mix_;
  std::vector<NumberSet> excluded_;
  pb::MixRules rules_;
  std::mutex mutex_;
};

}  // namespace eshuf
