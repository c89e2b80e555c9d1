#include "shuffle/filter.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "records/order/job_key.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

// A run's offsets have 32 bits, and the list of its blocks lies on the heap.
constexpr uint64_t kPartBytesMax = 2 * kGiB;
constexpr size_t kPartBlocksMax = 4096;

// Calls `keep` with each record's index among `chosen`, and a value that `fill` gave for it.
void Sift(std::span<uint8_t> chosen, const auto& fill, const auto& keep) {
  std::array<uint64_t, Draws::kBatch> batch;
  for (size_t done = 0; done < chosen.size(); done += batch.size()) {
    const auto values = std::span(batch).first(std::min(batch.size(), chosen.size() - done));
    fill(done, values);
    for (size_t i = 0; i < values.size(); ++i) chosen[done + i] &= keep(values[i]) ? 1 : 0;
  }
}

void KeepWantedCells(const ExchangePlan& plan, uint64_t first_number, std::span<uint8_t> chosen) {
  KeyCipher cipher(plan.job_key);
  const auto keys = [&](size_t done, std::span<uint64_t> values) {
    std::iota(values.begin(), values.end(), first_number + done);
    cipher.ToKeyPrefixes(values);
  };
  Sift(chosen, keys, [&](uint64_t key) { return plan.wanted.Wants(CellOf(key, plan.cells)); });
}

bool IsCertain(const SourcePlace& place, uint64_t appearance) {
  return appearance < place.repeat / kBillion;
}

auto IsOnWantedSide(const pb::MixRules& mix) {
  return [bound = mix.holdout(), only = mix.only_holdout()](uint64_t draw) {
    return (draw < bound) == only;
  };
}

// An epoch covers a stretch of the repeat's length, on a line with a point for each appearance,
// a billion apart. The stretch's last, short step has a point if the first one lies early enough.
void KeepMixed(const pb::MixRules& mix, const SourcePlace& place, uint64_t appearance,
               std::span<uint8_t> chosen) {
  Draws draws(mix);
  if (!IsCertain(place, appearance)) {
    const uint64_t step = place.repeat % kBillion;
    const uint64_t start = place.start.value_or(mix.epoch() % kBillion * step) % kBillion;
    Sift(
        chosen, [&](size_t done, auto into) { draws.ForRepeat(place.first_index + done, into); },
        [&](uint64_t draw) { return draw + (draw < start ? kBillion : 0) - start < step; });
  }
  if (HoldsOutByPosition(mix)) {
    Sift(
        chosen, [&](size_t done, auto into) { draws.ForPosition(place.first_index + done, into); },
        IsOnWantedSide(mix));
  }
}

// Reads only the records that are still chosen.
void KeepByContent(const pb::MixRules& mix, const SourceBlock& block, std::span<uint8_t> chosen) {
  if (!block.held_out.empty()) {
    const bool only = mix.only_holdout();
    auto held_out = block.held_out.begin();
    for (uint8_t& flag : chosen) flag &= *held_out++ == only ? 1 : 0;
    return;
  }
  Draws draws(mix);
  const std::span<const uint32_t> sizes = block.records.sizes;
  const char* record = block.records.bytes.data();
  const auto contents = [&](size_t done, std::span<uint64_t> values) {
    for (uint64_t& value : values) {
      value = chosen[done] == 0 ? 0 : ContentOf({record, sizes[done]}, block.place.coded);
      record += sizes[done++];
    }
    draws.ForContent(values);
  };
  Sift(chosen, contents, IsOnWantedSide(mix));
}

bool MixLeavesOut(const ExchangePlan& plan, const SourcePlace& place, uint64_t appearance) {
  return plan.mix && (HoldsOutByPosition(*plan.mix) || !IsCertain(place, appearance));
}

uint64_t FirstNumberOf(const SourceBlock& block, uint64_t appearance) {
  return block.records.first_number + (appearance * block.place.source_records);
}

// `chosen` stands for the block's records from `skipped` on.
void Choose(const ExchangePlan& plan, const SourceBlock& block, uint64_t appearance, size_t skipped,
            std::span<uint8_t> chosen) {
  std::ranges::fill(chosen, 1);
  SourcePlace place = block.place;
  place.first_index += skipped;
  if (MixLeavesOut(plan, place, appearance)) KeepMixed(*plan.mix, place, appearance, chosen);
  if (!plan.wanted.all()) KeepWantedCells(plan, FirstNumberOf(block, appearance) + skipped, chosen);
}

}  // namespace

bool LeavesOutAny(const ExchangePlan& plan, const SourceBlock& block) {
  return !plan.wanted.all() || MixLeavesOut(plan, block.place, 0);
}

void ChooseAny(const ExchangePlan& plan, const SourceBlock& block, std::span<uint8_t> chosen) {
  Choose(plan, block, 0, 0, chosen);
  if (plan.wanted.all()) return;  // No record has a later appearance without a first.
  std::array<uint8_t, 16 * kKiB> batch;
  for (uint64_t later = 1; later < AppearancesMax(block.place.repeat); ++later) {
    for (size_t done = 0; done < chosen.size(); done += batch.size()) {
      const auto more = std::span(batch).first(std::min(batch.size(), chosen.size() - done));
      Choose(plan, block, later, done, more);
      for (size_t i = 0; i < more.size(); ++i) chosen[done + i] |= more[i];
    }
  }
}

std::span<const NumberedBlock> RunParts::Next(std::span<char>& scratch) {
  part_.clear();
  const bool by_content = plan_->mix && plan_->mix->holdout_by_content();
  uint64_t records = 0;
  uint64_t bytes = 0;
  while (!done() && part_.size() < kPartBlocksMax) {
    const SourceBlock& block = left_.front();
    const uint64_t appearances = AppearancesMax(block.place.repeat);
    NumberedBlock next = block.records;
    records += next.sizes.size();
    bytes += next.bytes.size() + next.sizes.size_bytes();
    const bool fits = bytes <= kPartBytesMax &&
                      PartitionScratchBytes(records, plan_->CellsWanted()) <= scratch.size();
    if (!fits && !part_.empty()) break;

    next.first_number = FirstNumberOf(block, appearance_);
    if (appearances > 1 || by_content) next.chosen = {};
    if (next.chosen.empty() &&
        (by_content || !plan_->wanted.all() || MixLeavesOut(*plan_, block.place, appearance_))) {
      const std::span<uint8_t> chosen = Carve<uint8_t>(scratch, next.sizes.size());
      Choose(*plan_, block, appearance_, 0, chosen);
      if (by_content) KeepByContent(*plan_->mix, block, chosen);
      next.chosen = chosen;
    }
    records -= std::ranges::count(next.chosen, 0);
    part_.push_back(next);
    if (++appearance_ == appearances) {
      appearance_ = 0;
      left_ = left_.subspan(1);
    }
  }
  return part_;
}

}  // namespace eshuf
