#include "runtime/io/thread_pool.h"

#include <exception>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/signal.h"

namespace eshuf {
namespace {

// Whole stacks count against RLIMIT_DATA, and the usual 8 MiB is an eighth of a small worker.
constexpr size_t kStackBytes = 256 * kKiB;

}  // namespace

struct ThreadPool::Job {
  enum class Stage : uint8_t { kQueued, kRunning, kEnded };

  std::function<void()> work;
  Turn turn;
  std::exception_ptr failure;
  Stage stage = Stage::kQueued;
  bool awaited = true;
  Signal ended;
};

// A task's interest in its job, which ends when the task does.
class ThreadPool::Ticket {
 public:
  Ticket(ThreadPool& pool, const std::shared_ptr<Job>& job)
      : pool_(&pool), job_(job.get()), place_(pool.Enqueue(job)) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;

  ~Ticket() {
    std::unique_lock lock(pool_->mutex_);
    if (job_->stage == Job::Stage::kQueued) {
      pool_->queue_.erase(place_);
    } else if (pool_->on_cancel_ == OnCancel::kWait) {
      pool_->job_ended_.wait(lock, [this] { return job_->stage == Job::Stage::kEnded; });
    } else {
      return;
    }
    lock.unlock();
    job_->work = nullptr;  // What it captured must not outlive the caller.
  }

 private:
  ThreadPool* pool_;
  Job* job_;
  Queue::iterator place_;
};

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    for (std::condition_variable& bell : bells_) bell.notify_one();
  }
  for (const pthread_t thread : threads_) pthread_join(thread, nullptr);
}

Task<> ThreadPool::Run(std::function<void()> work, Turn turn) {
  const auto job = std::make_shared<Job>();
  job->work = std::move(work);
  job->turn = turn;
  const Ticket ticket(*this, job);
  co_await job->ended.Wait();
  if (job->failure) std::rethrow_exception(std::exchange(job->failure, nullptr));
}

void ThreadPool::Start(std::function<void()> work) {
  const auto job = std::make_shared<Job>();
  job->work = std::move(work);
  job->awaited = false;
  Enqueue(job);
}

ThreadPool::Queue::iterator ThreadPool::Enqueue(const std::shared_ptr<Job>& job) {
  std::unique_lock lock(mutex_);
  const bool all_taken = queue_.size() + busy_threads_ >= threads_.size();
  if (all_taken && threads_.size() < threads_max_) StartThread();
  const auto place = queue_.emplace(job->turn, job);
  if (asleep_.empty()) return place;
  std::condition_variable* const bell = asleep_.back();
  asleep_.pop_back();
  lock.unlock();
  bell->notify_one();
  return place;
}

void ThreadPool::StartThread() {
  const auto main = [](void* pool) -> void* {
    static_cast<ThreadPool*>(pool)->Work();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_t thread{};
  const int code = pthread_create(&thread, &attributes, main, this);
  pthread_attr_destroy(&attributes);
  if (code == 0) threads_.push_back(thread);
  if (threads_.empty()) throw SystemError(code, "starting a thread");
}

void ThreadPool::Work() {
  std::unique_lock lock(mutex_);
  for (std::condition_variable& bell = bells_.emplace_back();; lock.lock()) {
    while (!stopping_ && queue_.empty()) {
      asleep_.push_back(&bell);
      bell.wait(lock);
      std::erase(asleep_, &bell);
    }
    if (queue_.empty()) return;
    std::shared_ptr<Job> job = std::move(queue_.extract(queue_.begin()).mapped());
    job->stage = Job::Stage::kRunning;
    ++busy_threads_;
    lock.unlock();

    try {
      job->work();
    } catch (...) {
      job->failure = std::current_exception();
    }

    lock.lock();
    job->stage = Job::Stage::kEnded;
    --busy_threads_;
    lock.unlock();
    job_ended_.notify_one();
    if (job->awaited) poller_->Post([job = std::move(job)] { job->ended.NotifyAll(); });
  }
}

}  // namespace eshuf
