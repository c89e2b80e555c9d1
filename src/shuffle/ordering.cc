#include "shuffle/ordering.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <memory>

#include "records/order/job_key.h"
#include "runtime/base/memory.h"
#include "shuffle/key_sort.h"
#include "shuffle/packed_keys.h"
#include "shuffle/twins.h"

namespace eshuf {
namespace {

constexpr size_t kKeysAtOnce = 256;
constexpr size_t kPiecesAtOnceMin = 5;
constexpr size_t kPiecesAtOnceMax = 24;
constexpr size_t kRecordWindowBytes = 2048;

// Where a labelled record is, in one word: an address or an offset in the spill file, with a hint
// of how much to prefetch.
class Place {
 public:
  static Place InMemory(const char* label, uint64_t size) {
    return Place(reinterpret_cast<uint64_t>(label) | (std::min<uint64_t>(size / 16, 127) << 56));
  }
  static Place OfReference(const char* label) {
    return Place(reinterpret_cast<uint64_t>(label) | kReference);
  }
  static Place InFile(uint64_t offset) { return Place(offset | kInFile); }
  explicit Place(uint64_t word) : word_(word) {}

  [[nodiscard]] uint64_t word() const { return word_; }
  [[nodiscard]] bool in_file() const { return (word_ & kInFile) != 0; }
  [[nodiscard]] bool is_reference() const { return (word_ & kReference) != 0; }
  [[nodiscard]] uint64_t offset() const { return word_ & (kReference - 1); }
  [[nodiscard]] const char* label() const {
    return reinterpret_cast<const char*>(offset());  // NOLINT(performance-no-int-to-ptr)
  }
  void Prefetch() const {
    if (!in_file()) PrefetchRecord(label(), ((word_ >> 56) * 16) + 16);
  }

 private:
  static constexpr uint64_t kInFile = uint64_t{1} << 63;
  static constexpr uint64_t kReference = uint64_t{1} << 55;

  uint64_t word_;
};

// Reads the spill file through a window, so that short records share a system call.
class SpillWindow {
 public:
  // The end of `buffer` is slack for reading a label.
  SpillWindow(File* file, std::span<char> buffer)
      : file_(file),
        file_size_(file != nullptr ? file->Size() : 0),
        bytes_(buffer.first(buffer.size() - RecordLabels::kBytesMax)) {}

  // The bytes at `offset`: at least `size` of them, or all that the file has. `size` is small.
  const char* At(uint64_t offset, size_t size) {
    if (offset < begin_ || std::min(offset + size, file_size_) > end_) {
      begin_ = offset;
      end_ = std::min(offset + bytes_.size(), file_size_);
      file_->Read(begin_, bytes_.first(end_ - begin_));
    }
    return bytes_.data() + (offset - begin_);
  }

 private:
  File* file_;
  uint64_t file_size_;
  std::span<char> bytes_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

}  // namespace

class SortedRange::Orderer {
 public:
  Orderer(const ExchangePlan& plan, std::span<const CellRange> ranges, const Pieces& pieces,
          std::span<char> scratch, std::vector<std::string_view>* left_over)
      : plan_(&plan),
        packed_(ranges, plan.cells),
        pieces_(&pieces),
        left_over_(left_over),
        numbers_(plan.numbers()),
        labels_(numbers_),
        cipher_(plan.job_key),
        window_(pieces.spill_file, window_bytes_),
        chunk_(Carve<char>(scratch, kChunkBytes)),
        room_(Carve<Keyed>(scratch, scratch.size() / sizeof(Keyed))) {}

  void Sort() {
    FindRecords();
    ComputeKeys();
    distance_ = PrefetchDistance(count_, bytes_);
    const std::span<Keyed> items = room_.first(count_);
    SortByKey(items, bounds_, room_.subspan(count_, count_));
    if (!SettleTies(items)) throw Error(ErrorKind::kCorrupt, "the pieces hold a record twice");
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
    TwinRenamer twins(*plan_->mix, plan_->job_key);
    std::span<const RecordRow> begun;
    const ByteSink with_rows = [&](std::string_view chunk) { sink(chunk, begun); };
    std::string buffer(kChunkBytes, '\0');
    ChunkWriter out(buffer, with_rows);
    const Ordered ordered = GatherAsTheyAre(
        rows, first, chunk, [&](std::string_view chunk, std::span<const RecordRow> so_far) {
          begun = so_far;
          twins.Add(chunk, so_far, out);
        });
    out.Flush();
    return ordered;
  }

 private:
  Ordered GatherAsTheyAre(std::span<RecordRow> rows, uint64_t first, std::span<char> buffer,
                          const RecordSink& sink) {
    const std::span<const Keyed> items = room_.subspan(first, rows.size());
    size_t begun = 0;
    const ByteSink with_rows = [&](std::string_view chunk) { sink(chunk, rows.first(begun)); };
    Digest digest;
    ChunkWriter out(buffer, with_rows);
    for (size_t i = 0; i < items.size(); ++i) {
      Prefetch(items.subspan(i));
      const Place place(items[i].value);
      const RecordRow row = rows[i] = RowAt(place);
      begun = i + 1;
      if (place.in_file()) {
        CopySpilled(place.offset() + labels_.BytesFor(row.size), row, digest, out);
      } else {
        const std::string_view record(RecordAt(place, row), row.size);
        digest.Add(row.number, record);
        out.Append(record);
      }
    }
    out.Flush();
    return {.digest = digest, .rows = rows};
  }

  RecordRow RowAt(Place place) {
    return labels_.Read(place.in_file() ? window_.At(place.offset(), RecordLabels::kBytesMax)
                                        : place.label());
  }

  const char* RecordAt(Place place, RecordRow row) const {
    const char* const body = place.label() + labels_.BytesFor(row.size);
    return place.is_reference() ? std::bit_cast<const char*>(LoadAs<uintptr_t>(body)) : body;
  }

  // A reference is fetched well before its record, which cannot be found without it.
  void Prefetch(std::span<const Keyed> coming) const {
    const auto ahead = [&](size_t count) {
      return Place(coming[std::min(count, coming.size() - 1)].value);
    };
    const Place soon = ahead(distance_);
    if (!soon.is_reference()) {
      soon.Prefetch();
      return;
    }
    __builtin_prefetch(ahead(3 * distance_).label());
    const RecordRow row = labels_.Read(soon.label());
    PrefetchRecord(RecordAt(soon, row), row.size);
  }

  [[nodiscard]] bool full() const { return 2 * (count_ + 1) > room_.size(); }

  // Notes a record's number and place, and returns its labelled size.
  [[gnu::always_inline]] uint64_t Add(RecordRow row, Place place, uint64_t bytes_left) {
    const uint64_t size =
        labels_.BytesFor(row.size) + (place.is_reference() ? sizeof(const char*) : row.size);
    if (size > bytes_left || row.number >= numbers_ || full()) {
      throw Error(ErrorKind::kCorrupt, "a piece of a run does not hold the records it should");
    }
    bytes_ += row.size;
    room_[count_++] = {.key = row.number, .value = place.word()};
    if (count_ - keyed_ == kKeysAtOnce) ComputeKeys();
    return size;
  }

  // Walks many pieces side by side, so that only their labels need to be fetched. Returns what is
  // left once they are too few to hide the wait for memory.
  std::vector<std::string_view> FindSideBySide(std::vector<std::string_view> pieces) {
    std::erase(pieces, std::string_view());
    for (size_t turn = 0; pieces.size() >= kPiecesAtOnceMin && !full(); ++turn) {
      if (turn >= std::min(pieces.size(), kPiecesAtOnceMax)) turn = 0;
      std::string_view& piece = pieces[turn];
      const RecordRow row = labels_.Read(piece.data());
      piece.remove_prefix(Add(row, Place::InMemory(piece.data(), row.size), piece.size()));
      if (piece.empty()) {
        piece = pieces.back();
        pieces.pop_back();
      } else {
        __builtin_prefetch(piece.data());
        __builtin_prefetch(piece.data() + sizeof(uint64_t) - 1);
      }
    }
    return pieces;
  }

  void FindRecords() {
    for (std::string_view piece : FindSideBySide(pieces_->in_memory)) {
      const char* fetched = piece.data();
      while (!piece.empty()) {
        if (full() && left_over_ != nullptr) {
          left_over_->push_back(piece);
          break;
        }
        // Each label leads to the next, so without this every record would wait for memory.
        fetched = std::max(fetched, piece.data());
        const char* const soon = piece.data() + std::min<size_t>(piece.size(), 2048);
        for (; fetched < soon; fetched += 64) __builtin_prefetch(fetched);
        const RecordRow row = labels_.Read(piece.data());
        piece.remove_prefix(Add(row, Place::InMemory(piece.data(), row.size), piece.size()));
      }
    }
    for (std::string_view piece : pieces_->by_reference) {
      while (!piece.empty()) {
        const RecordRow row = labels_.Read(piece.data());
        piece.remove_prefix(Add(row, Place::OfReference(piece.data()), piece.size()));
      }
    }
    SpillWindow wide(pieces_->spill_file, chunk_);
    for (const Pieces::Spilled& piece : pieces_->spilled) {
      for (uint64_t done = 0; done < piece.size;) {
        const Place place = Place::InFile(piece.offset + done);
        const RecordRow row = labels_.Read(wide.At(place.offset(), RecordLabels::kBytesMax));
        done += Add(row, place, piece.size - done);
      }
    }
  }

  // Turns the newest items' numbers into keys, while they are still in the cache.
  void ComputeKeys() {
    const std::span<Keyed> items = room_.subspan(keyed_, count_ - keyed_);
    std::array<uint64_t, kKeysAtOnce> keys;
    std::ranges::transform(items, keys.begin(), &Keyed::key);
    cipher_.ToKeyPrefixes(std::span(keys).first(items.size()));
    KeyBounds bounds = bounds_;
    for (size_t i = 0; i < items.size(); ++i) {
      const std::optional<uint64_t> key = packed_.Pack(keys[i]);
      if (!key) throw Error(ErrorKind::kCorrupt, "a piece holds a record of other cells");
      bounds.Add(*key);
      items[i].key = *key;
    }
    bounds_ = bounds;
    keyed_ = count_;
  }

  RecordKey WholeKey(const Keyed& item) { return cipher_.KeyOf(RowAt(Place(item.value)).number); }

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
    XXH3_state_t hash;
    XXH3_INITSTATE(&hash);
    XXH3_64bits_reset(&hash);
    for (uint64_t done = 0; done < row.size;) {
      const size_t size = std::min<uint64_t>(row.size - done, kChunkBytes);
      const std::span<char> part(out.Room(size), size);
      pieces_->spill_file->Read(offset + done, part);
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
  uint64_t numbers_;
  RecordLabels labels_;
  KeyCipher cipher_;
  std::array<char, kRecordWindowBytes + RecordLabels::kBytesMax> window_bytes_{};
  SpillWindow window_;
  std::span<char> chunk_;
  std::span<Keyed> room_;  // An item for each record, and as many again for sorting.
  size_t count_ = 0;
  size_t keyed_ = 0;  // The items after these still hold their numbers.
  KeyBounds bounds_;
  uint64_t bytes_ = 0;
  size_t distance_ = 0;
};

SortedRange::SortedRange(const ExchangePlan& plan, std::span<const CellRange> ranges,
                         const Pieces& pieces, std::span<char> scratch,
                         std::vector<std::string_view>* left_over)
    : orderer_(std::make_unique<Orderer>(plan, ranges, pieces, scratch, left_over)) {
  orderer_->Sort();
}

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
