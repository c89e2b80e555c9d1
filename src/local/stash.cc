#include "local/stash.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "runtime/base/bytes.h"
#include "runtime/base/thread_team.h"

namespace eshuf {
namespace {

// Part 0 is the memory, and part n + 1 is the file of thread n.
constexpr uint64_t kPartBytes = uint64_t{1} << 46;

// Threads claim memory in slabs. If several touched one new huge page, each would clear it.
constexpr uint64_t kSlabBytesMax = 16 * kMiB;

}  // namespace

Stash::Stash(uint64_t memory_bytes, Disk& scratch, unsigned threads)
    : memory_(memory_bytes),
      slab_bytes_(std::min(std::bit_floor(memory_bytes / threads / 16), kSlabBytesMax)),
      scratch_(&scratch),
      shares_(threads) {}

std::optional<uint64_t> Stash::Claim(uint64_t bytes) {
  for (uint64_t used = used_bytes_; used + bytes <= memory_.bytes().size();) {
    if (used_bytes_.compare_exchange_weak(used, used + bytes)) return used;
  }
  return std::nullopt;
}

std::optional<uint64_t> Stash::ReserveMemory(unsigned thread, uint64_t bytes) {
  bytes = RoundUp(bytes, alignof(uint64_t));
  Share& share = shares_[thread];
  if (bytes > share.slab_end - share.slab_begin) {
    const std::optional<uint64_t> slab =
        bytes <= slab_bytes_ / 8 ? Claim(slab_bytes_) : std::nullopt;
    if (!slab) return Claim(bytes);
    share.slab_begin = *slab;
    share.slab_end = *slab + slab_bytes_;
  }
  return std::exchange(share.slab_begin, share.slab_begin + bytes);
}

uint64_t Stash::Reserve(unsigned thread, uint64_t bytes) {
  if (const std::optional<uint64_t> offset = ReserveMemory(thread, bytes)) return *offset;
  Share& share = shares_[thread];
  if (!share.file) share.file = scratch_->CreateScratch();
  const uint64_t offset = std::exchange(share.reserved_bytes, share.reserved_bytes + bytes);
  CHECK(share.reserved_bytes <= kPartBytes);
  return ((thread + 1) * kPartBytes) + offset;
}

char* Stash::InMemory(uint64_t offset) const {
  return offset < kPartBytes ? memory_.bytes().data() + offset : nullptr;
}

void Stash::Write(uint64_t offset, std::string_view bytes) {
  if (char* const place = InMemory(offset)) {
    std::memcpy(place, bytes.data(), bytes.size());
    return;
  }
  Share& share = shares_[(offset / kPartBytes) - 1];
  share.file->Write(offset % kPartBytes, bytes);
  share.written_bytes = std::max(share.written_bytes, (offset % kPartBytes) + bytes.size());
}

void Stash::Read(uint64_t offset, std::span<char> into) {
  if (const char* const place = InMemory(offset)) {
    std::memcpy(into.data(), place, into.size());
    return;
  }
  const Share& share = shares_[(offset / kPartBytes) - 1];
  offset %= kPartBytes;
  share.file->Read(offset, into.first(std::min(into.size(), share.written_bytes - offset)));
}

uint64_t Stash::spilled_bytes() const {
  uint64_t bytes = 0;
  for (const Share& share : shares_) bytes += share.reserved_bytes;
  return bytes;
}

void Stash::ReleaseFiles() {
  if (spilled_bytes() == 0) return;
  ThreadTeam(shares_.size()).Run(shares_.size(), [this](unsigned thread) {
    shares_[thread].file.reset();
  });
}

void Stash::Release() {
  ReleaseFiles();
  ReleaseInParallel(memory_.bytes().first(used_bytes_), shares_.size());
}

void ReleaseInParallel(std::span<char> pages, unsigned threads) {
  constexpr uint64_t kSliceBytes = 64 * kMiB;
  if (pages.size() < kSliceBytes) return;
  ThreadTeam team(pages.size() / kSliceBytes);
  team.Run(threads, [&](unsigned /*thread*/) {
    while (const std::optional<size_t> slice = team.NextJob()) {
      madvise(&pages[*slice * kSliceBytes], kSliceBytes, MADV_DONTNEED);
    }
  });
}

}  // namespace eshuf
