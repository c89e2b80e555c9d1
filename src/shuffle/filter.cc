#include "shuffle/filter.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "records/order/contents.h"
#include "records/order/job_key.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

// A run's offsets have 32 bits, and the list of its blocks lies on the heap.
constexpr uint64_t kPartBytesMax = 2 * kGiB;
constexpr size_t kPartBlocksMax = 4096;

// Beyond kFewAppearances, longer gaps than this between kept records are cut out.
constexpr size_t kGapRecordsMax = 16;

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
  std::array<uint64_t, Draws::kBatch> batch;
  for (size_t done = 0; done < chosen.size(); done += batch.size()) {
    const auto keys = std::span(batch).first(std::min(batch.size(), chosen.size() - done));
    std::iota(keys.begin(), keys.end(), first_number + done);
    cipher.ToKeyPrefixes(keys);
    plan.wanted.KeepWanted(keys, chosen.subspan(done));
  }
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

// An appearance is one point of the line. In a stopped epoch that covered the point, it had a
// number that follows from its distance to that epoch's start, and was given if that number came
// early.
void KeepNotGiven(const pb::MixRules& mix, const SourcePlace& place, uint64_t appearance,
                  const pb::Stop& stop, std::span<uint8_t> chosen) {
  Draws draws(mix);
  KeyCipher cipher(MakeJobKey(mix.seed(), stop.epoch()));
  const RecordKey last = cipher.KeyOf(stop.last_number());
  const uint64_t start = place.start.value_or(0);
  const uint64_t lead = start - stop.start() + (appearance * kBillion);
  std::array<uint64_t, Draws::kBatch> distances;
  const auto stays = [&](size_t done, std::span<uint64_t> values) {
    const uint64_t first_index = place.first_index + done;
    const auto number = [&](size_t i) {
      return stop.first_number() + (distances[i] / kBillion * place.source_records) + first_index +
             i;
    };
    draws.ForRepeat(first_index, values);
    for (size_t i = 0; i < values.size(); ++i) {
      distances[i] = lead + ((values[i] + kBillion - (start % kBillion)) % kBillion);
      values[i] = number(i);
    }
    cipher.ToKeyPrefixes(values);
    for (size_t i = 0; i < values.size(); ++i) {
      const bool late =
          values[i] == last.high ? cipher.KeyOf(number(i)) > last : values[i] > last.high;
      values[i] = distances[i] < stop.span() ? static_cast<uint64_t>(late) : 1;
    }
  };
  Sift(chosen, stays, [](uint64_t value) { return value != 0; });
}

// Reads only the records that are still chosen. One without a key may fall on either side, since an
// AppearanceCounter refuses the epoch unless that record is left out anyway.
void KeepByContent(const pb::MixRules& mix, const SourceBlock& block, std::span<uint8_t> chosen) {
  if (!block.held_out.empty()) {
    const bool only = mix.only_holdout();
    auto held_out = block.held_out.begin();
    for (uint8_t& flag : chosen) flag &= *held_out++ == only ? 1 : 0;
    return;
  }
  Draws draws(mix);
  ContentReader reader(mix, block.place);
  const std::span<const uint32_t> sizes = block.records.sizes;
  const char* record = block.records.bytes.data();
  const auto contents = [&](size_t done, std::span<uint64_t> values) {
    for (uint64_t& value : values) {
      value = chosen[done] == 0 ? 0 : reader.Read({record, sizes[done]}).value_or(0);
      record += sizes[done++];
    }
    draws.ForContent(values);
  };
  Sift(chosen, contents, IsOnWantedSide(mix));
}

bool MixLeavesOut(const ExchangePlan& plan, const SourcePlace& place, uint64_t appearance) {
  return plan.mix && (HoldsOutByPosition(*plan.mix) || !IsCertain(place, appearance) ||
                      !place.excluded.empty() || !place.stops.empty());
}

// Its records [first, first + count), which begin at that byte.
SourceBlock SubBlock(const SourceBlock& block, size_t first, size_t offset, size_t count) {
  const std::span<const uint32_t> sizes = block.records.sizes.subspan(first, count);
  const size_t bytes = std::reduce(sizes.begin(), sizes.end(), size_t{0});
  SourceBlock part{.records = {.first_number = block.records.first_number + first,
                               .bytes = block.records.bytes.substr(offset, bytes),
                               .sizes = sizes},
                   .place = block.place};
  part.place.first_index += first;
  if (!block.held_out.empty()) {
    const auto begin = block.held_out.begin() + static_cast<ptrdiff_t>(first);
    part.held_out.assign(begin, begin + static_cast<ptrdiff_t>(count));
  }
  return part;
}

// From the record `first` on, the next ones that are on the wanted side of the holdout, with no
// long gap between them. If there is none, it is empty and lies at the block's end.
SourceBlock NextKept(const ExchangePlan& plan, const SourceBlock& block, size_t first,
                     size_t offset) {
  const size_t records = block.records.sizes.size();
  std::array<uint8_t, 256> flags;
  size_t begin = records;
  size_t end = records;
  for (size_t next = first, at = offset; next < records && next < end + kGapRecordsMax;) {
    const auto kept = std::span(flags).first(std::min(flags.size(), records - next));
    const SourceBlock batch = SubBlock(block, next, at, kept.size());
    std::ranges::fill(kept, 1);
    KeepMixed(*plan.mix, batch.place, 0, kept);
    if (plan.mix->holdout_by_content()) KeepByContent(*plan.mix, batch, kept);
    for (const uint8_t flag : kept) {
      if (flag != 0 && next < end + kGapRecordsMax) {
        begin = std::min(begin, next);
        end = next + 1;
      }
      ++next;
    }
    at += batch.records.bytes.size();
  }
  offset += SubBlock(block, first, offset, begin - first).records.bytes.size();
  return SubBlock(block, begin, offset, end - begin);
}

}  // namespace

uint64_t FirstNumberOf(const SourceBlock& block, uint64_t appearance) {
  return block.records.first_number + (appearance * block.place.source_records);
}

void ChooseAppearance(const ExchangePlan& plan, const SourceBlock& block, uint64_t appearance,
                      std::span<uint8_t> chosen) {
  std::ranges::fill(chosen, 1);
  const SourcePlace& place = block.place;
  if (MixLeavesOut(plan, place, appearance)) KeepMixed(*plan.mix, place, appearance, chosen);
  place.excluded.ForEach(place.first_index, place.first_index + chosen.size(),
                         [&](uint64_t index) { chosen[index - place.first_index] = 0; });
  for (const pb::Stop* stop : place.stops)
    KeepNotGiven(*plan.mix, place, appearance, *stop, chosen);
  if (!plan.wanted.all()) KeepWantedCells(plan, FirstNumberOf(block, appearance), chosen);
}

// The next of the first block's records, whose appearances all come before those of the rest.
const SourceBlock& RunParts::Stretch() {
  const SourceBlock& block = left_.front();
  if (AppearancesMax(block.place.repeat) <= kFewAppearances || !HoldsOut(*plan_->mix)) return block;
  if (!stretch_) stretch_ = NextKept(*plan_, block, records_passed_, bytes_passed_);
  return *stretch_;
}

std::span<const NumberedBlock> RunParts::Next(std::span<char>& scratch) {
  part_.clear();
  const bool by_content = plan_->mix && plan_->mix->holdout_by_content();
  uint64_t records = 0;
  uint64_t bytes = 0;
  while (!done() && part_.size() < kPartBlocksMax) {
    const SourceBlock& block = Stretch();
    const uint64_t appearances =
        block.records.sizes.empty() ? 1 : AppearancesMax(block.place.repeat);
    NumberedBlock next = block.records;
    records += next.sizes.size();
    bytes += next.bytes.size() + next.sizes.size_bytes();
    const bool fits = bytes <= kPartBytesMax &&
                      PartitionScratchBytes(records, plan_->CellsWanted()) <= scratch.size();
    if (!fits && !part_.empty()) break;

    next.first_number = FirstNumberOf(block, appearance_);
    const bool by_number = next.indexes.empty() &&
                           (!plan_->wanted.all() || MixLeavesOut(*plan_, block.place, appearance_));
    if (by_number || by_content) {
      const std::span<uint8_t> chosen = Carve<uint8_t>(scratch, next.sizes.size());
      std::ranges::fill(chosen, 1);
      if (by_number) ChooseAppearance(*plan_, block, appearance_, chosen);
      if (by_content) KeepByContent(*plan_->mix, block, chosen);
      next.chosen = chosen;
    }
    records -= std::ranges::count(next.chosen, 0);
    part_.push_back(next);
    if (++appearance_ < appearances) continue;
    appearance_ = 0;
    const NumberedBlock& whole = left_.front().records;
    records_passed_ = block.records.first_number - whole.first_number + next.sizes.size();
    bytes_passed_ = next.bytes.data() - whole.bytes.data() + next.bytes.size();
    stretch_.reset();
    if (records_passed_ < whole.sizes.size()) continue;
    records_passed_ = bytes_passed_ = 0;
    left_ = left_.subspan(1);
  }
  return part_;
}

}  // namespace eshuf
