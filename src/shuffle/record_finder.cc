#include "shuffle/record_finder.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "records/order/job_key.h"

namespace eshuf {
namespace {

constexpr size_t kKeysAtOnce = 256;

// Each label leads to the next, so one piece alone would wait for memory at every record.
constexpr size_t kPiecesAtOnceMin = 5;
constexpr size_t kPiecesAtOnceMax = 24;
constexpr size_t kBytesAhead = 2048;

}  // namespace

class RecordFinder::Lane {
 public:
  explicit Lane(RecordFinder& finder)
      : finder_(&finder),
        numbers_(finder.plan_->numbers()),
        labels_(numbers_),
        cipher_(finder.plan_->job_key) {}

  // While there are many pieces it walks them side by side, and fetches only their labels.
  void FindInMemory(std::vector<std::string_view> pieces) {
    std::erase(pieces, std::string_view());
    for (size_t turn = 0; pieces.size() >= kPiecesAtOnceMin && HasRoom(); ++turn) {
      if (turn >= std::min(pieces.size(), kPiecesAtOnceMax)) turn = 0;
      std::string_view& piece = pieces[turn];
      AddFirst(piece);
      if (piece.empty()) {
        piece = pieces.back();
        pieces.pop_back();
      } else {
        __builtin_prefetch(piece.data());
        __builtin_prefetch(piece.data() + sizeof(uint64_t) - 1);
      }
    }
    for (std::string_view piece : pieces) {
      for (const char* fetched = piece.data(); !piece.empty() && HasRoom(); AddFirst(piece)) {
        fetched = std::max(fetched, piece.data());
        const char* const soon = piece.data() + std::min(piece.size(), kBytesAhead);
        for (; fetched < soon; fetched += 64) __builtin_prefetch(fetched);
      }
      if (!piece.empty()) found_.left_over.push_back(piece);
    }
  }

  void FindTheOthers(const Pieces& pieces) {
    for (std::string_view piece : pieces.by_reference) {
      while (!piece.empty()) {
        const RecordRow row = labels_.Read(piece.data());
        piece.remove_prefix(Add(row, Spot::OfReference(piece.data()), piece.size()));
      }
    }
    SpillWindow window(pieces.spill_file, finder_->buffer_);
    for (const Pieces::Spilled& piece : pieces.spilled) {
      for (uint64_t done = 0; done < piece.size;) {
        const Spot spot = Spot::InFile(piece.offset + done);
        const RecordRow row = labels_.Read(window.At(spot.offset(), RecordLabels::kBytesMax));
        done += Add(row, spot, piece.size - done);
      }
    }
  }

  Found Finish() {
    Flush();
    return std::move(found_);
  }

 private:
  bool HasRoom() { return held_ < room_ || MakeRoom(); }

  bool MakeRoom() {
    Flush();
    const size_t all = finder_->items_.size();
    room_ = std::min(kKeysAtOnce, all - std::min(all, finder_->promised_.fetch_add(kKeysAtOnce)));
    return room_ > 0;
  }

  [[gnu::always_inline]] void AddFirst(std::string_view& piece) {
    const RecordRow row = labels_.Read(piece.data());
    piece.remove_prefix(Add(row, Spot::InMemory(piece.data(), row.size), piece.size()));
  }

  // Returns the record's labelled size.
  [[gnu::always_inline]] uint64_t Add(RecordRow row, Spot spot, uint64_t bytes_left) {
    const uint64_t size =
        labels_.BytesFor(row.size) + (spot.is_reference() ? sizeof(const char*) : row.size);
    if (size > bytes_left || row.number >= numbers_ || !HasRoom()) {
      throw Error(ErrorKind::kCorrupt, "a piece of a run does not hold the records it should");
    }
    found_.bytes += row.size;
    const size_t index = held_++;
    keys_[index] = row.number;
    spots_[index] = spot.word();
    return size;
  }

  void Flush() {
    const size_t count = std::exchange(held_, 0);
    const std::span<Keyed> items =
        finder_->items_.subspan(finder_->filled_.fetch_add(count), count);
    for (size_t i = 0; i < count; i += 4) __builtin_prefetch(&items[i], 1);
    cipher_.ToKeyPrefixes(std::span(keys_).first(count));
    const PackedKeys& packed = *finder_->packed_;
    KeyBounds bounds = found_.bounds;
    for (size_t i = 0; i < count; ++i) {
      const std::optional<uint64_t> key = packed.Pack(keys_[i]);
      if (!key) throw Error(ErrorKind::kCorrupt, "a piece holds a record of other cells");
      bounds.Add(*key);
      items[i] = {.key = *key, .value = spots_[i]};
    }
    found_.bounds = bounds;
    found_.records += count;
  }

  RecordFinder* finder_;
  uint64_t numbers_;
  RecordLabels labels_;
  KeyCipher cipher_;
  Found found_;

  // Records whose numbers wait to become keys, and how many items were promised for them.
  std::array<uint64_t, kKeysAtOnce> keys_{};
  std::array<uint64_t, kKeysAtOnce> spots_{};
  size_t held_ = 0;
  size_t room_ = 0;
};

RecordFinder::RecordFinder(const ExchangePlan& plan, const PackedKeys& packed, const Pieces& pieces,
                           std::span<Keyed> items, std::span<char> buffer, size_t lanes_max)
    : plan_(&plan),
      packed_(&packed),
      pieces_(&pieces),
      items_(items),
      buffer_(buffer),
      found_(std::clamp<size_t>(pieces.in_memory.size() / kPiecesAtOnceMax, 1, lanes_max)) {}

void RecordFinder::Work(size_t lane) {
  const auto own = ShareOf(std::span(pieces_->in_memory), lane, lanes());
  Lane finding(*this);
  if (lane == 0) finding.FindTheOthers(*pieces_);
  finding.FindInMemory({own.begin(), own.end()});
  found_[lane] = finding.Finish();
}

RecordFinder::Found RecordFinder::Sum() const {
  Found sum;
  for (const Found& one : found_) {
    sum.records += one.records;
    sum.bytes += one.bytes;
    sum.bounds = {.low = std::min(sum.bounds.low, one.bounds.low),
                  .high = std::max(sum.bounds.high, one.bounds.high)};
    sum.left_over.insert(sum.left_over.end(), one.left_over.begin(), one.left_over.end());
  }
  return sum;
}

}  // namespace eshuf
