#include "records/order/after.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <list>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                              boost::multiprecision::et_off>;
using Source = pb::Mixture::Source;

uint64_t EndOf(const pb::Stop& stop) { return stop.start() + stop.span(); }

// What a source's stops have left of its line on average, from its start on.
class Leftovers {
 public:
  explicit Leftovers(const Source& source) {
    std::vector<pb::Stop> stops(source.stops().begin(), source.stops().end());
    std::ranges::sort(stops, std::greater(), EndOf);
    for (const pb::Stop& stop : stops) whole_ *= stop.records();
    Stretch later{.end = UINT64_MAX, .share = whole_};
    for (const pb::Stop& stop : stops) {
      stretches_.push_front(later);
      later = {.end = EndOf(stop) - source.start(),
               .share = later.share / stop.records() * (stop.records() - stop.position())};
    }
    stretches_.push_front(later);
  }

  [[nodiscard]] uint64_t Within(uint64_t span) const {
    Integer left = 0;
    for (uint64_t begin = 0; const Stretch& stretch : stretches_) {
      const uint64_t end = std::min(stretch.end, span);
      left += stretch.share * (end - std::exchange(begin, end));
    }
    return (left / whole_).convert_to<uint64_t>();
  }

  [[nodiscard]] uint64_t ShortestSpanWith(uint64_t repeat) const {
    Integer wanted = whole_ * repeat;
    uint64_t begin = 0;
    auto stretch = stretches_.begin();
    for (; stretch->share * (stretch->end - begin) < wanted; begin = stretch++->end) {
      wanted -= stretch->share * (stretch->end - begin);
    }
    return begin + ((wanted + stretch->share - 1) / stretch->share).convert_to<uint64_t>();
  }

 private:
  struct Stretch {
    uint64_t end;
    Integer share;  // Of `whole_`.
  };

  Integer whole_ = 1;
  std::list<Stretch> stretches_;
};

// The earlier epoch's sources as it leaves them. Each still has that epoch's span.
std::list<Source> LeftBy(const EarlierEpoch& earlier) {
  const pb::Mixture& mix = earlier.recipe.mix;
  const std::vector<uint64_t> firsts = FirstNumbers(mix);
  std::list<Source> sources(mix.sources().begin(), mix.sources().end());
  for (size_t index = 0; Source & source : sources) {
    const __uint128_t start = StartOf(mix, index, earlier.recipe.epoch);
    source.set_start(static_cast<uint64_t>(start > kRepeatMax ? start % kBillion : start));
    if (!earlier.position) {
      source.set_start(source.start() + source.repeat());
    } else if (*earlier.position > 0) {
      pb::Stop& stop = *source.add_stops();
      stop.set_epoch(earlier.recipe.epoch);
      stop.set_position(*earlier.position);
      stop.set_records(earlier.records);
      stop.set_last_number(earlier.last_number);
      stop.set_first_number(firsts[index]);
      stop.set_start(source.start());
      stop.set_span(source.repeat());
    }
    auto& stops = *source.mutable_stops();
    const auto is_passed = [&](const pb::Stop& stop) { return EndOf(stop) <= source.start(); };
    stops.erase(std::remove_if(stops.begin(), stops.end(), is_passed), stops.end());
    ++index;
  }
  sources.insert(sources.end(), mix.resting().begin(), mix.resting().end());
  return sources;
}

// What was held out has not been given, and yet cannot be told from what has.
void KeepHoldout(const EarlierEpoch& earlier, pb::Mixture& mix) {
  const pb::Mixture& before = earlier.recipe.mix;
  const auto holdout_of = [](const pb::Mixture& any) {
    return std::tuple(any.holdout(), HoldoutByOf(any), any.only_holdout());
  };
  if (!HoldsOut(before)) return;
  if (HoldsOut(mix) && holdout_of(mix) != holdout_of(before)) {
    throw Error(ErrorKind::kInvalid,
                "an epoch after {} keeps that one's holdout. Give the same, or none", earlier.job);
  }
  mix.set_holdout(before.holdout());
  SetHoldoutBy(HoldoutByOf(before), mix);
  mix.set_only_holdout(before.only_holdout());
}

using Names = std::set<std::pair<std::string, uint64_t>>;  // With their fingerprints.

Names NamesOf(const pb::Mixture& mix) {
  Names names;
  for (const Source& each : mix.sources()) names.emplace(each.name(), each.fingerprint());
  for (const auto& each : mix.earlier_names()) names.emplace(each.name(), each.fingerprint());
  return names;
}

// Whether the run knows any of its records by their places.
bool HasHistory(const Source& source, const pb::Mixture& mix) {
  return OmitsAny(source) || source.start() % kBillion != 0 ||
         (HoldsOut(mix) && !mix.holdout_by_content());
}

// Starts and exclusions count records by their places, so they mean nothing in a changed source.
void RefuseChangedSources(const EarlierEpoch& earlier, const pb::Mixture& mix) {
  const pb::Mixture& before = earlier.recipe.mix;
  std::set<std::string> names;
  std::set<uint64_t> known;
  for (const auto& [name, fingerprint] : NamesOf(before)) {
    names.insert(name);
    known.insert(fingerprint);
  }
  for (const Source& source : before.resting()) known.insert(source.fingerprint());
  for (const Source& source : mix.sources()) {
    if (known.contains(source.fingerprint()) || !names.contains(source.name())) continue;
    throw Error(ErrorKind::kInvalid,
                "{0} has other records than it had in the run of {1}, so what that run excluded "
                "or used would come again. Put the earlier data back. Or, to begin {0} anew, "
                "give it another name, add --new-sources, and exclude records by their new numbers",
                source.name(), earlier.job);
  }
}

// Only the user can tell a new source from a changed or divided copy of one that is missing.
// Folders, and jobs of 0.4.0, do not know the names of missing sources.
void RefuseDisguisedSources(const EarlierEpoch& earlier, const pb::Mixture& mix) {
  std::list<Source> missing = LeftBy(earlier);
  std::set<uint64_t> known;
  for (const Source& source : missing) known.insert(source.fingerprint());
  std::map<uint64_t, std::string> names;
  for (const auto& [name, fingerprint] : NamesOf(earlier.recipe.mix)) names[fingerprint] = name;
  std::vector<std::string> unknown;
  for (const Source& source : mix.sources()) {
    const auto same = std::ranges::find(missing, source.fingerprint(), &Source::fingerprint);
    if (same != missing.end()) missing.erase(same);
    if (!known.contains(source.fingerprint())) unknown.push_back(source.name());
  }
  std::vector<std::string> at_stake;
  for (const Source& source : missing) {
    if (!HasHistory(source, earlier.recipe.mix)) continue;
    const auto name = names.find(source.fingerprint());
    if (name == names.end()) {
      at_stake.push_back(
          fmt::format("one of which it knows {} records but not its name", source.records()));
    } else {
      at_stake.push_back(source.name().empty() ? name->second : source.name());
    }
  }
  if (unknown.empty() || at_stake.empty()) return;
  throw Error(ErrorKind::kInvalid,
              "the run of {} has used, excluded or held out some records of sources that no input "
              "equals: {}. Those would come if a changed copy, or a part, is among the inputs that "
              "it does not know: {}. Name each such source too, unchanged and as one input, with a "
              "small repeat. If all those inputs are other data, or "
              "you exclude records by their new numbers, add --new-sources (new_sources in HTTP "
              "and Python)",
              earlier.job, fmt::join(at_stake, ", "), fmt::join(unknown, ", "));
}

}  // namespace

EarlierEpoch ParseAfter(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || text.substr(colon).find('/') != std::string_view::npos) {
    return {.job = std::string(text)};
  }
  const std::optional<uint64_t> position = ParseWholeNumber(text.substr(colon + 1));
  if (!position) {
    throw Error(ErrorKind::kInvalid, "after takes JOB or JOB:POSITION, not '{:.200}'", text);
  }
  return {.job = std::string(text.substr(0, colon)), .position = position};
}

void CheckCanFollow(const EarlierEpoch& earlier, std::string_view seed, uint64_t epoch) {
  if (seed != earlier.recipe.seed) {
    throw Error(ErrorKind::kInvalid, "an epoch after {} needs the same seed, which is {}",
                earlier.job, earlier.recipe.seed);
  }
  if (earlier.position > earlier.records) {
    throw Error(ErrorKind::kInvalid, "the position is past the end of {}, which has {} records",
                earlier.job, earlier.records);
  }
  std::vector<uint64_t> used{earlier.recipe.epoch};
  for (const Source& source : LeftBy(earlier)) {
    for (const pb::Stop& stop : source.stops()) used.push_back(stop.epoch());
  }
  // No epoch knows all those before it, since they need not have named each other.
  if (const uint64_t last = std::ranges::max(used); epoch <= last) {
    throw Error(ErrorKind::kInvalid,
                "an epoch after {} needs a higher number than its run has used, such as --epoch {}",
                earlier.job, last + 1);
  }
}

void GoOnAfter(const EarlierEpoch& earlier, bool takes_rest, pb::Mixture& mix) {
  KeepHoldout(earlier, mix);
  RefuseChangedSources(earlier, mix);
  if (!earlier.others_are_new) RefuseDisguisedSources(earlier, mix);
  RememberNames(earlier.recipe.mix, mix);
  std::list<Source> left = LeftBy(earlier);
  for (Source& source : *mix.mutable_sources()) {
    const uint64_t repeat = source.repeat();
    source.set_start(0);
    const auto same = std::ranges::find(left, source.fingerprint(), &Source::fingerprint);
    if (same == left.end()) continue;
    same->set_records(source.records());
    source = std::move(*same);
    left.erase(same);
    const Leftovers leftovers(source);
    const bool keeps_span = takes_rest && source.repeat() > 0;
    if (!keeps_span) source.set_repeat(leftovers.ShortestSpanWith(repeat));
    source.set_given(source.repeat() - (keeps_span ? leftovers.Within(source.repeat()) : repeat));
  }
  for (Source& source : left) {
    source.clear_name();
    source.clear_repeat();
    source.clear_given();
    *mix.add_resting() = std::move(source);
  }
}

void RememberNames(const pb::Mixture& before, pb::Mixture& mix) {
  const Names own = NamesOf(mix);
  for (const auto& each : NamesOf(before)) {
    if (each.first.empty() || own.contains(each)) continue;
    pb::Mixture::EarlierName& earlier = *mix.add_earlier_names();
    earlier.set_name(each.first);
    earlier.set_fingerprint(each.second);
  }
}

}  // namespace eshuf
