#include "cluster/coordinator/driver/expected_output.h"

#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "records/order/appearances.h"
#include "runtime/base/error.h"

namespace eshuf {

void ExpectedOutput::AddSource(const pb::Mixture& mix, const Digest& stored,
                               uint64_t decoded_bytes) {
  const size_t index = sources_.size();
  const uint64_t repeat = RepeatOf(mix, index);
  Source& source = sources_.emplace_back();
  source.numbers = AppearancesMax(repeat) * stored.records;
  if (!IsTakenWhole(mix, index)) {
    source.exclusions_unreported = mix.sources(static_cast<int>(index)).excluded().records();
    return;
  }
  source.digest = RepeatedDigest(stored, repeat);
  source.decoded_bytes = AppearancesMax(repeat) * decoded_bytes;
}

void ExpectedOutput::AddSlot(size_t source, const pb::Appearances& appearances, uint64_t shift) {
  sources_[source].digest.Merge(FromMessage(appearances.digest()), shift);
  sources_[source].decoded_bytes += appearances.decoded_bytes();
  if (shift == 0) sources_[source].exclusions_unreported -= appearances.excluded();
}

std::vector<pb::Amount> ExpectedOutput::Amounts() const {
  std::vector<pb::Amount> amounts;
  for (const Source& source : sources_) {
    AddTo(amounts.emplace_back(), source.digest.records, source.decoded_bytes);
  }
  return amounts;
}

void ExpectedOutput::Check(std::span<const pb::Segment> segments, uint32_t cells) const {
  Digest input;
  uint64_t input_bytes = 0;
  for (uint64_t first_number = 0; const Source& source : sources_) {
    if (source.exclusions_unreported != 0) {
      throw Error(
          ErrorKind::kCorrupt,
          "the workers did not leave out just the excluded records, so nothing was committed");
    }
    input.Merge(source.digest, first_number);
    input_bytes += source.decoded_bytes;
    first_number += source.numbers;
  }
  Digest output;
  uint64_t output_bytes = 0;
  uint32_t next_cell = 0;
  for (const pb::Segment& segment : segments) {
    CHECK(segment.begin() == next_cell);
    next_cell = segment.end();
    output.Merge(FromMessage(segment.digest()));
    output_bytes += DecodedBytesOf(segment);
  }
  CHECK(next_cell == cells);
  if (output != input || output_bytes != input_bytes) {
    throw Error(ErrorKind::kCorrupt,
                "the output's digest ({} records, {} bytes) is not the input's ({}, {}), so it was "
                "not committed",
                output.records, output_bytes, input.records, input_bytes);
  }
}

}  // namespace eshuf
