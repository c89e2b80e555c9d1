#include "records/files/call_thread.h"

#include <pthread.h>

#include <condition_variable>
#include <exception>
#include <mutex>
#include <utility>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {

struct ThreadedCall::State {
  std::function<void()> work;
  std::exception_ptr failure;
  std::mutex mutex;
  std::condition_variable ending;
  bool has_ended = false;
};

namespace {

using Call = std::shared_ptr<ThreadedCall::State>;

// Stacks count against --memory, so they are small, and those of idle threads are soon given back.
constexpr size_t kStackBytes = 128 * kKiB;

class CallThreads {
 public:
  void Start(Call call) {
    std::unique_lock lock(mutex_);
    if (idle_.empty()) {
      lock.unlock();
      return StartThread(std::move(call));
    }
    const std::shared_ptr<Inbox> inbox = std::move(idle_.back());
    idle_.pop_back();
    inbox->call = std::move(call);
    lock.unlock();
    inbox->filled.notify_one();
  }

 private:
  struct Inbox {
    Call call;
    std::condition_variable filled;
  };

  void StartThread(Call call) {
    using First = std::pair<CallThreads*, Call>;
    const auto main = [](void* argument) -> void* {
      const std::unique_ptr<First> first(static_cast<First*>(argument));
      first->first->Serve(std::move(first->second));
      return nullptr;
    };
    auto* const first = new First(this, std::move(call));
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, kStackBytes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_t thread{};
    const int code = pthread_create(&thread, &attributes, main, first);
    pthread_attr_destroy(&attributes);
    if (code == 0) return;
    delete first;
    throw SystemError(code, "starting a thread");
  }

  // The thread is listed as idle before the caller hears of the end, so its next call finds it.
  void Serve(Call call) {
    const auto inbox = std::make_shared<Inbox>();
    while (call) {
      try {
        std::exchange(call->work, nullptr)();  // Closing what it owns may hang too.
      } catch (...) {
        call->failure = std::current_exception();
      }
      std::unique_lock lock(mutex_);
      idle_.push_back(inbox);
      lock.unlock();
      AnnounceEnd(*call);
      call.reset();
      lock.lock();
      if (!inbox->filled.wait_for(lock, kSlowPoll, [&] { return inbox->call != nullptr; })) {
        std::erase(idle_, inbox);
      }
      call = std::move(inbox->call);
    }
  }

  static void AnnounceEnd(ThreadedCall::State& call) {
    {
      const std::scoped_lock lock(call.mutex);
      call.has_ended = true;
    }
    call.ending.notify_all();
  }

  std::mutex mutex_;  // Guards the inboxes too.
  std::vector<std::shared_ptr<Inbox>> idle_;
};

}  // namespace

ThreadedCall::ThreadedCall(std::function<void()> work) : state_(std::make_shared<State>()) {
  static CallThreads& threads = *new CallThreads;  // Never destroyed, since calls may never end.
  state_->work = std::move(work);
  threads.Start(state_);
}

bool ThreadedCall::EndsWithin(Duration time) const {
  std::unique_lock lock(state_->mutex);
  return state_->ending.wait_for(lock, time, [this] { return state_->has_ended; });
}

void ThreadedCall::ThrowIfFailed() const {
  if (state_->failure) std::rethrow_exception(std::exchange(state_->failure, nullptr));
}

}  // namespace eshuf
