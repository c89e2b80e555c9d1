// Memory is granted before it is used, and comes back through a destructor.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "runtime/base/error.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// Zeroed pages straight from the kernel, huge where it allows. They count as RSS once touched.
class Pages {
 public:
  explicit Pages(size_t bytes);  // Throws kExhausted.
  Pages(Pages&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Pages& operator=(Pages&&) = delete;
  ~Pages();

  [[nodiscard]] std::span<char> bytes() const { return bytes_; }

 private:
  std::span<char> bytes_;
};

// Gives the whole pages within `bytes` back to the kernel, until they are next touched. So the
// holder of a grant can use as much of the heap instead.
void ReturnPages(std::span<char> bytes);

// Cuts an array of `count` values off the front of `memory`, which stays aligned to 16 bytes.
template <typename T>
std::span<T> Carve(std::span<char>& memory, size_t count) {
  const size_t bytes = (count * sizeof(T) + 15) / 16 * 16;
  CHECK(bytes <= memory.size());
  const std::span<T> values(reinterpret_cast<T*>(memory.data()), count);
  memory = memory.subspan(bytes);
  return values;
}

// One fixed region that tasks borrow parts of. A grant is the memory itself, so the sum of the
// grants cannot pass the capacity, and pages are reused without being faulted in again.
class MemoryPool {
 public:
  // Uninitialised bytes, aligned to 64. Must not outlive its pool.
  class Grant {
   public:
    Grant(Grant&& other) noexcept
        : pool_(std::exchange(other.pool_, nullptr)), bytes_(other.bytes_) {}
    Grant& operator=(Grant&&) = delete;
    ~Grant();

    [[nodiscard]] std::span<char> bytes() const { return bytes_; }

   private:
    friend MemoryPool;
    Grant(MemoryPool& pool, std::span<char> bytes) : pool_(&pool), bytes_(bytes) {}

    MemoryPool* pool_;
    std::span<char> bytes_;
  };

  explicit MemoryPool(size_t capacity_bytes);

  // Waits for room within the first `below` bytes of the pool, or as few more as will do. Lower
  // ranks are served first, and equal ones by priority and arrival.
  // Throws kInvalid if `bytes` passes the capacity. Never wait while holding a grant of this pool.
  // If lasting grants leave too little, it takes less, down to `bytes_min`. If they do not even
  // leave that, it is shut out until one ends, and holds up nobody meanwhile.
  Task<Grant> Take(size_t bytes, uint64_t rank = 0, size_t below = SIZE_MAX,
                   size_t bytes_min = SIZE_MAX);

  // For memory that is held far longer than anybody should wait in line. It waits outside the line
  // until it fits beside the other lasting grants within the first `below` bytes.
  Task<Grant> TakeLasting(size_t bytes, size_t below);

  // As Take, but from the other end, and in a line of its own. Each line keeps clear of the room
  // that the first of the other waits for, so neither starves unless the two do not fit together.
  Task<Grant> TakeFromTop(size_t bytes);

  // Heeds no line.
  std::optional<Grant> TryTake(size_t bytes, size_t below = SIZE_MAX);

  // For a borrower who gives the memory back soon after WantsBack says so. It comes from the top,
  // and leaves `room` above the lasting grants for those that come and go.
  std::optional<Grant> TryBorrow(size_t bytes, size_t room);
  [[nodiscard]] bool WantsBack(std::span<const char> borrowed) const;

  [[nodiscard]] size_t capacity() const { return pages_.bytes().size(); }
  [[nodiscard]] bool contended() const { return !bottom_.line.empty() || !top_.line.empty(); }
  [[nodiscard]] bool shuts_out_any() const { return shut_out_ > 0; }

  // While anybody waits in the line of Take, how many have been served there.
  [[nodiscard]] std::optional<uint64_t> line_progress() const {
    return bottom_.line.empty() ? std::nullopt : std::optional(served_);
  }

 private:
  using Gaps = std::map<char*, size_t>;

  struct End {
    [[nodiscard]] size_t Awaited() const { return line.empty() ? 0 : first_bytes; }

    TurnLine line;
    size_t first_bytes = 0;
  };

  [[nodiscard]] size_t FootprintWithin(size_t bytes) const;
  [[nodiscard]] size_t LastingEnd() const;
  [[nodiscard]] std::optional<size_t> LastingPlace(size_t footprint, size_t below) const;
  void EndLasting(size_t begin);
  std::optional<Grant> TryTakeFromTop(size_t bytes, size_t above);
  Grant Cut(Gaps::iterator gap, char* start, size_t bytes);
  void GiveBack(std::span<char> bytes);

  Pages pages_;
  Gaps free_;
  End bottom_;
  End top_;

  // Places in the pool, by their beginnings.
  struct Lasting {
    size_t end = 0;
    bool granted = false;
  };
  std::map<size_t, Lasting> lasting_;
  size_t shut_out_ = 0;  // Until they have been served.
  uint64_t served_ = 0;
  Signal lasting_changed_;
};

}  // namespace eshuf
