#include "cluster/reader/holder_chooser.h"

#include <algorithm>
#include <tuple>

#include "runtime/io/address.h"

namespace eshuf {
namespace {

constexpr Duration kDistrust = 2 * kFaultMemory;

// At one worker on the reader's machine. Each read keeps a core busy at either end.
constexpr size_t kNearReadsMin = 2;
constexpr size_t kCoresPerNearRead = 4;

// A slow holder takes about one part in this many of a reader's time.
constexpr int kRestPerReadTime = 16;

// Requests, acknowledgements and handshakes wait in the same queues as data, so these are kept
// short. A link gets one read for each kWindowMin of the window.
constexpr size_t kWindowMin = 8;
constexpr size_t kWindowMax = 128;
constexpr FixedDuration kQueueing = 5ms;

// So many are under way even if few links have the data. Each then sends one while its disk
// fetches the next.
constexpr size_t kReadsMin = 4;

}  // namespace

HolderChooser::Turn::Turn(HolderChooser& chooser, std::span<const Holder> holders, bool large)
    : chooser_(&chooser), large_(large) {
  for (const Holder& holder : holders) {
    const std::string& address = holder.peer.address();
    const bool own = holder.peer.id() == chooser.worker_;
    const std::string host = own ? "" : SplitAddress(address).host;
    const bool near = own || chooser.own_hosts_.contains(host);
    ways_.push_back({&holder, near, &chooser.reads_[near ? address : host],
                     &chooser.rested_at_[WorkerId(holder.peer.id())]});
  }
  // So that readers with the same choice spread over it.
  const auto first = static_cast<ptrdiff_t>(chooser.host_->Random() % ways_.size());
  std::ranges::rotate(ways_, ways_.begin() + first);
}

HolderChooser::Turn::~Turn() {
  if (chosen_ == nullptr || !large_) return;
  --*chosen_->reads;
  if (!chosen_->near) --chooser_->in_window_;
  chooser_->StartWhatFits();
}

Task<const Holder*> HolderChooser::Turn::Await() {
  if (!large_) {
    chosen_ = &chooser_->BestWay(*this);
    began_ = chooser_->host_->Now();
    co_return chosen_->holder;
  }
  chooser_->waiting_.push_back(*this);
  chooser_->StartWhatFits();
  while (chosen_ == nullptr) co_await started_.Wait();
  co_return chosen_->holder;
}

void HolderChooser::Turn::Settle(bool succeeded) {
  const Instant now = chooser_->host_->Now();
  const WorkerId id(chosen_->holder->peer.id());
  if (!succeeded) {
    chooser_->failed_at_[id] = now;
    return;
  }
  chooser_->failed_at_.erase(id);
  *chosen_->rested_at = now + kRestPerReadTime * (now - began_);
  if (!large_ || chosen_->near) return;
  chooser_->window_.Note(now - began_);
  chooser_->call_times_.Note(now - began_);
}

HolderChooser::HolderChooser(Host& host, WorkerId worker, std::set<std::string> own_hosts)
    : host_(&host),
      worker_(worker),
      own_hosts_(std::move(own_hosts)),
      window_(kWindowMin, kWindowMax, kQueueing) {}

const HolderChooser::Turn::Way& HolderChooser::BestWay(const Turn& turn) const {
  return *std::ranges::min_element(turn.ways_, {}, [this](const Turn::Way& way) {
    const WorkerId id(way.holder->peer.id());
    const auto failed = failed_at_.find(id);
    const bool distrusted = failed != failed_at_.end() && host_->Now() - failed->second < kDistrust;
    return std::tuple(id != worker_, way.holder->silent, distrusted, !way.near, *way.reads,
                      *way.rested_at);
  });
}

bool HolderChooser::Fits(const Turn::Way& way) const {
  if (way.near) return *way.reads < std::max(kNearReadsMin, host_->cores() / kCoresPerNearRead);
  if (in_window_ < kReadsMin) return true;
  return in_window_ < window_.size() && *way.reads < window_.size() / kWindowMin;
}

void HolderChooser::Start(Turn& turn, const Turn::Way& way) {
  turn.unlink();
  turn.chosen_ = &way;
  turn.began_ = host_->Now();
  ++*way.reads;
  if (!way.near) ++in_window_;
  turn.started_.NotifyAll();
}

void HolderChooser::StartWhatFits() {
  while (true) {
    Turn* next = nullptr;
    const Turn::Way* next_way = nullptr;
    for (Turn& turn : waiting_) {
      const Turn::Way& way = BestWay(turn);
      if (!Fits(way) || (next != nullptr && *way.reads >= *next_way->reads)) continue;
      next = &turn;
      next_way = &way;
    }
    if (next == nullptr) return;
    Start(*next, *next_way);
  }
}

}  // namespace eshuf
