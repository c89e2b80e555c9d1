#include "runtime/base/memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <memory>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kGrantStep = 64;

size_t Footprint(size_t bytes) { return RoundUp(std::max<size_t>(bytes, 1), kGrantStep); }

}  // namespace

Pages::Pages(size_t bytes) {
  if (bytes == 0) return;
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) {
    throw Error(ErrorKind::kExhausted, "the system refused {} of memory", FormatSize(bytes));
  }
  madvise(start, bytes, MADV_HUGEPAGE);
  bytes_ = {static_cast<char*>(start), bytes};
}

Pages::~Pages() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void ReturnPages(std::span<char> bytes) {
  const size_t page_bytes = getpagesize();
  void* start = bytes.data();
  size_t size = bytes.size();
  if (std::align(page_bytes, page_bytes, start, size) == nullptr) return;
  madvise(start, size / page_bytes * page_bytes, MADV_DONTNEED);
}

MemoryPool::Grant::~Grant() {
  if (pool_ != nullptr) pool_->GiveBack(bytes_);
}

MemoryPool::MemoryPool(size_t capacity_bytes) : pages_(capacity_bytes / kGrantStep * kGrantStep) {
  free_.emplace(pages_.bytes().data(), capacity());
}

size_t MemoryPool::FootprintWithin(size_t bytes) const {
  if (Footprint(bytes) <= capacity()) return Footprint(bytes);
  throw Error(ErrorKind::kInvalid, "this needs {} of memory and only {} can be had; raise --memory",
              FormatSize(bytes), FormatSize(capacity()));
}

Task<MemoryPool::Grant> MemoryPool::Take(size_t bytes, uint64_t rank, size_t below,
                                         size_t bytes_min) {
  const size_t least = std::min(FootprintWithin(bytes), Footprint(std::min(bytes, bytes_min)));
  const Priority priority = (co_await OwnTraits()).priority;
  const auto served = [](MemoryPool* pool) {
    --pool->shut_out_;
    pool->lasting_changed_.NotifyAll();
  };
  for (std::unique_ptr<MemoryPool, decltype(served)> counted;; co_await lasting_changed_.Wait()) {
    for (TurnLine::Place place(bottom_.line, rank, priority); LastingEnd() + least <= capacity();
         co_await place.Wait()) {
      if (!place.first()) continue;
      const size_t floor = LastingEnd();
      const size_t left = std::max(std::min(below, capacity()), floor + least) - floor;
      const size_t taken = floor == 0 ? bytes : std::min(bytes, left / kGrantStep * kGrantStep);
      bottom_.first_bytes = floor + Footprint(taken);
      const size_t end =
          std::max(bottom_.first_bytes, std::min(below, capacity() - top_.Awaited()));
      std::optional<Grant> grant = TryTake(taken, end);
      if (!grant) continue;
      ++served_;
      co_return std::move(*grant);
    }
    if (counted) continue;
    counted.reset(this);
    ++shut_out_;
  }
}

size_t MemoryPool::LastingEnd() const {
  return lasting_.empty() ? 0 : lasting_.rbegin()->second.end;
}

// Those that were shut out go before the next round of lasting grants.
std::optional<size_t> MemoryPool::LastingPlace(size_t footprint, size_t below) const {
  if (lasting_.empty()) return shut_out_ == 0 ? std::optional<size_t>(0) : std::nullopt;
  size_t begin = 0;
  for (const auto& [next, place] : lasting_) {
    if (begin + footprint <= next) break;
    begin = place.end;
  }
  return begin + footprint <= below ? std::optional(begin) : std::nullopt;
}

void MemoryPool::EndLasting(size_t begin) {
  lasting_.erase(begin);
  lasting_changed_.NotifyAll();
}

Task<MemoryPool::Grant> MemoryPool::TakeLasting(size_t bytes, size_t below) {
  const size_t footprint = FootprintWithin(bytes);
  std::optional<size_t> found;
  while (!(found = LastingPlace(footprint, below))) co_await lasting_changed_.Wait();
  const size_t begin = *found;
  const auto leave = [this, begin](const Lasting* place) {
    if (!place->granted) EndLasting(begin);
  };
  const std::unique_ptr<Lasting, decltype(leave)> own(&lasting_[begin], leave);
  own->end = begin + footprint;
  char* const start = pages_.bytes().data() + begin;
  for (TurnLine::Place place(bottom_.line, 0, (co_await OwnTraits()).priority);;
       co_await place.Wait()) {
    if (!place.first()) continue;
    bottom_.first_bytes = own->end;
    const auto gap = std::ranges::find_if(free_, [&](const auto& free) {
      return free.first <= start && start + footprint <= free.first + free.second;
    });
    own->granted = gap != free_.end();
    if (own->granted) co_return Cut(gap, start, bytes);
  }
}

Task<MemoryPool::Grant> MemoryPool::TakeFromTop(size_t bytes) {
  const size_t footprint = FootprintWithin(bytes);
  for (TurnLine::Place place(top_.line, 0, (co_await OwnTraits()).priority);;
       co_await place.Wait()) {
    if (!place.first()) continue;
    top_.first_bytes = footprint;
    const size_t above = std::min(bottom_.Awaited(), capacity() - footprint);
    if (std::optional<Grant> grant = TryTakeFromTop(bytes, above)) co_return std::move(*grant);
  }
}

std::optional<MemoryPool::Grant> MemoryPool::TryTake(size_t bytes, size_t below) {
  const size_t footprint = Footprint(bytes);
  const auto gap =
      std::ranges::find_if(free_, [&](const auto& free) { return free.second >= footprint; });
  if (gap == free_.end()) return std::nullopt;
  if (std::cmp_greater(gap->first + footprint - pages_.bytes().data(), below)) return std::nullopt;
  return Cut(gap, gap->first, bytes);
}

std::optional<MemoryPool::Grant> MemoryPool::TryTakeFromTop(size_t bytes, size_t above) {
  const size_t footprint = Footprint(bytes);
  const auto gap = std::find_if(free_.rbegin(), free_.rend(),
                                [&](const auto& free) { return free.second >= footprint; });
  if (gap == free_.rend()) return std::nullopt;
  char* const start = gap->first + gap->second - footprint;
  if (start < pages_.bytes().data() + above) return std::nullopt;
  return Cut(std::prev(gap.base()), start, bytes);
}

std::optional<MemoryPool::Grant> MemoryPool::TryBorrow(size_t bytes, size_t room) {
  return TryTakeFromTop(bytes, std::max(LastingEnd() + room, bottom_.Awaited()));
}

bool MemoryPool::WantsBack(std::span<const char> borrowed) const {
  const std::span<const char> all = pages_.bytes();
  if (std::less()(borrowed.data(), all.data()) ||
      !std::less()(borrowed.data(), all.data() + all.size()))
    return false;
  return !top_.line.empty() || std::cmp_less(borrowed.data() - all.data(), bottom_.Awaited());
}

MemoryPool::Grant MemoryPool::Cut(Gaps::iterator gap, char* start, size_t bytes) {
  char* const end = start + Footprint(bytes);
  const size_t after = gap->first + gap->second - end;
  gap->second = start - gap->first;
  if (gap->second == 0) free_.erase(gap);
  if (after > 0) free_.emplace(end, after);
  return {*this, {start, bytes}};
}

void MemoryPool::GiveBack(std::span<char> bytes) {
  const auto lasting = lasting_.find(bytes.data() - pages_.bytes().data());
  if (lasting != lasting_.end() && lasting->second.granted) EndLasting(lasting->first);
  const auto gap = free_.emplace(bytes.data(), Footprint(bytes.size())).first;
  const auto join_next = [this](Gaps::iterator first) {
    const auto next = std::next(first);
    if (next == free_.end() || first->first + first->second != next->first) return;
    first->second += next->second;
    free_.erase(next);
  };
  join_next(gap);
  if (gap != free_.begin()) join_next(std::prev(gap));
  top_.line.WakeFirst();
  bottom_.line.WakeFirst();
}

}  // namespace eshuf
