// How much of one thread's time goes into waiting for files.
#pragma once

#include <chrono>
#include <cstdint>

namespace eshuf {

class FileWaits {
 public:
  // Lives for as long as a call that reads or writes, on the thread that makes it.
  class Call {
   public:
    explicit Call(FileWaits& waits) : waits_(&waits), start_(Now()) {}
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

   private:
    struct Usage {
      std::chrono::nanoseconds off_core;
      int64_t sleeps;
    };

    static Usage Now();

    FileWaits* waits_;
    Usage start_;
  };

  // Whether they have taken a third of the time since this was made. Waiting for other threads does
  // not count, nor does a call that only lost its core to another program.
  [[nodiscard]] bool LeaveTimeToSpare() const {
    return 3 * waited_ > std::chrono::steady_clock::now() - start_;
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  std::chrono::nanoseconds waited_{};
};

}  // namespace eshuf
