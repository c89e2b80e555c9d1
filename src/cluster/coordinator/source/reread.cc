#include "cluster/coordinator/source/reread.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/coordinator/replicas/claim.h"
#include "cluster/coordinator/replicas/seek_each.h"
#include "cluster/coordinator/source/pass.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

// With the dataset's id. Whoever holds the key reads for all who lack its blocks.
constexpr const char* kClaimKeys = "healing/source/";

uint64_t Mix(uint64_t value, uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

Task<> ReadAndList(CoordinatorContext& coordinator, Holding holding, const PackedDataset& document,
                   const BlocksWanted& blocks, DiskUse use) {
  const StoredDataset dataset = co_await coordinator.catalog.datasets.Get(holding.owner);
  PartFormats formats;
  if (holding.kind == Holding::kDataset && dataset->parts() > 1) {
    formats = co_await FormatsOfParts(coordinator.catalog.datasets, holding.owner);
  }
  SourcePass pass(coordinator, document, std::move(formats), dataset->team());
  const Result<> read = co_await Try(pass.Run(blocks, use));
  if (!pass.changes().empty()) {
    coordinator.host.Log("source_reread", "{}: {} blocks", IdText(holding.owner),
                         pass.changes().size());
    co_await PublishHolders(coordinator, holding, std::move(pass.changes()));
  }
  if (read.ok()) co_return;
  throw Error(read.error().kind(), "dataset {} must be read from its source again: {}",
              dataset->name(), read.error().what());
}

// False if it has only waited for another's pass, which may have left some of the blocks out.
Task<bool> Reread(CoordinatorContext& coordinator, Holding holding, const PackedDataset& document,
                  const BlocksWanted& blocks, DiskUse use) {
  MetaStore& meta = coordinator.catalog.meta;
  const std::string key = kClaimKeys + IdText(holding.owner);
  if (co_await WhileClaiming(coordinator.host, meta, key,
                             ReadAndList(coordinator, holding, document, blocks, use))) {
    co_return true;
  }
  while (co_await meta.Get(key)) co_await coordinator.host.Sleep(kPauseBeforeRetry);
  co_return false;
}

bool IsLost(const Copies& copies) { return !copies.readable() && copies.away.empty(); }

Task<std::vector<uint32_t>> LostBlocksOf(Host& host, const PackedDataset& document,
                                         const Survey& survey) {
  std::vector<uint32_t> lost;
  co_await OffloadInSteps(host, document.size(), [&](size_t begin, size_t end) {
    pb::Block block;
    for (auto index = static_cast<uint32_t>(begin); index < end; ++index) {
      document.Read(index, block);
      if (!block.has_in_place() && IsLost(survey.Of(block.blob()))) lost.push_back(index);
    }
  });
  co_return lost;
}

Task<> FetchKeys(CoordinatorContext& coordinator, const pb::Blob& keys, HolderChanges& changes) {
  const Fleet& fleet = coordinator.fleet;
  const auto bid = [&](const Member& one) {
    const bool fits = fleet.membership.disks().HasRoom(one.id(), keys.size(), DiskUse::kWork);
    return fits && !one.disk_fails() ? std::optional(Bid()) : std::nullopt;
  };
  const Member* const worker = PlacementCandidates(fleet.membership)
                                   .Place({.chance = fleet.host.Random(), .compared = 1}, bid);
  if (worker == nullptr) throw Error(ErrorKind::kUnavailable, "no worker has room for keys");
  co_await CopyRemoteBlob(fleet.rpc, worker->peer(), keys, coordinator.documents.mirrors().peers());
  changes[keys.name()].added.insert(worker->id());
}

// A cache is not worth a longer wait than the healer grants. Other copies are waited for until
// their workers are known to have lost them.
bool MayComeBack(const Membership& membership, const std::set<WorkerId>& gone, bool cached) {
  const auto is_replaced = [&](WorkerId id) { return membership.IsReplaced(id); };
  return !cached && !std::ranges::all_of(gone, is_replaced);
}

// It has no text, since there is nothing to add to what the job says of the holders.
Error NoSource() { return {ErrorKind::kInvalid, ""}; }

Task<> RequireSameCoding(CoordinatorContext& coordinator, const StoredDataset& dataset,
                         const PackedDataset& document) {
  const auto current = co_await OrUnavailable(FindDocument(coordinator, dataset));
  if (current->rest().recoding() == document.rest().recoding()) co_return;
  throw Error(ErrorKind::kConflict, "blocks of dataset {} have been compressed anew",
              dataset->name());
}

// Takes the blocks that some worker shows off the list. Returns as Reread does.
Task<bool> TryForShuffle(CoordinatorContext& coordinator, OwnerId dataset,
                         std::shared_ptr<const PackedDataset> document, BlocksWanted& blocks) {
  Datasets& datasets = coordinator.catalog.datasets;
  const StoredDataset stored = co_await datasets.Get(dataset);
  co_await RequireSameCoding(coordinator, stored, *document);
  if (!stored->contents().has_source()) throw NoSource();
  // It has the holders that healing has added since.
  document = co_await OrUnavailable(FindDocument(coordinator, stored));
  bool may_come_back = false;
  std::set<WorkerId> gone;
  std::vector<uint32_t> missing;
  const auto blob_at = [&](size_t number) { return document->item(blocks.places[number]).blob(); };
  const auto note = [&](size_t number, const Copies& copies) {
    if (blocks.IsAnyOfUse(copies)) return;
    missing.push_back(blocks.places[number]);
    may_come_back |= copies.readable() || !copies.away.empty();
    gone.insert(copies.gone.begin(), copies.gone.end());
  };
  SurveyScope scope{.omits_overdue = true};
  co_await SeekEach(coordinator.fleet, blocks.places.size(), blob_at, note, std::move(scope));
  may_come_back |= MayComeBack(coordinator.fleet.membership, gone, stored->contents().cached());
  blocks.places = std::move(missing);
  if (blocks.places.empty()) co_return true;
  const Holding holding{Holding::kDataset, dataset};
  Result<bool> read = co_await Try(Reread(coordinator, holding, *document, blocks, DiskUse::kWork));
  if (read.Is(ErrorKind::kInvalid) && !may_come_back) {
    throw Error(ErrorKind::kNotFound, "{}", read.error().what());
  }
  read.ThrowIfFailed();
  const StoredDataset afterwards = co_await datasets.Get(dataset);
  co_await RequireSameCoding(coordinator, afterwards, *document);
  co_return read.value();
}

}  // namespace

Task<PartFormats> FormatsOfParts(Datasets& datasets, OwnerId dataset) {
  const std::vector<pb::PartRecord> parts = co_await datasets.Parts(dataset);
  PartFormats formats;
  for (uint64_t first = 0; const pb::PartRecord& part : parts) {
    if (part.contents().records() > 0) formats[first] = part.contents().format();
    first += part.contents().records();
  }
  co_return formats;
}

Task<bool> RereadLostBlocks(CoordinatorContext& coordinator, Holding holding,
                            const Inventory& inventory, const Survey& survey, DiskUse use) {
  bool any = false;
  std::optional<Error> keys_lacking;  // Blocks are of use without them.
  for (const Pointer& pointer : inventory.pointers) {
    const auto document = co_await OrUnavailable(coordinator.documents.Dataset(pointer.document));
    std::vector<uint32_t> lost = co_await LostBlocksOf(coordinator.host, *document, survey);
    HolderChanges fetched;
    for (const pb::Blob& keys : document->rest().keys()) {
      if (!IsLost(survey.Of(keys))) continue;
      const Result<> had = co_await Try(FetchKeys(coordinator, keys, fetched));
      if (!had.ok()) keys_lacking = had.error();
    }
    any |= !lost.empty() || !fetched.empty();
    if (!fetched.empty()) co_await PublishHolders(coordinator, holding, std::move(fetched));
    if (lost.empty()) continue;
    const BlocksWanted wanted{.places = std::move(lost)};
    co_await Reread(coordinator, holding, *document, wanted, use);
  }
  if (keys_lacking && !any) {
    const bool are_lost = keys_lacking->kind() == ErrorKind::kNotFound;
    throw Error(are_lost ? ErrorKind::kInvalid : ErrorKind::kUnavailable,
                "its keys cannot be fetched: {}", keys_lacking->what());
  }
  co_return any;
}

Task<> RereadForShuffle(CoordinatorContext& coordinator, OwnerId dataset,
                        std::shared_ptr<const PackedDataset> document, BlocksWanted blocks) {
  for (bool done = false; !done;)
    done = co_await TryForShuffle(coordinator, dataset, document, blocks);
}

uint64_t RecodingOf(std::span<const std::shared_ptr<const PackedDataset>> datasets) {
  uint64_t all = 0;
  for (const auto& dataset : datasets) {
    if (dataset->rest().recoding() != 0) all = Mix(dataset->rest().recoding(), all) | 1;
  }
  return all;
}

}  // namespace eshuf
