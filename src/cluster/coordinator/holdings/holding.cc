#include "cluster/coordinator/holdings/holding.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/context/mirror_keeper.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// An upload has a document for each of up to thousands of parts. Small ones cost round trips and
// syncs, which overlap. Large ones cost bytes, and would only make each other miss their timeouts.
Task<> ForEachDocument(Host& host, std::span<const Pointer> pointers,
                       std::function<Task<>(size_t)> step) {
  if (pointers.size() == 1) co_return co_await step(0);
  constexpr uint64_t kDocumentsMax = 32;
  constexpr uint64_t kBytesMax = 2 * kMiB;
  uint64_t largest = kBytesMax / kDocumentsMax;
  for (const Pointer& pointer : pointers) largest = std::max(largest, pointer.document.size());
  co_await ForEach(host, pointers.size(), DivideUp(kBytesMax, largest), std::move(step));
}

Task<> FetchBlobs(CoordinatorContext& coordinator, Holding holding, const Pointer& pointer,
                  BlobList& blobs) {
  blobs = co_await OrUnavailable(BlobsIn(coordinator, holding, pointer.document));
}

Task<bool> SwapPart(MetaStore& meta, Stored<pb::PartRecord> part, pb::Blob document,
                    MetaTransaction with) {
  const std::string key = keys::Of(keys::kParts, document.owner(), uint64_t{part->index()});
  *part.record.mutable_contents()->mutable_document() = std::move(document);
  with.conditions.push_back({key, part.revision});
  with.puts.push_back({key, Encode(part.record)});
  co_return (co_await meta.Commit(std::move(with))).has_value();
}

// Of a dataset in place, only the keys are blobs.
bool CanRegainBlobs(const pb::DatasetContents& contents) {
  return contents.has_source() || AreKeysMirrored(contents);
}

// Most pieces of a changed document are shared with the one before.
bool AreSame(std::string_view one, std::string_view other) {
  return (one.begin() == other.begin() && one.end() == other.end()) || one == other;
}

// Returns `blob` itself if there is no need to save it.
template <typename Document>
Task<pb::Blob> SaveChanged(CoordinatorContext& coordinator, const pb::Blob& blob,
                           Task<std::shared_ptr<const Document>> load, const HolderChanges& changes,
                           uint32_t copies) {
  const auto document = co_await OrUnavailable(std::move(load));
  auto changed = co_await Changed(coordinator.host, *document, changes);
  bool is_same = false;
  co_await MoveBytes(coordinator.host, blob.size(), [&] {
    is_same = std::ranges::equal(changed->pieces(), document->pieces(), AreSame);
  });
  if (is_same && changes.Find(blob.name()) == nullptr) co_return blob;
  const pb::Blob saved =
      co_await SaveDocument(coordinator.fleet, OwnerId(blob.owner()), changed->pieces(), copies);
  coordinator.documents.Remember(saved, std::move(changed));
  co_return saved;
}

// Readers wait for a document that lists what was rebuilt or found, so a full disk or a silent
// machine goes without it. An epoch can be made again, and the mirrors keep a cache's document.
uint32_t CopiesForReaders(const Membership& membership, Holding holding, const Inventory& records,
                          const pb::Blob& document) {
  const uint32_t copies = records.document_copies;
  if (holding.kind != Holding::kEpoch && !records.cached) return copies;
  return std::clamp(MachinesWithRoom(membership, 2 * document.size(), DiskUse::kWork), 1U, copies);
}

// An epoch without a source is of no use once all workers are lost, and can otherwise be made
// again.
Task<bool> MirrorAndSwap(CoordinatorContext& coordinator, Holding holding, const Inventory& records,
                         const Pointer& pointer, pb::Blob saved, bool vital) {
  if (holding.kind != Holding::kEpoch || records.has_source) {
    co_await coordinator.documents.mirrors().Keep(saved, vital);
  }
  const bool swapped = co_await pointer.swap(saved, {});
  if (swapped && saved.name() != pointer.document.name())
    coordinator.documents.Release(pointer.document);
  co_return swapped;
}

// False if the record has changed since it was read.
Task<bool> Publish(CoordinatorContext& coordinator, Holding holding, const Inventory& records,
                   const Pointer& pointer, const pb::Blob& base, const HolderChanges& changes,
                   uint32_t copies) {
  Documents& documents = coordinator.documents;
  pb::Blob saved;
  if (holding.kind == Holding::kEpoch) {
    // An epoch can be made again, so it is better served from one machine than not at all.
    copies = std::clamp(coordinator.fleet.membership.MachinesWritable(), 1U, copies);
    saved = co_await SaveChanged(coordinator, base, documents.Epoch(base), changes, copies);
  } else {
    saved = co_await SaveChanged(coordinator, base, documents.Dataset(base), changes, copies);
  }
  if (saved.SerializeAsString() == pointer.document.SerializeAsString()) co_return true;
  // A mirror keeps the earlier document until it has this one, and a search can go on from either.
  const bool is_vital = holding.kind != Holding::kEpoch &&
                        copies < coordinator.fleet.CopiesWritable(records.document_copies);
  co_return co_await MirrorAndSwap(coordinator, holding, records, pointer, std::move(saved),
                                   is_vital);
}

// Publishes the changes to one of the records' own documents.
Task<> PublishOne(CoordinatorContext& coordinator, Holding holding, const Inventory& records,
                  const Pointer& pointer, const HolderChanges& changes, bool readers_wait,
                  bool& all_swapped) {
  uint32_t copies = records.document_copies;
  if (readers_wait) {
    copies = CopiesForReaders(coordinator.fleet.membership, holding, records, pointer.document);
  }
  const bool swapped =
      co_await Publish(coordinator, holding, records, pointer, pointer.document, changes, copies);
  all_swapped &= swapped;
}

}  // namespace

Task<Inventory> ReadRecords(CoordinatorContext& coordinator, Holding holding) {
  Catalog& catalog = coordinator.catalog;
  Inventory inventory;
  uint32_t stored_with = 0;
  if (holding.kind == Holding::kUpload) {
    const std::string prefix = keys::Under(keys::kParts, holding.owner);
    for (const auto& part : co_await ListRecords<pb::PartRecord>(catalog.meta, prefix)) {
      inventory.pointers.push_back({part->contents().document(), part.revision,
                                    std::bind_front(SwapPart, std::ref(catalog.meta), part)});
      stored_with = std::max(stored_with, part->contents().copies());
      inventory.has_source |= CanRegainBlobs(part->contents());
      inventory.cached =
          part->contents().cached() && (inventory.cached || inventory.pointers.size() == 1);
    }
  } else if (holding.kind == Holding::kDataset) {
    StoredDataset set = co_await catalog.datasets.Get(holding.owner);
    // Epochs come to rely on the copies of a raised flag, so any change records that too.
    stored_with = std::max(set->contents().copies(), coordinator.options.copies);
    set.record.mutable_contents()->set_copies(stored_with);
    inventory.has_source = CanRegainBlobs(set->contents());
    inventory.cached = set->contents().cached();
    const auto swap = [&catalog, set](pb::Blob document, MetaTransaction with) {
      StoredDataset changed = set;
      *changed.record.mutable_contents()->mutable_document() = std::move(document);
      return catalog.datasets.Replace(std::move(changed), std::move(with));
    };
    inventory.pointers.push_back({set->contents().document(), set.revision, swap});
  } else {
    const std::optional<StoredJob> job = co_await catalog.jobs.Get(holding.job());
    if (!job) throw Error(ErrorKind::kNotFound, "there is no job {}", IdText(holding.owner));
    const auto swap = [&catalog, job = *job](pb::Blob document, MetaTransaction with) {
      StoredJob changed = job;
      *changed.record.mutable_document() = std::move(document);
      return catalog.jobs.Replace(std::move(changed), std::move(with));
    };
    if ((*job)->has_document()) inventory.pointers = {{(*job)->document(), job->revision, swap}};
    stored_with = (*job)->copies();
    inventory.job = *job;
    inventory.has_source = (*job)->has_source();
  }
  inventory.document_copies = coordinator.options.DocumentCopies(stored_with);
  inventory.copies = holding.kind == Holding::kEpoch ? stored_with : inventory.document_copies;
  if (inventory.cached) inventory.copies = 1;
  co_return inventory;
}

BlobList Inventory::AllBlobs() const {
  BlobList all = blobs;
  for (const Pointer& pointer : pointers) all.Append(BlobList(pointer.document));
  return all;
}

// A removed dataset's record stays, and it is repaired, for as long as an epoch needs it.
Task<bool> IsRemoved(CoordinatorContext& coordinator, Holding holding) {
  if (holding.kind == Holding::kUpload) holding.kind = Holding::kDataset;
  co_return (co_await Try(ReadRecords(coordinator, holding))).Is(ErrorKind::kNotFound);
}

Task<BlobList> BlobsIn(CoordinatorContext& coordinator, Holding holding, pb::Blob document) {
  Documents& documents = coordinator.documents;
  if (holding.kind == Holding::kEpoch) co_return BlobList(co_await documents.Epoch(document));
  co_return BlobList(co_await documents.Dataset(document));
}

// All parts make one inventory, so that each worker is asked once however many there are.
Task<Inventory> TakeInventory(CoordinatorContext& coordinator, Holding holding) {
  Inventory inventory = co_await ReadRecords(coordinator, holding);
  const std::vector<Pointer>& pointers = inventory.pointers;
  std::vector<BlobList> each(pointers.size());
  co_await ForEachDocument(coordinator.host, pointers, [&](size_t index) {
    return FetchBlobs(coordinator, holding, pointers[index], each[index]);
  });
  for (const BlobList& blobs : each) inventory.blobs.Append(blobs);
  co_return inventory;
}

Task<> PublishHolders(CoordinatorContext& coordinator, Holding holding, HolderChanges changes,
                      std::span<const Pointer> surveyed) {
  for (bool done = false; !std::exchange(done, true);) {
    const Inventory records = co_await ReadRecords(coordinator, holding);
    if (!std::ranges::equal(surveyed, records.pointers, {}, &Pointer::revision,
                            &Pointer::revision)) {
      changes.KeepAllHolders();
    }
    co_await ForEachDocument(coordinator.host, records.pointers, [&](size_t index) {
      return PublishOne(coordinator, holding, records, records.pointers[index], changes,
                        /*readers_wait=*/surveyed.empty(), done);
    });
  }
}

Task<> PublishDocument(CoordinatorContext& coordinator, Holding holding, pb::Blob old,
                       std::shared_ptr<const PackedDataset> document) {
  const Inventory records = co_await ReadRecords(coordinator, holding);
  for (const Pointer& pointer : records.pointers) {
    if (pointer.document.name() != old.name()) continue;
    const pb::Blob saved = co_await SaveDocument(coordinator.fleet, holding.owner,
                                                 document->pieces(), records.document_copies);
    coordinator.documents.Remember(saved, document);
    co_await MirrorAndSwap(coordinator, holding, records, pointer, saved, /*vital=*/records.cached);
  }
}

Task<> ReplaceDocument(CoordinatorContext& coordinator, Holding holding, pb::Blob lost,
                       pb::Blob found, HolderChanges changes) {
  changes[found.name()];
  const Inventory records = co_await ReadRecords(coordinator, holding);
  for (const Pointer& pointer : records.pointers) {
    if (pointer.document.SerializeAsString() != lost.SerializeAsString()) continue;
    const uint32_t copies = CopiesForReaders(coordinator.fleet.membership, holding, records, found);
    co_await Publish(coordinator, holding, records, pointer, found, changes, copies);
  }
}

}  // namespace eshuf
