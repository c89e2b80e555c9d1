#include "cluster/reader/holder_chooser.h"

#include <algorithm>
#include <tuple>

#include "runtime/base/bytes.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// Smaller reads take about a round trip, whatever else is under way.
constexpr size_t kLargeReadBytes = 128 * kKiB;

constexpr Duration kDistrust = 60s;
constexpr size_t kNearReadsMax = 2;  // At one worker.

// Requests, acknowledgements and handshakes wait in the same queues as data, so these are kept
// short. A link gets one read for each kWindowMin of the window.
constexpr size_t kWindowMin = 8;
constexpr size_t kWindowMax = 128;
constexpr Duration kQueueing = 5ms;

}  // namespace

HolderChooser::Turn::Turn(HolderChooser& chooser, std::span<const Holder> holders, size_t bytes)
    : chooser_(&chooser), bytes_(bytes), large_(bytes >= kLargeReadBytes) {
  for (const Holder& holder : holders) {
    const std::string& address = holder.peer.address();
    const bool own = holder.peer.id() == chooser.worker_;
    const std::string host = own ? "" : SplitAddress(address).host;
    const bool near = own || chooser.own_hosts_.contains(host);
    History& history = chooser.histories_[WorkerId(holder.peer.id())];
    ways_.push_back({&holder, near, &chooser.reads_[near ? address : host], &history,
                     large_ ? &history.large_reads : &history.small_reads});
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
    began_ = chooser_->host_->Now();
    chosen_ = &chooser_->BestWay(*this, began_);
    co_return chosen_->holder;
  }
  chooser_->waiting_.push_back(*this);
  chooser_->StartWhatFits();
  while (chosen_ == nullptr) co_await started_.Wait();
  co_return chosen_->holder;
}

void HolderChooser::Turn::Settle(bool succeeded) {
  const Instant now = chooser_->host_->Now();
  if (!succeeded) {
    chosen_->history->failed_at = now;
    return;
  }
  chosen_->history->failed_at.reset();
  // Large reads differ in size, so they are compared by the byte.
  chosen_->pace->Note((now - began_) * kLargeReadBytes / std::max(bytes_, kLargeReadBytes), now);
  if (!large_ || chosen_->near) return;
  chooser_->window_.Note(now - began_);
  chooser_->call_times_.Note(now - began_);
}

HolderChooser::HolderChooser(Host& host, WorkerId worker, std::set<std::string> own_hosts)
    : host_(&host),
      worker_(worker),
      own_hosts_(std::move(own_hosts)),
      window_(kWindowMin, kWindowMax, kQueueing) {}

const HolderChooser::Turn::Way& HolderChooser::BestWay(const Turn& turn, Instant now) const {
  return *std::ranges::min_element(turn.ways_, {}, [&](const Turn::Way& way) {
    const WorkerId id(way.holder->peer.id());
    const std::optional<Instant>& failed_at = way.history->failed_at;
    const bool distrusted = failed_at && now - *failed_at < kDistrust;
    const bool slow = std::ranges::any_of(
        turn.ways_, [&](const Turn::Way& other) { return way.pace->Lags(*other.pace, now); });
    return std::tuple(id != worker_, way.holder->silent, distrusted, !way.near, slow, *way.reads);
  });
}

bool HolderChooser::Fits(const Turn::Way& way) const {
  if (way.near) return *way.reads < kNearReadsMax;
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
  const Instant now = host_->Now();
  while (true) {
    Turn* next = nullptr;
    const Turn::Way* next_way = nullptr;
    for (Turn& turn : waiting_) {
      const Turn::Way& way = BestWay(turn, now);
      if (!Fits(way) || (next != nullptr && *way.reads >= *next_way->reads)) continue;
      next = &turn;
      next_way = &way;
    }
    if (next == nullptr) return;
    Start(*next, *next_way);
  }
}

}  // namespace eshuf
