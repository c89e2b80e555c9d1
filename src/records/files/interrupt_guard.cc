#include "records/files/interrupt_guard.h"

#include <semaphore.h>

#include <atomic>
#include <utility>

#include "records/s3/open_uploads.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A signal handler can reach nothing but globals.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
sem_t woken;
std::atomic<int> caught;
std::atomic<bool> guarded;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

void OnSignal(int number) {
  caught = number;
  sem_post(&woken);
}

void Watch(const std::function<void()>& clean_up) {
  while (sem_wait(&woken) != 0) {
  }
  if (caught == 0) return;
  clean_up();
  OpenUpload::AbortAll();
  std::signal(caught, SIG_DFL);
  std::raise(caught);
}

}  // namespace

InterruptGuard::InterruptGuard(std::function<void()> clean_up) {
  CHECK(!guarded.exchange(true));
  sem_init(&woken, 0, 0);
  watcher_ = std::thread(Watch, std::move(clean_up));
  // All that end a process and are sent to it, rather than raised by a fault of its own.
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGTERM,
                           SIGSTKFLT, SIGXCPU, SIGVTALRM, SIGPROF, SIGIO, SIGPWR}) {
    Replace(number, OnSignal);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) Replace(number, OnSignal);
  Replace(SIGXFSZ, SIG_IGN);
}

InterruptGuard::~InterruptGuard() {
  for (const int number : replaced_) std::signal(number, SIG_DFL);
  sem_post(&woken);
  watcher_.join();
  guarded = false;
}

// A signal that is ignored, as under nohup, or handled, stays so.
void InterruptGuard::Replace(int number, sighandler_t handler) {
  struct sigaction before{};
  sigaction(number, nullptr, &before);
  if (before.sa_handler != SIG_DFL) return;
  std::signal(number, handler);
  replaced_.push_back(number);
}

}  // namespace eshuf
