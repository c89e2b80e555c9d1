#include "cluster/coordinator/api/load/parts.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/api/load/calls.h"
#include "cluster/coordinator/api/load/checks.h"
#include "cluster/coordinator/catalog/answers.h"
#include "cluster/coordinator/context/mirror_keeper.h"
#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/holdings/top_up.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/source/probe.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "records/input/input.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kPartsFetchedAtOnce = 32;
constexpr size_t kPartsComparedMax = 64;

// Of a serialized BlockList, in which a block takes about 200. A few long ones are checked at a
// time, and only one that is huge.
constexpr uint64_t kLongListBytes = 64 * kKiB;
constexpr uint64_t kHugeListBytes = 64 * kMiB;
constexpr uint64_t kListBytesMax = 1536 * kMiB;

Task<pb::PartSummary> SummaryOf(Host& host, const PackedDataset& dataset) {
  pb::PartSummary summary;
  *summary.mutable_format() = dataset.rest().format();
  summary.mutable_format()->clear_extension();
  PartDigest digest;
  co_await OffloadInSteps(host, dataset.size(), [&](size_t begin, size_t end) {
    for (pb::Block block; begin < end; ++begin) {
      dataset.Read(begin, block);
      digest.Append(block);
    }
  });
  *summary.mutable_digest() = digest.Message();
  co_return summary;
}

Task<pb::DatasetContents> Save(CoordinatorContext& coordinator, OwnerId upload,
                               std::shared_ptr<const PackedDataset> dataset, bool whole,
                               bool cached) {
  pb::DatasetContents contents;
  contents.set_cached(cached);
  dataset = co_await WithHomes(coordinator.host, *dataset);
  const Digest& digest = dataset->decoded_digest();
  contents.set_records(digest.records);
  contents.set_bytes(digest.bytes);
  contents.set_fingerprint(digest.Fingerprint());
  if (!dataset->dictionaries().empty()) contents.set_coded_bytes(dataset->stored_digest().bytes);
  contents.set_in_place(dataset->any_in_place());
  contents.set_has_source(HasSource(dataset->rest()));
  const uint32_t copies = coordinator.options.DocumentCopies();
  const uint32_t owed = CopiesOfBlocks(coordinator, cached);
  if (const std::string wait = coordinator.fleet.membership.WaitFor(owed); !wait.empty()) {
    throw Error(ErrorKind::kUnavailable, "the load needs {}", wait);
  }
  *contents.mutable_document() =
      co_await SaveDocument(coordinator.fleet, upload, dataset->pieces(), copies, owed);
  DocumentMirrors& mirrors = coordinator.documents.mirrors();
  co_await mirrors.Keep(contents.document(), cached);
  *contents.mutable_format() = dataset->rest().format();
  for (const pb::Blob& keys : dataset->rest().keys()) {
    if (AreKeysMirrored(contents)) co_await mirrors.Keep(keys, cached);
  }
  contents.set_copies(coordinator.options.copies);
  contents.set_files(dataset->rest().files().size());
  if (whole) coordinator.documents.Remember(contents.document(), std::move(dataset));
  co_return contents;
}

// Null if the list, or a blob that is then added to `refusal`, lacks copies.
Task<std::shared_ptr<const PackedDataset>> FetchPart(CoordinatorContext& coordinator,
                                                     OwnerId upload, const pb::SealRequest& request,
                                                     pb::SealReply& refusal) {
  const std::string& secret = coordinator.options.secret;
  const pb::Blob& blob = request.list().block().blob();
  if (blob.size() > kListBytesMax) {
    throw Error(ErrorKind::kInvalid, "too many blocks or files for one part: split it with --part");
  }
  Semaphore::Permit turn;
  Result<std::string> list{std::string()};
  if (blob.size() > 0) {
    CheckReceipts(request.list(), secret, upload);
    Semaphore& turns = blob.size() > kHugeListBytes ? coordinator.joining : coordinator.sealing;
    if (blob.size() > kLongListBytes) turn = co_await turns.Acquire();
    list = co_await Try(LoadBytes(coordinator.fleet, blob));
    if (!list.ok()) co_return nullptr;
  }
  const WorkerMemory memory = MemoryRange(coordinator.fleet.membership).second;
  auto [dataset, states] =
      co_await CheckList(coordinator.host, list.value(), request.format(), secret, upload, memory);
  const bool cached = request.upload().cache();
  if (cached && !std::ranges::all_of(dataset->rest().files(), &pb::DatasetFile::has_source)) {
    throw Error(ErrorKind::kInvalid, "a cache needs a source for each of its files");
  }
  const uint32_t owed = CopiesOfBlocks(coordinator, cached);
  co_await NoteShortBlobs(coordinator.fleet, BlobList(dataset), std::move(states), owed, refusal);
  co_return refusal.doubted().empty() ? dataset : nullptr;
}

// A part that cannot be joined is refused now, while another can still take its place. Of very
// many, one speaks for all, unless this part adds to its header.
Task<> RequireJoinable(Datasets& datasets, const StoredDataset& upload, uint32_t index,
                       const pb::PartSummary& summary) {
  const std::optional<pb::PartRecord> one = co_await datasets.AnyPart(OwnerId(upload->id()));
  if (!one) co_return;
  if (one->index() != index && one->contents().cached() != summary.cached()) {
    throw Error(ErrorKind::kInvalid,
                "part {} was added {} --cache, and all parts must agree on that", one->index(),
                one->contents().cached() ? "with" : "without");
  }
  std::vector<pb::PartRecord> others = {*one};
  pb::Format format = summary.format();
  if (upload->parts() <= kPartsComparedMax ||
      JoinFormats(one->contents().format(), format).header() != one->contents().format().header()) {
    others = co_await datasets.Parts(OwnerId(upload->id()));
  }
  const uint64_t fingerprint = FromMessage(summary.digest()).Fingerprint();
  for (const pb::PartRecord& other : others) {
    if (other.index() == index) continue;
    format = JoinFormats(other.contents().format(), format);
    if (other.contents().records() > 0 && other.contents().fingerprint() == fingerprint) {
      throw Error(ErrorKind::kInvalid, "part {} has the same records as part {}. {}", index,
                  other.index(), kOwnFiles);
    }
  }
}

// A part that is refused here leaves no document, which would keep its blocks from being reclaimed.
Task<> Record(CoordinatorContext& coordinator, const pb::TeamRecord& team,
              const StoredDataset& upload, Load load, std::shared_ptr<const PackedDataset> dataset,
              const pb::PartSummary& summary) {
  Catalog& catalog = coordinator.catalog;
  if (co_await catalog.datasets.Part(load.upload, load.part)) {
    co_return co_await catalog.loads.End(load);
  }
  co_await coordinator.fleet.membership.DrainsKnown();
  co_await RequireRootsOfLoad(coordinator, team.name(), *dataset, summary.cached());
  if (summary.cached())
    co_await RequireSeenByAll(coordinator, team.name(), dataset->rest().files());
  pb::PartRecord part;
  part.set_index(load.part);
  part.set_fingerprint(summary.SerializeAsString());
  *part.mutable_contents() = co_await Save(coordinator, load.upload, std::move(dataset),
                                           upload->parts() == 1, summary.cached());
  const Result<> recorded =
      co_await Try(catalog.datasets.RecordPart(load.upload, std::move(part), team, load));
  if (!recorded.Is(ErrorKind::kConflict)) recorded.ThrowIfFailed();
}

Task<> FetchPiece(Documents& documents, const pb::PartRecord& part,
                  std::shared_ptr<const PackedDataset>& piece) {
  piece = co_await OrUnavailable(documents.Dataset(part.contents().document()));
  documents.Release(part.contents().document());
}

// The parts as one.
Task<std::shared_ptr<const PackedDataset>> FetchWhole(CoordinatorContext& coordinator,
                                                      const std::vector<pb::PartRecord>& parts) {
  Host& host = coordinator.host;
  PartJoiner joiner;
  for (size_t first = 0; first < parts.size(); first += kPartsFetchedAtOnce) {
    const size_t count = std::min(kPartsFetchedAtOnce, parts.size() - first);
    std::vector<std::shared_ptr<const PackedDataset>> pieces(count);
    co_await ForEach(host, count, count, [&](size_t index) {
      return FetchPiece(coordinator.documents, parts[first + index], pieces[index]);
    });
    for (size_t index = first; const auto& piece : pieces) {
      co_await MoveBytes(host, piece->stored_bytes(), [&] { joiner.Add(parts[index++], *piece); });
    }
  }
  std::shared_ptr<const PackedDataset> whole;
  co_await host.Offload([&] { whole = std::make_shared<PackedDataset>(joiner.Finish()); });
  co_return whole;
}

// A load that has sent its part has just had those copies counted, by its seal. For a repeated
// one, no holder is trusted to have what it once had.
WorkerTest TrustFor(const pb::UploadRequest& load, WorkerTest after_seal) {
  return load.bytes_sent() == 0 ? nullptr : std::move(after_seal);
}

// Whoever repeats a load may delete the files once it returns.
Task<> RequireStillWhole(CoordinatorContext& coordinator, const StoredDataset& dataset,
                         const pb::UploadRequest& load) {
  const uint32_t part = load.part();
  const auto arrived = co_await coordinator.catalog.datasets.Part(OwnerId(dataset->id()), part);
  if (!arrived) throw Error(ErrorKind::kNotFound, "dataset {} was removed", dataset->name());
  const pb::DatasetContents& contents =
      dataset->has_contents() ? dataset->contents() : arrived->contents();
  if (contents.cached() || arrived->contents().in_place()) co_return;
  co_await coordinator.fleet.membership.Settled();
  const pb::Blob& document = contents.document();
  BlobList blobs(co_await OrUnavailable(coordinator.documents.Dataset(document)));
  blobs.Append(BlobList(document));
  const WorkerTest has_shown = TrustFor(load, HasShown(coordinator.fleet.membership, document));
  const uint32_t owed = CopiesOfBlocks(coordinator, /*cached=*/false);
  const auto only = dataset->parts() > 1 ? std::optional(part) : std::nullopt;
  const Result<> whole = co_await Try(RequireAllCopies(coordinator.fleet, std::move(blobs),
                                                       has_shown, owed, dataset->name(), only));
  // The healer would wait for a maintenance to end. The client asks again, and finds the copies.
  const Membership& membership = coordinator.fleet.membership;
  if (whole.Is(ErrorKind::kUnavailable) && !membership.maintenance().empty() &&
      membership.MachinesWritable() >= owed) {
    const auto is_outdated = [&membership, then = membership.generation()] {
      return membership.generation() != then;
    };
    (void)co_await Try(TopUp(coordinator, HoldingOf(dataset), owed, is_outdated));
  }
  whole.ThrowIfFailed();
}

}  // namespace

Task<HttpResponse> SealPart(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto request = ParseBody<pb::SealRequest>(call);
  CheckFormat(request.format());
  const uint32_t index = request.upload().part();
  Datasets& datasets = coordinator.catalog.datasets;
  co_await coordinator.fleet.membership.Settled();
  const StoredDataset upload = co_await FindUpload(coordinator, call.caller, request.upload());
  pb::SealReply refusal;
  refusal.set_copies_missing(true);
  auto dataset = co_await FetchPart(coordinator, OwnerId(upload->id()), request, refusal);
  if (!dataset) co_return ProtobufResponse(refusal);
  pb::PartSummary summary = co_await SummaryOf(coordinator.host, *dataset);
  summary.set_cached(request.upload().cache());
  co_await RequireJoinable(datasets, upload, index, summary);
  summary.set_in_place(request.in_place());
  co_await Record(coordinator, call.caller.team, upload, LoadOf(upload, request.upload()),
                  std::move(dataset), summary);
  const pb::SealReply reply = co_await ArrivedPart(coordinator, upload, index);
  RequireSamePart(request.upload(), reply.summary(), summary);
  co_return ProtobufResponse(reply);
}

Task<HttpResponse> JoinParts(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto request = ParseBody<pb::JoinRequest>(call);
  Datasets& datasets = coordinator.catalog.datasets;
  StoredDataset upload = co_await FindUpload(coordinator, call.caller, request.upload());
  Semaphore::Permit turn;
  // A seal speaks only for its own part, and for its own time.
  if (upload->parts() > 1 || request.upload().bytes_sent() == 0) {
    co_await TestDisks(coordinator.fleet,
                       WorkersWhere(coordinator.fleet.membership, /*drained=*/false));
    // Parts that end together all ask for this. The first does it, and the rest find it done.
    if (upload->parts() > 1 && !request.only_this_part())
      turn = co_await coordinator.joining.Acquire();
    upload = co_await FindUpload(coordinator, call.caller, request.upload());
  }
  if (upload->state() == pb::DatasetRecord::READY || request.only_this_part()) {
    turn.reset();
    co_await RequireStillWhole(coordinator, upload, request.upload());
    co_return ProtobufResponse(pb::JoinReply());
  }
  // Clients repeat what waits for long, and a void attempt would learn that only after all the
  // work.
  if (const auto* attempt = AttemptIn(call.caller.fence); attempt && upload->parts() > 1)
    co_await coordinator.catalog.attempts.RequireLatest(*attempt);
  const std::vector<pb::PartRecord> parts = co_await datasets.Parts(OwnerId(upload->id()));
  if (parts.size() < upload->parts()) {
    throw Error(ErrorKind::kConflict, "dataset {} still lacks parts", upload->name());
  }
  pb::DatasetContents contents = parts.front().contents();
  std::optional<LoadFence> fence;
  co_await coordinator.fleet.membership.Settled();
  const uint32_t owed =
      coordinator.fleet.membership.CopiesOwed(coordinator.options.DocumentCopies());
  // Parts that were recorded at the same time may disagree. The healer makes what a cache lacks.
  const bool cached = std::ranges::all_of(parts, [](auto& one) { return one.contents().cached(); });
  if (parts.size() == 1 && !cached) {
    BlobList blobs(co_await OrUnavailable(coordinator.documents.Dataset(contents.document())));
    blobs.Append(BlobList(contents.document()));
    const WorkerTest has_shown =
        TrustFor(request.upload(), [](const Member& member) { return !member.was_shaken; });
    co_await RequireAllCopies(coordinator.fleet, std::move(blobs), has_shown, owed, upload->name());
  } else if (parts.size() > 1) {
    pb::JoinReply reply;
    auto whole = co_await FetchWhole(coordinator, parts);
    *reply.mutable_keys_to_check() = whole->rest().keys();
    if (!reply.keys_to_check().empty() && !request.keys_checked())
      co_return ProtobufResponse(reply);
    const WorkerTest has_shown =
        TrustFor(request.upload(), [](const Member& /*member*/) { return false; });
    if (!cached) {
      co_await RequireAllCopies(coordinator.fleet, BlobList(whole), has_shown, owed,
                                upload->name());
    }
    // Until it is recorded, the new document is like a block of a load.
    const Load joining{.upload = OwnerId(upload->id()),
                       .part = upload->parts(),
                       .incarnation = coordinator.host.Random()};
    co_await coordinator.catalog.loads.Begin(joining);
    co_await coordinator.fleet.membership.DrainsKnown();
    contents = co_await Save(coordinator, OwnerId(upload->id()), std::move(whole), true, cached);
    fence = co_await coordinator.catalog.loads.Fence(joining);
  }
  const Event event = DatasetEvent(call.actor(), upload.record, "added",
                                   fmt::format("{} records", contents.records()));
  co_await datasets.Seal(OwnerId(upload->id()), std::move(contents), std::move(fence),
                         coordinator.catalog.events.Note(event));
  co_return ProtobufResponse(pb::JoinReply());
}

}  // namespace eshuf
