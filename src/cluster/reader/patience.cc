#include "cluster/reader/patience.h"

#include <algorithm>
#include <optional>

#include "cluster/reader/timing.h"
#include "runtime/io/backoff.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

constexpr Duration kTick = kSlowPoll / 2;
constexpr Duration kWaitUntold = 10 * kTick;

Error GivingUp(Duration after, const std::string& cause) {
  return {ErrorKind::kUnavailable, "gave up after {:.0f} s: {}", Seconds(after), cause};
}

}  // namespace

Error NoCopyYet(std::string_view what, std::string_view rebuild_failure) {
  return {ErrorKind::kUnavailable, "{}{}{}", what,
          rebuild_failure.empty() ? "" : "; the latest rebuild failed: ", rebuild_failure};
}

// The word holds until the reader can have asked again.
void Patience::NoteRebuilding() {
  ++signs_of_life_;
  rebuilding_until_ = host_->Now() + (2 * kTick);
}

Duration Patience::silence_max() const { return std::max(limit_, kReadSilenceMin); }

Task<> Patience::Persist(std::function<Task<>()> attempt, std::function<bool()> may_pass) {
  std::string cause = "the cluster does not answer";
  co_await RaceGently(*host_, Repeat(attempt, may_pass, cause), ThrowAfterSilence(cause));
}

// Bytes that arrive in an attempt that fails may arrive again in the next, so they earn no time.
Task<> Patience::Repeat(const std::function<Task<>()>& attempt,
                        const std::function<bool()>& may_pass, std::string& cause) {
  Backoff pauses(kPauseBeforeRetry / 20, kTick);
  const Instant began = host_->Now();
  for (std::optional<Instant> first_failure;;) {
    const Result<> tried = co_await Try(attempt());
    if (tried.ok()) co_return;
    const bool passing = tried.Is(ErrorKind::kUnavailable) || tried.Is(ErrorKind::kExhausted);
    if (!passing || (may_pass && !may_pass())) throw Error(tried.error());
    cause = tried.error().what();
    if (on_wait_ && host_->Now() >= std::max(began + kWaitUntold, next_telling_)) {
      next_telling_ = host_->Now() + (2 * kWaitUntold);
      on_wait_(cause);
    }
    if (!first_failure) {
      first_failure = host_->Now();
    } else if (host_->Now() - std::max(*first_failure, rebuilding_until_) >= limit_) {
      throw GivingUp(limit_, cause);
    }
    co_await host_->Sleep(pauses.Next());
  }
}

// Silence is counted in ticks, so that a reader that was itself suspended does not give up on
// waking.
Task<> Patience::ThrowAfterSilence(const std::string& cause) {
  for (Duration silence{}; silence < silence_max();) {
    const uint64_t signs = signs_of_life_;
    co_await host_->Sleep(kTick);
    silence = signs == signs_of_life_ ? silence + kTick : 0s;
  }
  throw GivingUp(silence_max(), cause);
}

}  // namespace eshuf
