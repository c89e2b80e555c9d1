// What an event loop sleeps on: its descriptors, and calls from other threads.
//
// A descriptor is registered once, for edges, and its readiness is then kept in user space. So a
// wait costs no system call of its own, and neither does a read that would find nothing.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/descriptor.h"
#include "runtime/io/host.h"

namespace eshuf {

// Only the loop's thread may call it, except where it says otherwise.
class Poller {
 public:
  // Must outlive neither its poller nor its descriptor.
  class Watch {
   public:
    struct Side {
      // Clear it before a call that may find nothing to do, and set it again unless the call showed
      // that the descriptor has run dry. Any thread may.
      std::atomic<bool> ready = false;
      Signal news;
    };

    Watch(Poller& poller, int descriptor);  // Throws kUnavailable.
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

    // Returns once `side` may be ready, and never before the loop has had a turn.
    Task<> Wait(Side& side);

    Side reading;
    Side writing;
    std::atomic<bool> hung_up = false;  // Reading never runs dry again, so no edge will follow.

   private:
    Poller* poller_;
    int descriptor_;
  };

  Poller();

  // Readies the tasks whose waits are over, and runs what was posted. If there is nothing, it first
  // waits up to `at_most`.
  void Poll(Duration at_most);

  // Any thread may call this.
  void Post(std::function<void()> act);

 private:
  size_t TakeEvents(Duration at_most);
  void RunPosted();

  Descriptor epoll_;
  Descriptor bell_;
  Watch bell_watch_;
  Signal next_turn_;

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

// Returns at the next SIGINT or SIGTERM. One task of a process may wait at a time.
Task<> WaitForInterrupt(Poller& poller);

// Which of the two came last, or 0.
int LatestInterrupt();

}  // namespace eshuf
