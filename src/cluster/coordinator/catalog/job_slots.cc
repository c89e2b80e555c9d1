#include "cluster/coordinator/catalog/job_slots.h"

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

constexpr int kGuessesMax = 8;

std::string ActiveKey(const MetaEntry& slot) { return keys::Of(keys::kActive, slot.value); }

Task<std::optional<MetaEntry>> Guess(Host& host, MetaStore& meta, const std::string& team) {
  for (int guess = 0; guess < kGuessesMax; ++guess) {
    const std::string key = keys::Of(kSlotKeys, team, host.Random() % kJobSlots);
    const std::optional<MetaEntry> slot = co_await meta.Get(key);
    if (!slot) co_return MetaEntry{.key = key};
    if (!co_await meta.Get(ActiveKey(*slot))) co_return slot;
  }
  co_return std::nullopt;
}

// The slots are read first. So if none is free, all their jobs were active at one moment.
Task<MetaEntry> Search(Host& host, MetaStore& meta, const std::string& team) {
  std::vector<MetaEntry> slots(kJobSlots);
  for (uint64_t number = 0; number < kJobSlots; ++number) {
    slots[number].key = keys::Of(kSlotKeys, team, number);
  }
  for (const MetaEntry& used : (co_await meta.List(keys::Under(kSlotKeys, team), 0)).entries) {
    slots.at(StoredId(used.key)) = used;
  }
  std::set<std::string> active;
  for (const MetaEntry& job : (co_await meta.List(keys::Of(keys::kActive), 0)).entries) {
    active.insert(job.key);
  }
  std::erase_if(slots, [&](const MetaEntry& slot) { return active.contains(ActiveKey(slot)); });
  if (slots.empty()) {
    throw Error(ErrorKind::kExhausted, "team {} is at its quota of {} queued or running jobs", team,
                kJobSlots);
  }
  co_return slots[host.Random() % slots.size()];
}

}  // namespace

Task<> ClaimJobSlot(Host& host, MetaStore& meta, std::string team, MetaTransaction& creation) {
  std::optional<MetaEntry> slot = co_await Guess(host, meta, team);
  if (!slot) slot = co_await Search(host, meta, team);
  creation.conditions.push_back({slot->key, slot->revision});
  creation.puts.push_back({.key = std::move(slot->key)});
}

void FillJobSlot(uint64_t job, MetaTransaction& creation) {
  for (MetaTransaction::Put& put : creation.puts) {
    if (put.key.starts_with(kSlotKeys)) put.value = IdText(job);
  }
}

}  // namespace eshuf
