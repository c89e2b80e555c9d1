// Snappy encodes each fragment of its input on its own, and loses most of its time on guessing
// wrongly whether a place has a match. Here several fragments are searched in turn, without that
// branch, so the processor works on the others while one waits for its look-up.
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "records/codec/snappy.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// These decide the bytes.
constexpr size_t kFragmentBytes = 64 * kKiB;
constexpr uint32_t kHashFactor = 0x1e35a7bd;
constexpr int kHashBits = 15;
constexpr size_t kSlotsMin = 256;
constexpr size_t kSlotsMax = 1 << kHashBits;
constexpr size_t kMatchBytesMin = 4;
constexpr size_t kLookBytes = 16;  // No match begins with fewer left.
constexpr size_t kMissesPerStride = 32;
constexpr size_t kCopyBytesMax = 64;

constexpr size_t kFragmentsAtOnce = 4;
constexpr size_t kFragmentsWorthTurns = 3;
constexpr size_t kRoundSteps = 512;

// How many of kLookBytes are equal, from the first on.
size_t EqualBytes(const char* a, const char* b) {
  using Bytes = char __attribute__((ext_vector_type(kLookBytes)));
  using Flags = bool __attribute__((ext_vector_type(kLookBytes)));
  const Flags equal = __builtin_convertvector(LoadAs<Bytes>(a) == LoadAs<Bytes>(b), Flags);
  return std::countr_one(uint32_t{std::bit_cast<uint16_t>(equal)});
}

// These return the end of what they wrote, and may overwrite a few bytes more.

char* PutLiteral(char* out, std::string_view bytes) {
  const auto less_one = static_cast<uint16_t>(bytes.size() - 1);
  const size_t length_bytes =
      bytes.size() <= kSnappyShortLiteralMax ? 0 : DivideUp(std::bit_width(less_one), 8);
  *out++ = static_cast<char>(
      (length_bytes == 0 ? less_one : kSnappyShortLiteralMax - 1 + length_bytes) << 2);
  std::memcpy(out, &less_one, sizeof less_one);
  return std::ranges::copy(bytes, out + length_bytes).out;
}

[[gnu::always_inline]] inline char* PutCopy(char* out, uint32_t offset, uint32_t length) {
  const bool is_near = ((length + 4) / 16 | offset / 2048) == 0;
  const uint32_t near_tag = kSnappyNearCopy | ((length - 4) << 2) | (offset >> 8 << 5);
  const uint32_t tag = kSnappyCopy | ((length - 1) << 2);
  const uint32_t element = (__builtin_unpredictable(is_near) ? near_tag : tag) | (offset << 8);
  std::memcpy(out, &element, sizeof element);
  return out + 3 - static_cast<int>(is_near);
}

class Fragment {
 public:
  void Begin(std::string_view bytes, char* out) {
    const size_t slots = std::clamp(std::bit_ceil(bytes.size()), kSlotsMin, kSlotsMax);
    std::fill_n(table_.begin(), slots, 0);
    slot_mask_ = slots - 1;
    bytes_ = bytes;
    search_end_ = bytes.size() - std::min(bytes.size(), kLookBytes - 1);
    at_ = 1;
    matched_ = written_ = found_ = 0;
    out_begin_ = out_ = out;
  }

  [[nodiscard]] bool searching() const { return at_ < search_end_; }

  // This and the next find at most one match.
  [[gnu::always_inline]] void Step() {
    const size_t at = at_;
    if (!searching()) return;
    if (at - matched_ > kMissesPerStride) [[unlikely]]
      return FindMatch();
    Note(at - 1);  // As after a match. After a miss it changes nothing.
    const size_t from = Note(at);
    size_t length = EqualBytes(&bytes_[at], &bytes_[from]);
    if (length == kLookBytes) [[unlikely]]
      length = MatchLength(at, from);
    const bool is_match = length >= kMatchBytesMin;
    matches_[found_] = Match::Of(at, from, length);
    found_ += static_cast<size_t>(is_match);
    const size_t matched = matched_;
    matched_ = __builtin_unpredictable(is_match) ? at + length : matched;
    at_ = __builtin_unpredictable(is_match) ? at + length : at + 1;
  }

  // The longer it finds nothing, the more places it skips.
  void FindMatch() {
    if (!searching()) return;
    Note(at_ - 1);
    for (size_t at = at_, stride = 1;; at += stride) {
      if (at - matched_ > kMissesPerStride) [[unlikely]]
        stride = DivideUp(at - matched_, kMissesPerStride);
      if (at + stride > search_end_) break;
      const size_t from = Note(at);
      if (std::memcmp(&bytes_[at], &bytes_[from], kMatchBytesMin) != 0) continue;
      at_ = matched_ = at + MatchLength(at, from);
      matches_[found_++] = Match::Of(at, from, at_ - at);
      return;
    }
    at_ = search_end_;
  }

  // At least once for every kRoundSteps of those.
  void WriteMatches() {
    char* out = out_;
    const char* const bytes = bytes_.data();
    size_t written = written_;
    for (const Match match : std::span(matches_).first(std::exchange(found_, 0))) {
      const size_t literal = match.at - written;
      if (literal > kLookBytes) [[unlikely]] {
        out = PutLiteral(out, {bytes + written, literal});
      } else {
        *out = static_cast<char>((literal - 1) << 2);
        std::memcpy(out + 1, bytes + written, kLookBytes);
        out += literal + static_cast<size_t>(literal > 0);
      }
      size_t length = match.length;
      written = match.at + length;
      while (length > kCopyBytesMax) [[unlikely]] {
        const size_t part =
            kCopyBytesMax - (length < kCopyBytesMax + kMatchBytesMin ? kMatchBytesMin : 0);
        out = PutCopy(out, match.at - match.from, part);
        length -= part;
      }
      out = PutCopy(out, match.at - match.from, length);
    }
    out_ = out;
    written_ = written;
  }

  std::string_view Finish() {
    for (; searching(); WriteMatches()) {
      for (size_t step = 0; step < kRoundSteps && searching(); ++step) FindMatch();
    }
    if (written_ < bytes_.size()) out_ = PutLiteral(out_, bytes_.substr(written_));
    return {out_begin_, out_};
  }

 private:
  struct Match {
    static Match Of(uint16_t at, uint16_t from, uint16_t length) { return {at, from, length}; }

    alignas(8) uint16_t at;
    uint16_t from;
    uint16_t length;
  };

  // Returns the place that was last noted with the same hash, or 0.
  size_t Note(size_t at) {
    const uint32_t hash = LoadAs<uint32_t>(&bytes_[at]) * kHashFactor >> (32 - kHashBits);
    return std::exchange(table_[hash & slot_mask_], at);
  }

  [[nodiscard]] size_t MatchLength(size_t at, size_t from) const {
    size_t length = 0;
    for (; at + length + kLookBytes <= bytes_.size(); length += kLookBytes) {
      const size_t equal = EqualBytes(&bytes_[at + length], &bytes_[from + length]);
      if (equal < kLookBytes) return length + equal;
    }
    while (at + length < bytes_.size() && bytes_[at + length] == bytes_[from + length]) ++length;
    return length;
  }

  std::string_view bytes_;
  size_t search_end_ = 0;
  size_t at_ = 0;       // The next place to look at.
  size_t matched_ = 0;  // The end of the last match.
  size_t written_ = 0;
  size_t found_ = 0;  // Matches that are not written yet.
  size_t slot_mask_ = 0;
  char* out_begin_ = nullptr;
  char* out_ = nullptr;
  std::array<Match, kRoundSteps> matches_;
  std::array<uint16_t, kSlotsMax> table_;
};

using Fragments = std::array<Fragment, kFragmentsAtOnce>;

void SearchInTurn(Fragments& fragments) {
  while (std::cmp_greater_equal(std::ranges::count_if(fragments, &Fragment::searching),
                                kFragmentsWorthTurns)) {
    for (size_t step = 0; step < kRoundSteps; ++step) {
#pragma unroll
      for (size_t i = 0; i < kFragmentsAtOnce; ++i) fragments[i].Step();
    }
    for (Fragment& fragment : fragments) fragment.WriteMatches();
  }
}

}  // namespace

size_t SnappyEncode(std::string_view bytes, std::span<char> room) {
  CHECK(bytes.size() <= UINT32_MAX && room.size() >= SnappyRoomBytes(bytes.size()));
  char* out = room.data();
  size_t size = bytes.size();
  for (; size >= 0x80; size >>= 7) *out++ = static_cast<char>(size | 0x80);
  *out++ = static_cast<char>(size);

  const auto fragments = std::make_unique_for_overwrite<Fragments>();
  while (!bytes.empty()) {
    for (char* own = out; Fragment & fragment : *fragments) {
      const std::string_view part = bytes.substr(0, kFragmentBytes);
      bytes.remove_prefix(part.size());
      fragment.Begin(part, own);
      own += SnappyRoomBytes(part.size()) - SnappyRoomBytes(0);
    }
    SearchInTurn(*fragments);
    for (Fragment& fragment : *fragments) {
      const std::string_view encoded = fragment.Finish();
      std::memmove(out, encoded.data(), encoded.size());
      out += encoded.size();
    }
  }
  return out - room.data();
}

}  // namespace eshuf
