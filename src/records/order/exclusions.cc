#include "records/order/exclusions.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kLooseMax = 256 * kKiB;
constexpr size_t kSourcesMax = 10'000;
constexpr std::string_view kDigestMark = "@digest=";
constexpr size_t kDigestDigits = 16;

std::string_view Trimmed(std::string_view text) {
  const auto is_space = [](char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; };
  // Lists that were joined have a byte order mark each.
  while (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

void CheckCount(uint64_t records) {
  if (records <= kExcludedMax) return;
  throw Error(ErrorKind::kInvalid,
              "at most {} records may be excluded. Load the data again without them", kExcludedMax);
}

bool IsLong(const pb::Mixture::Source& source) {
  return source.has_excluded() && source.excluded().numbers().empty();
}

NumberSet ListOf(const pb::Mixture::Source& source, const NumberSets& long_lists) {
  const pb::Exclusion& list = source.excluded();
  if (!IsLong(source)) return NumberSet::Of({list.numbers().begin(), list.numbers().end()});
  if (const auto found = long_lists.find(list.sha256()); found != long_lists.end()) {
    return found->second;
  }
  throw Error(
      ErrorKind::kInvalid,
      "the epoch leaves out {} records of {}, and has only the hash of so long a list. Give "
      "that same list with --exclude",
      list.records(), source.name().empty() ? "a source" : source.name());
}

}  // namespace

ListedSource ListedSource::Parse(std::string_view text) {
  const size_t mark = text.rfind(kDigestMark);
  if (mark == std::string_view::npos) return {.name = text};
  const std::string_view digits = text.substr(mark + kDigestMark.size());
  const std::optional<uint64_t> fingerprint = ParseWholeNumber(digits, 16);
  if (!fingerprint || digits.size() != kDigestDigits) return {.name = text};
  return {.name = text.substr(0, mark), .fingerprint = fingerprint};
}

std::string ListedSource::Text() const {
  if (!fingerprint) return std::string(name);
  return fmt::format("{}{}{:0{}x}", name, kDigestMark, *fingerprint, kDigestDigits);
}

std::optional<ExcludedRecord> ParseExcludedRecord(std::string_view line) {
  const size_t colon = line.rfind(':');
  const std::optional<uint64_t> number = ParseWholeNumber(Trimmed(line.substr(colon + 1)));
  if (colon == std::string_view::npos || !number) return std::nullopt;
  return ExcludedRecord{.source = Trimmed(line.substr(0, colon)), .number = *number};
}

void ExclusionReader::AddLine(std::string_view line) {
  line = Trimmed(line);
  if (line.empty()) return;
  if (line.find('\0') != std::string_view::npos) {
    throw Error(ErrorKind::kInvalid,
                "it has zero bytes, as when PowerShell's >> adds UTF-16 to a file. Save the whole "
                "list as UTF-8 text");
  }
  const std::optional<ExcludedRecord> record = ParseExcludedRecord(line);
  if (!record) {
    throw Error(ErrorKind::kInvalid, "'{:.200}' is not SOURCE:NUMBER, such as web:17", line);
  }
  Add(record->source, record->number);
}

void ExclusionReader::Add(std::string_view source, uint64_t number) {
  if (number >= NumberSet::kEnd) {
    throw Error(ErrorKind::kInvalid, "{:.200} has no record {} to exclude", source, number);
  }
  Count(source, 1).loose.push_back(number);
  if (++loose_ == kLooseMax) PackLoose();
}

void ExclusionReader::Add(const NumberSets& by_name) {
  for (const auto& [name, set] : by_name) Count(name, set.size()).sets.push_back(set);
}

ExclusionReader::Gathered& ExclusionReader::Count(std::string_view source, uint64_t numbers) {
  CheckCount(numbers_ += numbers);
  if (const auto found = sources_.find(source); found != sources_.end()) return found->second;
  if (sources_.size() == kSourcesMax) {
    throw Error(ErrorKind::kInvalid, "records of at most {} sources may be excluded", kSourcesMax);
  }
  return sources_[std::string(source)];
}

void ExclusionReader::PackLoose() {
  for (auto& [name, source] : sources_) {
    if (source.loose.empty()) continue;
    source.sets.push_back(NumberSet::Of(std::exchange(source.loose, {})));
  }
  loose_ = 0;
}

NumberSets ExclusionReader::Finish() {
  PackLoose();
  std::map<std::string_view, std::pair<ListedSource, std::vector<NumberSet>>> by_name;
  for (auto& [text, source] : sources_) {
    const ListedSource listed = ListedSource::Parse(text);
    auto& [all, lists] = by_name[listed.name];
    if (all.fingerprint && listed.fingerprint && all.fingerprint != listed.fingerprint) {
      throw Error(ErrorKind::kInvalid,
                  "the exclusions are of two versions of one source, {:.200} and {:.200}, whose "
                  "records have other numbers. Keep only the lines of the present one, and locate "
                  "the other records again in one of its epochs",
                  all.Text(), text);
    }
    if (!all.fingerprint) all = listed;
    std::ranges::move(std::exchange(source.sets, {}), std::back_inserter(lists));
  }
  NumberSets sets;
  for (auto& [name, each] : by_name)
    sets[each.first.Text()] = NumberSet::Union(std::exchange(each.second, {}));
  return sets;
}

NumberSets ByName(const NumberSets& listed) {
  NumberSets by_name;
  for (const auto& [text, set] : listed) by_name.emplace(ListedSource::Parse(text).name, set);
  return by_name;
}

bool HasFingerprints(const NumberSets& listed) {
  return std::ranges::any_of(listed, [](const auto& each) {
    return ListedSource::Parse(each.first).fingerprint.has_value();
  });
}

NumberSets ByHash(const NumberSets& sets) {
  NumberSets by_hash;
  for (const auto& [name, set] : sets) by_hash[set.Sha256()] = set;
  return by_hash;
}

bool TakeEqual(std::span<NumberSet> lists, const NumberSet& set) {
  const auto equal = std::ranges::find(lists, set.packed(), &NumberSet::packed);
  if (equal != lists.end()) *equal = {};
  return equal != lists.end();
}

bool HasLongLists(const pb::Mixture& mix) {
  return std::ranges::any_of(mix.sources(), IsLong) || std::ranges::any_of(mix.resting(), IsLong);
}

std::vector<NumberSet> ExcludedOf(const pb::Mixture& mix, const NumberSets& long_lists) {
  std::vector<NumberSet> excluded;
  for (const auto* sources : {&mix.sources(), &mix.resting()}) {
    for (const pb::Mixture::Source& source : *sources)
      excluded.push_back(ListOf(source, long_lists));
  }
  return excluded;
}

NumberSets SetExcluded(std::span<const NumberSet> excluded, pb::Mixture& mix) {
  uint64_t records = 0;
  for (const NumberSet& set : excluded) records += set.size();
  CheckCount(records);
  NumberSets long_lists;
  for (auto next = excluded.begin();
       auto* sources : {mix.mutable_sources(), mix.mutable_resting()}) {
    for (pb::Mixture::Source& source : *sources) {
      const NumberSet& set = *next++;
      source.clear_excluded();
      if (set.empty()) continue;
      pb::Exclusion& list = *source.mutable_excluded();
      list.set_records(set.size());
      list.set_sha256(set.Sha256());
      if (records > kShortListMax) {
        long_lists[list.sha256()] = set;
      } else {
        set.ForEach(0, NumberSet::kEnd, [&](uint64_t number) { list.add_numbers(number); });
      }
    }
  }
  return long_lists;
}

}  // namespace eshuf
