#include "cluster/coordinator/api/newer_parts.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "cluster/coordinator/api/load/checks.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/parts_begun_again.h"
#include "cluster/coordinator/heal/gate.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/protocol/blob_names.h"
#include "cluster/protocol/digests.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Written once parts have been given up, so that every coordinator asks the workers again.
constexpr const char* kGivenUpKey = "restore/parts-given-up";
constexpr size_t kAskedAtOnce = 16;

// What the metadata accounts for, of one upload.
struct Known {
  std::set<uint32_t> parts;  // Recorded, or kept for a load.
  std::vector<Digest> digests;
  std::set<uint32_t> parts_begun_again;  // Since the metadata went back.
  bool is_loading = false;
  bool has_all_parts = false;
};

// A load ends as its part is recorded, and an upload as it is joined, so they are read in that
// order. A load whose entry is from before a rollback may have ended long ago. No value if it is no
// longer an upload.
Task<std::optional<Known>> ReadKnown(Catalog& catalog, OwnerId upload) {
  Known known;
  const int64_t went_back = co_await WentBackAt(catalog.meta);
  for (const ListedLoad& listed : co_await ListLoads(catalog.meta, upload)) {
    known.parts.insert(listed.load.part);
    known.is_loading |= !listed.load.paused() && listed.fence.revision > went_back;
  }
  known.parts_begun_again = co_await ListPartsBegunAgain(catalog.meta, upload, went_back);
  for (const pb::PartRecord& part : co_await catalog.datasets.Parts(upload)) {
    pb::PartSummary summary;
    if (!summary.ParseFromString(part.fingerprint())) {
      throw Error(ErrorKind::kCorrupt, "the record of part {} is damaged", part.index());
    }
    known.parts.insert(part.index());
    known.digests.push_back(FromMessage(summary.digest()));
  }
  Result<StoredDataset> dataset = co_await Try(catalog.datasets.Get(upload));
  if (dataset.Is(ErrorKind::kNotFound) || dataset.value()->state() != pb::DatasetRecord::UPLOADING)
    co_return std::nullopt;
  known.has_all_parts = known.digests.size() == dataset.value()->parts();
  co_return known;
}

// So that none of them records a document that is about to be deleted.
Task<> EndLoadsFromBefore(Catalog& catalog, OwnerId upload) {
  const int64_t went_back = co_await WentBackAt(catalog.meta);
  for (const ListedLoad& listed : co_await ListLoads(catalog.meta, upload)) {
    if (listed.fence.revision < went_back) co_await catalog.loads.End(listed.load);
  }
}

}  // namespace

Task<std::map<OwnerId, size_t>> NewerPartWatch::Find() {
  const std::set<OwnerId> uploads = co_await ListUploadsFromBefore();
  std::erase_if(listings_, [&](const auto& one) { return !uploads.contains(one.first); });
  if (uploads.empty()) digests_.clear();
  std::map<OwnerId, size_t> holders;
  for (const OwnerId upload : uploads) {
    const std::shared_ptr<const HeldByWorker> held = co_await Recall(upload);
    const HeldByWorker newer = co_await OnlyNewer(upload, *held);
    if (!newer.empty()) holders[upload] = newer.size();
  }
  co_return holders;
}

// A load that begins after the metadata is read revokes the permits by storing its blocks. But a
// join may have stored its document before, and be about to record it.
Task<> NewerPartWatch::GiveUp(OwnerId upload, MetaTransaction note) {
  co_await EndLoadsFromBefore(coordinator_->catalog, upload);
  const uint64_t permit = coordinator_->host.Random() | 1;
  HeldByWorker held = co_await List(upload, permit);
  const HeldByWorker newer = co_await OnlyNewer(upload, std::move(held));
  const std::optional<Known> known = co_await ReadKnown(coordinator_->catalog, upload);
  if (!known || newer.empty()) co_return;
  if (known->has_all_parts) {
    throw Error(ErrorKind::kConflict,
                "the upload {} has all its parts: repeat any one of them to complete it, or "
                "remove it with `eshuf dataset rm`",
                IdText(upload));
  }
  for (const auto& [worker, its] : newer) {
    std::vector<std::string> names;
    for (const auto& [part, blocks] : its.blocks)
      names.insert(names.end(), blocks.begin(), blocks.end());
    for (const pb::Blob& document : its.documents) names.push_back(document.name());
    const Result<> deleted =
        co_await Try(DeleteWithPermit(coordinator_->fleet, worker, upload, permit, names));
    if (!deleted.ok()) throw Error(ErrorKind::kUnavailable, "{}", deleted.error().what());
  }
  note.puts.push_back({kGivenUpKey, ""});
  co_await coordinator_->catalog.meta.Commit(std::move(note));
}

// Those that were under way in the older metadata to which the cluster has gone back.
Task<std::set<OwnerId>> NewerPartWatch::ListUploadsFromBefore() {
  Catalog& catalog = coordinator_->catalog;
  std::set<OwnerId> uploads;
  if (!co_await HasGoneBack(catalog.meta)) co_return uploads;
  std::vector<OwnerId> all;
  for (const auto& [key, dataset] : *co_await catalog.all_datasets.Read()) {
    if (dataset->state() == pb::DatasetRecord::UPLOADING) all.emplace_back(dataset->id());
  }
  for (const OwnerId upload : all) {
    if (co_await catalog.owners.IsRestored(upload)) uploads.insert(upload);
  }
  co_return uploads;
}

Task<std::shared_ptr<const NewerPartWatch::HeldByWorker>> NewerPartWatch::Recall(OwnerId upload) {
  const std::optional<MetaEntry> given_up = co_await coordinator_->catalog.meta.Get(kGivenUpKey);
  Listing fresh{.taken = coordinator_->host.Now(),
                .workers = HashOfWorkers(coordinator_->fleet.membership),
                .given_up = given_up ? given_up->revision : 0};
  if (const auto last = listings_.find(upload);
      last != listings_.end() && fresh.taken - last->second.taken <= kSummaryLasts &&
      last->second.workers == fresh.workers && last->second.given_up == fresh.given_up) {
    co_return last->second.held;
  }
  HeldByWorker held = co_await List(upload, /*permit=*/0);
  fresh.held = std::make_shared<const HeldByWorker>(std::move(held));
  listings_[upload] = fresh;
  co_return fresh.held;
}

Task<NewerPartWatch::HeldByWorker> NewerPartWatch::List(OwnerId upload, uint64_t permit) {
  std::vector<const Member*> workers;
  for (const auto& [id, member] : coordinator_->fleet.membership.members()) {
    if (member.live) workers.push_back(&member);
  }
  HeldByWorker all;
  co_await ForEach(coordinator_->host, workers.size(), kAskedAtOnce,
                   [&](size_t index) { return Ask(*workers[index], upload, permit, all); });
  co_return all;
}

// A worker that does not answer is left out, as from a blob summary.
Task<> NewerPartWatch::Ask(const Member& worker, OwnerId upload, uint64_t permit,
                           HeldByWorker& all) {
  if (permit != 0) co_await AskForPermit(coordinator_->fleet, worker.id(), upload, permit);
  pb::ListBlobs request;
  request.set_owner(upload);
  request.set_permit(permit);
  auto listed = co_await Try(ListBlobsOn(coordinator_->fleet, worker, request, kCallTimeout));
  if (!listed.ok()) co_return;
  Held& held = all[worker.id()];
  for (pb::Blob& blob : *listed.value().mutable_readable()) {
    if (IsDocumentName(blob.name())) {
      blob.set_owner(upload);
      blob.add_holders(worker.id());
      held.documents.push_back(std::move(blob));
    } else if (const std::optional<uint32_t> part = PartOf(blob.name())) {
      std::vector<std::string>& names = held.blocks[*part];
      if (permit != 0) names.push_back(blob.name());
    }
  }
}

// The healer saves a recorded part's document anew whenever it changes the holders, so a document
// is known by the records that it describes. A running load may be about to record any. A part that
// is refused or stopped leaves blocks and no document.
Task<NewerPartWatch::HeldByWorker> NewerPartWatch::OnlyNewer(OwnerId upload, HeldByWorker held) {
  const std::optional<Known> known = co_await ReadKnown(coordinator_->catalog, upload);
  if (!known) co_return HeldByWorker();
  for (auto& [worker, its] : held) {
    for (const pb::Blob& document : std::exchange(its.documents, {})) {
      const std::optional<Digest> digest = co_await DigestOf(document);
      if (digest && std::ranges::count(known->digests, *digest) == 0)
        its.documents.push_back(document);
    }
  }
  const bool has_unknown_document =
      std::ranges::any_of(held, [](const auto& one) { return !one.second.documents.empty(); });
  for (auto& [worker, its] : held) {
    std::erase_if(its.blocks, [&](const auto& part) {
      return known->parts.contains(part.first) ||
             (!has_unknown_document && known->parts_begun_again.contains(part.first));
    });
    if (known->is_loading) its.documents.clear();
  }
  std::erase_if(held, [](const auto& one) {
    return one.second.blocks.empty() && one.second.documents.empty();
  });
  co_return held;
}

// Other bytes under a document's name describe nothing.
Task<std::optional<Digest>> NewerPartWatch::DigestOf(pb::Blob document) {
  const uint64_t mark = MarkOf(document);
  if (const auto known = digests_.find(mark); known != digests_.end()) co_return known->second;
  auto opened = co_await Try(coordinator_->documents.Dataset(document));
  std::optional<Digest> digest;
  if (!opened.Is(ErrorKind::kCorrupt) && !opened.Is(ErrorKind::kInvalid))
    digest = opened.value()->decoded_digest();
  digests_[mark] = digest;
  co_return digest;
}

}  // namespace eshuf
