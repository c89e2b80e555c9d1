// The one rule for how long a read waits. It goes on while bytes arrive, or while a coordinator
// says that the epoch is being rebuilt. After `limit` without either, it fails.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/reader/timing.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// A coordinator's answer about an epoch has this header while the epoch is being rebuilt.
inline constexpr const char* kRebuildingHeader = "eshuf-rebuilding";

// Many tasks may use one at once.
class Patience {
 public:
  Patience(Host& host, Duration limit) : host_(&host), limit_(limit) {}

  // Is told why reads fail, every few seconds while they go on doing so.
  void set_on_wait(std::function<void(const std::string& cause)> on_wait) {
    on_wait_ = std::move(on_wait);
  }

  void NoteBytes() { ++signs_of_life_; }  // Any thread may call this one.
  void NoteRebuilding();

  // Repeats `attempt` while it throws kUnavailable or kExhausted and `may_pass` is unset or says
  // yes. When the time is up it throws kUnavailable, and cancels whatever the attempt waits for.
  Task<> Persist(std::function<Task<>()> attempt, std::function<bool()> may_pass = nullptr);

  // After this long without a byte, an attempt is cancelled. It leaves time to try another copy.
  [[nodiscard]] Duration silence_max() const;

 private:
  Task<> Repeat(const std::function<Task<>()>& attempt, const std::function<bool()>& may_pass,
                std::string& cause);
  Task<> ThrowAfterSilence(const std::string& cause);

  Host* host_;
  Duration limit_;
  std::atomic<uint64_t> signs_of_life_ = 0;
  Instant rebuilding_until_;
  std::function<void(const std::string&)> on_wait_;
  Instant next_telling_;
};

// What a read throws while it gets no copy. `rebuild_failure` is empty if none has failed.
Error NoCopyYet(std::string_view what, std::string_view rebuild_failure);

}  // namespace eshuf
