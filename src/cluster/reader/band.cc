#include "cluster/reader/band.h"

#include <algorithm>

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

}  // namespace

bool Covers(const StridedPositions& all, const StridedPositions& some) {
  const uint64_t phase = (some.offset + all.stride - all.offset) % all.stride;
  return all.begin <= some.begin && some.end <= all.end && all.stride == some.stride &&
         phase + some.width <= all.width;
}

Band::Band(const std::vector<StridedPositions>& parts, std::span<char> memory)
    : unused_(memory.first(std::min<size_t>(memory.size(), UINT32_MAX) / kAlignment * kAlignment)) {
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
  require(body.size() >= kCrcBytes && (body.size() - kCrcBytes) / kSizeBytes >= positions.count());
  const std::string_view checked = View(body.first(body.size() - kCrcBytes));
  require(Crc32(checked) == LoadAs<uint32_t>(body.last(kCrcBytes).data()));
  ends = {reinterpret_cast<uint32_t*>(body.data()), positions.count()};
  uint64_t bytes = 0;
  for (uint32_t& size : ends) size = bytes += size;
  require(ends.size_bytes() + bytes == checked.size());
}

std::string_view Band::Cut(const StridedPositions& positions, std::span<char> into) const {
  RequireRoom((positions.count() * kSizeBytes) + kCrcBytes, into.size());
  std::span<char> sizes = into;
  std::span<char> room = into.subspan(positions.count() * kSizeBytes);
  for (const auto& [held, body, ends] : parts_) {
    StridedPositions wanted = positions;
    wanted.end = std::min(wanted.end, held.end);
    for (uint64_t from = wanted.NextFrom(std::max(wanted.begin, held.begin)); from < wanted.end;) {
      const uint64_t to = wanted.GroupEnd(from);
      const uint64_t first = held.CountBelow(from);
      const uint32_t begin = first == 0 ? 0 : ends[first - 1];
      uint32_t end = begin;
      for (const uint32_t next : ends.subspan(first, to - from)) {
        Put(next - std::exchange(end, next), sizes);
      }
      RequireRoom(end - begin + kCrcBytes, room.size());
      room = room.subspan(View(body).copy(room.data(), end - begin, ends.size_bytes() + begin));
      from = wanted.NextFrom(to);
    }
  }
  Put(Crc32(View(into.first(into.size() - room.size()))), room);
  return View(into.first(into.size() - room.size()));
}

}  // namespace eshuf
