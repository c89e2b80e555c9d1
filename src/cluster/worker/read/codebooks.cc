#include "cluster/worker/read/codebooks.h"

#include <algorithm>
#include <string>
#include <utility>

#include "cluster/worker/read/service.h"

namespace eshuf {
namespace {

constexpr Duration kIdleMax = 12 * kUpkeepPeriod;
constexpr Duration kRenewAfter = kFaultMemory;  // The disk may by then take what it has refused.
constexpr uint64_t kPageBytesEnough = 96 * kKiB;

// Of a worker's memory: for dictionaries that are ready, and for knowing all of them.
constexpr uint64_t kReadyShare = 32;
constexpr uint64_t kBookkeepingShare = 48;

// What is kept for a codebook, for each of its dictionaries and ranges, and for each dictionary
// that any codebook has.
constexpr uint64_t kCodebookBytes = 512;
constexpr uint64_t kItemBytes = 24;
constexpr uint64_t kKnownBytes = 240;

}  // namespace

Codebooks::Codebooks(EpochAccess& epochs)
    : epochs_(&epochs),
      room_(
          std::make_shared<std::atomic<int64_t>>(epochs.worker().memory.total_bytes / kReadyShare)),
      renewing_(epochs.worker().host) {}

Task<std::shared_ptr<const Codebook>> Codebooks::Get(JobId job) {
  const auto [place, fresh] = entries_.try_emplace(job);
  if (fresh) place->second = std::make_shared<Entry>();
  const std::shared_ptr<Entry> entry = place->second;
  Host& host = epochs_->worker().host;
  entry->used = host.Now();
  const Semaphore::Permit turn = co_await entry->fetching.Acquire();
  co_await Complete(job, *entry);
  if (host.Now() - entry->made > kRenewAfter && renewing_.running() == 0 &&
      entry->codebook->LacksAny()) {
    renewing_.Spawn(Renew(job, entry));
  }
  co_return entry->codebook;
}

// If this reader leaves, the next one goes on from the same dictionary.
Task<> Codebooks::Complete(JobId job, Entry& entry) {
  while (!entry.codebook || !entry.index.dictionaries().empty()) {
    const Semaphore::Permit page = co_await pages_.Acquire();
    if (!entry.codebook) co_await FetchIndex(job, entry);
    co_await AddSome(job, entry);
    entry.used = entry.made = epochs_->worker().host.Now();
    KeepWithinBudget();
  }
}

// Readers go on with the old codebook meanwhile.
Task<> Codebooks::Renew(JobId job, std::shared_ptr<Entry> entry) {
  Entry fresh;
  const Result<> made = co_await Try(Complete(job, fresh));
  if (made.ok()) entry->codebook = fresh.codebook;
  entry->made = epochs_->worker().host.Now();
}

Task<> Codebooks::FetchIndex(JobId job, Entry& entry) {
  pb::GetCodebook request;
  request.set_job(job);
  entry.index = co_await epochs_->Ask<pb::CodebookIndex>(request);
  entry.bytes = kCodebookBytes +
                (kItemBytes * (entry.index.dictionaries_size() + entry.index.coding().ends_size()));
  entry.codebook = std::make_shared<Codebook>(std::move(*entry.index.mutable_coding()), room_,
                                              epochs_->worker().disk,
                                              std::bind_front(&Codebooks::Lend, this, job));
}

Task<LentDictionary> Codebooks::Lend(JobId job, uint32_t dictionary) {
  Semaphore::Permit turn = co_await pages_.Acquire();
  pb::GetDictionaries request;
  request.set_job(job);
  request.set_begin(dictionary - 1);
  request.set_end(dictionary);
  const auto page = co_await epochs_->Ask<pb::DictionaryPage>(request);
  co_return LentDictionary{std::move(turn), Decompressor(page.dictionaries(0))};
}

// The next dictionaries that are known here, or else a page of those that are not.
Task<> Codebooks::AddSome(JobId job, Entry& entry) {
  Codebook& codebook = *entry.codebook;
  const auto& names = entry.index.dictionaries();
  int next = static_cast<int>(codebook.size());
  for (; next < names.size() && Find(names[next]); ++next) codebook.Share(Find(names[next]));
  if (next == names.size()) {
    pb::CodebookIndex().Swap(&entry.index);
    co_return;
  }
  pb::GetDictionaries request;
  request.set_job(job);
  request.set_begin(next);
  int end = next;
  for (uint64_t bytes = 0; end < names.size() && bytes < kPageBytesEnough && !Find(names[end]);) {
    bytes += names[end++].size();
  }
  request.set_end(end);
  const auto page = co_await epochs_->Ask<pb::DictionaryPage>(request);
  for (const std::string& dictionary : page.dictionaries()) {
    const pb::CodebookIndex::Entry& name = names[next++];
    if (std::shared_ptr<KeptDictionary> meanwhile = Find(name)) {
      codebook.Share(std::move(meanwhile));
      continue;
    }
    std::shared_ptr<KeptDictionary> kept;
    co_await epochs_->worker().host.Offload([&] { kept = codebook.Add(dictionary); });
    known_[{name.owner(), name.index()}] = kept;
  }
}

std::shared_ptr<KeptDictionary> Codebooks::Find(const pb::CodebookIndex::Entry& name) const {
  const auto found = known_.find({name.owner(), name.index()});
  std::shared_ptr<KeptDictionary> kept = found == known_.end() ? nullptr : found->second.lock();
  return kept && !IsLacking(*kept) ? kept : nullptr;
}

// The one that was used last stays, however large it is.
void Codebooks::KeepWithinBudget() {
  const uint64_t budget = epochs_->worker().memory.total_bytes / kBookkeepingShare;
  uint64_t bytes = 0;
  for (const auto& [job, entry] : entries_) bytes += entry->bytes;
  while (bytes + (known_.size() * kKnownBytes) > budget && entries_.size() > 1) {
    const auto oldest =
        std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second->used; });
    bytes -= oldest->second->bytes;
    entries_.erase(oldest);
    std::erase_if(known_, [](const auto& each) { return each.second.expired(); });
  }
}

Task<> Codebooks::ForgetIdleOnes() {
  Host& host = epochs_->worker().host;
  while (true) {
    co_await host.Sleep(kIdleMax / 4);
    std::erase_if(entries_, [&](const auto& each) {
      return each.second.use_count() == 1 && host.Now() - each.second->used > kIdleMax;
    });
    std::erase_if(known_, [](const auto& each) { return each.second.expired(); });
  }
}

}  // namespace eshuf
