// Threads that do blocking work for the tasks of one event loop.
#pragma once

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/base/task.h"
#include "runtime/io/poller.h"

namespace eshuf {

// Only the loop's thread may call it. Threads are started when work finds none free.
class ThreadPool {
 public:
  // What cancelling does about work that has begun. Work that has not is always dropped.
  enum class OnCancel : uint8_t {
    kWait,     // Blocks until it ends, so it may use the caller's locals.
    kAbandon,  // Lets it run on, so it must own all that it uses.
  };

  ThreadPool(Poller& poller, size_t threads_max, OnCancel on_cancel)
      : poller_(&poller), threads_max_(threads_max), on_cancel_(on_cancel) {}
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  using Turn = std::chrono::steady_clock::time_point;

  // Work begins in order of turn, and then of arrival. Throws what `work` throws.
  Task<> Run(std::function<void()> work, Turn turn = {});

  // Nobody waits for `work` but the pool's destructor, so it must own all that it uses.
  void Start(std::function<void()> work);

 private:
  struct Job;
  class Ticket;
  using Queue = std::multimap<Turn, std::shared_ptr<Job>>;

  Queue::iterator Enqueue(const std::shared_ptr<Job>& job);
  void StartThread();
  void Work();

  Poller* poller_;
  size_t threads_max_;
  OnCancel on_cancel_;
  std::vector<pthread_t> threads_;

  std::mutex mutex_;  // Guards what follows, and every job's stage.
  // A bell for each thread. The last to fall asleep is woken first, since its cache is still warm.
  std::deque<std::condition_variable> bells_;
  std::vector<std::condition_variable*> asleep_;
  std::condition_variable job_ended_;
  Queue queue_;
  size_t busy_threads_ = 0;
  bool stopping_ = false;
};

}  // namespace eshuf
