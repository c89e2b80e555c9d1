// Waiting for another task of the same process.
#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "runtime/base/task.h"

namespace eshuf {

// A condition variable for tasks: `while (!condition) co_await signal.Wait();`.
// Notifying never runs a task; it only makes the waiting ones ready.
class Signal {
 public:
  class Awaiter : public std::suspend_always {
   public:
    explicit Awaiter(Signal& signal) : signal_(&signal) {}

    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> task) {
      waiter_.task = task;
      waiter_.queue = task.promise().queue;
      waiter_.traits = waiter_.queue->traits();
      signal_->waiters_.push_back(waiter_);
    }

   private:
    Signal* signal_;
    Waiter waiter_;
  };

  [[nodiscard]] Awaiter Wait() { return Awaiter(*this); }

  void NotifyAll() {
    while (!waiters_.empty()) waiters_.front().queue->Push(waiters_.front());
  }

  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

 private:
  UnlinkingList<Waiter> waiters_;
};

// Waits until cancelled.
inline Task<> Forever() {
  Signal never;
  co_await never.Wait();
}

// Tasks that wait for their turn: lower ranks first, and equal ones by priority and arrival.
class TurnLine {
  using Turn = std::pair<uint64_t, uint64_t>;

 public:
  // A task's place. Leaving it, served or cancelled, wakes whoever is first then.
  class Place {
   public:
    Place(TurnLine& line, uint64_t rank, Priority priority = Priority::kBatch)
        : line_(&line),
          entry_(line.places_.emplace(Turn(rank, line.arrivals_++ + PlacesBehind(priority)),
                                      &turn_)) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      line_->places_.erase(entry_);
      line_->WakeFirst();
    }

    [[nodiscard]] bool first() const { return entry_ == line_->places_.begin(); }
    [[nodiscard]] Signal::Awaiter Wait() { return turn_.Wait(); }

   private:
    TurnLine* line_;
    Signal turn_;
    std::multimap<Turn, Signal*>::iterator entry_;
  };

  void WakeFirst() {
    if (!places_.empty()) places_.begin()->second->NotifyAll();
  }
  [[nodiscard]] bool empty() const { return places_.empty(); }

 private:
  std::multimap<Turn, Signal*> places_;
  uint64_t arrivals_ = 0;
};

// Lets a fixed number of tasks hold a permit at once, in the order of a TurnLine. With one permit
// it is a mutex.
class Semaphore {
 public:
  struct GiveBack {
    void operator()(Semaphore* semaphore) const {
      ++semaphore->free_;
      semaphore->line_.WakeFirst();
    }
  };
  using Permit = std::unique_ptr<Semaphore, GiveBack>;

  explicit Semaphore(size_t permits) : free_(permits) {}

  Task<Permit> Acquire() {
    const TaskTraits traits = co_await OwnTraits();
    TurnLine::Place place(line_, traits.rank, traits.priority);
    while (free_ == 0 || !place.first()) co_await place.Wait();
    --free_;
    co_return Permit(this);
  }

  [[nodiscard]] bool contended() const { return !line_.empty(); }

 private:
  size_t free_;
  TurnLine line_;
};

}  // namespace eshuf
