#include "app/audit/folder_origins.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "app/audit/mixed_epoch.h"
#include "app/audit/whole_records.h"
#include "records/format/tar.h"
#include "records/input/key_ledger.h"
#include "records/order/exclusions.h"

namespace eshuf {
namespace {

constexpr uint64_t kNumbersAtOnceMax = 1 << 30;
constexpr uint32_t kNumbersInBatch = 1 << 14;

// A position's key is within this many standard deviations of where it is expected.
constexpr double kDeviationsMax = 20;

uint64_t NumbersIn(const Manifest& manifest) {
  return manifest.mix.sources().empty() ? manifest.records : FirstNumbers(manifest.mix).back();
}

// Keys are uniform, so only those near the positions' share of all keys are kept and sorted.
std::vector<uint64_t> NumbersAt(const Manifest& manifest, const MixedEpoch* mixed, uint64_t begin,
                                uint64_t end) {
  const auto records = static_cast<double>(manifest.records);
  const double margin = kDeviationsMax * (std::sqrt(records) + 1);
  const double low = (static_cast<double>(begin) - margin) / records * 0x1p64;
  const double high = (static_cast<double>(end) + margin) / records * 0x1p64;
  KeyCipher cipher(MakeJobKey(manifest.seed, manifest.epoch));
  std::vector<std::pair<RecordKey, uint64_t>> near;
  uint64_t below = 0;
  uint64_t seen = 0;
  std::vector<uint32_t> offsets;
  std::vector<uint64_t> prefixes;
  for (uint64_t first = 0, all = NumbersIn(manifest); first < all; first += kNumbersInBatch) {
    offsets.resize(std::min<uint64_t>(kNumbersInBatch, all - first));
    std::iota(offsets.begin(), offsets.end(), 0);
    if (mixed != nullptr) offsets = mixed->Chosen(first, offsets.size());
    prefixes.resize(offsets.size());
    std::ranges::transform(offsets, prefixes.begin(), std::bind_front(std::plus(), first));
    cipher.ToKeyPrefixes(prefixes);
    seen += offsets.size();
    for (size_t index = 0; index < offsets.size(); ++index) {
      const auto prefix = static_cast<double>(prefixes[index]);
      below += prefix < low ? 1 : 0;
      if (prefix < low || prefix > high) continue;
      near.emplace_back(cipher.KeyOf(first + offsets[index]), first + offsets[index]);
    }
  }
  if (seen != manifest.records || below > begin || below + near.size() < end) {
    throw Error(ErrorKind::kInvalid, "the folder has {} records, but its sources would give {}",
                manifest.records, seen);
  }
  std::ranges::sort(near);
  std::vector<uint64_t> numbers;
  for (uint64_t at = begin; at < end; ++at) numbers.push_back(near[at - below].second);
  return numbers;
}

// What a new key leaves of a sample.
std::vector<std::string_view> ContentsOfMembers(std::string_view sample) {
  std::vector<std::string_view> contents;
  while (const std::optional<TarMember> member = ParseTarMember(sample)) {
    if (member->kind == TarMember::Kind::kEnd || member->bytes() > sample.size()) break;
    contents.push_back(sample.substr(member->head_bytes, member->data_bytes));
    sample.remove_prefix(member->bytes());
  }
  return contents;
}

Error OtherInputs(std::string_view cause) {
  return Error(ErrorKind::kInvalid,
               "the folder was not made of these inputs: {}. The inputs, their order, --format, "
               "--columns and --where must be those of the shuffle",
               cause);
}

}  // namespace

bool TellsOriginsAtOnce(const Manifest& manifest) {
  return !manifest.mix.holdout_by_content() && !HasLongLists(manifest.mix) &&
         NumbersIn(manifest) <= kNumbersAtOnceMax;
}

std::vector<FolderOrigin> OriginsAt(const Manifest& manifest, const pb::Format& format,
                                    const Inputs* inputs, const NumberSets& long_lists,
                                    uint64_t begin, uint64_t end) {
  const pb::Mixture& mix = manifest.mix;
  std::optional<MixedEpoch> mixed;
  if (!mix.sources().empty()) mixed.emplace(manifest, format, long_lists);
  if (mixed && mix.holdout_by_content()) {
    CHECK(inputs != nullptr);
    ForEachInputRecord(*inputs, std::bind_front(&MixedEpoch::AddInput, &*mixed));
  }
  const std::vector<uint64_t> firsts = FirstNumbers(mix);
  std::vector<FolderOrigin> origins;
  for (const uint64_t number : NumbersAt(manifest, mixed ? &*mixed : nullptr, begin, end)) {
    const Appearance appearance =
        mixed ? AppearanceOf(mix, firsts, number) : Appearance{.index = number};
    uint64_t record = appearance.index;
    for (int source = 0; source < appearance.source; ++source) {
      record += mix.sources(source).records();
    }
    origins.push_back({.number = number, .appearance = appearance, .record = record});
  }
  return origins;
}

void FindFiles(const Inputs& inputs, std::span<const std::string> records,
               std::span<FolderOrigin> origins) {
  std::multimap<uint64_t, size_t> wanted;
  for (size_t index = 0; index < origins.size(); ++index) {
    wanted.emplace(origins[index].record, index);
  }
  const bool has_keys = HasKeys(inputs.format);
  std::pair<std::string, uint32_t> last_file;
  uint64_t passed = 0;
  uint64_t in_file = 0;
  ForEachFileRecord(inputs, [&](const pb::InputFile& file, std::string_view record) {
    if (file.path() != last_file.first || file.source() != last_file.second) {
      last_file = {file.path(), file.source()};
      in_file = 0;
    }
    for (; !wanted.empty() && wanted.begin()->first == passed; wanted.erase(wanted.begin())) {
      const size_t index = wanted.begin()->second;
      if (has_keys ? ContentsOfMembers(record) != ContentsOfMembers(records[index])
                   : record != records[index]) {
        throw OtherInputs(fmt::format("record {} of {} differs", in_file, file.path()));
      }
      origins[index].file = file.path();
      origins[index].record_in_file = in_file;
    }
    ++passed;
    ++in_file;
    return !wanted.empty();
  });
  if (!wanted.empty()) throw OtherInputs(fmt::format("they have only {} records", passed));
}

}  // namespace eshuf
