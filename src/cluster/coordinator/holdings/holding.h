// What a dataset, the parts of an upload or a job keep on the workers, and changes to who holds it.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/holdings/changes.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

struct Holding {
  enum Kind : uint8_t { kDataset, kUpload, kEpoch };
  Kind kind;
  OwnerId owner;

  [[nodiscard]] JobId job() const { return JobId(owner); }  // Of an epoch.
  friend auto operator<=>(const Holding&, const Holding&) = default;
};

// A record in the metadata store that points to a document.
struct Pointer {
  pb::Blob document;
  int64_t revision = 0;

  // Stores the record with that document, together with the transaction. False if the record has
  // changed since it was read.
  std::function<Task<bool>(pb::Blob, MetaTransaction)> swap;
};

// All that the metadata store and the documents say of a holding.
struct Inventory {
  // One, or one for each part of an upload. A job that has given way has none yet.
  std::vector<Pointer> pointers;
  BlobList blobs;       // The blobs that the pointers' documents list.
  uint32_t copies = 0;  // The copies wanted of each blob.
  uint32_t document_copies = 0;
  StoredJob job;            // Of an epoch.
  bool has_source = false;  // Of an epoch: one of its datasets has.
  bool cached = false;

  [[nodiscard]] BlobList AllBlobs() const;  // With the documents.
};

// Whether the owner has certainly been removed, which explains any failure to repair it.
Task<bool> IsRemoved(CoordinatorContext& coordinator, Holding holding);

// What one of the holding's documents lists. Throws as Documents does.
Task<BlobList> BlobsIn(CoordinatorContext& coordinator, Holding holding, pb::Blob document);

// The inventory without its blobs. Throws kNotFound if the owner is gone.
Task<Inventory> ReadRecords(CoordinatorContext& coordinator, Holding holding);

// Throws kNotFound if the owner is gone, and kUnavailable if a document cannot be had.
Task<Inventory> TakeInventory(CoordinatorContext& coordinator, Holding holding);

// Applies the changes to the current documents, saves those anew, and swaps their pointers.
// Changes that others make meanwhile are kept. A record that is not as it was `surveyed` loses no
// holder, since the copies that were to take its place may be gone. Without `surveyed`, readers are
// taken to wait, and an epoch's document settles for the machines that have room. Throws as
// TakeInventory and SaveDocument do.
Task<> PublishHolders(CoordinatorContext& coordinator, Holding holding, HolderChanges changes,
                      std::span<const Pointer> surveyed = {});

// Saves a dataset's or a part's new document, and points to it if the record still points to `old`.
Task<> PublishDocument(CoordinatorContext& coordinator, Holding holding, pb::Blob old,
                       std::shared_ptr<const PackedDataset> document);

// Points each record that still points to `lost` to the document `found`, with the changes.
Task<> ReplaceDocument(CoordinatorContext& coordinator, Holding holding, pb::Blob lost,
                       pb::Blob found, HolderChanges changes);

}  // namespace eshuf
