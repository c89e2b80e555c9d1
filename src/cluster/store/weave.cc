#include "cluster/store/weave.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "cluster/store/blob_store.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kStretchBytes = 256 * kKiB;
constexpr uint64_t kUnwovenAtOnceBytes = 512 * kKiB;
constexpr uint64_t kTakeBytesUsual = 64;  // Or more.

// What a reader holds of all strands together, unless that leaves less than a page for each.
constexpr uint64_t kPagesBytesOfAll = 384 * kKiB;
constexpr uint64_t kPagesBytesMax = 32 * kKiB;

// A larger read keeps no pages, since its caller may then wait for long, as one of many.
constexpr uint64_t kSmallReadBytesMax = 64 * kKiB;

}  // namespace

uint32_t WeaveWriter::AddStrand(uint64_t file_offset) {
  if (!stretch_.sizes().empty()) stretch_.add_cursors(file_offset);
  cursors_.push_back(file_offset);
  return cursors_.size() - 1;
}

void WeaveWriter::Take(uint32_t strand, uint64_t size, uint32_t crc) {
  const int last = stretch_.sizes_size() - 1;
  if (last < 0) stretch_.mutable_cursors()->Assign(cursors_.begin(), cursors_.end());
  if (last >= 0 && stretch_.strands(last) == strand) {
    stretch_.set_sizes(last, stretch_.sizes(last) + size);
  } else {
    stretch_.add_strands(strand);
    stretch_.add_sizes(size);
  }
  cursors_.at(strand) += size;
  end_.offset += size;
  end_.crc = CombineCrc32(end_.crc, crc, size);
  if (end_.offset - index_.back().offset >= kStretchBytes) EndStretch();
}

void WeaveWriter::EndStretch() {
  stretch_.AppendToString(&stretches_);
  stretch_.Clear();
  end_.stretch_offset = stretches_.size();
  index_.push_back(end_);
}

std::string WeaveWriter::Finish(uint64_t strand_bytes) {
  CHECK(end_.offset == strand_bytes);
  EndStretch();
  for (WeaveMark& mark : index_) mark.stretch_offset += strand_bytes;
  std::string rest = std::move(stretches_);
  const WeaveFooter footer{.end = index_.back(), .index_offset = strand_bytes + rest.size()};
  rest += BytesOf(std::span(index_));
  AppendAs(rest, footer);
  return rest;
}

WeaveReader::WeaveReader(Source file) : file_(std::move(file)) {
  file_.read(file_.size - sizeof footer_, WritableBytesOf(std::span(&footer_, 1)));
}

size_t WeaveReader::MarkBefore(uint64_t offset) {
  if (index_.empty()) {
    std::vector<WeaveMark> index((file_.size - sizeof footer_ - footer_.index_offset) /
                                 sizeof(WeaveMark));
    file_.read(footer_.index_offset, WritableBytesOf(std::span(index)));
    index_ = std::move(index);
  }
  const auto offset_of = [](const WeaveMark& mark) { return mark.offset; };
  return std::ranges::upper_bound(index_, offset, {}, offset_of) - index_.begin() - 1;
}

const pb::WeaveStretch& WeaveReader::StretchAt(size_t mark) {
  if (stretch_mark_ != mark) {
    std::string stored(index_[mark + 1].stretch_offset - index_[mark].stretch_offset, '\0');
    file_.read(index_[mark].stretch_offset, stored);
    CHECK(stretch_.ParseFromString(stored) && stretch_.strands_size() == stretch_.sizes_size());
    stretch_mark_ = mark;
  }
  return stretch_;
}

void WeaveReader::Unweave(uint64_t offset, uint64_t size, const auto& take) {
  const uint64_t end = offset + size;
  const size_t first = MarkBefore(offset);
  for (size_t mark = first; index_[mark].offset < end; ++mark) {
    const pb::WeaveStretch& stretch = StretchAt(mark);
    const std::span sizes(stretch.sizes().data(), stretch.sizes_size());
    const std::span strands(stretch.strands().data(), sizes.size());
    strands_.resize(std::max<size_t>(strands_.size(), stretch.cursors_size()));
    if (mark == first) {
      for (Strand& strand : strands_) strand.next = strand.end = 0;
    }
    for (int index = 0; index < stretch.cursors_size(); ++index) {
      Strand& strand = strands_[index];
      if (strand.next == strand.end) strand.next = strand.end = stretch.cursors(index);
    }
    uint64_t at = index_[mark].offset;
    for (size_t index = 0; index < sizes.size() && at < end; at += sizes[index++]) {
      Strand& strand = strands_.at(strands[index]);
      const uint64_t used = std::min(sizes[index], end - at);
      const uint64_t skipped = std::min(used, offset - std::min(offset, at));
      strand.next += skipped;
      strand.end += used;
      if (used > skipped) take(strands[index], used - skipped);
    }
  }
}

void WeaveReader::Expect(uint64_t offset, uint64_t size) {
  if (size == 0) return;
  const size_t first = MarkBefore(offset);
  const uint64_t stretches = index_[first].stretch_offset;
  file_.expect(stretches, index_[MarkBefore(offset + size - 1) + 1].stretch_offset - stretches);
  Unweave(offset, size, [](uint32_t /*strand*/, uint64_t /*size*/) {});
  for (const Strand& strand : strands_) {
    if (strand.next < strand.end) file_.expect(strand.next, strand.end - strand.next);
  }
}

// Small reads that follow each other closely, as those of a rank do, get more than they want.
void WeaveReader::ReadPages(Strand& strand, bool small) const {
  const uint64_t room = std::clamp(kPagesBytesOfAll / strands_.size() / kPageBytes * kPageBytes,
                                   kPageBytes, kPagesBytesMax);
  const uint64_t begin = strand.next / kPageBytes * kPageBytes;
  const bool close = small && strand.pages_end > 0 && begin - strand.pages_end <= kPageBytes;
  const uint64_t wanted_end = close ? file_.size : RoundUp(strand.end, kPageBytes);
  const uint64_t end = std::min({begin + room, wanted_end, file_.size});
  strand.pages_begin = strand.pages_end = 0;
  // The room never grows. A worker's threads would queue at the heap if each read took its own.
  if (!strand.pages) strand.pages = std::make_unique_for_overwrite<char[]>(room);
  file_.read(begin, {strand.pages.get(), end - begin});
  strand.pages_begin = begin;
  strand.pages_end = end;
}

void WeaveReader::Read(uint64_t offset, std::span<char> into) {
  const bool small = into.size() <= kSmallReadBytesMax;
  std::vector<std::pair<uint32_t, uint32_t>> takes;
  takes.reserve(std::min(kUnwovenAtOnceBytes, into.size()) / kTakeBytesUsual);
  for (char* out = into.data(); out < into.data() + into.size(); takes.clear()) {
    const uint64_t done = out - into.data();
    Unweave(offset + done, std::min(kUnwovenAtOnceBytes, into.size() - done),
            [&](uint32_t strand, uint64_t size) { takes.emplace_back(strand, size); });
    for (auto [index, left] : takes) {
      Strand& strand = strands_[index];
      if (left >= kPagesBytesMax) {
        file_.read(strand.next, {out, left});
        strand.next += left;
        out += left;
        continue;
      }
      while (left > 0) {
        if (strand.next < strand.pages_begin || strand.next >= strand.pages_end) {
          ReadPages(strand, small);
        }
        const size_t count = std::min<uint64_t>(left, strand.pages_end - strand.next);
        std::memcpy(out, &strand.pages[strand.next - strand.pages_begin], count);
        strand.next += count;
        out += count;
        left -= count;
      }
    }
  }
  if (!small) strands_.clear();
}

uint32_t WeaveReader::PrefixCrc(uint64_t size) {
  const size_t mark = MarkBefore(size);
  WeaveMark known = index_[mark];
  if (prefix_.offset > known.offset && prefix_.offset <= size) known = prefix_;
  for (std::string bytes; known.offset < size; known.offset += bytes.size()) {
    bytes.resize(std::min(kStretchBytes, size - known.offset));
    Read(known.offset, bytes);
    known.crc = Crc32(bytes, known.crc);
  }
  prefix_ = known;
  return known.crc;
}

}  // namespace eshuf
