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

uint64_t PointsBefore(uint64_t bound, uint64_t draw) {
  return (bound + kBillion - 1 - draw) / kBillion;
}

}  // namespace

AppearanceCounter::AppearanceCounter(const pb::MixRules& rules, const SourcePlace& place)
    : rules_(&rules), next_(place), draws_(rules), contents_(rules, place) {
  for (const pb::Stop* stop : place.stops) {
    KeyCipher& cipher = stop_ciphers_.emplace_back(MakeJobKey(rules.seed(), stop->epoch()));
    last_keys_.push_back(cipher.KeyOf(stop->last_number()));
  }
}

// The points p * B + u that lie before the epoch's end, less those before its start. Moving both by
// a multiple of B changes nothing, and keeps the sums within 64 bits.
void AppearanceCounter::CountNext(std::span<uint64_t> counts) {
  const __uint128_t by_epoch = static_cast<__uint128_t>(rules_->epoch()) * next_.repeat;
  const uint64_t start = (next_.start ? *next_.start : by_epoch) % kBillion;
  if (next_.repeat % kBillion == 0) {
    std::ranges::fill(counts, next_.repeat / kBillion);
  } else {
    draws_.ForRepeat(next_.first_index, counts);
    for (uint64_t& each : counts) {
      each = PointsBefore(start + next_.repeat, each) - PointsBefore(start, each);
    }
  }
  if (HoldsOutByPosition(*rules_)) {
    std::array<uint64_t, Draws::kBatch> draws;
    draws_.ForPosition(next_.first_index, std::span(draws).first(counts.size()));
    HoldOut(*rules_, std::span(draws).first(counts.size()), counts);
  }
  next_.excluded.ForEach(next_.first_index, next_.first_index + counts.size(),
                         [&](uint64_t index) { counts[index - next_.first_index] = 0; });
  next_.first_index += counts.size();
}

void AppearanceCounter::FindGiven(uint64_t first_index, uint64_t rank, std::span<bool> given) {
  std::ranges::fill(given, false);
  if (next_.stops.empty()) return;
  std::array<uint64_t, Draws::kBatch> draws;
  std::array<uint64_t, Draws::kBatch> keys;
  draws_.ForRepeat(first_index, std::span(draws).first(given.size()));
  const auto point = [&](size_t i) {
    return PointsBefore(next_.start.value_or(0), draws[i]) + rank;
  };
  for (size_t each = 0; each < next_.stops.size(); ++each) {
    const pb::Stop& stop = *next_.stops[each];
    const auto number = [&](size_t i) {
      const uint64_t rank_then = point(i) - PointsBefore(stop.start(), draws[i]);
      return stop.first_number() + (rank_then * next_.source_records) + first_index + i;
    };
    for (size_t i = 0; i < given.size(); ++i) keys[i] = number(i);
    stop_ciphers_[each].ToKeyPrefixes(std::span(keys).first(given.size()));
    const RecordKey last = last_keys_[each];
    for (size_t i = 0; i < given.size(); ++i) {
      bool early = keys[i] < last.high;
      if (keys[i] == last.high) early = stop_ciphers_[each].KeyOf(number(i)) <= last;
      if (point(i) < PointsBefore(stop.start() + stop.span(), draws[i])) given[i] |= early;
    }
  }
}

void AppearanceCounter::TakeAwayGiven(uint64_t first_index, std::span<uint64_t> counts,
                                      std::span<uint64_t> ranks) {
  for (size_t i = 0; i < counts.size(); ++i) ranks[i] = counts[i] * (counts[i] - 1) / 2;
  if (next_.stops.empty()) return;
  std::array<uint64_t, Draws::kBatch> in_span;
  std::array<bool, Draws::kBatch> given;
  std::ranges::copy(counts, in_span.begin());
  for (uint64_t rank = 0, most = std::ranges::max(counts); rank < most; ++rank) {
    FindGiven(first_index, rank, std::span(given).first(counts.size()));
    for (size_t i = 0; i < counts.size(); ++i) {
      const uint64_t gone = rank < in_span[i] ? static_cast<uint64_t>(given[i]) : 0;
      counts[i] -= gone;
      ranks[i] -= gone * rank;
    }
  }
}

void AppearanceCounter::HoldOutByContent(uint64_t first_index, const char* bytes,
                                         std::span<const uint32_t> sizes,
                                         std::span<uint64_t> counts) {
  if (!rules_->holdout_by_content()) return;
  std::array<uint64_t, Draws::kBatch> draws;
  for (size_t i = 0; i < sizes.size(); bytes += sizes[i++]) {
    const std::optional<uint64_t> content = counts[i] == 0 ? 0 : contents_.Read({bytes, sizes[i]});
    draws[i] = content.value_or(0);
    if (content || keyless_) continue;
    keyless_.emplace().set_index(first_index + i);
    keyless_->set_lack(contents_.Lack());
  }
  draws_.ForContent(std::span(draws).first(sizes.size()));
  HoldOut(*rules_, std::span(draws).first(sizes.size()), counts);
  const size_t before = held_out_.size();
  held_out_.resize(before + sizes.size());
  for (size_t i = 0; i < sizes.size(); ++i) {
    if (draws[i] < rules_->holdout()) held_out_[before + i] = true;
  }
}

bool AppearanceCounter::Admits(uint64_t index, std::string_view record) {
  const auto size = static_cast<uint32_t>(record.size());
  uint64_t count = 1;
  held_out_.clear();
  HoldOutByContent(index, record.data(), {&size, 1}, {&count, 1});
  return count != 0;
}

Digest RepeatedDigest(const Digest& source, uint64_t repeat) {
  Digest all;
  for (uint64_t done = 0; done < repeat / kBillion; ++done) all.Append(source);
  return all;
}

}  // namespace eshuf
