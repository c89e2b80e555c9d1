#include "runtime/io/disk_watch.h"

#include <pthread.h>

#include <condition_variable>
#include <csignal>
#include <exception>
#include <tuple>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/disk.h"
#include "runtime/io/no_wait.h"

namespace eshuf {
namespace {

constexpr size_t kStackBytes = 128 * kKiB;

// A wait is counted in rounds, so that a pause of the whole process is not taken for a hang.
constexpr int kRounds = 40;

}  // namespace

// A thread that makes the calls of one other thread.
struct DiskWatch::Relay {
  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> work;
  bool busy = false;
  bool dismissed = false;
  std::exception_ptr failure;
  std::shared_ptr<DiskWatch> overdue_at;
  std::vector<char> buffer;
};

// Letting go of the result dismisses the thread, which keeps the relay until it ends.
std::shared_ptr<DiskWatch::Relay>& DiskWatch::OwnRelay() {
  static thread_local std::shared_ptr<Relay> own;
  if (own) return own;
  const auto relay = std::make_shared<Relay>();
  auto threads_share = std::make_unique<std::shared_ptr<Relay>>(relay);
  sigset_t signals;
  sigfillset(&signals);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_attr_setsigmask_np(&attributes, &signals);
  pthread_t thread{};
  const int code = pthread_create(&thread, &attributes, Serve, threads_share.get());
  pthread_attr_destroy(&attributes);
  if (code != 0) throw SystemError(code, "starting a thread");
  std::ignore = threads_share.release();
  own = std::shared_ptr<Relay>(relay.get(), [relay](Relay* /*same*/) {
    const std::scoped_lock lock(relay->mutex);
    relay->dismissed = true;
    relay->changed.notify_one();
  });
  return own;
}

void* DiskWatch::Serve(void* relay) {
  const std::unique_ptr<std::shared_ptr<Relay>> share(static_cast<std::shared_ptr<Relay>*>(relay));
  Relay& own = **share;
  while (true) {
    std::unique_lock lock(own.mutex);
    own.changed.wait(lock, [&] { return own.busy || own.dismissed; });
    if (!own.busy) return nullptr;
    lock.unlock();
    try {
      std::exchange(own.work, nullptr)();
    } catch (...) {
      own.failure = std::current_exception();
    }
    lock.lock();
    own.busy = false;
    const std::shared_ptr<DiskWatch> overdue_at = std::move(own.overdue_at);
    lock.unlock();
    own.changed.notify_one();
    if (overdue_at) overdue_at->EndOverdue();
  }
}

std::span<char> DiskWatch::Buffer(size_t bytes) {
  std::vector<char>& buffer = OwnRelay()->buffer;
  if (buffer.size() < bytes + kSectorBytes) buffer = std::vector<char>(bytes + kSectorBytes);
  const size_t skipped = -reinterpret_cast<uintptr_t>(buffer.data()) % kSectorBytes;
  return std::span(buffer).subspan(skipped, bytes);
}

void DiskWatch::Run(std::function<void()> work, uint64_t bytes) {
  if (MustNotWait()) throw WouldWait();
  std::shared_ptr<Relay>& relay = OwnRelay();
  Begin();
  std::unique_lock lock(relay->mutex);
  relay->work = std::move(work);
  relay->busy = true;
  lock.unlock();
  relay->changed.notify_one();
  lock.lock();
  const auto has_ended = [&] { return !relay->busy; };
  for (int round = 1; !relay->changed.wait_for(lock, timeout_ / kRounds, has_ended); ++round) {
    if (round < kRounds && !Hangs()) continue;
    relay->overdue_at = shared_from_this();
    End(0, /*overdue=*/true);
    lock.unlock();
    relay.reset();
    ThrowHangs();
  }
  End(bytes, /*overdue=*/false);
  if (relay->failure) std::rethrow_exception(std::exchange(relay->failure, nullptr));
}

void DiskWatch::CallEventually(std::function<void()> work) {
  if (const std::scoped_lock lock(mutex_); overdue_ > 0) {
    postponed_.push_back(std::move(work));
    return;
  }
  try {
    Run(std::move(work), 0);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it ends when the disk answers.
  }
}

void DiskWatch::ThrowHangs() const {
  throw Error(ErrorKind::kUnavailable, "{}: the disk has not answered in {:g} s", name_,
              std::chrono::duration<double>(timeout_).count());
}

bool DiskWatch::Hangs() {
  const std::scoped_lock lock(mutex_);
  return overdue_ > 0;
}

void DiskWatch::Begin() {
  const std::scoped_lock lock(mutex_);
  if (overdue_ > 0) ThrowHangs();
  if (under_way_++ == 0) counted_until_ = std::chrono::steady_clock::now();
}

void DiskWatch::End(uint64_t bytes, bool overdue) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  effort_.busy_seconds +=
      std::chrono::duration<double>(now - std::exchange(counted_until_, now)).count();
  effort_.bytes += bytes;
  --under_way_;
  if (overdue) ++overdue_;
}

// The disk counts as hanging until the postponed work is done too.
void DiskWatch::EndOverdue() {
  std::unique_lock lock(mutex_);
  while (overdue_ == 1 && !postponed_.empty()) {
    auto postponed = std::exchange(postponed_, {});
    lock.unlock();
    for (const auto& work : postponed) work();
    postponed.clear();
    lock.lock();
  }
  --overdue_;
}

DiskEffort DiskWatch::effort() {
  const std::scoped_lock lock(mutex_);
  return effort_;
}

}  // namespace eshuf
