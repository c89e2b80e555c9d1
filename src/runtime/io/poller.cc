#include "runtime/io/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <span>
#include <system_error>
#include <utility>

namespace eshuf {
namespace {

constexpr size_t kEventsAtOnce = 128;
constexpr FixedDuration kSleepMax = 1h;

// Every write to it is an edge, whether or not it has been read since the last.
Descriptor MakeBell() { return {eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"}; }

void Wake(Poller::Watch::Side& side) {
  side.ready = true;
  side.news.NotifyAll();
}

}  // namespace

Poller::Watch::Watch(Poller& poller, int descriptor) : poller_(&poller), descriptor_(descriptor) {
  epoll_event wanted{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (epoll_ctl(poller.epoll_.get(), EPOLL_CTL_ADD, descriptor, &wanted) != 0) {
    throw Error(ErrorKind::kUnavailable, "epoll: {}", std::generic_category().message(errno));
  }
}

// Closing alone would leave the descriptor in epoll for as long as a forked child shares it.
Poller::Watch::~Watch() { epoll_ctl(poller_->epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr); }

Task<> Poller::Watch::Wait(Side& side) {
  co_await (side.ready ? poller_->next_turn_ : side.news).Wait();
}

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll"),
      bell_(MakeBell()),
      bell_watch_(*this, bell_.get()) {}

void Poller::Poll(Duration at_most) {
  // All of them, so that after a pause no answer that came in time is left to its timeout.
  for (at_most = next_turn_.has_waiters() ? 0s : at_most; TakeEvents(at_most) == kEventsAtOnce;) {
    at_most = 0s;
  }
  next_turn_.NotifyAll();
  if (bell_watch_.reading.ready.exchange(false)) RunPosted();
}

size_t Poller::TakeEvents(Duration at_most) {
  const auto limit =
      std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(at_most, 0s, kSleepMax));
  std::array<epoll_event, kEventsAtOnce> events;
  const size_t count = std::max(
      epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(limit.count())), 0);
  for (const epoll_event& event : std::span(events).first(count)) {
    Watch& watch = *static_cast<Watch*>(event.data.ptr);
    const bool broken = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    const bool ended = broken || (event.events & EPOLLRDHUP) != 0;
    if (ended) watch.hung_up = true;
    if (ended || (event.events & EPOLLIN) != 0) Wake(watch.reading);
    if (broken || (event.events & EPOLLOUT) != 0) Wake(watch.writing);
  }
  return count;
}

void Poller::Post(std::function<void()> act) {
  const std::scoped_lock lock(mutex_);
  if (posted_.empty()) eventfd_write(bell_.get(), 1);
  posted_.push_back(std::move(act));
}

void Poller::RunPosted() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> acts = std::exchange(posted_, {});
  lock.unlock();
  for (const std::function<void()>& act : acts) act();
}

namespace {

std::atomic<int>& LatestSignal() {
  static constinit std::atomic<int> number = 0;
  return number;
}

}  // namespace

int LatestInterrupt() { return LatestSignal(); }

Task<> WaitForInterrupt(Poller& poller) {
  static const Descriptor bell = MakeBell();
  struct Handlers {
    Handlers() {
      Set([](int number) {
        LatestSignal() = number;
        eventfd_write(bell.get(), 1);
      });
    }
    Handlers(const Handlers&) = delete;
    Handlers& operator=(const Handlers&) = delete;
    ~Handlers() { Set(SIG_DFL); }

    static void Set(void (*handler)(int)) {
      for (const int number : {SIGINT, SIGTERM}) static_cast<void>(std::signal(number, handler));
    }
  };
  Poller::Watch watch(poller, bell.get());
  const Handlers handlers;
  for (eventfd_t rings = 0; eventfd_read(bell.get(), &rings) != 0;) {
    co_await watch.reading.news.Wait();
  }
}

}  // namespace eshuf
