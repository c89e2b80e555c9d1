#include "cluster/coordinator/holdings/changes.h"

#include <optional>
#include <vector>

#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

std::pair<uint64_t, uint64_t> HashOf(std::string_view name) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return {hash.low64, hash.high64};
}

// A blob without holders would read as one left in place.
void Apply(const HolderChange* change, pb::Blob& blob) {
  if (change == nullptr) return;
  auto holders = change->added;
  for (const WorkerId holder : HoldersOf(blob)) {
    if (!change->removed.contains(holder)) holders.insert(holder);
  }
  if (!holders.empty()) blob.mutable_holders()->Assign(holders.begin(), holders.end());
}

// Returns whether its bytes have changed.
template <typename Item>
bool ApplyToItem(const HolderChanges& changes, Item& item) {
  if (!item.has_blob()) return false;
  const HolderChange* const change = changes.Find(item.blob().name());
  if (change == nullptr || change->recoded.empty()) {
    Apply(change, *item.mutable_blob());
    return false;
  }
  CHECK(item.ParseFromString(change->recoded));
  return true;
}

// No value if one of its blocks is recoded.
std::optional<BlockSheet> Moved(const BlockSheet& sheet, const HolderChanges& changes) {
  std::vector<BlockPlace> places(sheet.size());
  bool any = false;
  pb::Blob blob;
  for (size_t row = 0; row < sheet.size(); ++row) {
    sheet.Read(row, blob);
    const HolderChange* const change = changes.Find(blob.name());
    if (change != nullptr && !change->recoded.empty()) return std::nullopt;
    any |= change != nullptr;
    Apply(change, blob);
    places[row].home = sheet.home(row);
    for (const WorkerId holder : HoldersOf(blob)) places[row].holders.push_back(holder);
  }
  return any ? sheet.WithPlaces(places) : sheet;
}

BlockSheet Recoded(const BlockSheet& sheet, const HolderChanges& changes, pb::Dataset& rest) {
  SheetWriter writer;
  pb::Block block;
  for (size_t row = 0; row < sheet.size(); ++row) {
    sheet.Read(row, block);
    if (ApplyToItem(changes, block)) NoteRecoding(rest, block.blob());
    writer.Add(block);
  }
  return writer.Finish().front();
}

}  // namespace

HolderChange& HolderChanges::operator[](std::string_view name) {
  const auto [place, is_new] = places_.try_emplace(HashOf(name), entries_.size());
  return is_new ? entries_.emplace_back() : entries_[place->second];
}

const HolderChange* HolderChanges::Find(std::string_view name) const {
  const auto place = places_.find(HashOf(name));
  return place == places_.end() ? nullptr : &entries_[place->second];
}

void HolderChanges::Share(std::string_view name, std::string_view other) {
  const auto found = places_.find(HashOf(other));
  if (found == places_.end()) return;
  const size_t place = found->second;
  places_[HashOf(name)] = place;
}

void HolderChanges::KeepAllHolders() {
  for (HolderChange& change : entries_) change.removed.clear();
}

void NoteChange(const pb::Blob& blob, std::span<const WorkerId> holders, HolderChanges& changes) {
  HolderChange change{.added = {holders.begin(), holders.end()}};
  for (const WorkerId holder : HoldersOf(blob)) {
    if (change.added.erase(holder) == 0) change.removed.insert(holder);
  }
  if (!change.added.empty() || !change.removed.empty()) changes[blob.name()] = std::move(change);
}

void NoteRecoding(pb::Dataset& rest, const pb::Blob& blob) {
  const uint64_t mark = MarkOf(blob);
  rest.set_recoding(XXH3_64bits_withSeed(&mark, sizeof mark, rest.recoding()) | 1);
}

Task<std::shared_ptr<const PackedDataset>> Changed(Host& host, const PackedDataset& dataset,
                                                   const HolderChanges& changes) {
  bool recodes = false;
  pb::Dataset rest;
  co_await MoveBytes(host, dataset.stored_bytes(), [&] { rest = dataset.rest(); });
  for (pb::Blob& keys : *rest.mutable_keys()) Apply(changes.Find(keys.name()), keys);
  std::vector<BlockSheet> sheets = dataset.sheets();
  for (BlockSheet& sheet : sheets) {
    co_await host.Offload([&] {
      const std::optional<BlockSheet> moved = Moved(sheet, changes);
      recodes |= !moved;
      sheet = moved ? *moved : Recoded(sheet, changes, rest);
    });
  }
  std::shared_ptr<const PackedDataset> changed;
  co_await MoveBytes(host, dataset.stored_bytes(), [&] {
    changed = std::make_shared<PackedDataset>(
        recodes ? PackedDataset(std::move(rest), dataset.dictionaries(), std::move(sheets))
                : dataset.Moved(std::move(rest), std::move(sheets)));
  });
  co_return changed;
}

Task<std::shared_ptr<const PackedEpoch>> Changed(Host& host, const PackedEpoch& epoch,
                                                 const HolderChanges& changes) {
  const auto segments = [&](const PackedEpoch::Sink& add) {
    for (pb::Segment segment : epoch.items()) {
      ApplyToItem(changes, segment);
      add(segment);
    }
  };
  std::shared_ptr<const PackedEpoch> changed;
  co_await host.Offload([&] {
    changed = std::make_shared<PackedEpoch>(epoch.rest(), epoch.dictionaries(), segments);
  });
  co_return changed;
}

}  // namespace eshuf
