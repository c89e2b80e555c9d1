#include "driver/slots.h"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/digests.h"
#include "store/remote_blobs.h"

namespace eshuf {

Slots::Slots(std::vector<std::shared_ptr<const pb::Dataset>> datasets)
    : datasets_(std::move(datasets)) {
  for (const auto& dataset : datasets_) {
    for (const pb::Block& block : dataset->blocks()) {
      slots_.push_back(
          {.block = &block, .format = &dataset->format(), .first_number = digest_.records});
      digest_.Append(FromMessage(block.digest()));
    }
  }
  std::ranges::sort(slots_, {}, [](const Slot& slot) {
    return std::pair(slot.block->home(), slot.first_number);
  });
}

std::span<const uint64_t> Slots::holders(uint32_t slot) const {
  const auto found = rediscovered_.find(slot);
  if (found != rediscovered_.end()) return found->second;
  const auto& listed = block(slot).blob().holders();
  return {listed.data(), static_cast<size_t>(listed.size())};
}

void Slots::Describe(const Roster& roster, Interval range, uint64_t reader,
                     pb::RunTask& request) const {
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    pb::BlockSource& source = *request.add_blocks();
    *source.mutable_block() = block(slot);
    source.set_first_number(first_number(slot));
    if (block(slot).has_in_place()) *source.mutable_format() = *slots_[slot].format;
    pb::Blob& blob = *source.mutable_block()->mutable_blob();
    blob.mutable_holders()->Assign(holders(slot).begin(), holders(slot).end());
    for (pb::Peer& peer : roster.Holders(blob)) {
      if (peer.id() != reader) *source.add_holders() = std::move(peer);
    }
    blob.clear_holders();
  }
}

Task<> Slots::Rediscover(Fleet fleet, std::vector<uint32_t> slots) {
  std::map<uint64_t, std::vector<uint32_t>> by_owner;
  for (const uint32_t slot : slots) {
    if (block(slot).has_in_place()) continue;
    by_owner[block(slot).blob().owner()].push_back(slot);
    rediscovered_.try_emplace(slot, holders(slot).begin(), holders(slot).end());
  }
  std::vector<pb::Peer> workers;
  for (const auto& [id, member] : fleet.roster.members()) {
    if (member.live) workers.push_back(member.peer());
  }
  for (const auto& owned : by_owner) {
    co_await ForEach(fleet.host, workers.size(), 64, [&](size_t index) {
      return AskHolder(fleet, workers[index], owned.first, owned.second);
    });
  }
}

Task<> Slots::AskHolder(Fleet fleet, pb::Peer worker, uint64_t owner,
                        std::span<const uint32_t> slots) {
  Result<std::set<std::string>> names = co_await Try(ListRemoteBlobs(fleet.rpc, worker, owner, 2s));
  if (!names.ok()) co_return;
  for (const uint32_t slot : slots) {
    std::vector<uint64_t>& known = rediscovered_.at(slot);
    std::erase(known, worker.id());
    if (names.value().contains(block(slot).blob().name())) known.push_back(worker.id());
  }
}

}  // namespace eshuf
