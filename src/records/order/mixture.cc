#include "records/order/mixture.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kByPositionName = "eshuf-holdout-1";
constexpr std::string_view kByContentName = "eshuf-holdout-2";

// A record's label has 48 bits for its number.
constexpr uint64_t kNumbersMax = (uint64_t{1} << 48) - 1;

uint64_t NumbersOf(const pb::Mixture::Source& source) {
  return AppearancesMax(source.repeat()) * source.records();
}

void Draw(KeyCipher& cipher, std::span<uint64_t> draws) {
  cipher.ToKeyPrefixes(draws);
  for (uint64_t& draw : draws) draw = (static_cast<__uint128_t>(draw) * kBillion) >> 64;
}

}  // namespace

bool DrawsAny(const pb::Mixture& mix) {
  return !std::ranges::all_of(mix.sources(), [&](const pb::Mixture::Source& source) {
    return TakesWhole(mix, source.repeat());
  });
}

bool ChangesAnything(const pb::Mixture& mix) {
  return std::ranges::any_of(mix.sources(), [&](const pb::Mixture::Source& source) {
    return source.records() > 0 && (source.repeat() != kBillion || HoldsOut(mix));
  });
}

void CheckMixture(const pb::Mixture& mix) {
  if (mix.holdout() > kBillion) throw Error(ErrorKind::kInvalid, "the holdout is more than 1");
  __uint128_t numbers = 0;
  for (const pb::Mixture::Source& source : mix.sources()) {
    if (source.repeat() == 0 || source.repeat() > kRepeatMax) {
      throw Error(ErrorKind::kInvalid, "a repeat must be more than 0 and at most {}",
                  kRepeatMax / kBillion);
    }
    numbers += static_cast<__uint128_t>(AppearancesMax(source.repeat())) * source.records();
  }
  if (numbers > kNumbersMax) {
    throw Error(ErrorKind::kInvalid, "these repeats could give more than {} records", kNumbersMax);
  }
}

std::vector<uint64_t> FirstNumbers(const pb::Mixture& mix) {
  std::vector<uint64_t> firsts{0};
  for (const pb::Mixture::Source& source : mix.sources()) {
    firsts.push_back(firsts.back() + NumbersOf(source));
  }
  return firsts;
}

// Records with one index share their draws, in all sources. So the count is a sum of independent
// terms, one for each index, of which none exceeds `step`. Bernstein's inequality gives e^-72.
// A holdout by content may take any number of records to either side, since they may be equal.
uint64_t MixedRecordsMax(const pb::Mixture& mix) {
  uint64_t certain = 0;
  double mean = 0;
  double step = 0;
  for (const pb::Mixture::Source& source : mix.sources()) {
    const uint64_t whole = HoldsOut(mix) ? 0 : source.repeat() / kBillion;
    const uint64_t drawn = source.repeat() - (whole * kBillion);
    certain += whole * source.records();
    const double times = mix.holdout_by_content() ? static_cast<double>(drawn) / kBillion
                                                  : MeanAppearances(mix, drawn);
    mean += times * static_cast<double>(source.records());
    step += static_cast<double>(AppearancesMax(drawn));
  }
  const double most = std::ceil(mean + (12 * std::sqrt(step * mean)) + (48 * step));
  return std::min(FirstNumbers(mix).back(), certain + static_cast<uint64_t>(most));
}

uint64_t MixedRecordsPlausibleMax(const pb::Mixture& mix) {
  constexpr uint64_t kManyTimes = 16;
  pb::Mixture by_position = mix;
  by_position.set_holdout_by_content(false);
  uint64_t input = 0;
  for (const pb::Mixture::Source& source : mix.sources()) input += source.records();
  return std::min(MixedRecordsMax(mix), kManyTimes * std::max(input, MixedRecordsMax(by_position)));
}

pb::Amount ExpectedAmount(const pb::Mixture& mix, uint64_t repeat, const pb::Amount& whole) {
  const long double times = MeanAppearances(mix, repeat);
  pb::Amount amount;
  amount.set_records(std::llround(times * whole.records()));
  amount.set_bytes(std::llround(times * whole.bytes()));
  return amount;
}

pb::MixRules MakeMixRules(const pb::Mixture& mix, std::string_view seed, uint64_t epoch,
                          bool has_keys) {
  pb::MixRules rules;
  rules.set_key(Sha256(fmt::format("{}:{}", kMixName, seed)));
  rules.set_epoch(epoch);
  rules.set_holdout(mix.holdout());
  rules.set_only_holdout(mix.only_holdout());
  rules.set_holdout_by_content(mix.holdout_by_content());
  for (const pb::Mixture::Source& source : mix.sources()) {
    const uint64_t first = rules.numbers();
    rules.set_numbers(first + NumbersOf(source));
    if (!has_keys || NumbersOf(source) == source.records()) continue;
    rules.add_renamed(first + source.records());
    rules.add_renamed(rules.numbers());
  }
  return rules;
}

Appearance AppearanceOf(const pb::Mixture& mix, std::span<const uint64_t> firsts, uint64_t number) {
  CHECK(number < firsts.back());
  const auto source =
      static_cast<int>(std::ranges::upper_bound(firsts, number) - firsts.begin()) - 1;
  const uint64_t records = mix.sources(source).records();
  const uint64_t within = number - firsts[source];
  return {.source = source, .index = within % records, .earlier = within / records};
}

SourcePlace PlaceOf(const pb::Mixture::Source& source) {
  return {.repeat = source.repeat(),
          .source_records = source.records(),
          .start = source.has_start() ? std::optional(source.start()) : std::nullopt};
}

Draws::Draws(const pb::MixRules& rules)
    : repeat_(rules.key()),
      holdout_(Sha256(rules.holdout_by_content() ? kByContentName : kByPositionName)) {}

void Draws::ForRepeat(uint64_t first_index, std::span<uint64_t> draws) {
  std::iota(draws.begin(), draws.end(), first_index);
  Draw(repeat_, draws);
}

void Draws::ForPosition(uint64_t first_index, std::span<uint64_t> draws) {
  std::iota(draws.begin(), draws.end(), first_index);
  Draw(holdout_, draws);
}

void Draws::ForContent(std::span<uint64_t> contents) { Draw(holdout_, contents); }

}  // namespace eshuf
