#include "cluster/client/load/rereplicator.h"

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kRepairsAtOnce = 64;
constexpr size_t kChecksAtOnce = 4;  // All may read from one disk.
constexpr size_t kNamesInATrim = 64;
// Lost copies wait meanwhile. The next round goes on.
constexpr Duration kChoreTimeMax = 3 * kLookupTimeout;

void DropHolder(pb::LoadedBlock& loaded, int index) {
  auto& holders = *loaded.mutable_block()->mutable_blob()->mutable_holders();
  holders.erase(holders.begin() + index);
  loaded.mutable_receipts()->DeleteSubrange(index, 1);
}

}  // namespace

Task<> Rereplicator::RereplicateDuring(Task<> load) {
  if (loader_->source().repeatable() || !session_->sending()) return load;
  return Race(session_->host(), LoadAndRest(std::move(load)), KeepRereplicating());
}

// The calls that are under way end first, since the placer waits for their outcomes.
Task<> Rereplicator::LoadAndRest(Task<> load) {
  co_await load;
  is_loaded_ = true;
  const Semaphore::Permit last = co_await rounds_.Acquire();
}

// A holder is replaced once two grants in a row lack it, so a restart costs no copies. It stays
// listed, and when it is back the copy that was made in its place is deleted.
Task<> Rereplicator::KeepRereplicating() {
  Host& host = session_->host();
  const Duration period = RereplicationPeriod(session_->request().parts());
  for (std::set<const pb::LoadedBlock*> before;;) {
    co_await host.Sleep(period);
    std::vector<pb::LoadedBlock*> blobs = BlobsThat(&Rereplicator::LacksCopies);
    const auto earlier = std::exchange(before, {blobs.begin(), blobs.end()});
    std::erase_if(blobs, [&](const pb::LoadedBlock* one) { return !earlier.contains(one); });
    if (!blobs.empty() && session_->grant().waits_for().empty()) {
      const Semaphore::Permit round = co_await rounds_.Acquire();
      co_await part_->leftovers.Find(*session_);
      co_await ForEach(host, blobs.size(), kRepairsAtOnce,
                       [&](size_t index) { return TryToRereplicate(*blobs[index]); });
    }
    co_await Race(host, RenewReceipts(), host.Sleep(kChoreTimeMax));
    (void)co_await Try(Race(host, GiveBackSurplus(), host.Sleep(kChoreTimeMax)));
    // The next round needs a new grant even if the pipe is idle, and the chores may have taken
    // long.
    session_->Complain();
  }
}

Task<> Rereplicator::RenewReceipts() {
  const std::vector<pb::LoadedBlock*> blobs = BlobsThat(&Rereplicator::HasStaleReceipt);
  co_await ForEach(session_->host(), blobs.size(), kChecksAtOnce,
                   [&](size_t index) { return part_->sender.RenewReceipts(*blobs[index]); });
}

Task<> Rereplicator::GiveBackSurplus() {
  const Placer& placer = session_->placer();
  for (pb::LoadedBlock* const loaded : BlobsThat(&Rereplicator::HasSurplus)) {
    while (const std::optional<int> index = placer.SurplusHolder(loaded->block().blob())) {
      surplus_[WorkerId(loaded->block().blob().holders(*index))].push_back(loaded);
      DropHolder(*loaded, *index);
    }
  }
  while (const auto call = part_->sender.TakeFailedCall())
    unconfirmed_[{call->loaded->block().blob().name(), call->worker}] = call->loaded;
  std::erase_if(unconfirmed_, [&](const auto& entry) {
    const auto& [copy, loaded] = entry;
    if (LacksCopies(*loaded) || HasStaleReceipt(*loaded)) return false;
    surplus_[copy.second].push_back(loaded);
    return true;
  });
  auto next = surplus_.begin();
  co_await ForEach(session_->host(), surplus_.size(), kChecksAtOnce, [&](size_t) {
    auto& [worker, blobs] = *next++;
    return Delete(worker, blobs);
  });
  std::erase_if(surplus_, [](const auto& one) { return one.second.empty(); });
}

// What fails is left in `blobs`.
Task<> Rereplicator::Delete(WorkerId worker, std::vector<const pb::LoadedBlock*>& blobs) {
  std::erase_if(blobs, [&](const pb::LoadedBlock* one) {
    return std::ranges::count(HoldersOf(one->block().blob()), worker) > 0;
  });
  while (!blobs.empty() && session_->placer().IsOffered(worker)) {
    pb::TrimRequest request;
    request.set_worker(worker);
    request.set_permit((co_await session_->Trim(request)).permit());
    const size_t left = blobs.size() - std::min(blobs.size(), kNamesInATrim);
    for (const pb::LoadedBlock* const one : std::span(blobs).subspan(left))
      request.add_names(one->block().blob().name());
    if (!(co_await Try(session_->Trim(request))).ok()) co_return;
    blobs.resize(left);
  }
}

Task<> Rereplicator::RereplicateAll() {
  if (!BlobsThat(&Rereplicator::LacksCopies).empty()) co_await part_->leftovers.Find(*session_);
  std::set<size_t> to_read_again;
  co_await ForEach(session_->host(), part_->units.size(), kRepairsAtOnce,
                   [&](size_t unit) { return RereplicateUnit(unit, to_read_again); });
  co_await loader_->Load({to_read_again.begin(), to_read_again.end()});
  if (!part_->keys) co_return;
  for (size_t index = 0; index < part_->keys->stored().size(); ++index) {
    pb::LoadedBlock& keys = part_->keys->stored()[index];
    co_await Rereplicate(keys, /*repeatable=*/true);
    if (keys.receipts().empty()) co_await part_->keys->StoreAgain(index);
  }
}

void Rereplicator::NoteRefusal(const pb::SealReply& reply) {
  lost_ = {reply.lost().begin(), reply.lost().end()};
  doubted_.clear();
  for (const pb::Blob& blob : reply.doubted()) doubted_[blob.name()] = blob;
}

bool Rereplicator::LacksCopies(const pb::LoadedBlock& loaded) const {
  return part_->sender.LacksCopies(loaded.block().blob());
}

bool Rereplicator::HasStaleReceipt(const pb::LoadedBlock& loaded) const {
  for (int index = 0; index < loaded.receipts_size(); ++index) {
    if (session_->placer().IsStale(loaded, index)) return true;
  }
  return false;
}

bool Rereplicator::HasSurplus(const pb::LoadedBlock& loaded) const {
  return session_->placer().SurplusHolder(loaded.block().blob()) && !HasStaleReceipt(loaded);
}

std::vector<pb::LoadedBlock*> Rereplicator::BlobsThat(Test test) const {
  std::vector<pb::LoadedBlock*> blobs;
  const auto note = [&](pb::LoadedBlock& loaded) {
    if (loaded.block().blob().holders().empty() || part_->sender.IsStoring(loaded)) return;
    if ((this->*test)(loaded)) blobs.push_back(&loaded);
  };
  for (LoadedUnit& unit : part_->units) std::ranges::for_each(*unit.list.mutable_blocks(), note);
  if (part_->keys) std::ranges::for_each(part_->keys->stored(), note);
  return blobs;
}

Task<> Rereplicator::RereplicateUnit(size_t unit, std::set<size_t>& to_read_again) {
  for (pb::LoadedBlock& loaded : *part_->units[unit].list.mutable_blocks()) {
    if (loaded.block().has_in_place()) continue;
    co_await Rereplicate(loaded, loader_->source().repeatable());
    if (loaded.receipts().empty()) to_read_again.insert(unit);
  }
}

// If no copy can be had, a blob that cannot be made again keeps its absent holders: one may come
// back, and one that is draining can still give a copy. Any other is left without holders.
Task<> Rereplicator::Rereplicate(pb::LoadedBlock& loaded, bool repeatable) {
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
Task<> Rereplicator::TryToRereplicate(pb::LoadedBlock& loaded) {
  if (is_loaded_) co_return;
  auto failed = co_await Try(part_->sender.TryToReplicate(loaded));
  if (!failed.ok()) co_return;
  for (const WorkerId worker : failed.value()) {
    unconfirmed_[{loaded.block().blob().name(), worker}] = &loaded;
  }
}

// The blob stays as it was unless it gets all its copies.
Task<bool> Rereplicator::CopyFromPresentHolders(pb::LoadedBlock& loaded) {
  pb::LoadedBlock repaired = loaded;
  const auto& holders = repaired.block().blob().holders();
  const auto doubted = doubted_.find(repaired.block().blob().name());
  for (int index = holders.size() - 1; index >= 0; --index) {
    const WorkerId holder(holders[index]);
    const bool counts =
        doubted == doubted_.end() || std::ranges::count(doubted->second.holders(), holder) == 0;
    if (!counts || !session_->placer().IsPresent(holder)) DropHolder(repaired, index);
  }
  if (!co_await part_->sender.Replicate(repaired)) co_return false;
  loaded = std::move(repaired);
  co_return true;
}

}  // namespace eshuf
