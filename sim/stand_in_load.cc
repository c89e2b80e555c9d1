#include "sim/stand_in_load.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "cluster/client/load/session.h"
#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/placement/place.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "runtime/base/checksum.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kBlockRecords =
    WorkerMemory{kStandInMemoryBytes}.BlockBytes() / kStandInRecordBytes;
constexpr size_t kBlocksInAUnit = 8;
constexpr size_t kPartsAtOnce = 32;
constexpr size_t kCopies = 3;
constexpr uint64_t kStraysMax = 400'000;  // More than the healer deletes in one pass.
constexpr size_t kBlocksInACachedFile = 19;

pb::UploadRequest RequestFor(size_t part, size_t parts) {
  pb::UploadRequest request;
  request.set_dataset("full");
  request.set_part(part);
  request.set_parts(parts);
  return request;
}

pb::Format Lines() {
  pb::Format format;
  format.set_name("lines");
  format.set_extension("txt");
  return format;
}

std::string PathOf(size_t part) { return fmt::format("/data/part-{:05}.txt", part); }

void Sign(const pb::Block& block, const LoadProofs& proofs, pb::LoadedBlock& loaded) {
  *loaded.mutable_block() = block;
  for (const WorkerId holder : HoldersOf(block.blob())) {
    loaded.add_receipts(proofs.Copy(block.blob(), holder, /*state=*/holder));
  }
}

}  // namespace

StandInLoad::StandInLoad(Cluster& cluster, ApiClient& api, StandInCommons& commons,
                         std::deque<StandIn>& workers, uint64_t records, uint32_t parts)
    : cluster_(&cluster),
      api_(&api),
      commons_(&commons),
      workers_(&workers),
      part_records_(records / parts),
      parts_(parts),
      copies_(workers.size()) {
  std::vector<Location> locations;
  while (locations.size() < workers.size()) {
    locations.push_back(LocationNamed(StandInAddress(locations.size()), ""));
  }
  topology_ = Topology(std::move(locations));
}

Task<> StandInLoad::Run() {
  return ForEach(cluster_->client, parts_, kPartsAtOnce,
                 [this](size_t part) { return AddPart(part); });
}

Task<> StandInLoad::AddPart(size_t part) {
  UploadSession session(*api_, RequestFor(part, parts_));
  co_await session.Renew();
  upload_ = OwnerId(session.request().upload());
  const LoadProofs proofs(kSecret, upload_);

  std::string bytes;
  pb::BlockList one;
  MakeBlocks(part, [&](const pb::Block& block) {
    Sign(block, proofs, *one.add_blocks());
    one.AppendToString(&bytes);
    one.Clear();
  });
  CountRecords(one, PathOf(part), part_records_);
  one.AppendToString(&bytes);

  pb::Block list = DescribeBytes(bytes, session.request(), "list");
  Place(*list.mutable_blob(), kCopies);
  Sign(list, proofs, *one.add_blocks());
  commons_->documents[list.blob().name()] = std::move(bytes);
  pb::PartSummary summary;
  *summary.mutable_format() = Lines();
  const pb::SealReply reply = co_await session.Seal(summary, one.blocks(0));
  CHECK(!reply.copies_missing());
  commons_->documents.erase(list.blob().name());
  if (reply.parts_missing() == 0) co_await session.Join({});
}

Task<> StandInLoad::Cache() {
  is_cache_ = true;
  return Skip();
}

Task<> StandInLoad::Skip() {
  UploadSession session(*api_, RequestFor(0, 1));
  co_await session.Renew();
  upload_ = OwnerId(session.request().upload());
  pb::Dataset rest;
  *rest.mutable_format() = Lines();
  SheetWriter blocks;
  for (size_t part = 0; part < parts_; ++part) {
    MakeBlocks(part, [&](const pb::Block& block) { blocks.Add(block); });
    const uint64_t each = is_cache_ ? kBlocksInACachedFile * kBlockRecords : part_records_;
    for (uint64_t first = 0; first < part_records_; first += each) {
      const std::string path = PathOf(rest.files_size());
      pb::DatasetFile& file = *rest.add_files();
      file.set_path(path);
      file.set_records(std::min(each, part_records_ - first));
      if (is_cache_) file.mutable_source()->set_size(file.records() * kStandInRecordBytes);
    }
  }
  const PackedDataset dataset(std::move(rest), {}, blocks.Finish());

  pb::DatasetContents contents;
  pb::Blob& document = *contents.mutable_document();
  document.set_owner(upload_);
  document.set_name("d-full");
  std::string& bytes = commons_->documents[document.name()];
  bytes.reserve(dataset.stored_bytes());
  for (const std::string_view piece : dataset.pieces()) bytes += piece;
  document.set_size(bytes.size());
  document.set_crc(Crc32(bytes));
  Place(document, kCopies);
  contents.set_cached(is_cache_);
  contents.set_has_source(is_cache_);
  *contents.mutable_format() = Lines();
  contents.set_records(dataset.decoded_digest().records);
  contents.set_bytes(dataset.decoded_digest().bytes);
  contents.set_fingerprint(dataset.decoded_digest().Fingerprint());
  contents.set_files(dataset.rest().files_size());
  Catalog catalog(cluster_->client, cluster_->etcd.store);
  co_await catalog.datasets.Seal(upload_, std::move(contents), std::nullopt, {});
}

uint64_t StandInLoad::LeaveStrays() {
  uint64_t copies = 0;
  for (size_t part = 0; part < DivideUp(parts_, 10) && copies < kStraysMax; ++part) {
    MakeBlocks(parts_ + part, [&](const pb::Block& /*block*/) { copies += kCopies; });
  }
  return copies;
}

void StandInLoad::MakeBlocks(size_t part, const std::function<void(const pb::Block&)>& add) {
  Dice& dice = cluster_->world.dice();
  Digest all;
  pb::Block block;
  size_t index = 0;
  for (uint64_t first = 0; first < part_records_; first += kBlockRecords, ++index) {
    const uint64_t records = std::min(kBlockRecords, part_records_ - first);
    Digest digest{records, records * kStandInRecordBytes, dice.Next(), dice.Next()};
    if (first + records == part_records_) {
      digest.sum = -all.sum;
      digest.weighted = MarkOfPart(part) - all.weighted - (digest.sum * first);
    }
    all.Append(digest);
    *block.mutable_digest() = ToMessage(digest);
    block.mutable_digest()->set_sequence(dice.Next() >> 4);
    pb::Blob& blob = *block.mutable_blob();
    blob.set_size(records * (kStandInRecordBytes + sizeof(uint32_t)));
    blob.set_crc(dice.Next());
    NameBlock(block, upload_, fmt::format("{}-{}", part, index / kBlocksInAUnit),
              index % kBlocksInAUnit);
    blob.clear_holders();
    if (is_cache_ && index % kBlocksInACachedFile > 0) --next_home_;
    Place(blob, is_cache_ ? 1 : kCopies);
    block.set_home(blob.holders(0));
    add(block);
  }
  commons_->counts["blocks"] += index;
}

void StandInLoad::Place(pb::Blob& blob, size_t copies) {
  const StandInBlob copy(blob, descriptions_);
  std::vector<Location> holders;
  holders.reserve(kCopies);
  const auto bid = [this](size_t worker) { return Bid{.load = copies_[worker]}; };
  while (holders.size() < copies) {
    const CopyWanted wanted{
        .holders = holders, .set_size = kCopies, .chance = cluster_->world.dice().Next()};
    const std::optional<size_t> next =
        holders.empty() ? next_home_++ % workers_->size() : PlaceCopy(topology_, wanted, bid);
    CHECK(next.has_value());
    holders.push_back(topology_.locations()[*next]);
    ++copies_[*next];
    StandIn& worker = (*workers_)[*next];
    worker.blobs().Hold(OwnerId(blob.owner()), copy);
    blob.add_holders(worker.id());
  }
}

// Blocks have random digests, which take as much room as real ones. But those must cancel, since
// the stand-ins' segments have none, and yet the parts must differ.
uint64_t StandInLoad::MarkOfPart(size_t part) const {
  if ((part ^ 1) >= parts_) return 0;
  return part % 2 == 0 ? part + 1 : -part;
}

}  // namespace eshuf::sim
