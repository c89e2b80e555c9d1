// The records that an epoch leaves out by their numbers. All calls throw kInvalid with the cause.
//
// A mixture has the hash of each source's list. If its lists are short, it has their numbers too.
// Long ones go beside it, as NumberSets by their hashes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"

namespace eshuf {

// Both count the records of all sources together.
inline constexpr uint64_t kExcludedMax = 16'000'000;
inline constexpr uint64_t kShortListMax = 10'000;

// A list's SOURCE is a name, or NAME@digest=DIGEST if its numbers count only the records that have
// this fingerprint.
struct ListedSource {
  std::string_view name;
  std::optional<uint64_t> fingerprint;

  static ListedSource Parse(std::string_view text);
  [[nodiscard]] std::string Text() const;
};

struct ExcludedRecord {
  std::string_view source;
  uint64_t number = 0;
};

// No value unless the line is SOURCE:NUMBER.
std::optional<ExcludedRecord> ParseExcludedRecord(std::string_view line);

// Gathers what users list, in any order, with little more memory than the result takes.
class ExclusionReader {
 public:
  void AddLine(std::string_view line);  // SOURCE:NUMBER, or only white space.
  void Add(std::string_view source, uint64_t number);
  void Add(const NumberSets& by_name);

  // By the texts of ListedSources, one for each name. It has a fingerprint if any line gave one.
  NumberSets Finish();

 private:
  struct Gathered {
    std::vector<uint64_t> loose;
    std::vector<NumberSet> sets;
  };

  Gathered& Count(std::string_view source, uint64_t numbers);
  void PackLoose();

  std::map<std::string, Gathered, std::less<>> sources_;
  uint64_t numbers_ = 0;
  uint64_t loose_ = 0;
};

// Both take what ExclusionReader::Finish gives.
NumberSets ByName(const NumberSets& listed);
bool HasFingerprints(const NumberSets& listed);

NumberSets ByHash(const NumberSets& sets);

// Empties one of the lists that equals `set`. False if there is none.
bool TakeEqual(std::span<NumberSet> lists, const NumberSet& set);

bool HasLongLists(const pb::Mixture& mix);

// For each of the mixture's sources, and then for each resting one. Throws if a list is not among
// `long_lists`.
std::vector<NumberSet> ExcludedOf(const pb::Mixture& mix, const NumberSets& long_lists);

// The reverse. Returns the long lists.
NumberSets SetExcluded(std::span<const NumberSet> excluded, pb::Mixture& mix);

}  // namespace eshuf
