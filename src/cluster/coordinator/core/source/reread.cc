#include "cluster/coordinator/core/source/reread.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/core/holdings/search.h"
#include "cluster/coordinator/core/source/stretches.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Of tries that take long: those that fail on the way, or find other records. A worker that cannot
// open a file says so at once, and may only lack the mount or the credentials, so all are asked.
constexpr size_t kLongTriesMax = 3;
constexpr size_t kStretchesForEachWorker = 4;

// A worker sends a step twice a second.
constexpr Duration kStepPatience = 5s;

uint64_t Mix(uint64_t value, uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

// The one with room that ranks first for `seed`, so that a change of the others does not move it.
// Those that come `last` have refused something else.
const Member* Choose(Roster& roster, uint64_t seed, uint64_t bytes, const std::set<WorkerId>& tried,
                     const std::set<WorkerId>& last) {
  std::vector<const Member*> workers = roster.Unstuck();
  std::erase_if(workers, [&](const Member* worker) {
    return tried.contains(worker->id()) || worker->disk_fails() ||
           !roster.disks().HasRoom(worker->id(), bytes, DiskUse::kWork);
  });
  if (workers.empty()) return nullptr;
  const Member* const best = std::ranges::max(workers, {}, [&](const Member* one) {
    return std::pair(!last.contains(one->id()), Mix(one->id(), seed));
  });
  roster.disks().Charge(best->id(), bytes);
  return best;
}

uint64_t BytesOfBlocks(const pb::RereadUnit& request) {
  uint64_t bytes = 0;
  for (const pb::LostBlock& lost : request.blocks()) bytes += lost.block().blob().size();
  return bytes;
}

// For the blocks of one document.
class DocumentReread {
 public:
  DocumentReread(CoordinatorContext& coordinator, const PackedDataset& document,
                 pb::SignedRoots roots)
      : fleet_(coordinator.fleet),
        progressed_(&coordinator.reread_progressed),
        document_(&document),
        roots_(std::move(roots)) {}

  // A refusal ends all at once. After another failure, those that are under way are finished.
  Task<> Run(std::span<const SourceStretch> stretches) {
    const size_t width = kStretchesForEachWorker * std::max(fleet_.roster.Usable().size(), 1UL);
    co_await ForEach(fleet_.host, stretches.size(), width,
                     [&](size_t index) { return Read(stretches[index]); });
    if (setback_) throw Error(*setback_);
  }

  HolderChanges& changes() { return changes_; }

 private:
  Task<> Read(const SourceStretch& stretch) {
    if (setback_) co_return;
    pb::RereadUnit request = RequestFor(*document_, stretch);
    *request.mutable_roots() = roots_;
    std::optional<Error> refusal;
    std::optional<Error> setback;
    std::set<WorkerId> tried;
    const uint64_t seed = Mix(stretch.first_record, request.blocks(0).block().blob().owner());
    for (size_t long_tries = 0; long_tries < kLongTriesMax;) {
      const Member* const worker =
          Choose(fleet_.roster, seed, BytesOfBlocks(request), tried, refusers_);
      if (worker == nullptr) break;
      tried.insert(worker->id());
      const Result<> read = co_await Try(Ask(*worker, request));
      if (request.blocks().empty()) co_return;
      const bool refused = read.Is(ErrorKind::kInvalid) || read.Is(ErrorKind::kNotFound);
      if (refused) refusers_.insert(worker->id());
      long_tries += refused ? 0 : 1;
      (refused || read.Is(ErrorKind::kConflict) ? refusal : setback) = read.error();
    }
    if (refusal && !setback) throw Error(ErrorKind::kInvalid, "{}", refusal->what());
    setback_ = Error(ErrorKind::kUnavailable, "{}",
                     setback ? setback->what() : "no worker has room for what is read again");
  }

  // Takes each block that is stored off the request, so that the next worker makes only the rest.
  Task<> Ask(const Member& worker, pb::RereadUnit& request) {
    RpcClient::Call call = co_await fleet_.rpc.Open(worker.peer(), kStepPatience);
    co_await call->Send(request);
    for (pb::RereadStep step; !step.last();) {
      co_await call->Receive(step);
      if (step.stored_size() > request.blocks_size() || worker.stuck()) {
        throw Error(ErrorKind::kUnavailable, "worker {} stores nothing", worker.heartbeat.name());
      }
      for (int index = 0; const pb::Block& block : step.stored()) {
        NoteRemade(request.blocks(index++).block().blob(), block, worker.id(), changes_);
        *progressed_ = fleet_.host.Now();
      }
      request.mutable_blocks()->DeleteSubrange(0, step.stored_size());
    }
    call.Finish();
    if (!request.blocks().empty()) throw Error(ErrorKind::kUnavailable, "a worker left blocks out");
  }

  Fleet fleet_;
  Instant* progressed_;
  const PackedDataset* document_;
  pb::SignedRoots roots_;
  HolderChanges changes_;
  std::set<WorkerId> refusers_;
  std::optional<Error> setback_;
};

// `blocks` ascend.
Task<> Reread(CoordinatorContext& coordinator, Holding holding, const PackedDataset& document,
              const std::vector<uint32_t>& blocks) {
  Host& host = coordinator.host;
  const StoredDataset dataset = co_await coordinator.catalog.datasets.Get(holding.owner);
  DocumentReread rereader(coordinator, document,
                          co_await PresentRoots(coordinator, dataset.record));
  std::vector<SourceStretch> stretches;
  Result<> read = co_await Try(host.Offload([&] { stretches = PlanStretches(document, blocks); }));
  if (read.ok()) read = co_await Try(rereader.Run(stretches));
  if (!rereader.changes().empty()) {
    host.Log("source_reread", "{}: {} blocks", IdText(holding.owner), rereader.changes().size());
    co_await PublishHolders(coordinator, holding, std::move(rereader.changes()));
  }
  if (read.ok()) co_return;
  throw Error(read.error().kind(), "dataset {} must be read from its source again: {}",
              dataset->name(), read.error().what());
}

bool IsLost(const Copies& copies) { return !copies.readable() && copies.away.empty(); }

Task<> FetchKeys(CoordinatorContext& coordinator, const pb::Blob& keys, HolderChanges& changes) {
  const Fleet& fleet = coordinator.fleet;
  const Member* const worker = Choose(fleet.roster, MarkOf(keys), keys.size(), {}, {});
  if (worker == nullptr) throw Error(ErrorKind::kUnavailable, "no worker has room for keys");
  co_await CopyRemoteBlob(fleet.rpc, worker->peer(), keys, coordinator.documents.shelves().peers());
  changes[keys.name()].added.insert(worker->id());
}

// A cache is not worth a longer wait than the healer grants. Other copies are waited for until
// their workers are known to have lost them.
bool MayComeBack(const Roster& roster, const Copies& copies, bool cached) {
  const auto is_replaced = [&](WorkerId id) { return roster.IsReplaced(id); };
  return !copies.away.empty() || (!cached && !std::ranges::all_of(copies.gone, is_replaced));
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

}  // namespace

Task<pb::SignedRoots> PresentRoots(CoordinatorContext& coordinator,
                                   const pb::DatasetRecord& dataset) {
  pb::SignedRoots roots;
  roots.set_team(dataset.team());
  roots.set_anywhere(dataset.team() == kAdminTeam);
  // A team that was removed has no roots.
  const auto team = co_await ReadRecord<pb::TeamRecord>(coordinator.catalog.meta,
                                                        keys::Of(keys::kTeams, dataset.team()));
  if (team) *roots.mutable_roots() = team->record.roots();
  co_return roots;
}

Task<bool> RereadLostBlocks(CoordinatorContext& coordinator, Holding holding,
                            const Inventory& inventory, const Survey& survey) {
  bool any = false;
  for (const Pointer& pointer : inventory.pointers) {
    const auto document = co_await OrUnavailable(coordinator.documents.Dataset(pointer.document));
    std::vector<uint32_t> lost;
    co_await coordinator.host.Offload([&] {
      for (uint32_t index = 0; index < document->size(); ++index) {
        const pb::Block block = document->item(index);
        if (!block.has_in_place() && IsLost(survey.Of(block.blob()))) lost.push_back(index);
      }
    });
    HolderChanges fetched;
    for (const pb::Blob& keys : document->rest().keys()) {
      if (inventory.cached && IsLost(survey.Of(keys)))
        co_await FetchKeys(coordinator, keys, fetched);
    }
    any |= !lost.empty() || !fetched.empty();
    if (!fetched.empty()) co_await PublishHolders(coordinator, holding, std::move(fetched));
    if (!lost.empty()) co_await Reread(coordinator, holding, *document, lost);
  }
  co_return any;
}

Task<> RereadForShuffle(CoordinatorContext& coordinator, OwnerId dataset,
                        std::shared_ptr<const PackedDataset> document,
                        std::vector<uint32_t> blocks) {
  Datasets& datasets = coordinator.catalog.datasets;
  const StoredDataset stored = co_await datasets.Get(dataset);
  co_await RequireSameCoding(coordinator, stored, *document);
  if (!stored->contents().has_source()) throw NoSource();
  // It has the holders that healing has added since.
  document = co_await OrUnavailable(FindDocument(coordinator, stored));
  BlobList blobs;
  for (const uint32_t index : blocks) blobs.Append(BlobList(document->item(index).blob()));
  const Survey survey = co_await Survey::Take(coordinator.fleet, std::move(blobs));
  bool may_come_back = false;
  std::erase_if(blocks, [&](uint32_t index) {
    const Copies copies = survey.Of(document->item(index).blob());
    may_come_back |= !copies.readable() &&
                     MayComeBack(coordinator.fleet.roster, copies, stored->contents().cached());
    return copies.readable();
  });
  if (blocks.empty()) co_return;
  std::ranges::sort(blocks);
  const Holding holding{Holding::kDataset, dataset};
  const Result<> read = co_await Try(Reread(coordinator, holding, *document, blocks));
  if (read.Is(ErrorKind::kInvalid) && !may_come_back) {
    throw Error(ErrorKind::kNotFound, "{}", read.error().what());
  }
  read.ThrowIfFailed();
  const StoredDataset afterwards = co_await datasets.Get(dataset);
  co_await RequireSameCoding(coordinator, afterwards, *document);
}

uint64_t RecodingOf(std::span<const std::shared_ptr<const PackedDataset>> datasets) {
  uint64_t all = 0;
  for (const auto& dataset : datasets) {
    if (dataset->rest().recoding() != 0) all = Mix(dataset->rest().recoding(), all) | 1;
  }
  return all;
}

}  // namespace eshuf
