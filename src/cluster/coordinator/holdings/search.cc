#include "cluster/coordinator/holdings/search.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/holdings/part_of.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// After one in vain, since it asks all workers.
constexpr Duration kSearchPause = kSlowPoll;

// More are had sooner from one listing of all.
constexpr size_t kDatasetsReadOneByOne = 64;

// A document that the metadata points to, or one that could take its place.
struct Document {
  pb::Blob blob;
  std::string identity;  // Equal for documents of one owner that describe the same records.
  BlobList blobs;
  pb::PartRecord part;  // Of an upload, which points to it.
  Digest digest;
  bool has_source = false;
};

std::string IdentityOf(const Digest& digest, const pb::Format& format, uint64_t files) {
  return fmt::format("{} {}{}", files, ToMessage(digest).SerializeAsString(),
                     format.SerializeAsString());
}

// A job saves a document only for output that it has checked, so any of them describes the epoch.
Task<std::vector<Document>> PointedTo(Catalog& catalog, Holding holding) {
  std::vector<Document> documents;
  if (holding.kind == Holding::kEpoch) {
    const StoredJob job = RequireCommitted(holding.job(), co_await catalog.jobs.Get(holding.job()));
    documents.push_back({.blob = job->document()});
    co_return documents;
  }
  const auto add = [&](const pb::DatasetContents& contents, const Digest& digest) {
    documents.push_back({.blob = contents.document(),
                         .identity = IdentityOf(digest, contents.format(), contents.files()),
                         .digest = digest,
                         .has_source = contents.has_source()});
  };
  Digest whole;
  for (const pb::PartRecord& part : co_await catalog.datasets.Parts(holding.owner)) {
    pb::PartSummary summary;
    if (!summary.ParseFromString(part.fingerprint())) {
      throw Error(ErrorKind::kCorrupt, "the record of part {} is damaged", part.index());
    }
    whole.Append(FromMessage(summary.digest()));
    if (holding.kind != Holding::kUpload) continue;
    add(part.contents(), FromMessage(summary.digest()));
    documents.back().part = part;
  }
  if (holding.kind == Holding::kDataset) {
    StoredDataset dataset = co_await catalog.datasets.Get(holding.owner);
    co_await catalog.datasets.AddHeader(dataset.record);
    add(dataset->contents(), whole);
  }
  co_return documents;
}

Task<Document> Open(CoordinatorContext& coordinator, Holding holding, pb::Blob blob) {
  Document found{.blob = blob, .blobs = co_await BlobsIn(coordinator, holding, blob)};
  if (holding.kind == Holding::kEpoch) co_return found;
  const auto dataset = co_await coordinator.documents.Dataset(blob);
  found.identity = IdentityOf(dataset->decoded_digest(), dataset->rest().format(),
                              dataset->rest().files().size());
  co_return found;
}

// Saves a document for a lost part, if `joined` is that of a dataset which has the part.
Task<Document> CutOut(CoordinatorContext& coordinator, Holding upload, const Document& lost,
                      pb::Blob joined) {
  const auto whole = co_await coordinator.documents.Dataset(joined);
  std::optional<PackedDataset> part;
  co_await coordinator.host.Offload([&] { part = PartOf(*whole, lost.part, lost.digest); });
  if (!part) throw Error(ErrorKind::kNotFound, "{} lacks the part", joined.name());
  const pb::Blob saved = co_await SaveDocument(coordinator.fleet, upload.owner, part->pieces(),
                                               coordinator.options.DocumentCopies());
  co_return co_await Open(coordinator, upload, saved);
}

Task<std::vector<Document>> CandidatesFor(CoordinatorContext& coordinator, Holding holding,
                                          const Document& lost,
                                          const std::vector<pb::Blob>& stand_ins) {
  std::vector<Document> candidates;
  for (const pb::Blob& stand_in : stand_ins) {
    Result<Document> found = co_await Try(Open(coordinator, holding, stand_in));
    if (found.ok() && found.value().identity == lost.identity) {
      candidates.push_back(std::move(found.value()));
    }
  }
  if (!candidates.empty() || holding.kind != Holding::kUpload) co_return candidates;
  for (const pb::Blob& stand_in : stand_ins) {
    Result<Document> cut = co_await Try(CutOut(coordinator, holding, lost, stand_in));
    if (cut.ok()) candidates.push_back(std::move(cut.value()));
  }
  co_return candidates;
}

bool MayBeRestarting(const Membership& membership, WorkerId worker) {
  return membership.Silence(worker) > 0s && membership.Silence(worker) <= kDocumentGrace;
}

// While a holder may return, no other document is taken: it may list fewer of the copies, or cut
// other segments. But if one holder has deleted it, it has been replaced.
bool MayReturn(const Membership& membership, const pb::Blob& document, const Copies& copies) {
  const auto is_restarting = [&](WorkerId worker) {
    return membership.Find(worker) != nullptr && MayBeRestarting(membership, worker);
  };
  const bool all_silent = std::cmp_equal(copies.gone.size(), document.holders_size());
  return !copies.away.empty() || (all_silent && std::ranges::any_of(copies.gone, is_restarting));
}

// Takes the candidate that lacks the fewest blobs.
Task<> Replace(CoordinatorContext& coordinator, Holding holding, const Document& pointed_to,
               const std::vector<Document>& candidates) {
  const pb::Blob& lost = pointed_to.blob;
  const Document* best = &candidates.front();
  uint64_t fewest = UINT64_MAX;
  HolderChanges changes;
  const SurveyScope scope{.everyone = candidates.size() > 1};
  for (const Document& candidate : candidates) {
    const Survey survey = co_await Survey::Take(coordinator.fleet, candidate.blobs, scope);
    uint64_t lacking = 0;
    co_await survey.ForEachGroup(coordinator.host,
                                 [&](const BlobGroup& group, const Copies& found) {
                                   if (!found.readable()) lacking += group.blobs;
                                 });
    if (lacking >= fewest) continue;
    fewest = lacking;
    best = &candidate;
    changes = co_await UnlistedHolders(coordinator.host, survey);
  }
  // A dataset is of no use without all its blocks, and the workers that have the rest may have the
  // lost document too. What an epoch lacks can be made again, and so can blocks with a source.
  const bool needs_all = holding.kind != Holding::kEpoch && !pointed_to.has_source;
  if (best->blob.name() != lost.name() && fewest > 0 && needs_all) co_return;
  co_await ReplaceDocument(coordinator, holding, lost, best->blob, std::move(changes));
  coordinator.host.Log("document_found", "{}: {} in place of {}", IdText(holding.owner),
                       best->blob.name(), lost.name());
}

Task<> SearchForDocuments(CoordinatorContext& coordinator, Holding holding) {
  const std::vector<Document> pointed_to = co_await PointedTo(coordinator.catalog, holding);
  BlobList pointers;
  for (const Document& document : pointed_to) pointers.Append(BlobList(document.blob));
  const Survey survey = co_await Survey::Take(coordinator.fleet, pointers);
  std::optional<DocumentMirrors::Listing> mirrored;
  for (const Document& document : pointed_to) {
    const Copies copies = survey.Of(document.blob);
    const std::vector<WorkerId> workers = copies.Readable();
    const auto is_listed = [&](WorkerId worker) { return Lists(document.blob, worker); };
    if (std::ranges::any_of(workers, is_listed)) continue;
    std::vector<pb::Blob> stand_ins;
    if (!workers.empty()) {
      stand_ins.emplace_back(document.blob)
          .mutable_holders()
          ->Assign(workers.begin(), workers.end());
    } else if (!MayReturn(coordinator.fleet.membership, document.blob, copies)) {
      if (!mirrored) mirrored = co_await coordinator.documents.mirrors().DocumentsOf(holding.owner);
      std::map<std::string, pb::Blob> others = mirrored->documents;
      for (const auto& [mark, other] : survey.documents()) others[other.name()] = other;
      // One that a slow mirror has is not lost.
      if (const auto same = others.extract(document.blob.name()))
        others = {{same.key(), same.mapped()}};
      for (auto& [name, other] : others) stand_ins.push_back(std::move(other));
    }
    const std::vector<Document> candidates =
        co_await CandidatesFor(coordinator, holding, document, stand_ins);
    if (!candidates.empty()) co_await Replace(coordinator, holding, document, candidates);
  }
  if (!survey.all_answered()) throw Error(ErrorKind::kUnavailable, "a worker does not answer");
  if (mirrored && !mirrored->is_conclusive) {
    throw Error(ErrorKind::kUnavailable, "too few coordinators answer");
  }
}

Task<> ReadInto(Datasets& datasets, OwnerId id, StoredDataset& dataset) {
  if (dataset.revision == 0) dataset = co_await datasets.Get(id);
}

}  // namespace

Task<HolderChanges> UnlistedHolders(Host& host, const Survey& survey) {
  HolderChanges changes;
  co_await survey.ForEachGroup(host, [&](const BlobGroup& group, const Copies& found) {
    for (const WorkerId worker : found.Readable()) {
      if (!Lists(group.blob, worker)) changes[group.blob.name()].added.insert(worker);
    }
  });
  co_return changes;
}

Task<bool> IsLost(Fleet fleet, pb::Blob document) {
  const Copies copies = (co_await Survey::Take(fleet, BlobList(document))).Of(document);
  co_return !copies.readable() && copies.away.empty() &&
      std::ranges::none_of(copies.gone,
                           std::bind_front(MayBeRestarting, std::ref(fleet.membership)));
}

Task<Inventory> FindInventory(CoordinatorContext& coordinator, Holding holding) {
  Result<Inventory> inventory = co_await Try(TakeInventory(coordinator, holding));
  if (!inventory.Is(ErrorKind::kUnavailable)) co_return std::move(inventory.value());
  (void)co_await Try(SearchForDocuments(coordinator, holding));
  co_return co_await TakeInventory(coordinator, holding);
}

Task<> FindMovedBlobs(CoordinatorContext& coordinator, Holding holding) {
  const Inventory inventory = co_await FindInventory(coordinator, holding);
  const Survey survey = co_await Survey::Take(coordinator.fleet, inventory.blobs);
  HolderChanges changes = co_await UnlistedHolders(coordinator.host, survey);
  if (!changes.empty()) co_await PublishHolders(coordinator, holding, std::move(changes));
}

Task<std::vector<StoredDataset>> DatasetsOf(CoordinatorContext& coordinator,
                                            const pb::JobRecord& job) {
  Catalog& catalog = coordinator.catalog;
  std::vector<StoredDataset> datasets(job.datasets_size());
  const auto id_of = [&](size_t index) { return OwnerId(job.datasets(index).id()); };
  if (datasets.size() > kDatasetsReadOneByOne) {
    std::map<uint64_t, StoredDataset> all;
    for (auto& one :
         co_await ListRecords<pb::DatasetRecord>(catalog.meta, keys::Of(keys::kDatasets))) {
      all.emplace(one->id(), one);
    }
    for (size_t index = 0; index < datasets.size(); ++index) datasets[index] = all[id_of(index)];
  }
  co_await ForEach(coordinator.host, datasets.size(), kDatasetsReadOneByOne, [&](size_t index) {
    return ReadInto(catalog.datasets, id_of(index), datasets[index]);
  });
  co_return datasets;
}

// A search that some worker has not answered says nothing about a loss.
Task<std::shared_ptr<const PackedDataset>> FindDocument(CoordinatorContext& coordinator,
                                                        StoredDataset dataset) {
  auto document = co_await Try(coordinator.documents.Dataset(dataset->contents().document()));
  if (document.ok() || document.Is(ErrorKind::kInvalid)) co_return document.value();
  const Holding holding{Holding::kDataset, OwnerId(dataset->id())};
  const Result<> searched = co_await Try(SearchForDocuments(coordinator, holding));
  const int64_t revision = dataset.revision;
  dataset = co_await coordinator.catalog.datasets.Get(holding.owner);
  if (dataset.revision == revision) co_await coordinator.host.Sleep(kSearchPause);
  auto load = coordinator.documents.Dataset(dataset->contents().document());
  co_return co_await (searched.ok() ? std::move(load) : OrUnavailable(std::move(load)));
}

}  // namespace eshuf
