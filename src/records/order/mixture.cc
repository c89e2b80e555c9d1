#include "records/order/mixture.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kByPositionName = "eshuf-holdout-1";
constexpr std::string_view kByContentName = "eshuf-holdout-2";
constexpr std::string_view kByColumnName = "eshuf-holdout-3";

constexpr std::string_view kColumnPrefix = "column:";
constexpr size_t kColumnBytesMax = 1000;

// A record's label has 48 bits for its number.
constexpr uint64_t kNumbersMax = (uint64_t{1} << 48) - 1;

// So that a job's record fits into one write of the metadata.
constexpr int kStopsMax = 5000;

uint64_t NumbersOf(const pb::Mixture::Source& source) {
  return AppearancesMax(source.repeat()) * source.records();
}

void Draw(KeyCipher& cipher, std::span<uint64_t> draws) {
  cipher.ToKeyPrefixes(draws);
  for (uint64_t& draw : draws) draw = (static_cast<__uint128_t>(draw) * kBillion) >> 64;
}

std::string_view HoldoutNameOf(const pb::MixRules& rules) {
  if (rules.has_holdout_key()) return kByColumnName;
  return rules.holdout_by_content() ? kByContentName : kByPositionName;
}

void CheckStops(const pb::Mixture::Source& source) {
  const auto fits = [&](const pb::Stop& stop) {
    return source.has_start() && stop.start() <= source.start() && stop.span() <= kRepeatMax &&
           stop.position() > 0 && stop.position() <= stop.records();
  };
  if (source.start() > kRepeatMax) {
    throw Error(ErrorKind::kInvalid, "a source may be consumed at most {} times",
                kRepeatMax / kBillion);
  }
  if (source.given() > source.repeat() || !std::ranges::all_of(source.stops(), fits)) {
    throw Error(ErrorKind::kInvalid, "no run of epochs can have had these stops");
  }
}

}  // namespace

std::string HoldoutByOf(const pb::Mixture& mix) {
  if (!mix.holdout_column().empty()) return std::string(kColumnPrefix) + mix.holdout_column();
  return mix.holdout_by_content() ? "content" : "position";
}

bool SetHoldoutBy(std::string_view text, pb::Mixture& mix) {
  const std::string column(text.starts_with(kColumnPrefix) ? text.substr(kColumnPrefix.size())
                                                           : "");
  mix.set_holdout_by_content(text != "position");
  mix.set_holdout_column(column);
  if (column.empty()) return text == "content" || text == "position";
  return column.size() <= kColumnBytesMax &&
         google::protobuf::internal::IsStructurallyValidUTF8(column);
}

bool IsTakenWhole(const pb::Mixture& mix, size_t source) {
  if (mix.sources().empty()) return true;
  const pb::Mixture::Source& taken = mix.sources(static_cast<int>(source));
  return taken.repeat() % kBillion == 0 && !HoldsOut(mix) && !OmitsAny(taken);
}

bool DrawsAny(const pb::Mixture& mix) {
  for (int source = 0; source < mix.sources_size(); ++source) {
    if (!IsTakenWhole(mix, source)) return true;
  }
  return false;
}

bool ChangesAnything(const pb::Mixture& mix) {
  if (!mix.resting().empty()) return true;
  return std::ranges::any_of(mix.sources(), [&](const pb::Mixture::Source& source) {
    return source.records() > 0 &&
           (source.repeat() != kBillion || HoldsOut(mix) || OmitsAny(source));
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
  int stops = 0;
  for (const auto* sources : {&mix.sources(), &mix.resting()}) {
    for (const pb::Mixture::Source& source : *sources) {
      CheckStops(source);
      stops += source.stops_size();
    }
  }
  if (stops > kStopsMax) {
    throw Error(ErrorKind::kInvalid,
                "the sources have been stopped in mid-epoch {} times in all, and the limit is {}. "
                "Finish an epoch first",
                stops, kStopsMax);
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
// Exclusions and stops only take records away.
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

pb::Amount LikelyAmount(const pb::Mixture& mix, size_t source, const pb::Amount& whole) {
  if (mix.sources().empty()) return whole;
  const pb::Mixture::Source& taken = mix.sources(static_cast<int>(source));
  long double times = MeanAppearances(mix, NetRepeatOf(mix, source));
  if (const uint64_t records = taken.records(); taken.has_excluded() && records > 0) {
    times = times * (records - std::min(records, taken.excluded().records())) / records;
  }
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
    if (!source.stops().empty()) rules.set_seed(std::string(seed));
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

SourcePlace PlaceOf(const pb::Mixture::Source& source, NumberSet excluded) {
  return {.repeat = source.repeat(),
          .source_records = source.records(),
          .start = source.has_start() ? std::optional(source.start()) : std::nullopt,
          .excluded = std::move(excluded),
          .stops = StopsOf(source)};
}

Draws::Draws(const pb::MixRules& rules)
    : repeat_(rules.key()), holdout_(Sha256(HoldoutNameOf(rules))) {}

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
