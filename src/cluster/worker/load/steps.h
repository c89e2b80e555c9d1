// Works in one task and reports in another, so that the caller hears from the worker also while it
// waits for memory or for slow storage.
#pragma once

#include <atomic>
#include <optional>
#include <utility>

#include "cluster/protocol/load_timing.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/channel.h"

namespace eshuf {

// A `Step` is a message with a field `last`.
template <typename Step>
class Steps {
 public:
  explicit Steps(Host& host) : host_(&host) {}

  // Sends what `work` has added twice a second, and the last step once it has returned. Throws what
  // it throws.
  Task<> SendWhile(Task<> work, Channel& caller) {
    TaskGroup working(*host_);
    working.Spawn(Finish(std::move(work)));
    const Result<> reported = co_await Try(Report(caller));
    // Cancelling would hold up the whole worker until a read under way returned.
    stopped_ = true;
    co_await working.Join();
    reported.ThrowIfFailed();
  }

  void Add(const Step& step) { unsent_.MergeFrom(step); }

  // The caller has gone, so the work should return. Any thread may look.
  [[nodiscard]] const std::atomic<bool>& stopped() const { return stopped_; }

 private:
  Task<> Report(Channel& caller) {
    for (bool last = false; !last;) {
      if (!outcome_) co_await WaitAtMost(*host_, ended_, kUnitStepInterval);
      last = outcome_.has_value();
      // The caller needs to know of the blocks that have filled the disk.
      if (last && outcome_->Is(ErrorKind::kExhausted)) co_await caller.Send(unsent_);
      if (last) outcome_->ThrowIfFailed();
      Step step = std::exchange(unsent_, {});
      step.set_last(last);
      co_await caller.Send(step);
    }
  }

  Task<> Finish(Task<> work) {
    outcome_.emplace(co_await Try(std::move(work)));
    ended_.NotifyAll();
  }

  Host* host_;
  Step unsent_;
  std::optional<Result<>> outcome_;
  std::atomic<bool> stopped_ = false;
  Signal ended_;
};

}  // namespace eshuf
