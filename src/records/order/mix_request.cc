#include "records/order/mix_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/multiprecision/cpp_int.hpp>
#include <cctype>
#include <map>
#include <set>
#include <string_view>

#include "records/order/exclusions.h"
#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                              boost::multiprecision::et_off>;

constexpr uint64_t kWeightedRepeatMax = 10 * kBillion;
constexpr size_t kDecimalBytesMax = 40;
constexpr unsigned kExponentMax = 40;
constexpr std::string_view kTokensUnit = "tokens";
constexpr std::string_view kCountSuffixes = "kmbt";

// Every decimal that is accepted is a whole number of units of 10 to the minus this.
constexpr unsigned kPlaces = kDecimalBytesMax + kExponentMax;

Integer PowerOfTen(unsigned exponent) { return pow(Integer(10), exponent); }

// In those units.
Integer ParseDecimal(std::string_view text, std::string_view what) {
  const size_t mark = std::min(text.find_first_of("eE"), text.size());
  std::string digits(text.substr(0, mark));
  unsigned shift = kPlaces;
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    shift -= digits.erase(point, 1).size() - point;
  }
  std::string_view power = mark < text.size() ? text.substr(mark + 1) : "0";
  const bool negative = power.starts_with('-');
  if (negative || power.starts_with('+')) power.remove_prefix(1);
  const unsigned exponent = ParseWholeNumber<unsigned>(power).value_or(kExponentMax + 1);
  if (text.size() > kDecimalBytesMax || exponent > kExponentMax || digits.empty() ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    throw Error(ErrorKind::kInvalid, "{} must be a number such as 2 or 0.25, not '{:.60}'", what,
                text);
  }
  Integer value = 0;
  for (const char digit : digits) value = (value * 10) + (digit - '0');
  return value * PowerOfTen(negative ? shift - exponent : shift + exponent);
}

uint64_t ParseRepeat(const std::string& text, std::string_view what) {
  const uint64_t repeat = ParseBillionths(text, what);
  if (repeat == 0) throw Error(ErrorKind::kInvalid, "{} must be more than 0", what);
  return repeat;
}

Integer ParseWeight(const std::string& text) {
  Integer weight = ParseDecimal(text, "a weight");
  if (weight == 0) {
    throw Error(ErrorKind::kInvalid, "a weight must be more than 0; leave its source out instead");
  }
  return weight;
}

// As "2.5B tokens", "300M-tokens" or "1e9tokens".
uint64_t ParseTokenCount(std::string_view text) {
  std::string count = boost::to_lower_copy(std::string(text));
  count.erase(count.size() - kTokensUnit.size());
  count.erase(count.find_last_not_of(" -_") + 1);
  const size_t suffix = count.empty() ? std::string::npos : kCountSuffixes.find(count.back());
  if (suffix != std::string::npos) count.pop_back();
  const Integer tokens = ParseDecimal(count, "a count of tokens, before its K, M, B or T,") *
                         PowerOfTen(suffix == std::string::npos ? 0 : 3 * (suffix + 1)) /
                         PowerOfTen(kPlaces);
  if (tokens < PowerOfTen(17)) return tokens.convert_to<uint64_t>();
  throw Error(ErrorKind::kInvalid, "the size '{}' is too large", text);
}

// For each source, the place of its value among `count`.
std::vector<size_t> ValuePlaces(std::span<const MixSource> sources, size_t count,
                                std::string_view what) {
  const size_t names = sources.empty() ? 0 : sources.back().named_by + 1;
  if (count != sources.size() && count != names) {
    throw Error(ErrorKind::kInvalid, "{} has {} value(s) for {} source(s): give one for each{}",
                what, count, sources.size(),
                names == sources.size() ? "" : ", or one for each name or pattern");
  }
  std::vector<size_t> places;
  places.reserve(sources.size());
  for (const MixSource& source : sources) {
    places.push_back(count == sources.size() ? places.size() : source.named_by);
  }
  return places;
}

uint64_t CheckedRepeat(const Integer& repeat, uint64_t limit, const MixSource& source) {
  if (repeat == 0) {
    throw Error(ErrorKind::kInvalid, "these weights would take less than a billionth of {}",
                source.name);
  }
  if (repeat <= limit) return repeat.convert_to<uint64_t>();
  throw Error(
      ErrorKind::kInvalid,
      "these weights would repeat {} {:.10g} times, which is more than {}; lower its weight "
      "or the size, or raise the limit with --max-repeat",
      source.name, repeat.convert_to<double>() / kBillion, BillionthsText(limit));
}

std::vector<uint64_t> RepeatsForWeights(const MixRequest& request,
                                        std::span<const MixSource> sources) {
  const std::vector<size_t> places = ValuePlaces(sources, request.weights.size(), "weights");
  std::vector<Integer> sizes(request.weights.size());
  Integer all = 0;
  for (size_t i = 0; i < sources.size(); ++i) {
    const uint64_t size = request.records ? sources[i].whole.records() : sources[i].whole.bytes();
    sizes[places[i]] += size;
    all += size;
  }
  std::vector<Integer> weights;
  Integer weights_sum = 0;
  for (const std::string& text : request.weights) {
    weights_sum += weights.emplace_back(ParseWeight(text));
  }
  const std::optional<uint64_t> asked = request.records ? request.records : request.size_bytes;
  const Integer wanted = asked ? Integer(*asked) : all;
  const uint64_t limit =
      request.repeat_max ? ParseRepeat(*request.repeat_max, "max-repeat") : kWeightedRepeatMax;

  std::vector<uint64_t> repeats;
  Integer records = 0;  // In billionths.
  for (size_t i = 0; i < sources.size(); ++i) {
    const Integer& size = sizes[places[i]];
    if (size == 0) {
      throw Error(ErrorKind::kInvalid, "{} has no records, so it cannot make up its weight",
                  sources[i].name);
    }
    const Integer repeat = kBillion * weights[places[i]] * wanted / (weights_sum * size);
    repeats.push_back(CheckedRepeat(repeat, limit, sources[i]));
    records += repeat * sources[i].whole.records();
  }
  if (request.size_bytes && 2 * records < kBillion) {
    throw Error(ErrorKind::kInvalid, "an epoch of {} would be empty, since records are larger",
                FormatSize(*request.size_bytes));
  }
  return repeats;
}

std::vector<uint64_t> RepeatsOf(const MixRequest& request, std::span<const MixSource> sources) {
  if (!request.weights.empty()) return RepeatsForWeights(request, sources);
  std::vector<uint64_t> repeats(sources.size(), kBillion);
  if (request.repeats.empty()) return repeats;
  std::ranges::transform(
      ValuePlaces(sources, request.repeats.size(), "repeat"), repeats.begin(),
      [&](size_t place) { return ParseRepeat(request.repeats[place], "a repeat"); });
  return repeats;
}

void SetStarts(const MixRequest& request, std::span<const MixSource> sources, pb::Mixture& mix) {
  if (request.after) {
    const bool takes_rest =
        request.after->position && request.repeats.empty() && request.weights.empty();
    GoOnAfter(*request.after, takes_rest, mix);
  }
  if (request.consumed.empty()) return;
  for (int index = 0;
       const size_t place : ValuePlaces(sources, request.consumed.size(), "consumed")) {
    mix.mutable_sources(index++)->set_start(ParseBillionths(request.consumed[place], "consumed"));
  }
}

const std::string& NameInRun(const MixSource& source) {
  return source.short_name.empty() ? source.name : source.short_name;
}

std::string HoldoutAskedBy(const MixRequest& request) {
  return request.holdout_by == kUncheckedContent ? "content" : request.holdout_by.value_or("");
}

pb::Mixture AskedFor(const MixRequest& request, std::span<const MixSource> sources) {
  pb::Mixture mix;
  if (request.holdout) mix.set_holdout(ParseBillionths(*request.holdout, "the holdout"));
  mix.set_only_holdout(request.only_holdout);
  if (mix.holdout() > 0) SetHoldoutBy(HoldoutAskedBy(request), mix);
  for (size_t index = 0; const uint64_t repeat : RepeatsOf(request, sources)) {
    pb::Mixture::Source& source = *mix.add_sources();
    source.set_name(NameInRun(sources[index]));
    source.set_fingerprint(sources[index].fingerprint);
    source.set_records(sources[index++].whole.records());
    source.set_repeat(repeat);
  }
  SetStarts(request, sources, mix);
  return mix;
}

pb::Mixture Prescribed(const Recipe& recipe, std::span<const MixSource> sources) {
  pb::Mixture mix = recipe.mix;
  for (int index = 0; const MixSource& found : sources) {
    mix.mutable_sources(index)->set_name(found.name);
    const pb::Mixture::Source& wanted = recipe.mix.sources(index++);
    if (found.fingerprint == wanted.fingerprint() && found.whole.records() == wanted.records())
      continue;
    throw Error(ErrorKind::kInvalid,
                "source {}{} differs from the recipe: it has {} records with the digest {:016x}, "
                "and had {} with {:016x}",
                wanted.name(), found.name == wanted.name() ? "" : " (now " + found.name + ')',
                found.whole.records(), found.fingerprint, wanted.records(), wanted.fingerprint());
  }
  RememberNames(recipe.mix, mix);
  return mix;
}

// Starts that follow from the epoch anyway are left out, so that the job is the same as without.
void LeaveOutWhatFollows(uint64_t epoch, pb::Mixture& mix) {
  const bool follow = std::ranges::all_of(mix.sources(), [&](const pb::Mixture::Source& source) {
    return source.stops().empty() &&
           source.start() == static_cast<__uint128_t>(epoch) * source.repeat();
  });
  for (pb::Mixture::Source& source : *mix.mutable_sources()) {
    if (follow) source.clear_start();
    source.clear_fingerprint();
    source.clear_name();
  }
}

void CheckRecipe(const MixRequest& request, std::span<const MixSource> sources) {
  if (request != MixRequest{.exclude = request.exclude, .recipe = request.recipe}) {
    throw Error(ErrorKind::kInvalid, "a recipe has its own mixture, so give no other beside it");
  }
  if (std::ssize(sources) != request.recipe->mix.sources_size()) {
    throw Error(ErrorKind::kInvalid, "the recipe has {} source(s), not {}: name each, or none",
                request.recipe->mix.sources_size(), sources.size());
  }
}

void RequireSameRecords(const ListedSource& listed, uint64_t fingerprint) {
  if (listed.fingerprint.value_or(fingerprint) == fingerprint) return;
  throw Error(ErrorKind::kInvalid,
              "the exclusions of {0:.200} count other records than {1:.200} has now, whose digest "
              "is {2:016x}, so they would hit the wrong ones. Put the earlier data back. Or remove "
              "those lines, and locate the records again in an epoch of the present {1:.200}",
              listed.Text(), listed.name, fingerprint);
}

void RequireRecordsOf(std::string_view name, uint64_t records, const NumberSet& excluded) {
  if (excluded.empty() || excluded.highest() < records) return;
  throw Error(ErrorKind::kInvalid, "{} has no record {} to exclude: its {} records count from 0",
              name, excluded.highest(), records);
}

// The sources of a run, with the resting ones, by their fingerprints.
std::map<uint64_t, const pb::Mixture::Source*> KnownSources(const pb::Mixture& mix) {
  std::map<uint64_t, const pb::Mixture::Source*> known;
  for (const auto* listed : {&mix.sources(), &mix.resting()}) {
    for (const pb::Mixture::Source& source : *listed) known[source.fingerprint()] = &source;
  }
  return known;
}

// Null unless the list means just one source of the run, which `before` is the last epoch of.
const pb::Mixture::Source* FindInRun(const ListedSource& listed, const pb::Mixture& before) {
  std::set<uint64_t> meant;
  const auto add_named = [&](const auto& all) {
    for (const auto& each : all) {
      if (!each.name().empty() && each.name() == listed.name) meant.insert(each.fingerprint());
    }
  };
  add_named(before.sources());
  add_named(before.earlier_names());
  const auto known = KnownSources(before);
  if (listed.fingerprint && known.contains(*listed.fingerprint)) meant = {*listed.fingerprint};
  if (meant.size() != 1 || !known.contains(*meant.begin())) return nullptr;
  RequireSameRecords(listed, *meant.begin());
  return known.at(*meant.begin());
}

struct EarlierList {
  std::string_view name;
  const pb::Mixture::Source* source;
  NumberSet set;
};

// The request's lists under names that only earlier epochs of its run have. It throws for any other
// name that no source has, since a misspelt one must not leave its records in.
std::vector<EarlierList> ListsOfEarlierSources(const MixRequest& request,
                                               std::span<const MixSource> sources) {
  if (!request.exclude) return {};
  std::set<std::string_view> names;
  for (const MixSource& source : sources) names.insert(source.name);
  std::vector<EarlierList> lists;
  for (const auto& [text, set] : *request.exclude) {
    const ListedSource listed = ListedSource::Parse(text);
    if (names.contains(listed.name)) continue;
    const auto* source = request.after ? FindInRun(listed, request.after->recipe.mix) : nullptr;
    if (source == nullptr) {
      throw Error(
          ErrorKind::kInvalid,
          "records of '{:.200}' are to be excluded, but that is none of the sources: {:.500}",
          listed.name, fmt::to_string(fmt::join(names, ", ")));
    }
    RequireRecordsOf(listed.name, source->records(), set);
    lists.push_back({.name = listed.name, .source = source, .set = set});
  }
  return lists;
}

// As for the exclusions that a run has already, only the user can tell a new source from a changed
// copy of one that is left out.
void RefuseCopiesOf(const EarlierList& list, const EarlierEpoch& earlier,
                    std::span<const MixSource> sources) {
  if (earlier.others_are_new) return;
  if (std::ranges::count(sources, list.source->fingerprint(), &MixSource::fingerprint) > 0) return;
  const auto known = KnownSources(earlier.recipe.mix);
  for (const MixSource& source : sources) {
    if (known.contains(source.fingerprint)) continue;
    throw Error(ErrorKind::kInvalid,
                "records of {0:.200} are to be excluded, but that is none of the sources. They "
                "would come if {1} is a changed copy. If it is other data, or you exclude records "
                "by their new numbers, add --new-sources (new_sources in HTTP and Python)",
                list.name, source.name);
  }
}

// Exclusions belong to records, under however many names a run has those.
std::map<uint64_t, NumberSet> ExcludedByFingerprint(const EarlierEpoch& earlier) {
  const pb::Mixture& mix = earlier.recipe.mix;
  const std::vector<NumberSet> lists = ExcludedOf(mix, earlier.long_lists);
  std::map<uint64_t, NumberSet> excluded;
  for (auto list = lists.begin(); const auto* sources : {&mix.sources(), &mix.resting()}) {
    for (const pb::Mixture::Source& source : *sources) {
      const auto [all, is_first] = excluded.emplace(source.fingerprint(), *list);
      if (!is_first) all->second = NumberSet::Union(std::array{all->second, *list});
      ++list;
    }
  }
  return excluded;
}

// The recipe's sources that a list's name may mean.
std::vector<size_t> MeantBy(std::string_view name, std::span<const MixSource> sources,
                            const pb::Mixture& recipe) {
  const auto is_alike = [&](std::string_view other) {
    return name.substr(name.rfind('/') + 1) == other.substr(other.rfind('/') + 1);
  };
  std::set<uint64_t> renamed;
  for (const auto& earlier : recipe.earlier_names()) {
    if (is_alike(earlier.name())) renamed.insert(earlier.fingerprint());
  }
  std::vector<size_t> named;
  std::vector<size_t> alike;
  for (size_t index = 0; index < sources.size(); ++index) {
    const pb::Mixture::Source& recorded = recipe.sources(static_cast<int>(index));
    if (sources[index].name == name) named.push_back(index);
    if (is_alike(sources[index].name) || is_alike(recorded.name()) ||
        renamed.contains(recorded.fingerprint())) {
      alike.push_back(index);
    }
  }
  return named.empty() ? alike : named;
}

// An unknown name must stand for a list that no other name does, and that is long or is that of a
// resting source.
void RequireListsOf(const pb::Mixture& recipe, const std::vector<NumberSet>& own,
                    const NumberSets& named, std::span<const MixSource> sources) {
  const auto refusal = [](const std::string& name) {
    return Error(ErrorKind::kInvalid, "the recipe excludes other records of {:.200}", name);
  };
  std::vector<NumberSet> unnamed = own;
  if (!HasLongLists(recipe)) std::fill_n(unnamed.begin(), sources.size(), NumberSet());
  std::vector<std::string> unknown;
  for (const auto& [name, set] : named) {
    std::vector<size_t> meant = MeantBy(name, sources, recipe);
    if (meant.empty()) unknown.push_back(name);
    const auto differs = [&](size_t index) { return own[index].packed() != set.packed(); };
    if (std::erase_if(meant, differs) > 0 && meant.empty()) throw refusal(name);
    for (const size_t index : meant) unnamed[index] = {};
  }
  for (const std::string& name : unknown) {
    if (!TakeEqual(unnamed, named.at(name))) throw refusal(name);
  }
}

}  // namespace

bool BeginsHoldoutByContent(const MixRequest& request, std::span<const MixSource> sources) {
  if (!request.after || HoldoutByOf(request.after->recipe.mix) != "content")
    return HoldoutAskedBy(request) == "content";
  const auto known = KnownSources(request.after->recipe.mix);
  return !std::ranges::all_of(sources, [&](auto& one) { return known.contains(one.fingerprint); });
}

void CheckMixRequest(const MixRequest& request, std::span<const MixSource> sources) {
  const auto refuse_if = [](bool wrong, std::string_view cause) {
    if (wrong) throw Error(ErrorKind::kInvalid, "{}", cause);
  };
  if (request.recipe) return CheckRecipe(request, sources);
  ListsOfEarlierSources(request, sources);  // Checks the names.
  refuse_if(request.after && !request.consumed.empty(), "give after or consumed, not both");
  const bool weighted = !request.weights.empty();
  refuse_if(weighted && !request.repeats.empty(), "give repeats or weights, not both");
  refuse_if(request.size_bytes && request.records, "give a size or a count of records, not both");
  refuse_if(!weighted && (request.size_bytes || request.records || request.repeat_max),
            "size, records and max-repeat go with weights; a single source takes the weight 1");
  refuse_if(request.size_bytes == 0 || request.records == 0, "the size must be more than 0");
  refuse_if(request.only_holdout && !request.holdout, "only-holdout needs a holdout fraction");
  const uint64_t holdout = ParseBillionths(request.holdout.value_or("0"), "the holdout");
  refuse_if(holdout >= kBillion,
            "the holdout is a fraction, such as 0.01, and must be less than 1");
  refuse_if(request.holdout_by && !request.holdout, "holdout-by needs a holdout fraction");
  pb::Mixture unused;
  refuse_if(
      (holdout > 0 || request.holdout_by) && !SetHoldoutBy(HoldoutAskedBy(request), unused),
      "a holdout needs --holdout-by (holdout_by in HTTP and Python). With `column:NAME`, a record "
      "stays on its side while it keeps its key in that column of Parquet or JSON lines. With "
      "`content`, it stays there while other records change. `position` keeps aligned files "
      "aligned, and holds out what eshuf 0.2.0 did");
  for (const std::string& text : request.consumed) ParseBillionths(text, "consumed");
  if (!request.consumed.empty()) ValuePlaces(sources, request.consumed.size(), "consumed");
  for (const std::string& text : request.repeats) ParseRepeat(text, "a repeat");
  for (const std::string& text : request.weights) ParseWeight(text);
  if (request.repeat_max) ParseRepeat(*request.repeat_max, "max-repeat");
  if (weighted) ValuePlaces(sources, request.weights.size(), "weights");
}

pb::Mixture ResolveMixture(const MixRequest& request, std::span<const MixSource> sources,
                           uint64_t epoch) {
  CheckMixRequest(request, sources);
  pb::Mixture mix =
      request.recipe ? Prescribed(*request.recipe, sources) : AskedFor(request, sources);
  LeaveOutWhatFollows(epoch, mix);
  CheckMixture(mix);
  return mix;
}

NumberSets AddExclusions(const MixRequest& request, std::span<const MixSource> sources,
                         pb::Mixture& mix) {
  const NumberSets named = request.exclude ? ByName(*request.exclude) : NumberSets();
  if (request.recipe) {
    const NumberSets given = ByHash(named);
    const std::vector<NumberSet> excluded = ExcludedOf(request.recipe->mix, given);
    RequireListsOf(request.recipe->mix, excluded, named, sources);
    return SetExcluded(excluded, mix);
  }
  std::map<uint64_t, NumberSet> inherited;
  if (request.after) inherited = ExcludedByFingerprint(*request.after);
  for (const EarlierList& list : ListsOfEarlierSources(request, sources)) {
    RefuseCopiesOf(list, *request.after, sources);
    NumberSet& all = inherited[list.source->fingerprint()];
    all = NumberSet::Union(std::array{all, list.set});
  }
  std::vector<NumberSet> excluded;
  excluded.reserve(sources.size() + mix.resting().size());
  for (const MixSource& source : sources) excluded.push_back(inherited[source.fingerprint]);
  for (const auto& source : mix.resting()) excluded.push_back(inherited[source.fingerprint()]);
  for (size_t index = 0; index < sources.size(); ++index) {
    const auto more = named.find(sources[index].name);
    if (more != named.end())
      excluded[index] = NumberSet::Union(std::array{excluded[index], more->second});
  }
  return SetExcluded(excluded, mix);
}

void CheckExclusions(const MixRequest& request, std::span<const NumberSet> excluded,
                     std::span<const MixSource> sources) {
  std::map<std::string_view, ListedSource> lists;  // By name.
  if (request.exclude) {
    for (const auto& [text, set] : *request.exclude) {
      const ListedSource listed = ListedSource::Parse(text);
      lists[listed.name] = listed;
    }
  }
  std::map<uint64_t, size_t> firsts;  // By fingerprint.
  for (size_t index = 0; const MixSource& source : sources) {
    RequireSameRecords(lists[source.name], source.fingerprint);
    const size_t first = firsts.emplace(source.fingerprint, index).first->second;
    const NumberSet& set = excluded[index++];
    if (!request.recipe && source.fingerprint != 0 && set.packed() != excluded[first].packed()) {
      throw Error(ErrorKind::kInvalid,
                  "{} and {} have the same records, so one that is excluded from only one of them "
                  "would stay in. Exclude it under both names",
                  sources[first].name, source.name);
    }
    RequireRecordsOf(source.name, source.whole.records(), set);
  }
}

void CheckWeightsSurviveExclusions(const MixRequest& request, std::span<const MixSource> sources,
                                   const pb::Mixture& mix, uint64_t epoch) {
  if (request.weights.empty() || epoch > 0 || request.after || !request.consumed.empty()) return;
  const std::vector<size_t> places = ValuePlaces(sources, request.weights.size(), "weights");
  std::vector<uint64_t> records(request.weights.size());  // Of the sources that share a weight.
  std::vector<uint64_t> excluded(records.size());
  for (size_t index = 0; const pb::Mixture::Source& source : mix.sources()) {
    records[places[index]] += source.records();
    excluded[places[index++]] += source.excluded().records();
  }
  for (size_t index = 0; index < sources.size(); ++index) {
    const size_t place = places[index];
    if (excluded[place] <= records[place] / 10) continue;
    throw Error(ErrorKind::kInvalid,
                "weights count excluded records too, so {}{} would fall short of its weight: {} of "
                "its {} records are excluded. Use --repeat instead, which says how often each "
                "record that is left appears. These weights come to a repeat of {} for it",
                sources[index].name,
                std::ranges::count(places, place) > 1 ? " with the rest of its pattern" : "",
                excluded[place], records[place], BillionthsText(RepeatOf(mix, index)));
  }
}

void ParseEpochSize(std::string_view text, MixRequest& request) {
  if (boost::iends_with(text, kTokensUnit)) {
    request.size_tokens = ParseTokenCount(text);
    return;
  }
  request.size_bytes = ParseSize(text);
  const size_t unit = text.find_first_not_of("0123456789. ");
  if (unit == std::string_view::npos || std::tolower(text[unit]) != 'b') return;
  throw Error(
      ErrorKind::kInvalid,
      "the size '{}' could mean bytes or billions. A size counts bytes, as in 2TB or a plain "
      "number, or tokens, as in 10B-tokens; to count records, use --records",
      text);
}

void CountSizeInBytes(MixRequest& request, uint64_t token_bytes) {
  if (!request.size_tokens) return;
  if (token_bytes == 0) {
    throw Error(ErrorKind::kInvalid,
                "a size in tokens needs documents of tokens: the format tokens:TYPE:EOS, or "
                "Megatron's files");
  }
  request.size_bytes = *request.size_tokens * token_bytes;
  request.size_tokens.reset();
}

std::string BillionthsText(__uint128_t billionths) {
  std::string text = fmt::format("{}.{:09}", billionths / kBillion, billionths % kBillion);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

uint64_t ParseBillionths(const std::string& text, std::string_view what) {
  const Integer value = ParseDecimal(text, what);
  const Integer billionth = PowerOfTen(kPlaces) / kBillion;
  if (value % billionth != 0) {
    throw Error(ErrorKind::kInvalid, "{} may have at most nine decimals, and {} has more", what,
                text);
  }
  if (value > billionth * kRepeatMax) {
    throw Error(ErrorKind::kInvalid, "{} may be at most {}, not {}", what, kRepeatMax / kBillion,
                text);
  }
  return (value / billionth).convert_to<uint64_t>();
}

}  // namespace eshuf
