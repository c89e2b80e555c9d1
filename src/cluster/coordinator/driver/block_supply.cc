#include "cluster/coordinator/driver/block_supply.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr FixedDuration kSearchPauseForEachBlock = 20us;  // Ten times what it costs to seek one.

static_assert(kCallTimeout + (2 * kSlowPoll) < kLostBlockTimeout);

std::string Describe(BlockState state, uint64_t first_number, const std::string& absent_holders) {
  const std::string records = fmt::format("the records from number {} on", first_number);
  switch (state) {
    case BlockState::kSought:
      return fmt::format("a worker that holds {}", records);
    case BlockState::kBeingReread:
      return "records that are being read from their source again";
    case BlockState::kAwaitsSource:
      return fmt::format("the source of {}", records);
    case BlockState::kAwaitsHolder:
      return fmt::format("a worker that holds {}: {}", records, absent_holders);
    case BlockState::kCopiesLost:
      return fmt::format("every copy of {} is lost; add the dataset again", records);
    case BlockState::kCopiesUnreadable:
      return fmt::format(
          "no copy of {} could be read for {} s; see `eshuf health` for failing disks, and add the "
          "dataset again if they do not recover",
          records, kSilentHolderTimeout / 1s);
    case BlockState::kHoldersGivenUp:
      break;
  }
  return fmt::format(
      "the workers that held {} have been drained or replaced; start one of them with its data, or "
      "add the dataset again",
      records);
}

}  // namespace

BlockSupply::BlockSupply(Fleet fleet, JobWorkers& job_workers, JobBlocks& slots, pb::Waves waves,
                         Rereader reread, DocumentFinder find_document, CacheSources caches)
    : fleet_(fleet),
      job_workers_(&job_workers),
      slots_(&slots),
      waves_(std::move(waves)),
      files_(fleet, job_workers),
      rereads_(fleet.host, std::move(reread)),
      copies_(fleet, job_workers, slots, waves_.count() > 0 ? std::move(caches) : CacheSources()),
      find_document_(std::move(find_document)),
      stored_(slots.size(), waves_),
      search_(fleet.host) {}

std::span<const WorkerId> BlockSupply::ReadersOf(uint32_t slot) {
  std::span<const WorkerId> readers;
  if (slots_->in_place(slot)) {
    readers = files_.Of(slots_->dataset(slot), slot);
    if (files_.AwaitsTrial(slots_->dataset(slot), slot)) return {};
  } else if (!doubted_.contains(slot)) {
    holders_.clear();
    std::ranges::copy_if(slots_->holders(slot), std::back_inserter(holders_),
                         std::bind_front(&JobWorkers::Reachable, job_workers_));
    readers = holders_;
  }
  if (!readers.empty()) return readers;
  if (slots_->in_place(slot)) {
    in_place_lacking_.try_emplace(slots_->dataset(slot), slot);
  } else {
    stored_.Add(slot, WaitKeyOf(slot), round_ended_);
  }
  return {};
}

AwaitedBlocks::WaitKey BlockSupply::WaitKeyOf(uint32_t slot) const {
  return {.dataset = slots_->dataset(slot),
          .holders = slots_->holders(slot),
          .is_doubted = doubted_.contains(slot)};
}

// Each block has its own clock, which stands still while this coordinator does.
void BlockSupply::EndRound() {
  rereads_.ThrowIfFailed();
  files_.EndRound();
  const Instant now = fleet_.host.Now();
  const Duration passed = std::min(now - std::exchange(round_ended_, now), kStatusWait);
  stored_.EraseIf([this](const AwaitedBlocks::WaitKey& wait_key) {
    return !wait_key.is_doubted &&
           std::ranges::any_of(wait_key.holders,
                               std::bind_front(&JobWorkers::Reachable, job_workers_));
  });
  const bool is_as_before = std::exchange(stored_before_, stored_.size()) == stored_.size();
  since_any_came_ = is_as_before ? since_any_came_ + passed : 0s;
  std::erase_if(in_place_waits_,
                [this](const auto& one) { return !in_place_lacking_.contains(one.first); });
  foremost_.reset();
  longest_wait_ = 0s;
  StartSearch();
  if (stored_.size() == 0 && in_place_lacking_.empty()) return;

  const Absentees absentees(fleet_.membership);
  for (auto& [key, group] : stored_.groups())
    Review(group.slots.front(), group.wait, passed, absentees);
  for (const auto [dataset, slot] : std::exchange(in_place_lacking_, {})) {
    Review(slot, in_place_waits_[dataset], passed, absentees);
  }
  if (foremost_) foremost_->what = Explain(foremost_->slot, foremost_->state, absentees);
}

void BlockSupply::Review(uint32_t slot, BlockWait& wait, Duration passed,
                         const Absentees& absentees) {
  longest_wait_ = std::max(longest_wait_, wait.in_all += passed);
  const BlockState state = Judge(slot, wait, absentees);
  if (IsLost(state)) {
    throw Error(state == BlockState::kCopiesLost ? ErrorKind::kNotFound : ErrorKind::kUnavailable,
                "{}", Explain(slot, state, absentees));
  }
  if (state == BlockState::kSought) wait.sought += passed;
  if (state >= BlockState::kAwaitsSource) wait.sought = 0s;
  if (!foremost_ || std::tie(state, wait.in_all) > std::tie(foremost_->state, foremost_->waited)) {
    foremost_ = {.slot = slot, .state = state, .waited = wait.in_all};
  }
}

std::vector<uint8_t> BlockSupply::WavesAwaited() const {
  return stored_.WavesAwaitedFor(kRestAfterFailure);
}

void BlockSupply::Recheck(SlotRange slots) {
  for (uint32_t slot = slots.begin; slot < slots.end; ++slot) to_recheck_.insert(slot);
}

void BlockSupply::StartSearch() {
  if (search_.running() > 0 || fleet_.host.Now() < next_search_) return;
  std::vector<uint32_t> slots(to_recheck_.begin(), to_recheck_.end());
  for (const auto& [key, group] : stored_.groups()) {
    std::ranges::copy_if(group.slots, std::back_inserter(slots),
                         [this](uint32_t slot) { return !to_recheck_.contains(slot); });
  }
  to_recheck_.clear();
  if (slots.empty()) return;
  next_search_ = fleet_.host.Now() + kSlowPoll + (kSearchPauseForEachBlock * slots.size());
  search_.Spawn(Search(std::move(slots)));
}

BlockState BlockSupply::Judge(uint32_t slot, const BlockWait& wait,
                              const Absentees& absentees) const {
  if (slots_->in_place(slot)) {
    return files_.IsRefused(slots_->dataset(slot)) ? BlockState::kAwaitsHolder
                                                   : BlockState::kSought;
  }
  const Membership& membership = fleet_.membership;
  const JobBlocks::Holders holders = slots_->holders(slot);
  const auto has_its_disk = [&](WorkerId holder) {
    return membership.Find(holder) == nullptr || !membership.Find(holder)->replaced;
  };
  return JudgeBlock(
      {.source = rereads_.StateOf(slots_->dataset(slot)),
       .holder_is_absent =
           absentees.HasAny(holders) || documents_away_.contains(slots_->dataset(slot)),
       .holder_is_live =
           std::ranges::any_of(holders, std::bind_front(&Membership::IsLive, &membership)),
       .holder_has_its_disk = std::ranges::any_of(holders, has_its_disk),
       .sought = wait.sought,
       .since_any_came = std::min(since_any_came_, rereads_.CallAge(slots_->dataset(slot)))});
}

std::string BlockSupply::Explain(uint32_t slot, BlockState state,
                                 const Absentees& absentees) const {
  const uint32_t dataset = slots_->dataset(slot);
  if (slots_->in_place(slot) && !files_.FailureOf(dataset).empty())
    return files_.FailureOf(dataset);
  std::string absent = absentees.Names(slots_->holders(slot));
  if (absent.empty()) absent = "the index that names it is out of reach too";
  const std::string what = Describe(state, slots_->first_number(slot), absent);
  std::string cause = rereads_.FailureOf(dataset);
  const bool is_read = state == BlockState::kBeingReread || state == BlockState::kAwaitsSource;
  if (cause.empty() && is_read) cause = slots_->FileOf(slot);
  return cause.empty() ? what : fmt::format("{} ({})", what, cause);
}

bool BlockSupply::IsCutOff(uint32_t slot) const {
  const std::set<WorkerId>& cut_off = job_workers_->cut_off();
  return !cut_off.empty() && !slots_->in_place(slot) &&
         std::ranges::all_of(slots_->holders(slot), [&](WorkerId holder) {
           return cut_off.contains(holder) || !job_workers_->Answers(holder);
         });
}

Task<> BlockSupply::Search(std::vector<uint32_t> slots) {
  const std::vector<uint32_t> readable = co_await slots_->Rediscover(fleet_, slots);
  std::map<uint32_t, std::vector<uint32_t>> missing;  // By dataset.
  std::vector<bool> is_missing(slots_->size());
  for (auto next = readable.begin(); const uint32_t slot : slots) {
    if (next != readable.end() && *next == slot) {
      doubted_.erase(*next++);
      if (!IsCutOff(slot)) continue;
    }
    if (const uint32_t block = slots_->FirstOfItsBlock(slot); !is_missing[block]) {
      is_missing[block] = true;
      missing[slots_->dataset(slot)].push_back(slots_->index(slot));
    }
  }
  for (const auto& [dataset, blocks] : missing) co_await FollowMoves(dataset, slots);
  stored_.Regroup(std::bind_front(&BlockSupply::WaitKeyOf, this));
  for (auto& [dataset, blocks] : missing) {
    if (rereads_.MayAsk(dataset)) co_await AskSource(dataset, std::move(blocks));
  }
}

// A search finds only the new holders that answer. Whoever reads a source asks about the others
// too.
Task<> BlockSupply::FollowMoves(uint32_t dataset, const std::vector<uint32_t>& slots) {
  if (!find_document_ || rereads_.StateOf(dataset) != SourceState::kNone) co_return;
  auto document =
      co_await Try(Within(fleet_.host, kCallTimeout, "the index", find_document_(dataset)));
  documents_away_.erase(dataset);
  if (document.Is(ErrorKind::kUnavailable)) documents_away_.insert(dataset);
  if (!document.ok()) co_return;
  for (const uint32_t slot : slots) {
    if (slots_->dataset(slot) != dataset || slots_->in_place(slot)) continue;
    slots_->AddSilentHolders(fleet_.membership, slot, *document.value());
  }
}

Task<> BlockSupply::AskSource(uint32_t dataset, std::vector<uint32_t> blocks) {
  BlocksWanted wanted{.places = std::move(blocks), .cut_off = job_workers_->cut_off()};
  const auto note_waves = [&](size_t begin, size_t end) {
    for (auto slot = static_cast<uint32_t>(begin); slot < end; ++slot) {
      if (slots_->dataset(slot) != dataset) continue;
      wanted.waves.resize(std::max<size_t>(wanted.waves.size(), slots_->index(slot) + 1));
      wanted.waves[slots_->index(slot)] = WaveOf(waves_, slot);
    }
  };
  if (waves_.count() > 0) co_await OffloadInSteps(fleet_.host, slots_->size(), note_waves);
  rereads_.Ask(dataset, std::move(wanted));
}

std::optional<uint32_t> BlockSupply::InPlaceSlotThatFailed(const Attempt& attempt) const {
  if (attempt.kind != pb::TaskId::PARTITION || attempt.unreachable) return std::nullopt;
  const uint32_t slot = attempt.slots().begin + attempt.status.blocks_read();
  return slot < attempt.slots().end && slots_->in_place(slot) ? std::optional(slot) : std::nullopt;
}

bool BlockSupply::TryOtherReaders(const Attempt& attempt) {
  const std::optional<uint32_t> slot = InPlaceSlotThatFailed(attempt);
  if (!slot) return false;
  files_.NoteRefusal(slots_->dataset(*slot), *slot, attempt.worker, attempt.status.failure());
  return true;
}

void BlockSupply::NoteEnded(const Attempt& attempt) {
  const SlotRange run = attempt.slots();
  if (!attempt.failure) {
    files_.NoteRead(run);
  } else if (attempt.failure->kind() == ErrorKind::kNotFound) {
    for (uint32_t slot = run.begin; slot < run.end; ++slot) doubted_.insert(slot);
    copies_.Forget(run);
  } else if (const std::optional<uint32_t> slot = InPlaceSlotThatFailed(attempt);
             slot && attempt.failure->kind() == ErrorKind::kUnavailable) {
    files_.NoteFailure(slots_->dataset(*slot), *slot, attempt.failure->what());
  }
}

std::optional<pb::AwaitedInput> BlockSupply::AwaitedFor(Duration timeout) const {
  if (const std::optional<uint32_t> slot = files_.silent_slot()) {
    return slots_->Awaited(*slot, waiting_for());
  }
  if (!foremost_ || foremost_->state < BlockState::kAwaitsSource || foremost_->waited < timeout) {
    return std::nullopt;
  }
  pb::AwaitedInput awaited = slots_->Awaited(foremost_->slot, foremost_->what);
  awaited.set_source_is_away(foremost_->state == BlockState::kAwaitsSource);
  return awaited;
}

std::string BlockSupply::waiting_for() const {
  if (const std::optional<uint32_t> slot = files_.silent_slot()) {
    return files_.FailureOf(slots_->dataset(*slot));
  }
  return foremost_ ? foremost_->what : "";
}

}  // namespace eshuf
