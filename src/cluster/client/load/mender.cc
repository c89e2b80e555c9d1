#include "cluster/client/load/mender.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kRepairsAtOnce = 64;

}  // namespace

Task<> Mender::MendDuring(Task<> load) {
  if (loader_->source().repeatable() || !session_->sending()) return load;
  return Race(session_->host(), LoadAndRest(std::move(load)), KeepMending());
}

// The calls that are under way end first, since the placer waits for their outcomes.
Task<> Mender::LoadAndRest(Task<> load) {
  co_await load;
  is_loaded_ = true;
  const Semaphore::Permit last = co_await rounds_.Acquire();
}

// A holder is given up once two grants in a row lack it, so a restart costs no copies.
Task<> Mender::KeepMending() {
  for (std::set<const pb::LoadedBlock*> before;;) {
    co_await session_->host().Sleep(MendingPeriod(session_->request().parts()));
    session_->Complain();  // So that the next round has a new grant, even if the pipe is idle.
    std::vector<pb::LoadedBlock*> blobs = BlobsOfAbsentHolders();
    const auto earlier = std::exchange(before, {blobs.begin(), blobs.end()});
    std::erase_if(blobs, [&](const pb::LoadedBlock* one) { return !earlier.contains(one); });
    if (blobs.empty() || !session_->grant().waits_for().empty()) continue;
    const Semaphore::Permit round = co_await rounds_.Acquire();
    co_await part_->leftovers.Find(*session_);
    co_await ForEach(session_->host(), blobs.size(), kRepairsAtOnce,
                     [&](size_t index) { return TryToMend(*blobs[index]); });
  }
}

Task<> Mender::MendAll() {
  if (!BlobsOfAbsentHolders().empty()) co_await part_->leftovers.Find(*session_);
  std::set<size_t> to_read_again;
  co_await ForEach(session_->host(), part_->units.size(), kRepairsAtOnce,
                   [&](size_t unit) { return MendUnit(unit, to_read_again); });
  co_await loader_->Load({to_read_again.begin(), to_read_again.end()});
  if (!part_->keys) co_return;
  for (pb::LoadedBlock& keys : part_->keys->stored()) co_await Mend(keys, /*repeatable=*/false);
}

void Mender::NoteRefusal(const pb::SealReply& reply) {
  lost_ = {reply.lost().begin(), reply.lost().end()};
  doubted_.clear();
  for (const pb::Blob& blob : reply.doubted()) doubted_[blob.name()] = blob;
}

std::vector<pb::LoadedBlock*> Mender::BlobsOfAbsentHolders() const {
  std::vector<pb::LoadedBlock*> blobs;
  const auto is_offered = [this](WorkerId holder) { return session_->placer().IsOffered(holder); };
  const auto note = [&](pb::LoadedBlock& loaded) {
    if (loaded.block().has_in_place() || part_->sender.IsStoring(loaded)) return;
    if (!std::ranges::all_of(HoldersOf(loaded.block().blob()), is_offered))
      blobs.push_back(&loaded);
  };
  for (LoadedUnit& unit : part_->units) std::ranges::for_each(*unit.list.mutable_blocks(), note);
  if (part_->keys) std::ranges::for_each(part_->keys->stored(), note);
  return blobs;
}

Task<> Mender::MendUnit(size_t unit, std::set<size_t>& to_read_again) {
  for (pb::LoadedBlock& loaded : *part_->units[unit].list.mutable_blocks()) {
    if (loaded.block().has_in_place()) continue;
    co_await Mend(loaded, loader_->source().repeatable());
    if (loaded.receipts().empty()) to_read_again.insert(unit);
  }
}

// If no copy can be had, a blob that cannot be made again keeps its absent holders: one may come
// back, and one that is draining can still give a copy. Any other is left without holders.
Task<> Mender::Mend(pb::LoadedBlock& loaded, bool repeatable) {
  if (co_await CopyFromPresentHolders(loaded)) co_return;
  if (repeatable) {
    loaded.mutable_block()->mutable_blob()->clear_holders();
    loaded.clear_receipts();
  } else if (lost_.contains(loaded.block().blob().name())) {
    throw Error(ErrorKind::kUnavailable,
                "the workers have lost every copy of some of this load's data: run it again");
  } else {
    co_await part_->sender.Replicate(loaded);
  }
}

// What fails is tried again, and can fail the load only at its end.
Task<> Mender::TryToMend(pb::LoadedBlock& loaded) {
  if (!is_loaded_) (void)co_await Try(CopyFromPresentHolders(loaded));
}

// The blob stays as it was unless it gets all its copies.
Task<bool> Mender::CopyFromPresentHolders(pb::LoadedBlock& loaded) {
  pb::LoadedBlock mended = loaded;
  auto& holders = *mended.mutable_block()->mutable_blob()->mutable_holders();
  const auto doubted = doubted_.find(mended.block().blob().name());
  for (int index = holders.size() - 1; index >= 0; --index) {
    const WorkerId holder(holders[index]);
    const bool counts =
        doubted == doubted_.end() || std::ranges::count(doubted->second.holders(), holder) == 0;
    if (counts && session_->placer().IsPresent(holder)) continue;
    holders.erase(holders.begin() + index);
    mended.mutable_receipts()->DeleteSubrange(index, 1);
  }
  if (!co_await part_->sender.Replicate(mended)) co_return false;
  loaded = std::move(mended);
  co_return true;
}

}  // namespace eshuf
