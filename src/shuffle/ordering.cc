#include "shuffle/ordering.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <memory>
#include <optional>

#include "records/order/job_key.h"
#include "runtime/base/memory.h"
#include "shuffle/key_sort.h"
#include "shuffle/packed_keys.h"
#include "shuffle/record_finder.h"
#include "shuffle/repeat_renamer.h"

namespace eshuf {
namespace {

constexpr size_t kRecordWindowBytes = 2048;

// With fewer, waking a thread costs a good part of what it saves.
constexpr size_t kRecordsForEachLane = 65536;

}  // namespace

class SortedRange::Orderer {
 public:
  Orderer(const ExchangePlan& plan, std::span<const CellRange> ranges, const Pieces& pieces,
          std::span<char> scratch, std::vector<std::string_view>* left_over, size_t lanes)
      : plan_(&plan),
        packed_(ranges, plan.cells),
        pieces_(&pieces),
        left_over_(left_over),
        lanes_max_(lanes),
        labels_(plan.numbers()),
        window_(pieces.spill_file, window_bytes_),
        chunk_(Carve<char>(scratch, kChunkBytes)),
        room_(Carve<Keyed>(scratch, scratch.size() / sizeof(Keyed))) {}

  size_t NextStep() {
    if (!finder_) {
      const std::span<Keyed> half = room_.first(room_.size() / 2);
      return finder_.emplace(*plan_, packed_, *pieces_, half, chunk_, LanesFor(half.size()))
          .lanes();
    }
    if (!sort_) {
      const RecordFinder::Found found = finder_->Sum();
      if (left_over_ != nullptr) {
        left_over_->insert(left_over_->end(), found.left_over.begin(), found.left_over.end());
      } else if (!found.left_over.empty()) {
        throw Error(ErrorKind::kCorrupt, "the pieces hold more records than their cells can have");
      }
      count_ = found.records;
      distance_ = PrefetchDistance(count_, found.bytes);
      sort_.emplace(room_.first(count_), found.bounds, room_.subspan(count_, count_),
                    LanesFor(count_));
    }
    if (sort_->NextStep()) return LanesFor(count_);
    const std::span<Keyed> items = room_.first(count_);
    if (!SettleTies(items)) throw Error(ErrorKind::kCorrupt, "the pieces hold a record twice");
    return 0;
  }

  void Work(size_t lane) {
    if (sort_) {
      sort_->Work(lane);
    } else if (finder_) {
      finder_->Work(lane);
    }
  }

  [[nodiscard]] uint64_t size() const { return count_; }

  [[nodiscard]] uint64_t CountBefore(uint32_t cell) const {
    const auto is_before = [&](const Keyed& item) {
      return CellOf(packed_.Unpack(item.key), plan_->cells) < cell;
    };
    return std::ranges::partition_point(room_.first(count_), is_before) - room_.begin();
  }

  Ordered Gather(uint64_t first, uint64_t count, const RecordSink& sink, std::span<char> chunk) {
    CHECK(first + count <= count_);
    if (chunk.empty()) chunk = chunk_;
    std::span<char> spare = WritableBytesOf(room_.subspan(count_ + first));
    const std::span<RecordRow> rows = Carve<RecordRow>(spare, count);
    if (!plan_->mix || plan_->mix->renamed().empty())
      return GatherAsTheyAre(rows, first, chunk, sink);
    RepeatRenamer renamer(*plan_->mix, plan_->job_key);
    std::span<const RecordRow> begun;
    const ByteSink with_rows = [&](std::string_view chunk) { sink(chunk, begun); };
    std::string buffer(kChunkBytes, '\0');
    ChunkWriter out(buffer, with_rows);
    const Ordered ordered = GatherAsTheyAre(
        rows, first, chunk, [&](std::string_view chunk, std::span<const RecordRow> so_far) {
          begun = so_far;
          renamer.Add(chunk, so_far, out);
        });
    out.Flush();
    return ordered;
  }

 private:
  [[nodiscard]] size_t LanesFor(size_t records) const {
    return std::clamp<size_t>(records / kRecordsForEachLane, 1, lanes_max_);
  }

  Ordered GatherAsTheyAre(std::span<RecordRow> rows, uint64_t first, std::span<char> buffer,
                          const RecordSink& sink) {
    const std::span<const Keyed> items = room_.subspan(first, rows.size());
    size_t begun = 0;
    const ByteSink with_rows = [&](std::string_view chunk) { sink(chunk, rows.first(begun)); };
    Digest digest;
    ChunkWriter out(buffer, with_rows);
    for (size_t i = 0; i < items.size(); ++i) {
      Prefetch(items.subspan(i));
      const Spot spot(items[i].value);
      const RecordRow row = rows[i] = RowAt(spot);
      begun = i + 1;
      if (spot.in_file()) {
        CopySpilled(spot.offset() + labels_.BytesFor(row.size), row, digest, out);
      } else if (spot.is_reference()) {
        const std::string_view record(RecordAt(spot, row), row.size);
        CopyThenHash(row, digest, out, [&](uint64_t done, std::span<char> part) {
          CopyRecord(part.data(), record.substr(done, part.size()));
        });
      } else {
        const std::string_view record(RecordAt(spot, row), row.size);
        digest.Add(row.number, record);
        out.Append(record);
      }
    }
    out.Flush();
    return {.digest = digest, .rows = rows};
  }

  RecordRow RowAt(Spot spot) {
    return labels_.Read(spot.in_file() ? window_.At(spot.offset(), RecordLabels::kBytesMax)
                                       : spot.label());
  }

  const char* RecordAt(Spot spot, RecordRow row) const {
    const char* const body = spot.label() + labels_.BytesFor(row.size);
    return spot.is_reference() ? std::bit_cast<const char*>(LoadAs<uintptr_t>(body)) : body;
  }

  // A reference is fetched well before its record, which cannot be found without it.
  void Prefetch(std::span<const Keyed> coming) const {
    const auto ahead = [&](size_t count) {
      return Spot(coming[std::min(count, coming.size() - 1)].value);
    };
    const Spot soon = ahead(distance_);
    if (!soon.is_reference()) {
      soon.Prefetch();
      return;
    }
    __builtin_prefetch(ahead(3 * distance_).label());
    const RecordRow row = labels_.Read(soon.label());
    PrefetchRecord(RecordAt(soon, row), row.size);
  }

  RecordKey WholeKey(const Keyed& item) {
    return KeyCipher(plan_->job_key).KeyOf(RowAt(Spot(item.value)).number);
  }

  // Among 40 billion records, some 43 pairs share the high half of their keys.
  // False unless the whole keys then strictly ascend.
  bool SettleTies(std::span<Keyed> items) {
    const auto whole = [this](const Keyed& item) { return WholeKey(item); };
    auto tie = items.begin();
    while ((tie = std::ranges::adjacent_find(tie, items.end(), std::greater_equal(),
                                             &Keyed::key)) != items.end()) {
      if (tie->key != std::next(tie)->key) return false;
      const auto end =
          std::find_if(tie, items.end(), [&](const Keyed& item) { return item.key != tie->key; });
      std::ranges::sort(tie, end, {}, whole);
      if (std::ranges::adjacent_find(tie, end, {}, whole) != end) return false;
      tie = std::prev(end);
    }
    return true;
  }

  void CopySpilled(uint64_t offset, RecordRow row, Digest& digest, ChunkWriter& out) {
    if (row.size <= kRecordWindowBytes) {
      const std::string_view record(window_.At(offset, row.size), row.size);
      digest.Add(row.number, record);
      out.Append(record);
      return;
    }
    CopyThenHash(row, digest, out, [&](uint64_t done, std::span<char> part) {
      pieces_->spill_file->Read(offset + done, part);
    });
  }

  // A file, mapped or not, may give other bytes at each read. So the record is read once, by
  // fill(offset, part), and the digest is that of the copy which is passed on.
  static void CopyThenHash(RecordRow row, Digest& digest, ChunkWriter& out, const auto& fill) {
    if (row.size <= kChunkBytes) {
      const std::span<char> copy(out.Room(row.size), row.size);
      fill(0, copy);
      digest.Add(row.number, View(copy));
      return out.Advance(row.size);
    }
    XXH3_state_t hash;
    XXH3_INITSTATE(&hash);
    XXH3_64bits_reset(&hash);
    for (uint64_t done = 0; done < row.size;) {
      const size_t size = std::min<uint64_t>(row.size - done, kChunkBytes);
      const std::span<char> part(out.Room(size), size);
      fill(done, part);
      XXH3_64bits_update(&hash, part.data(), size);
      out.Advance(size);
      done += size;
    }
    digest.AddHashed(row.number, row.size, XXH3_64bits_digest(&hash));
  }

  const ExchangePlan* plan_;
  PackedKeys packed_;
  const Pieces* pieces_;
  std::vector<std::string_view>* left_over_;
  size_t lanes_max_;
  RecordLabels labels_;
  std::array<char, kRecordWindowBytes + RecordLabels::kBytesMax> window_bytes_{};
  SpillWindow window_;
  std::span<char> chunk_;
  std::span<Keyed> room_;  // An item for each record, and as many again for sorting.
  size_t count_ = 0;
  std::optional<RecordFinder> finder_;
  std::optional<KeySort> sort_;
  size_t distance_ = 0;
};

SortedRange::SortedRange(const ExchangePlan& plan, std::span<const CellRange> ranges,
                         const Pieces& pieces, std::span<char> scratch,
                         std::vector<std::string_view>* left_over)
    : SortedRange(plan, ranges, pieces, scratch, left_over, 1) {
  while (NextStep() > 0) Work(0);
}

SortedRange::SortedRange(const ExchangePlan& plan, std::span<const CellRange> ranges,
                         const Pieces& pieces, std::span<char> scratch,
                         std::vector<std::string_view>* left_over, size_t lanes)
    : orderer_(std::make_unique<Orderer>(plan, ranges, pieces, scratch, left_over, lanes)) {}

size_t SortedRange::NextStep() { return orderer_->NextStep(); }

void SortedRange::Work(size_t lane) { orderer_->Work(lane); }

SortedRange::~SortedRange() = default;

uint64_t SortedRange::size() const { return orderer_->size(); }

uint64_t SortedRange::CountBefore(uint32_t cell) const { return orderer_->CountBefore(cell); }

Ordered SortedRange::Gather(uint64_t first, uint64_t count, const RecordSink& sink,
                            std::span<char> chunk) {
  return orderer_->Gather(first, count, sink, chunk);
}

uint64_t RecordsInRangeMax(const ExchangePlan& plan, uint32_t range_cells) {
  // Bernstein's inequality gives e^-72.
  const uint64_t mean = ShareStart(plan.records, range_cells, plan.cells) + 1;
  return std::min(plan.records, mean + (12 * static_cast<uint64_t>(std::sqrt(mean) + 1)) + 48);
}

size_t OrderScratchBytes(uint64_t records_max) {
  return kChunkBytes + (2 * records_max * sizeof(Keyed));
}

}  // namespace eshuf
