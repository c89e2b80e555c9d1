// `eshuf-mix-1`: how often each record of each source appears in an epoch, and under which numbers.
// docs/internals/order.md defines it. It never changes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/order/job_key.h"
#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"
#include "runtime/base/bytes.h"

namespace eshuf {

inline constexpr std::string_view kMixName = "eshuf-mix-1";

// A repeat of 1, and a fraction that is the whole.
inline constexpr uint64_t kBillion = 1'000'000'000;
inline constexpr uint64_t kRepeatMax = 1'000'000 * kBillion;

// How often one record may appear. A source takes this many numbers for each of its records.
constexpr uint64_t AppearancesMax(uint64_t repeat) { return DivideUp(repeat, kBillion); }

// A mixture without sources takes each once.
inline uint64_t RepeatOf(const pb::Mixture& mix, size_t source) {
  return mix.sources().empty() ? kBillion : mix.sources(static_cast<int>(source)).repeat();
}

// The same without what earlier epochs have given, and so as users count it.
inline uint64_t NetRepeatOf(const pb::Mixture& mix, size_t source) {
  return RepeatOf(mix, source) -
         (mix.sources().empty() ? 0 : mix.sources(static_cast<int>(source)).given());
}

inline bool HasStarts(const pb::Mixture& mix) {
  return !mix.sources().empty() && mix.sources(0).has_start();
}

// Where on its line of appearances the epoch begins with a source.
inline __uint128_t StartOf(const pb::Mixture& mix, size_t source, uint64_t epoch) {
  if (HasStarts(mix)) return mix.sources(static_cast<int>(source)).start();
  return static_cast<__uint128_t>(epoch) * RepeatOf(mix, source);
}

// These two are for a pb::Mixture or pb::MixRules.
bool HoldsOut(const auto& mix) { return mix.holdout() != 0 || mix.only_holdout(); }
bool HoldsOutByPosition(const auto& mix) { return HoldsOut(mix) && !mix.holdout_by_content(); }

// Between a mixture and the words of `holdout_by`: position, content or column:NAME. The setter
// returns false for any other.
std::string HoldoutByOf(const pb::Mixture& mix);
bool SetHoldoutBy(std::string_view text, pb::Mixture& mix);

inline bool OmitsAny(const pb::Mixture::Source& source) {
  return source.has_excluded() || !source.stops().empty();
}

// Whether every record of the source appears equally often, so that none is chosen.
bool IsTakenWhole(const pb::Mixture& mix, size_t source);

// How often a record of a source with this repeat appears on average.
double MeanAppearances(const auto& mix, uint64_t repeat) {
  const uint64_t kept = mix.only_holdout() ? mix.holdout() : kBillion - mix.holdout();
  return (static_cast<double>(repeat) / kBillion) * (static_cast<double>(kept) / kBillion);
}

// Whether the epoch's size depends on the draws.
bool DrawsAny(const pb::Mixture& mix);

// False if the epoch is that of the sources with no mixture, and none rests.
bool ChangesAnything(const pb::Mixture& mix);

// Starts are kept even where they change nothing, so that an epoch's report gives them.
inline bool IsWorthKeeping(const pb::Mixture& mix) {
  return ChangesAnything(mix) || HasStarts(mix);
}

// Throws kInvalid if a value is out of range, or the sources take too many numbers.
void CheckMixture(const pb::Mixture& mix);

// Each source's first number, and then the end of the last one's numbers.
std::vector<uint64_t> FirstNumbers(const pb::Mixture& mix);

// A bound on an epoch's records that chance passes less than once in 10^30 times.
uint64_t MixedRecordsMax(const pb::Mixture& mix);

// The same, but no more than many times the input and what is likely. It is less only for a holdout
// by content, and is then no bound.
uint64_t MixedRecordsPlausibleMax(const pb::Mixture& mix);

// Whether an exchange that is planned for the bound would cost far more than another scan.
inline bool IsWorthCounting(const pb::Mixture& mix) {
  return MixedRecordsPlausibleMax(mix) < MixedRecordsMax(mix);
}

inline void AddTo(pb::Amount& amount, uint64_t records, uint64_t bytes) {
  amount.set_records(amount.records() + records);
  amount.set_bytes(amount.bytes() + bytes);
}

inline pb::Amount AmountOf(uint64_t records, uint64_t bytes) {
  pb::Amount amount;
  AddTo(amount, records, bytes);
  return amount;
}

// What an epoch has of a source on average, if `whole` is all of the source.
pb::Amount LikelyAmount(const pb::Mixture& mix, size_t source, const pb::Amount& whole);

// `has_keys` is for formats in which a reader would merge two appearances of a record. With a key
// column, only MixRulesFor gives whole rules.
pb::MixRules MakeMixRules(const pb::Mixture& mix, std::string_view seed, uint64_t epoch,
                          bool has_keys);

struct Appearance {
  int source = 0;
  uint64_t index = 0;    // Of the record in its source.
  uint64_t earlier = 0;  // Appearances of that record with lower numbers.
};

// `firsts` is from FirstNumbers, and `number` is less than its last.
Appearance AppearanceOf(const pb::Mixture& mix, std::span<const uint64_t> firsts, uint64_t number);

// Where some consecutive records lie in their source, and what is taken of that source.
struct SourcePlace {
  uint64_t repeat = kBillion;
  uint64_t source_records = 0;  // It matters only if the repeat is more than 1.
  uint64_t first_index = 0;
  std::optional<uint64_t> start{};  // Unless it follows from the epoch.
  bool coded = false;               // See records/codec/coded_record.h.
  std::string_view dictionary{};    // Of coded records, but only for a key column.
  NumberSet excluded{};             // Of the source's indices. It may lack those of other records.
  std::span<const pb::Stop* const> stops{};
};

// Of a pb::Mixture::Source or pb::MixedBlock, which must outlive the result.
std::span<const pb::Stop* const> StopsOf(const auto& source) {
  return {source.stops().data(), static_cast<size_t>(source.stops_size())};
}

// For the records from the source's first on. The source must outlive it.
SourcePlace PlaceOf(const pb::Mixture::Source& source, NumberSet excluded);

// The random numbers of `eshuf-mix-1`, each less than kBillion. Not for two threads at once.
class Draws {
 public:
  static constexpr size_t kBatch = 256;  // The most that one call gives.

  explicit Draws(const pb::MixRules& rules);

  // These fill `draws` for the records of a source from `first_index` on.
  void ForRepeat(uint64_t first_index, std::span<uint64_t> draws);
  void ForPosition(uint64_t first_index, std::span<uint64_t> draws);

  // Replaces each value from a ContentReader by its draw.
  void ForContent(std::span<uint64_t> contents);

 private:
  KeyCipher repeat_;
  KeyCipher holdout_;
};

}  // namespace eshuf
