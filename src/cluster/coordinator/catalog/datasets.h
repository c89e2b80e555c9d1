// Datasets, from the first byte of an upload to the removal of the last job that needs them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/events.h"
#include "cluster/coordinator/catalog/loads.h"
#include "cluster/coordinator/catalog/owners.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/catalog/reservations.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

using StoredDataset = Stored<pb::DatasetRecord>;

inline constexpr uint32_t kPartsMax = 10'000;

// For the audit trail. `verb` is such as "removed".
Event DatasetEvent(Actor by, const pb::DatasetRecord& dataset, std::string_view verb,
                   std::string_view why = {});

class Datasets {
 public:
  Datasets(Host& host, MetaStore& meta, Owners& owners, Loads& loads, Reservations& reservations)
      : host_(&host),
        meta_(&meta),
        owners_(&owners),
        loads_(&loads),
        reservations_(&reservations) {}

  // The team's upload of this name, which is begun if there is none. It may be READY already.
  // The upload's id owns its blobs. Throws kConflict if it has another number of parts.
  // A `incarnation` other than 0 takes the upload over from earlier ones.
  Task<StoredDataset> OpenUpload(std::string team, std::string name, uint32_t parts,
                                 uint64_t incarnation = 0, MetaTransaction fence = {});

  // Throws kNotFound if the upload was abandoned or removed. So do the next two.
  Task<> KeepAlive(OwnerId id);

  // The first dictionary that was proposed for the upload's parts to share.
  Task<std::string> FirstDictionary(OwnerId id, std::string proposed);

  // Keeps the first part of each index, also after the seal. Throws kConflict if there is one with
  // another fingerprint. Throws kExhausted if `team` has no room for a new one, and then removes an
  // upload in one part.
  // The write that records it ends `load`, which a quota of bytes requires. Throws kNotFound if
  // that has ended already.
  Task<> RecordPart(OwnerId id, pb::PartRecord part, pb::TeamRecord team,
                    std::optional<Load> load = {});

  // Makes the upload a dataset. If it is one already, returns that. This needs no room in the
  // quota, since the parts count already. The write ends the load of `fence`. Throws kUnavailable
  // if that has changed.
  Task<StoredDataset> Seal(OwnerId id, pb::DatasetContents contents,
                           std::optional<LoadFence> fence = {}, MetaTransaction note = {});

  // The parts recorded so far, by index.
  Task<std::vector<pb::PartRecord>> Parts(OwnerId id);

  // These take the same time however many parts there are.
  Task<std::optional<pb::PartRecord>> Part(OwnerId id, uint32_t index);
  Task<std::optional<pb::PartRecord>> AnyPart(OwnerId id);
  Task<uint64_t> CountParts(OwnerId id);

  // Frees an upload's name and space. Does nothing if it has a recorded part, or is gone.
  // See cluster/coordinator/cleanup/uploads.h for what to find out first.
  // A `incarnation` that has been taken over from does nothing either: its request may come very
  // late.
  Task<> Abandon(OwnerId id, uint64_t incarnation = 0);

  // Makes an upload stay until it is removed, as if it had a recorded part.
  Task<> Keep(OwnerId id);

  // In any state, and whoever's it is. Throws kNotFound.
  Task<StoredDataset> Get(OwnerId id);

  // By "NAME", or "TEAM/NAME" for another team's. It may be UPLOADING. Throws kNotFound unless the
  // caller may see it.
  Task<StoredDataset> Find(const Principal& caller, std::string name);

  // Records come without a long header. This fetches it. Throws kNotFound.
  Task<> AddHeader(pb::DatasetRecord& dataset);

  // What Find last found under this name, if that was fit for a job and the caller may see it. It
  // may have changed since, so whatever is done with it must be on condition of its revision.
  [[nodiscard]] std::optional<StoredDataset> Recall(const Principal& caller,
                                                    const std::string& name) const;

  // The named ones that the caller may see.
  Task<std::vector<StoredDataset>> List(const Principal& caller);

  // Stores a change to the document pointer or the sharing. False if the record has changed since.
  Task<bool> Replace(StoredDataset changed, MetaTransaction note = {});

  // Frees the name now, and the space once no job needs it. False if the record has changed since.
  Task<bool> Remove(StoredDataset dataset, MetaTransaction note = {});

  // Finishes a removed dataset if no job needs it.
  Task<> Release(OwnerId id);

 private:
  Task<bool> HasPart(const StoredDataset& upload, const pb::PartRecord& part);
  Task<> RequireUnchanged(const std::optional<LoadFence>& fence);
  Task<bool> TryToRecord(const StoredDataset& upload, const pb::PartRecord& part,
                         const pb::TeamRecord& team, std::optional<Load> load);
  Task<std::optional<StoredDataset>> Named(std::string team, std::string name);
  Task<StoredDataset> GetUpload(OwnerId id);
  Task<bool> TakeOver(OwnerId id, uint64_t incarnation, MetaTransaction fence);
  Task<bool> Unname(StoredDataset dataset, MetaTransaction transaction);

  Host* host_;
  MetaStore* meta_;
  Owners* owners_;
  Loads* loads_;
  Reservations* reservations_;
  std::map<std::string, StoredDataset> found_;  // By "TEAM/NAME".

  // All parts of an upload ask at once to begin it and to keep it alive. One write does for all.
  Semaphore beginning_{1};
  std::map<std::string, Instant> begun_lately_;  // By name key: when a try ended.
  std::map<OwnerId, Instant> kept_alive_lately_;
};

}  // namespace eshuf
