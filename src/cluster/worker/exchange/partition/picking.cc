#include "cluster/worker/exchange/partition/picking.h"

#include <algorithm>
#include <numeric>

#include "cluster/protocol/task_memory.h"
#include "cluster/worker/exchange/partition/run_maker.h"

namespace eshuf {
namespace {

// The sizes and the flags of so many records fit in the maker's buffer.
constexpr uint64_t kWindowRecords = 48 * kKiB;
static_assert(kWindowRecords * (sizeof(uint32_t) + sizeof(uint8_t)) < kChunkBytes);

// A picked record is copied once more than one that is scattered as it is read.
constexpr double kShareReadMax = 0.75;

// Making a record's key takes about as long as moving this many bytes.
constexpr uint64_t kBytesForEachKey = 16;

// Where the next record of a block is.
struct Cursor {
  uint64_t index = 0;
  uint64_t offset = 0;
};

// The first records of a window.
struct Haul {
  uint64_t passed = 0;
  uint64_t passed_bytes = 0;
  uint64_t picked = 0;  // Of those that are passed.
  uint64_t picked_bytes = 0;
};

// As many as the maker has room for.
Haul Measure(std::span<const uint32_t> sizes, std::span<const uint8_t> flags, uint64_t room) {
  Haul haul;
  for (auto next = flags.begin(); next != flags.end();) {
    const auto pick = std::find(next, flags.end(), 1);
    const std::span<const uint32_t> skipped = sizes.subspan(haul.passed, pick - next);
    haul.passed += skipped.size();
    haul.passed_bytes = std::reduce(skipped.begin(), skipped.end(), haul.passed_bytes,
                                    [](uint64_t one, uint64_t other) { return one + other; });
    if (pick == flags.end()) break;
    const uint64_t size = sizes[haul.passed];
    if (PickedBytesFor(haul.picked + 1, haul.picked_bytes + size) > room) break;
    haul = {.passed = haul.passed + 1,
            .passed_bytes = haul.passed_bytes + size,
            .picked = haul.picked + 1,
            .picked_bytes = haul.picked_bytes + size};
    next = pick + 1;
  }
  return haul;
}

// Takes the next window of one appearance, or as much of it as the maker has room for.
Task<> PickNext(SeekableBlock& block, RunMaker& maker, uint64_t appearance, Cursor& at) {
  const pb::BlockSource& source = maker.source();
  const uint64_t left = source.block().digest().records() - at.index;
  std::span<char> buffer = maker.Buffer();
  std::span<uint32_t> sizes = Carve<uint32_t>(buffer, std::min(left, kWindowRecords));
  std::span<uint8_t> flags = Carve<uint8_t>(buffer, sizes.size());
  SourceBlock window = maker.InSource({.first_number = source.first_number() + at.index});
  co_await MoveBytes(maker.host(), flags.size() * kBytesForEachKey,
                     [&] { ChooseAppearance(maker.plan(), window, appearance, flags); });

  // No offset is needed after the block's last pick, so a block without any is never opened.
  const bool is_last = flags.size() == left;
  if (is_last) flags = flags.first(flags.rend() - std::find(flags.rbegin(), flags.rend(), 1));
  sizes = sizes.first(flags.size());
  if (!sizes.empty()) co_await block.ReadSizes(at.index, sizes);

  Haul haul;
  co_await MoveBytes(maker.host(), sizes.size_bytes(),
                     [&] { haul = Measure(sizes, flags, maker.room()); });
  const Cursor begin = at;
  const bool is_whole = haul.passed == sizes.size();
  at = {.index = at.index + (is_whole && is_last ? left : haul.passed),
        .offset = at.offset + haul.passed_bytes};
  if (haul.picked == 0) {
    if (is_whole) co_return;
    if (maker.empty()) maker.RefuseRecord(source.first_number() + at.index, sizes[haul.passed]);
    co_return co_await maker.Flush();
  }

  const std::span<uint64_t> offsets = maker.Hold<uint64_t>(haul.picked);
  const std::span<uint32_t> indexes = maker.Hold<uint32_t>(haul.picked);
  const std::span<uint32_t> picked_sizes = maker.Hold<uint32_t>(haul.picked);
  const std::span<char> bytes = maker.Hold<char>(haul.picked_bytes);
  co_await MoveBytes(maker.host(), sizes.size_bytes(), [&] {
    uint64_t offset = begin.offset;
    for (uint32_t index = 0, next = 0; next < haul.picked; offset += sizes[index++]) {
      offsets[next] = offset;
      indexes[next] = index;
      picked_sizes[next] = sizes[index];
      next += flags[index];
    }
  });
  co_await block.ReadPicked(offsets, picked_sizes, bytes, maker.Buffer());
  window.records = {.first_number = FirstNumberOf(window, appearance),
                    .bytes = View(bytes),
                    .sizes = picked_sizes,
                    .indexes = indexes};
  window.place.repeat = kBillion;
  maker.Add(std::move(window));
}

}  // namespace

double ShareToRead(const ExchangePlan& plan, const pb::BlockSource& source) {
  const double places = 1.0 * plan.CellsWanted() / plan.cells;
  if (!plan.mix) return places;
  // A record is read before its content can hold it out.
  const uint64_t repeat = source.mixed().repeat();
  return places * (plan.mix->holdout_by_content() ? static_cast<double>(repeat) / kBillion
                                                  : MeanAppearances(*plan.mix, repeat));
}

bool PaysToPick(const ExchangePlan& plan, const pb::BlockSource& source, uint64_t read_bytes) {
  if (plan.mix && AppearancesMax(source.mixed().repeat()) > kFewAppearances) return false;
  const pb::Digest& block = source.block().digest();
  const auto cost = static_cast<double>(block.bytes() + (block.records() * read_bytes));
  return ShareToRead(plan, source) * cost < kShareReadMax * static_cast<double>(block.bytes());
}

Task<> AddPicked(SeekableBlock& block, RunMaker& maker) {
  const pb::BlockSource& source = maker.source();
  const uint64_t appearances = source.has_mixed() ? AppearancesMax(source.mixed().repeat()) : 1;
  for (uint64_t appearance = 0; appearance < appearances; ++appearance) {
    for (Cursor at; at.index < source.block().digest().records();) {
      co_await PickNext(block, maker, appearance, at);
    }
  }
}

}  // namespace eshuf
