#include "records/order/appearances.h"

namespace eshuf {
namespace {

void HoldOut(const pb::MixRules& rules, std::span<const uint64_t> draws,
             std::span<uint64_t> counts) {
  const uint64_t bound = rules.holdout();
  const bool only = rules.only_holdout();
  for (size_t i = 0; i < draws.size(); ++i) {
    const bool held_out = draws[i] < bound;
    counts[i] = held_out == only ? counts[i] : 0;
  }
}

}  // namespace

AppearanceCounter::AppearanceCounter(const pb::MixRules& rules, const SourcePlace& place)
    : rules_(&rules), next_(place), draws_(rules) {}

// The points p * B + u that lie before the epoch's end, less those before its start. Moving both by
// a multiple of B changes nothing, and keeps the sums within 64 bits.
void AppearanceCounter::CountNext(std::span<uint64_t> counts) {
  const __uint128_t by_epoch = static_cast<__uint128_t>(rules_->epoch()) * next_.repeat;
  const uint64_t start = (next_.start ? *next_.start : by_epoch) % kBillion;
  const auto points_before = [](uint64_t bound, uint64_t draw) {
    return (bound + kBillion - 1 - draw) / kBillion;
  };
  if (next_.repeat % kBillion == 0) {
    std::ranges::fill(counts, next_.repeat / kBillion);
  } else {
    draws_.ForRepeat(next_.first_index, counts);
    for (uint64_t& each : counts) {
      each = points_before(start + next_.repeat, each) - points_before(start, each);
    }
  }
  if (HoldsOutByPosition(*rules_)) {
    std::array<uint64_t, Draws::kBatch> draws;
    draws_.ForPosition(next_.first_index, std::span(draws).first(counts.size()));
    HoldOut(*rules_, std::span(draws).first(counts.size()), counts);
  }
  next_.first_index += counts.size();
}

void AppearanceCounter::HoldOutByContent(const char* bytes, std::span<const uint32_t> sizes,
                                         std::span<uint64_t> counts) {
  if (!rules_->holdout_by_content()) return;
  std::array<uint64_t, Draws::kBatch> draws;
  for (size_t i = 0; i < sizes.size(); bytes += sizes[i++]) {
    draws[i] = counts[i] == 0 ? 0 : ContentOf({bytes, sizes[i]}, next_.coded);
  }
  draws_.ForContent(std::span(draws).first(sizes.size()));
  HoldOut(*rules_, std::span(draws).first(sizes.size()), counts);
  const size_t before = held_out_.size();
  held_out_.resize(before + sizes.size());
  for (size_t i = 0; i < sizes.size(); ++i) {
    if (draws[i] < rules_->holdout()) held_out_[before + i] = true;
  }
}

bool AppearanceCounter::Admits(std::string_view record) {
  const auto size = static_cast<uint32_t>(record.size());
  uint64_t count = 1;
  held_out_.clear();
  HoldOutByContent(record.data(), {&size, 1}, {&count, 1});
  return count != 0;
}

Digest RepeatedDigest(const Digest& source, uint64_t repeat) {
  Digest all;
  for (uint64_t done = 0; done < repeat / kBillion; ++done) all.Append(source);
  return all;
}

}  // namespace eshuf
