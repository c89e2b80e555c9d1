#include "cluster/store/weave.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <string_view>
#include <utility>

#include "runtime/base/checksum.h"
#include "runtime/base/error.h"
#include "runtime/io/no_wait.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {
namespace {

// A group of takes ends once it has this many bytes, or with its stretch. It is the least that can
// be checked, so a short read of a cold disk waits for each take of it.
constexpr uint32_t kGroupBytesMin = 256;
constexpr uint32_t kGroupBytesMax = kGroupBytesMin + kTakeBytesMax;

// A stretch ends with the first of these. They bound a reader's memory.
constexpr uint64_t kStretchBytes = 256 * kKiB;
constexpr size_t kStretchTakesMax = 4096;
constexpr size_t kStretchStrandsMax = 256;

constexpr size_t kBufferBytes = 64 * kKiB;
constexpr uint64_t kMarksAtOnce = 128;
constexpr uint64_t kStrandAheadBytes = 64 * kKiB;
constexpr uint64_t kAnnouncedBytesMax = 8 * kMiB;

struct StretchHead {
  uint32_t crc;  // Of its mark, and the rest of the stretch.
  uint16_t strands;
  uint16_t takes;
};

struct [[gnu::packed]] Footer {
  uint64_t stretches;
  uint32_t crc;
};

uint32_t CrcOfFooter(uint64_t stretches, uint64_t size, uint64_t crc) {
  const std::array words{stretches, size, crc};
  return Crc32(BytesOf(std::span<const uint64_t>(words)));
}

uint32_t CrcOfStretch(const WeaveMark& mark, std::string_view stored) {
  return Crc32(stored.substr(sizeof(uint32_t)), Crc32(BytesOf(std::span(&mark, 1))));
}

void Require(bool sound) {
  if (!sound) throw DamagedWeave();
}

template <typename T>
void ParseColumn(std::string_view& stored, size_t count, std::vector<T>& column) {
  Require(count > 0 && count <= stored.size() / sizeof(T));
  column.resize(count);
  std::memcpy(column.data(), stored.data(), count * sizeof(T));
  stored.remove_prefix(count * sizeof(T));
}

void ParseStretch(std::string_view stored, uint64_t bytes, WeaveStretch& stretch) {
  const auto head = LoadAs<StretchHead>(stored.data());
  stored.remove_prefix(sizeof head);
  ParseColumn(stored, head.strands, stretch.cursors);
  ParseColumn(stored, head.takes, stretch.strands);
  ParseColumn(stored, head.takes, stretch.sizes);
  Require(head.strands <= kStretchStrandsMax && head.takes <= kStretchTakesMax &&
          std::ranges::max(stretch.strands) < head.strands);
  uint64_t total = 0;
  size_t groups = 0;
  uint32_t in_group = 0;
  for (const uint32_t size : stretch.sizes) {
    Require(size - 1 < kTakeBytesMax);
    total += size;
    groups += in_group == 0 ? 1 : 0;
    in_group = in_group + size < kGroupBytesMin ? in_group + size : 0;
  }
  ParseColumn(stored, groups + 1, stretch.crcs);
  Require(total == bytes && stored.empty());
}

}  // namespace

WeaveWriter::WeaveWriter(File& file, uint64_t blob_bytes)
    : file_(&file),
      blob_bytes_(blob_bytes),
      position_(blob_bytes),
      index_{{.offset = 0, .position = blob_bytes}} {
  stretch_.strands.resize(kStretchTakesMax);
  stretch_.sizes.resize(kStretchTakesMax);
  stretch_.crcs.resize(kStretchTakesMax + 1);
}

uint32_t WeaveWriter::AddStrand(uint64_t position) {
  strands_.push_back({.position = position});
  return strands_.size() - 1;
}

void WeaveWriter::Take(uint32_t strand, uint32_t size, uint32_t crc) {
  if (size == 0) return;
  Strand& from = strands_[strand];
  if (from.stretch != index_.size()) {
    if (stretch_.cursors.size() == kStretchStrandsMax) EndStretch();
    from.stretch = index_.size();
    from.index = stretch_.cursors.size();
    stretch_.cursors.push_back(from.position);
  }
  stretch_.strands[takes_] = from.index;
  stretch_.sizes[takes_++] = size;
  from.position += size;
  offset_ += size;
  stretch_.crcs[groups_ + 1] = crc_ = CombineCrc32(crc_, crc, size);
  const uint32_t ends = group_bytes_ + size >= kGroupBytesMin ? 1 : 0;  // Too even for a branch.
  groups_ += ends;
  group_bytes_ = (group_bytes_ + size) & (ends - 1);
  if (offset_ - index_.back().offset >= kStretchBytes || takes_ == kStretchTakesMax) EndStretch();
}

void WeaveWriter::EndStretch() {
  if (std::exchange(group_bytes_, 0) > 0) ++groups_;
  const size_t begin = pending_.size();
  AppendAs(pending_, StretchHead{.crc = 0,
                                 .strands = static_cast<uint16_t>(stretch_.cursors.size()),
                                 .takes = static_cast<uint16_t>(takes_)});
  pending_ += BytesOf(std::span(stretch_.cursors));
  pending_ += BytesOf(std::span(stretch_.strands).first(takes_));
  pending_ += BytesOf(std::span(stretch_.sizes).first(takes_));
  pending_ += BytesOf(std::span(stretch_.crcs).first(groups_ + 1));
  const uint32_t crc = CrcOfStretch(index_.back(), View(pending_).substr(begin));
  std::memcpy(&pending_[begin], &crc, sizeof crc);
  stretch_.cursors.clear();
  stretch_.crcs[0] = crc_;
  takes_ = groups_ = 0;
  index_.push_back({.offset = offset_, .position = position_ + pending_.size()});
  if (pending_.size() >= kBufferBytes / 2) Flush();
}

void WeaveWriter::Flush() {
  file_->Write(position_, pending_);
  position_ += pending_.size();
  pending_.clear();
}

uint64_t WeaveWriter::Finish() {
  CHECK(offset_ == blob_bytes_);
  if (takes_ > 0) EndStretch();
  const uint64_t stretches = index_.size() - 1;
  pending_ += BytesOf(std::span(index_));
  AppendAs(pending_, Footer{.stretches = stretches, .crc = CrcOfFooter(stretches, offset_, crc_)});
  Flush();
  return position_;
}

// Whole groups that are fetched together.
struct WeaveReader::Batch {
  static constexpr uint16_t kNone = UINT16_MAX;

  struct Take {
    uint32_t at;  // Counted from `begin`.
    uint16_t size;
    uint16_t next;  // In its chain.
  };

  // Takes that adjoin in the file.
  struct Chain {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint16_t first = kNone;
    uint16_t last = kNone;
  };

  // Adds the groups of a stretch, which begins at `at`, that have any of the bytes [from, to).
  void Add(const WeaveStretch& stretch, uint64_t at, uint64_t from, uint64_t to) {
    const size_t earlier = chains.size();
    for (const uint64_t cursor : stretch.cursors) chains.push_back({.end = cursor});
    const std::span own = std::span(chains).subspan(earlier);
    size_t take = 0;
    size_t group = 0;
    for (uint64_t passed = at, next = 0; (passed += stretch.sizes[next++]) <= from;) {
      if (passed - at < kGroupBytesMin) continue;
      for (; take < next; ++take) own[stretch.strands[take]].end += stretch.sizes[take];
      at = passed;
      ++group;
    }
    if (takes.empty()) {
      begin = at;
      crc_before = stretch.crcs[group];
    }
    for (Chain& chain : own) chain.begin = chain.end;
    for (end = at; end < to && take < stretch.sizes.size(); end = at, ++group) {
      for (; at - end < kGroupBytesMin && take < stretch.sizes.size(); ++take) {
        const auto index = static_cast<uint16_t>(takes.size());
        const uint16_t size = stretch.sizes[take];
        takes.push_back({.at = static_cast<uint32_t>(at - begin), .size = size, .next = kNone});
        Chain& chain = own[stretch.strands[take]];
        (chain.last == kNone ? chain.first : takes[chain.last].next) = index;
        chain.last = index;
        chain.end += size;
        at += size;
      }
    }
    crc_after = stretch.crcs[group];
  }

  void JoinChains() {
    std::ranges::sort(chains, {}, &Chain::begin);
    size_t kept = 0;
    for (const Chain& chain : chains) {
      if (chain.first == kNone) continue;
      if (kept == 0 || chains[kept - 1].end != chain.begin) {
        chains[kept++] = chain;
        continue;
      }
      Chain& before = chains[kept - 1];
      takes[std::exchange(before.last, chain.last)].next = chain.first;
      before.end = chain.end;
    }
    chains.resize(kept);
  }

  // Calls `use(offset, bytes)` for each take.
  void Fetch(File& file, std::span<char> buffer, const auto& use) const {
    for (const Chain& chain : chains) {
      std::string_view held;
      uint64_t position = chain.begin;
      for (uint16_t index = chain.first; index != kNone; index = takes[index].next) {
        const Take take = takes[index];
        if (take.size > held.size()) {
          const auto room = buffer.first(std::min(buffer.size(), chain.end - position));
          file.Read(position, room);
          held = View(room);
        }
        use(begin + take.at, std::string_view(held.data(), take.size));
        held.remove_prefix(take.size);
        position += take.size;
      }
    }
  }

  uint64_t begin = 0;  // In the blob. So is the next.
  uint64_t end = 0;
  uint32_t crc_before = 0;
  uint32_t crc_after = 0;
  std::vector<Take> takes;
  std::vector<Chain> chains;
};

WeaveReader::WeaveReader(File& file, uint64_t end, uint64_t size, uint32_t crc)
    : file_(&file), size_(size) {
  Footer footer{};
  Require(end >= sizeof footer && size <= end - sizeof footer);
  end -= sizeof footer;
  file.Read(end, WritableBytesOf(std::span(&footer, 1)));
  stretches_ = footer.stretches;
  Require(footer.crc == CrcOfFooter(stretches_, size, crc) &&
          stretches_ < (end - size) / sizeof(WeaveMark));
  index_position_ = end - ((stretches_ + 1) * sizeof(WeaveMark));
}

bool WeaveReader::HasMarksAround(uint64_t offset) const {
  return !marks_.empty() && marks_.front().offset <= offset && offset < marks_.back().offset;
}

// Stretches are about equally long, so the first look is most often enough.
void WeaveReader::ReadMarksAround(uint64_t offset) {
  uint64_t begin = 0;  // The stretches that are still in doubt.
  uint64_t end = stretches_;
  for (uint64_t guess = ShareStart(end, offset, size_); !HasMarksAround(offset);
       guess = (begin + end) / 2) {
    Require(begin < end);
    const uint64_t first = std::max(begin, guess - std::min(guess, kMarksAtOnce / 2));
    const uint64_t count = std::min(kMarksAtOnce, end - first);
    std::vector<WeaveMark> marks(count + 1);
    file_->Read(index_position_ + (first * sizeof(WeaveMark)), WritableBytesOf(std::span(marks)));
    Require(std::ranges::is_sorted(marks, {}, &WeaveMark::offset));
    marks_ = std::move(marks);
    if (offset < marks_.front().offset) {
      end = first;
    } else {
      begin = first + count;
    }
  }
}

void WeaveReader::ReadStretchAt(uint64_t offset) {
  if (stretch_begin_ <= offset && offset < stretch_end_) return;
  ReadMarksAround(offset);
  const auto next = std::ranges::upper_bound(marks_, offset, {}, &WeaveMark::offset);
  const WeaveMark mark = *std::prev(next);
  const uint64_t stored_bytes = next->position - mark.position;
  Require(mark.position < next->position && next->position <= index_position_ &&
          stored_bytes >= sizeof(StretchHead) && stored_bytes <= kBufferBytes);
  std::string stored(stored_bytes, '\0');
  file_->Read(mark.position, stored);
  Require(LoadAs<uint32_t>(stored.data()) == CrcOfStretch(mark, stored));
  stretch_end_ = 0;
  ParseStretch(stored, next->offset - mark.offset, stretch_);
  stretch_begin_ = mark.offset;
  stretch_end_ = next->offset;
}

// The batch has the byte at `offset`, and may stop short of `end`.
WeaveReader::Batch WeaveReader::Plan(uint64_t offset, uint64_t end) {
  Batch batch;
  for (; offset < end && batch.takes.size() < kStretchTakesMax / 2; offset = batch.end) {
    ReadStretchAt(offset);
    batch.takes.reserve(batch.takes.size() + stretch_.sizes.size());
    batch.chains.reserve(batch.chains.size() + stretch_.cursors.size());
    batch.Add(stretch_, stretch_begin_, offset, end);
  }
  for (const Batch::Chain& chain : batch.chains)
    Require(chain.begin <= size_ && chain.end <= size_);
  batch.JoinChains();
  return batch;
}

void WeaveReader::Announce(uint64_t offset, uint64_t end) {
  if (announced_begin_ <= offset && end <= announced_end_) return;
  // The kernel does not read ahead in so many places at once.
  const uint64_t ahead =
      end - offset >= kBufferBytes ? stretch_.cursors.size() * kStrandAheadBytes : 0;
  end = std::max(
      end, std::min({expected_end_.value_or(offset + ahead), offset + kAnnouncedBytesMax, size_}));
  ReadMarksAround(offset);
  const auto first = std::ranges::upper_bound(marks_, offset, {}, &WeaveMark::offset) - 1;
  const auto last = std::ranges::lower_bound(first, marks_.end() - 1, end, {}, &WeaveMark::offset);
  file_->Expect(first->position, last->position - first->position);

  std::map<uint64_t, uint64_t> begins;  // Of ranges of the file, by their ends.
  for (uint64_t at = offset; at < end;) {
    const Batch batch = Plan(at, end);
    for (const Batch::Chain& chain : batch.chains) {
      const auto before = begins.extract(chain.begin);
      begins[chain.end] = before ? before.mapped() : chain.begin;
    }
    at = batch.end;
  }
  for (const auto& [range_end, begin] : begins) file_->Expect(begin, range_end - begin);
  announced_begin_ = offset;
  announced_end_ = end;
}

uint32_t WeaveReader::Read(uint64_t offset, std::span<char> into) {
  uint32_t crc = 0;
  while (!into.empty()) {
    const Batch batch = Plan(offset, offset + into.size());
    const uint64_t end = std::min(batch.end, offset + into.size());

    // What the first and the last group have besides is read only to check them.
    std::array<char, kGroupBytesMax> before;
    std::array<char, kGroupBytesMax> after;
    const auto place = [&](uint64_t at, std::string_view bytes) {
      if (at < offset) {
        const size_t count = bytes.copy(&before.at(at - batch.begin), offset - at);
        bytes.remove_prefix(count);
        at = offset;
      }
      if (at + bytes.size() > end) {
        const size_t within = end - std::min(end, at);
        bytes.copy(&after.at(at + within - end), bytes.size(), within);
        bytes = bytes.substr(0, within);
      }
      if (!bytes.empty()) CopyRecord(&into[at - offset], bytes);
    };
    std::array<char, kBufferBytes> buffer;
    const auto fetch = [&] { batch.Fetch(*file_, buffer, place); };
    if (!TryWithoutWaiting(fetch)) {
      Announce(offset, offset + into.size());
      fetch();
    }

    crc = Crc32({before.data(), offset - batch.begin}, batch.crc_before);
    crc = Crc32({into.data(), end - offset}, crc);
    Require(Crc32({after.data(), batch.end - end}, crc) == batch.crc_after);
    into = into.subspan(end - offset);
    offset = end;
  }
  return crc;
}

}  // namespace eshuf
