#include "heal/inventory.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "catalog/keys.h"

namespace eshuf {
namespace {

// Blocks left in place are not among them.
std::vector<const pb::Blob*> BlobsOf(const pb::Dataset& dataset) {
  std::vector<const pb::Blob*> blobs;
  for (const pb::Block& block : dataset.blocks()) {
    if (block.blob().holders_size() > 0) blobs.push_back(&block.blob());
  }
  for (const pb::Blob& keys : dataset.keys()) blobs.push_back(&keys);
  return blobs;
}

std::vector<const pb::Blob*> BlobsOf(const pb::Epoch& epoch) {
  std::vector<const pb::Blob*> blobs;
  for (const pb::Segment& segment : epoch.segments()) {
    if (segment.blob().holders_size() > 0) blobs.push_back(&segment.blob());
  }
  return blobs;
}

struct DatasetKind {
  using Document = pb::Dataset;

  static Task<StoredDataset> Get(Catalog& catalog, uint64_t id) { return catalog.datasets.Get(id); }
  static Task<bool> Replace(Catalog& catalog, StoredDataset changed) {
    return catalog.datasets.Replace(std::move(changed));
  }
  static pb::Blob& Pointer(pb::DatasetRecord& record) {
    return *record.mutable_contents()->mutable_document();
  }
  static auto Load(Documents& documents, const pb::Blob& blob) { return documents.Dataset(blob); }
  static uint32_t Copies(const CoordinatorContext& coordinator, const pb::DatasetRecord&) {
    return coordinator.options.DocumentCopies();
  }
  static uint32_t DocumentCopies(const CoordinatorContext& coordinator) {
    return coordinator.options.DocumentCopies();
  }
};

struct EpochKind {
  using Document = pb::Epoch;

  static Task<StoredJob> Get(Catalog& catalog, uint64_t id) {
    co_return RequireCommitted(id, co_await catalog.jobs.Get(id));
  }
  static Task<bool> Replace(Catalog& catalog, StoredJob changed) {
    return catalog.jobs.Replace(std::move(changed));
  }
  static pb::Blob& Pointer(pb::JobRecord& record) { return *record.mutable_document(); }
  static auto Load(Documents& documents, const pb::Blob& blob) { return documents.Epoch(blob); }
  static uint32_t Copies(const CoordinatorContext&, const pb::JobRecord& record) {
    return record.copies();
  }
  // An epoch can be made again, so it is better served from one machine than not at all.
  static uint32_t DocumentCopies(const CoordinatorContext& coordinator) {
    std::set<std::string_view> machines;
    for (const Member* const member : coordinator.fleet.roster.Usable()) {
      machines.insert(member->said.machine());
    }
    return std::clamp<uint32_t>(machines.size(), 1, coordinator.options.DocumentCopies());
  }
};

// False if no change is about this blob. A blob without holders would read as one left in place.
bool Apply(const HolderChanges& changes, pb::Blob& blob) {
  const auto found = changes.find(blob.name());
  if (found == changes.end()) return false;
  const HolderChange& change = found->second;
  std::set<uint64_t> holders = change.added;
  for (const uint64_t holder : blob.holders()) {
    if (!change.removed.contains(holder)) holders.insert(holder);
  }
  if (!holders.empty()) blob.mutable_holders()->Assign(holders.begin(), holders.end());
  return true;
}

bool Apply(const HolderChanges& changes, pb::Dataset& dataset) {
  bool changed = false;
  for (pb::Block& block : *dataset.mutable_blocks())
    changed |= Apply(changes, *block.mutable_blob());
  for (pb::Blob& keys : *dataset.mutable_keys()) changed |= Apply(changes, keys);
  return changed;
}

void Apply(const HolderChanges& changes, pb::Epoch& epoch) {
  for (pb::Segment& segment : *epoch.mutable_segments()) Apply(changes, *segment.mutable_blob());
}

template <typename Kind>
Task<Inventory> Take(CoordinatorContext& coordinator, uint64_t owner) {
  auto stored = co_await Kind::Get(coordinator.catalog, owner);
  const pb::Blob& pointer = Kind::Pointer(stored.record);
  const auto document = co_await OrUnavailable(Kind::Load(coordinator.documents, pointer));
  co_return Inventory{.pointer = pointer,
                      .messages = {document},
                      .blobs = BlobsOf(*document),
                      .copies = Kind::Copies(coordinator, stored.record)};
}

// False if the record has changed since it was read.
template <typename Kind, typename Record>
Task<bool> Swap(CoordinatorContext& coordinator, Stored<Record> stored,
                std::shared_ptr<const Message> document) {
  pb::Blob& pointer = Kind::Pointer(stored.record);
  pointer = co_await SaveDocument(coordinator.fleet, stored->id(), *document,
                                  Kind::DocumentCopies(coordinator));
  coordinator.documents.Remember(pointer, std::move(document));
  co_return co_await Kind::Replace(coordinator.catalog, std::move(stored));
}

template <typename Kind>
Task<> Publish(CoordinatorContext& coordinator, uint64_t owner, HolderChanges changes) {
  while (true) {
    auto stored = co_await Kind::Get(coordinator.catalog, owner);
    const auto current =
        co_await OrUnavailable(Kind::Load(coordinator.documents, Kind::Pointer(stored.record)));
    const auto changed = std::make_shared<typename Kind::Document>(*current);
    Apply(changes, *changed);
    if (co_await Swap<Kind>(coordinator, std::move(stored), changed)) co_return;
  }
}

Task<std::shared_ptr<const pb::Dataset>> LoadPart(CoordinatorContext& coordinator,
                                                  const pb::PartRecord& part) {
  return OrUnavailable(coordinator.documents.Dataset(part.contents().document()));
}

// All parts make one inventory, so that each worker is asked once however many there are.
Task<Inventory> TakeParts(CoordinatorContext& coordinator, uint64_t upload) {
  Inventory inventory{.copies = coordinator.options.DocumentCopies()};
  for (const pb::PartRecord& part : co_await coordinator.catalog.datasets.Parts(upload)) {
    const auto pointer = std::make_shared<const pb::Blob>(part.contents().document());
    const auto document = co_await LoadPart(coordinator, part);
    inventory.messages.insert(inventory.messages.end(), {pointer, document});
    inventory.blobs.push_back(pointer.get());
    std::ranges::copy(BlobsOf(*document), std::back_inserter(inventory.blobs));
  }
  co_return inventory;
}

// Only the healer changes a part, so a swap fails only if the upload has been removed.
Task<> PublishParts(CoordinatorContext& coordinator, uint64_t upload, HolderChanges changes) {
  MetaStore& meta = coordinator.catalog.meta;
  for (auto& part : co_await ListRecords<pb::PartRecord>(meta, keys::Under(keys::kParts, upload))) {
    pb::Dataset document = *co_await LoadPart(coordinator, part.record);
    pb::Blob& pointer = *part.record.mutable_contents()->mutable_document();
    if (Apply(changes, document)) {
      pointer = co_await SaveDocument(coordinator.fleet, upload, document,
                                      coordinator.options.DocumentCopies());
    } else if (!Apply(changes, pointer)) {
      continue;
    }
    const std::string key = keys::Of(keys::kParts, upload, uint64_t{part->index()});
    MetaTransaction swap{.conditions = {{key, part.revision}},
                         .puts = {{key, Encode(part.record)}}};
    co_await meta.Commit(std::move(swap));
  }
}

}  // namespace

HolderChange ChangeBetween(const pb::Blob& before, const pb::Blob& after) {
  HolderChange change{.added = {after.holders().begin(), after.holders().end()}};
  for (const uint64_t holder : before.holders()) {
    if (change.added.erase(holder) == 0) change.removed.insert(holder);
  }
  return change;
}

Task<Inventory> TakeInventory(CoordinatorContext& coordinator, Holding holding) {
  if (holding.kind == Holding::kUpload) return TakeParts(coordinator, holding.owner);
  return holding.kind == Holding::kDataset ? Take<DatasetKind>(coordinator, holding.owner)
                                           : Take<EpochKind>(coordinator, holding.owner);
}

Task<> PublishHolders(CoordinatorContext& coordinator, Holding holding, HolderChanges changes) {
  if (holding.kind == Holding::kUpload) {
    return PublishParts(coordinator, holding.owner, std::move(changes));
  }
  return holding.kind == Holding::kDataset
             ? Publish<DatasetKind>(coordinator, holding.owner, std::move(changes))
             : Publish<EpochKind>(coordinator, holding.owner, std::move(changes));
}

Task<> PublishEpoch(CoordinatorContext& coordinator, uint64_t job, pb::Epoch epoch) {
  const auto document = std::make_shared<const pb::Epoch>(std::move(epoch));
  while (!co_await Swap<EpochKind>(coordinator, co_await EpochKind::Get(coordinator.catalog, job),
                                   document)) {
  }
}

}  // namespace eshuf
