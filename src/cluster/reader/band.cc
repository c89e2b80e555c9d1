#include "cluster/reader/band.h"

#include <algorithm>
#include <utility>

#include "cluster/reader/strided_tokens.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr size_t kSizeBytes = sizeof(uint32_t);
constexpr size_t kCrcBytes = sizeof(uint32_t);
constexpr size_t kAlignment = 16;

void RequireRoom(uint64_t bytes, size_t room_bytes) {
  if (bytes > room_bytes)
    throw Error(ErrorKind::kUnavailable, "these records are too long to relay");
}

// Where things lie in the frames of so many tokens.
struct Frames {
  uint64_t tokens;
  uint64_t token_bytes;

  [[nodiscard]] uint64_t bytes() const { return (tokens * token_bytes) + DivideUp(tokens, 8); }
  [[nodiscard]] uint64_t FrameEnd(uint64_t token) const {
    return std::min(tokens, RoundUp(token + 1, kFrameTokens));
  }
  [[nodiscard]] uint64_t ByteOf(uint64_t token) const {
    return (token * token_bytes) + (token / kFrameTokens * kFrameTokens / 8);
  }
  [[nodiscard]] uint64_t BitOf(uint64_t token) const {
    return (8 * FrameEnd(token) * token_bytes) + token;
  }
};

// Into zeros. Few of the bits are set.
void CopyBits(std::span<const char> from, uint64_t first, uint64_t count, std::span<char> into,
              uint64_t at) {
  for (uint64_t bit = first; bit < first + count; ++bit) {
    const unsigned rest = static_cast<uint8_t>(from[bit / 8]) >> (bit % 8);
    const uint64_t to = at + bit - first;
    if (rest % 2 == 1) into[to / 8] = static_cast<char>(into[to / 8] | (1 << (to % 8)));
    if (rest == 0) bit |= 7;
  }
}

}  // namespace

bool Covers(const StridedPositions& all, const StridedPositions& some) {
  const uint64_t phase = (some.offset + all.stride - all.offset) % all.stride;
  return all.begin <= some.begin && some.end <= all.end && all.stride == some.stride &&
         phase + some.width <= all.width;
}

Band::Band(const std::vector<StridedPositions>& parts, uint64_t token_bytes, std::span<char> memory)
    : token_bytes_(token_bytes),
      unused_(memory.first(std::min<size_t>(memory.size(), UINT32_MAX) / kAlignment * kAlignment)) {
  for (const StridedPositions& positions : parts) parts_.push_back({.positions = positions});
}

std::span<char> Band::RoomFor(size_t part, uint64_t body_bytes) {
  std::span<char>& body = parts_[part].body;
  if (body.size() == body_bytes) return body;
  RequireRoom(body_bytes, unused_.size());
  return body = Carve<char>(unused_, body_bytes);
}

void Band::Check(size_t part) {
  auto& [positions, body, ends] = parts_[part];
  const auto require = [](bool sound) {
    if (!sound) throw Error(ErrorKind::kCorrupt, "a holder has sent damaged records");
  };
  require(body.size() >= kCrcBytes);
  const std::string_view checked = View(body.first(body.size() - kCrcBytes));
  require(Crc32(checked) == LoadAs<uint32_t>(body.last(kCrcBytes).data()));
  if (token_bytes_ != 0)
    return require(checked.size() == Frames{positions.count(), token_bytes_}.bytes());
  require(checked.size() / kSizeBytes >= positions.count());
  ends = {reinterpret_cast<uint32_t*>(body.data()), positions.count()};
  uint64_t bytes = 0;
  for (uint32_t& size : ends) size = bytes += size;
  require(ends.size_bytes() + bytes == checked.size());
}

void Band::ForEachRun(const StridedPositions& positions, const auto& visit) const {
  for (const Part& part : parts_) {
    StridedPositions wanted = positions;
    wanted.end = std::min(wanted.end, part.positions.end);
    for (uint64_t from = wanted.NextFrom(std::max(wanted.begin, part.positions.begin));
         from < wanted.end;) {
      const uint64_t to = wanted.GroupEnd(from);
      visit(part, part.positions.CountBelow(from), to - from);
      from = wanted.NextFrom(to);
    }
  }
}

size_t Band::CutRecords(const StridedPositions& positions, std::span<char> into) const {
  size_t filled = positions.count() * kSizeBytes;
  RequireRoom(filled, into.size());
  std::span<char> sizes = into;
  ForEachRun(positions, [&](const Part& part, uint64_t first, uint64_t count) {
    const uint32_t begin = first == 0 ? 0 : part.ends[first - 1];
    uint32_t end = begin;
    for (const uint32_t next : part.ends.subspan(first, count))
      Put(next - std::exchange(end, next), sizes);
    RequireRoom(filled + end - begin, into.size());
    filled +=
        View(part.body).copy(into.data() + filled, end - begin, part.ends.size_bytes() + begin);
  });
  return filled;
}

size_t Band::CutTokens(const StridedPositions& positions, std::span<char> into) const {
  const Frames answer{positions.count(), token_bytes_};
  RequireRoom(answer.bytes(), into.size());
  std::ranges::fill(into.first(answer.bytes()), 0);
  uint64_t done = 0;
  ForEachRun(positions, [&](const Part& part, uint64_t first, uint64_t count) {
    const Frames held{part.positions.count(), token_bytes_};
    for (const uint64_t end = first + count; first < end; first += count, done += count) {
      count = std::min({end - first, held.FrameEnd(first) - first, answer.FrameEnd(done) - done});
      View(part.body).copy(&into[answer.ByteOf(done)], count * token_bytes_, held.ByteOf(first));
      CopyBits(part.body, held.BitOf(first), count, into, answer.BitOf(done));
    }
  });
  return answer.bytes();
}

std::string_view Band::Cut(const StridedPositions& positions, std::span<char> into) const {
  const size_t filled =
      token_bytes_ == 0 ? CutRecords(positions, into) : CutTokens(positions, into);
  std::span<char> room = into.subspan(filled);
  RequireRoom(kCrcBytes, room.size());
  Put(Crc32(View(into.first(filled))), room);
  return View(into.first(filled + kCrcBytes));
}

}  // namespace eshuf
