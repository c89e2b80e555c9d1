// Nothing can interrupt a call to a disk that hangs. A watch therefore makes each call on another
// thread, and leaves that thread behind if the call does not end.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace eshuf {

// What a disk has done so far. The time counts once, however many calls were under way.
struct DiskEffort {
  uint64_t bytes = 0;
  double busy_seconds = 0;
};

// One for each disk, made with std::make_shared. Any thread may call it.
class DiskWatch : public std::enable_shared_from_this<DiskWatch> {
 public:
  DiskWatch(std::string name, std::chrono::milliseconds timeout)
      : name_(std::move(name)), timeout_(timeout) {}

  // Runs `work`, which must own all that it uses and moves about `bytes`. Returns or throws as
  // `work` does. Throws kUnavailable once any call is overdue, and until that call has ended.
  template <typename Work>
  auto Call(Work work, uint64_t bytes = 0) {
    using Value = std::invoke_result_t<Work&>;
    if constexpr (std::is_void_v<Value>) {
      Run(std::move(work), bytes);
    } else {
      const auto value = std::make_shared<Value>();
      Run([value, work = std::move(work)]() mutable { *value = work(); }, bytes);
      return std::move(*value);
    }
  }

  // As Call, for work that cannot fail. While the disk hangs, the work is kept for later.
  void CallEventually(std::function<void()> work);

  // Memory for the calling thread's next Call, which stays valid even if that call is left behind.
  // It begins at a sector.
  static std::span<char> Buffer(size_t bytes);

  DiskEffort effort();

 private:
  struct Relay;

  static std::shared_ptr<Relay>& OwnRelay();
  static void* Serve(void* relay);
  void Run(std::function<void()> work, uint64_t bytes);
  [[noreturn]] void ThrowHangs() const;
  bool Hangs();
  void Begin();
  void End(uint64_t bytes, bool overdue);
  void EndOverdue();

  std::string name_;
  std::chrono::milliseconds timeout_;
  std::mutex mutex_;
  size_t under_way_ = 0;
  size_t overdue_ = 0;
  std::chrono::steady_clock::time_point counted_until_;
  DiskEffort effort_;
  std::vector<std::function<void()>> postponed_;
};

}  // namespace eshuf
