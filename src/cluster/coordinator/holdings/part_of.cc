#include "cluster/coordinator/holdings/part_of.h"

#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/protocol/load_blocks.h"

namespace eshuf {
namespace {

// Of the part that begins at record `first`. Empty files at its edges may be its neighbours'.
bool AddFiles(const pb::Dataset& whole, uint64_t first, const pb::DatasetContents& part,
              pb::Dataset& rest) {
  std::vector<uint64_t> starts = {0};
  for (const pb::DatasetFile& file : whole.files())
    starts.push_back(starts.back() + file.records());
  for (size_t begin = 0; begin + part.files() < starts.size(); ++begin) {
    if (starts[begin] != first || starts[begin + part.files()] != first + part.records()) continue;
    const auto files = whole.files().begin() + static_cast<int>(begin);
    rest.mutable_files()->Add(files, files + static_cast<int>(part.files()));
    return true;
  }
  return false;
}

}  // namespace

std::optional<PackedDataset> PartOf(const PackedDataset& whole, const pb::PartRecord& part,
                                    const Digest& digest) {
  std::vector<Digest> before(1);  // Of all blocks before each.
  for (size_t index = 0; index < whole.size(); ++index) {
    Digest next = before.back();
    next.Append(whole.facts(index).decoded);
    before.push_back(next);
  }
  pb::Dataset rest;
  *rest.mutable_format() = part.contents().format();
  const std::string keys_prefix = fmt::format("{}keys-{}-", kBlockNamePrefix, part.index());
  for (const pb::Blob& keys : whole.rest().keys()) {
    if (keys.name().starts_with(keys_prefix)) *rest.add_keys() = keys;
  }
  const std::string block_prefix = fmt::format("{}{}-", kBlockNamePrefix, part.index());
  for (size_t begin = 0; begin < before.size(); ++begin) {
    Digest wanted = before[begin];
    wanted.Append(digest);
    const auto found = std::ranges::lower_bound(before, wanted.records, {}, &Digest::records);
    if (found == before.end() || *found != wanted) continue;
    const size_t end = found - before.begin();
    // Two parts may have the same records.
    if (begin < end && !whole.item(begin).has_in_place() &&
        !whole.item(begin).blob().name().starts_with(block_prefix)) {
      continue;
    }
    if (!AddFiles(whole.rest(), before[begin].records, part.contents(), rest)) continue;
    std::vector<std::string_view> dictionaries = whole.dictionaries();
    if (part.contents().coded_bytes() == 0) dictionaries.clear();
    return PackedDataset(rest, dictionaries, [&](const PackedDataset::Sink& add) {
      for (size_t index = begin; index < end; ++index) add(whole.item(index));
    });
  }
  return std::nullopt;
}

}  // namespace eshuf
