#include "cluster/coordinator/api/load/repair.h"

#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "cluster/coordinator/api/load/calls.h"
#include "cluster/coordinator/api/load/checks.h"
#include "cluster/coordinator/api/load/repaired_document.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/coordinator/source/probe.h"

namespace eshuf {
namespace {

constexpr uint64_t kListBytesMax = 256 * kMiB;  // It is parsed whole.

Task<std::shared_ptr<const PackedDataset>> OpenDocument(CoordinatorContext& coordinator,
                                                        const StoredDataset& upload,
                                                        const pb::PartRecord& part) {
  const pb::Blob& pointer = DocumentOf(upload, part);
  auto document = co_await Try(coordinator.documents.Dataset(pointer));
  if (document.ok()) co_return document.value();
  co_await RequireCopies(coordinator.fleet, BlobList(pointer), upload->name());
  throw Error(ErrorKind::kUnavailable, "{}", document.error().what());
}

// Where the part lies in the document that lists it.
Task<PartPlace> PlaceOf(Datasets& datasets, const StoredDataset& upload,
                        const pb::PartRecord& part) {
  PartPlace place{.part = part.index(), .records = part.contents().records()};
  if (!upload->has_contents()) co_return place;
  for (const pb::PartRecord& other : co_await datasets.Parts(OwnerId(upload->id()))) {
    if (other.index() < part.index()) place.first_record += other.contents().records();
  }
  co_return place;
}

Task<pb::BlockList> FetchList(CoordinatorContext& coordinator, const pb::RepairRequest& request) {
  pb::BlockList list;
  const pb::Blob& blob = request.list().block().blob();
  if (blob.size() == 0) co_return list;
  if (blob.size() > kListBytesMax) throw Error(ErrorKind::kInvalid, "too many blocks to repair");
  const OwnerId upload(request.upload().upload());
  const std::string& secret = coordinator.options.secret;
  CheckReceipts(request.list(), secret, upload);
  const std::string bytes = co_await OrUnavailable(LoadBytes(coordinator.fleet, blob));
  if (!list.ParseFromString(bytes)) throw Error(ErrorKind::kInvalid, "the list is malformed");
  co_await coordinator.host.Offload([&] {
    for (const pb::LoadedBlock& block : list.blocks()) CheckReceipts(block, secret, upload);
    for (const pb::LoadedBlock& keys : list.keys()) CheckReceipts(keys, secret, upload);
  });
  co_return list;
}

// No drain waits for a repair, so that ends only once its blocks are on workers that stay.
bool SentLackCopies(const PackedDataset& document, const pb::BlockList& list, const Survey& survey,
                    uint32_t copies) {
  std::set<std::string_view> sent;
  for (const pb::LoadedBlock& loaded : list.blocks()) sent.insert(loaded.block().blob().name());
  bool lack = false;
  for (const pb::Block& block : document.items())
    lack |= sent.contains(block.blob().name()) && survey.Of(block.blob()).good.size() < copies;
  return lack;
}

}  // namespace

Task<bool> NeedsRepair(CoordinatorContext& coordinator, const StoredDataset& upload,
                       const pb::PartRecord& part) {
  BlobList blobs(co_await OpenDocument(coordinator, upload, part));
  blobs.Append(BlobList(DocumentOf(upload, part)));
  // What a worker has shown earlier may have vanished without its notice.
  const Survey survey = co_await Survey::Recall(coordinator.fleet, blobs, /*has_shown=*/nullptr);
  bool any_lost = false;
  co_await survey.ForEachGroup(coordinator.host, [&](const BlobGroup& group, const Copies& found) {
    any_lost |= CountListed(group.blob, found.good) == 0;
  });
  co_return any_lost;
}

Task<HttpResponse> RepairPart(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto request = ParseBody<pb::RepairRequest>(call);
  Datasets& datasets = coordinator.catalog.datasets;
  const StoredDataset before = co_await FindUpload(coordinator, call.caller, request.upload());
  const pb::BlockList list = co_await FetchList(coordinator, request);
  // It ends once the list changes nothing more.
  while (true) {
    const StoredDataset upload = co_await datasets.Get(OwnerId(before->id()));
    const auto part = co_await datasets.Part(OwnerId(upload->id()), request.upload().part());
    if (!part) throw Error(ErrorKind::kNotFound, "that part of {} has not arrived", upload->name());
    const PartPlace place = co_await PlaceOf(datasets, upload, *part);
    const auto document = co_await OpenDocument(coordinator, upload, *part);
    const Survey survey = co_await Survey::Take(coordinator.fleet, BlobList(document));
    const PartStanding standing{
        .holders = [&](const pb::Blob& blob) { return survey.Of(blob).Readable(); },
        .cached = part->contents().cached()};
    std::shared_ptr<const PackedDataset> repaired;
    pb::RepairReply reply;
    co_await coordinator.host.Offload([&] {
      repaired =
          std::make_shared<const PackedDataset>(RepairedDocument(*document, place, standing, list));
      reply = LossesOf(*document, place, standing);
    });
    if (repaired->pieces() == document->pieces()) {
      const uint32_t copies = CopiesOfBlocks(coordinator, standing.cached);
      if (reply.blocks().empty() && !list.blocks().empty()) {
        co_await coordinator.host.Offload(
            [&] { reply.set_copies_missing(SentLackCopies(*document, list, survey, copies)); });
      }
      co_return ProtobufResponse(reply);
    }
    if (standing.cached) co_await RequireSeenByAll(coordinator, upload->team(), list.files());
    co_await PublishDocument(coordinator, HoldingOf(upload), DocumentOf(upload, *part),
                             std::move(repaired));
  }
}

}  // namespace eshuf
