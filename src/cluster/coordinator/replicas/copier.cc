#include "cluster/coordinator/replicas/copier.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <string_view>
#include <tuple>
#include <utility>

#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/link_limits.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/stride.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kStepsAtATime = 512;
constexpr size_t kHostsForEachTrickle = 32;
constexpr size_t kDestinationsCompared = 16;
constexpr size_t kRepeatsCountedMax = 3;  // Fewer than the copies that queue at a slow receiver.
constexpr Duration kWatchPause = kSlowPoll / 4;

// When so many workers have failed to fetch a blob, the fault is likely with its holders.
constexpr size_t kTriesMax = 4;

// On real links among many machines, 4 streams carried 60% of what 16 did. Spares are not worth
// the longer queues.
constexpr uint64_t kUrgentCopiesForEachLink = 16;
constexpr uint64_t kMemoryForEachCopy = 16'000'000;

// While losses pile up, so many last copies may leave one machine at once. They then take most of
// its link from the copies that are under way. See journal/a-standing-queue.md.
constexpr size_t kLastCopiesOut = 3 * kCopiesForEachLink;

// A copy dawdles once it has taken that long, and also so many times as long as the others did.
Duration AmpleTimeFor(uint64_t bytes) { return (2 * kLateMargin) + (1s * bytes / kMiB); }
constexpr double kDawdlingFactor = 8;

// A notice may last only seconds, so the healer's copies are given less.
constexpr Duration kOutrunAfter = 4 * kLateMargin;
constexpr double kOutrunFactor = 4;
constexpr Duration kSlowReceiverRest = 2 * kFaultMemory / 3;

// If more receivers seem slow, they were compared with copies that were unusually quick.
constexpr size_t kWorkersForEachSlowOne = 4;

// A worker counts as new while it stores less than its share divided by this.
constexpr uint64_t kNewBelowAShareBy = 3;

// Both ends of a copy may stall. Only a job waits for that.
Duration TimeForStalls(Fleet fleet) { return fleet.is_for_job ? 2 * fleet.slack() : 0s; }

Task<> Ask(RpcClient& rpc, pb::Peer worker, const pb::CopyBlob& request, Duration timeout) {
  co_await rpc.Ask(std::move(worker), request, timeout);
}

std::pair<uint64_t, uint64_t> KeyOf(Cargo cargo) {
  return {cargo.blobs.front().owner(), cargo.Mark()};
}

size_t StreamsForLink(const Member& worker, Urgency urgency) {
  const uint64_t most =
      urgency <= Urgency::kSegment ? kUrgentCopiesForEachLink : kCopiesForEachLink;
  return std::clamp<uint64_t>(worker.heartbeat.memory_bytes() / kMemoryForEachCopy,
                              kCopiesForEachLink, most);
}

DiskUse UseOf(Urgency urgency) {
  if (urgency == Urgency::kLeavingBlock || urgency == Urgency::kMakingRoom) return DiskUse::kWork;
  if (urgency == Urgency::kLastCopy || urgency == Urgency::kLastSegment) return DiskUse::kRescue;
  if (urgency == Urgency::kLeavingSegment || urgency == Urgency::kLeavingCache)
    return DiskUse::kExposed;
  return DiskUse::kStore;
}

}  // namespace

uint64_t Cargo::Mark() const {
  uint64_t marks = 0;
  for (const pb::Blob& blob : blobs) marks += MarkOf(blob);
  return marks;
}

size_t SendsAtOnce(const Member& worker, Urgency urgency, bool are_scattered) {
  size_t for_link = StreamsForLink(worker, urgency);
  if (are_scattered && urgency <= Urgency::kLastCopy) for_link = std::max(for_link, kLastCopiesOut);
  const size_t least = urgency <= Urgency::kLastSegment ? kRescuesThatFillALink : 2;
  return std::max<size_t>(least, for_link / std::max(worker.heartbeat.link_users(), 1U));
}

Task<> CopyBatch::Watch() {
  do {
    co_await host_->Sleep(kReviewInterval);
    called_off_ |= is_outdated_();
  } while (!called_off_);
  while (under_way_ > 0) co_await host_->Sleep(kWatchPause);
}

size_t Copier::Gate::RunningUpTo(Urgency urgency) const {
  return std::distance(running.begin(), running.upper_bound(urgency));
}

bool Copier::Gate::HasRoomFor(Urgency urgency, bool fills_gaps) const {
  if (urgency <= Urgency::kLastSegment) {
    return RunningUpTo(urgency) < std::max(limit, fills_gaps ? limit_for_last : 0);
  }
  if (!fills_gaps && RunningUpTo(Urgency::kLastSegment) > 0) return false;
  return (urgency <= Urgency::kSegment ? RunningUpTo(Urgency::kSegment) : running.size()) < limit;
}

class Copier::Passage {
 public:
  explicit Passage(Gate& gate, bool fills_gaps = false) : gate_(&gate), fills_gaps_(fills_gaps) {
    ++gate.load;
  }
  Passage(const Passage&) = delete;
  Passage& operator=(const Passage&) = delete;
  ~Passage() {
    --gate_->load;
    Leave();
  }

  // A retry has waited once already. At the end of the line, the first copy that cannot be made
  // would say so only after all others had been tried.
  Task<> Enter(Urgency urgency, bool is_retry = false) {
    TurnLine::Place place(gate_->line, (2 * static_cast<uint64_t>(urgency)) + (is_retry ? 0 : 1));
    while (!gate_->HasRoomFor(urgency, fills_gaps_) || !place.first()) co_await place.Wait();
    entry_ = gate_->running.insert(urgency);
  }

  void Leave() {
    if (const auto entry = std::exchange(entry_, std::nullopt)) gate_->running.erase(*entry);
    gate_->line.WakeFirst();
  }

 private:
  Gate* gate_;
  bool fills_gaps_;
  std::optional<std::multiset<Urgency>::iterator> entry_;
};

// One copy from a source to a destination, with its places at the gates.
struct Copier::Order {
  uint64_t bytes = 0;
  Urgency urgency = Urgency::kDataset;
  int timeout = 0;  // See Transfer.
  bool is_scattered = false;
  std::shared_ptr<CopySpeeds> speeds;
  pb::CopyBlob request;
  const Member* destination = nullptr;
  std::deque<Passage> passages;
  Signal hurried;

  // Other destinations have become possible since it began.
  void Hurry(int new_timeout) {
    if (timeout == 0) timeout = new_timeout;
    hurried.NotifyAll();
  }

  Task<> UntilHurried() {
    while (timeout == 0) co_await hurried.Wait();
  }

  [[nodiscard]] WorkerId source() const { return WorkerId(request.sources(0).id()); }
};

// Millions of steps may end without waiting, as when no disk has room, and thousands of copies go
// on together when a large job ends. Either would hold up the event loop.
Task<> Copier::Pace() {
  const Semaphore::Permit permit = co_await pacing_.Acquire();
  if (++steps_ % kStepsAtATime == 0) co_await fleet_.host.Sleep(1ms);
}

Task<> Copier::Paced(Task<> step) {
  co_await Pace();
  co_await step;
}

Task<> Copier::Run(CopyBatch& batch, size_t count, std::function<Task<>(size_t)> step) {
  const size_t width = std::min(
      2 * kUrgentCopiesForEachLink * (fleet_.membership.members().size() + 1), kCopiesAskedMax);
  const size_t stride = SpreadingStride(count);
  const auto spread = [&](size_t turn) { return Paced(step(turn * stride % count)); };
  co_await Race(fleet_.host, ForEach(fleet_.host, count, width, spread), batch.Watch());
}

std::multimap<uint64_t, WorkerId> Copier::HandedOn(OwnerId owner) const {
  std::multimap<uint64_t, WorkerId> destinations;
  for (const auto& [key, copy] : std::ranges::subrange(ongoing_.lower_bound({owner, 0}),
                                                       ongoing_.upper_bound({owner, UINT64_MAX}))) {
    if (copy->made || !copy->ended_at) destinations.emplace(key.second, copy->destination->id());
  }
  return destinations;
}

void Copier::ForgetCopiesMadeBefore(Instant time) {
  std::erase_if(ongoing_,
                [time](const auto& one) { return one.second->ended_at.value_or(time) < time; });
}

void Copier::SetLargeJobsRunning(bool running, bool spares_are_behind) {
  const auto now = running ? std::optional(fleet_.membership.generation()) : std::nullopt;
  if (std::exchange(trickles_in_, now) != now) {
    std::set<std::string_view> hosts;
    for (const Member* worker : fleet_.membership.Usable()) hosts.insert(worker->host());
    evening_beside_jobs_.limit = running ? 2 + (hosts.size() / kHostsForEachTrickle) : SIZE_MAX;
    evening_beside_jobs_.line.WakeFirst();
  }
  spares_are_behind_ = spares_are_behind;
  spares_beside_jobs_.limit = spares_are_behind ? SIZE_MAX : evening_beside_jobs_.limit;
  spares_beside_jobs_.line.WakeFirst();
}

void Copier::set_stored_bytes(std::map<WorkerId, uint64_t> bytes) {
  stored_bytes_ = std::move(bytes);
  uint64_t all = 0;
  for (const auto& [worker, stored] : stored_bytes_) all += stored;
  stored_share_ = all / std::max<size_t>(fleet_.membership.Usable().size(), 1);
}

// What a job saves from a leaving worker must not hold back the pulls that save its runs.
pb::LinkClass Copier::LinkClassOf(Urgency urgency, bool is_scattered) const {
  if (urgency == Urgency::kCommit) return pb::LINK_JOB;
  if (fleet_.is_for_job) return urgency > Urgency::kSegment ? pb::LINK_JOB : pb::LINK_UNSHARED;
  if (is_scattered || urgency <= Urgency::kLastCopy || urgency == Urgency::kLastSegment)
    return pb::LINK_RESCUE;
  if (urgency <= Urgency::kDrain) return pb::LINK_URGENT;
  const bool is_owed =
      urgency <= Urgency::kSegment || (spares_are_behind_ && urgency != Urgency::kEvening);
  return is_owed ? pb::LINK_REPAIR : pb::LINK_JOB;
}

bool Copier::HasRoom(const Member& worker, Cargo cargo, Urgency urgency) const {
  const Membership& membership = fleet_.membership;
  const uint64_t bytes =
      cargo.bytes + (unwritten_bytes_ / std::max(membership.MachinesUsable(), 1U));
  return !worker.disk_fails() &&
         membership.disks().HasRoom(worker.id(), bytes, UseOf(urgency), &cargo.blobs.front());
}

// A worker's load is what it receives, and then how full it is.
const Member* Copier::ChooseDestination(Cargo cargo, std::span<const WorkerId> apart,
                                        const std::set<WorkerId>& tried, Urgency urgency,
                                        size_t set_size) {
  const Membership& membership = fleet_.membership;
  // The sets can give one machine three times its share, and a job waits for the last copy.
  const uint64_t share = bytes_given_ / sending_.size();
  const auto has_enough = [&](WorkerId worker) {
    return urgency == Urgency::kCommit &&
           receiving_[worker].bytes_given >
               share + (share / 4) + (kCopiesForEachLink * cargo.bytes);
  };
  // Nor does a last copy stand in line for a machine of its set while other links are free.
  const auto is_busy = [&](const Member& worker) {
    return urgency != Urgency::kCommit && urgency <= Urgency::kLastCopy &&
           receiving_[worker.id()].load >= SendsAtOnce(worker, urgency);
  };
  // The end of a copy frees a place at both of its ends, so the two would pair up again and again.
  // Only a few links could then make good the loss of either.
  const bool is_spare = !fleet_.is_for_job && urgency > Urgency::kSegment && !apart.empty();
  std::vector<WorkerId>* const chosen = is_spare ? &sending_[apart.front()].chosen : nullptr;
  const auto load_of = [&](WorkerId worker) {
    const size_t repeats = chosen == nullptr ? 0 : std::ranges::count(*chosen, worker);
    return receiving_[worker].load + std::min(repeats, kRepeatsCountedMax);
  };
  const auto bid = [&](const Member& worker) -> std::optional<Bid> {
    if (tried.contains(worker.id()) || !HasRoom(worker, cargo, urgency)) return std::nullopt;
    return Bid{.is_late = worker.late() || !worker.live || has_enough(worker.id()) ||
                          is_busy(worker) || fleet_.host.Now() < receiving_[worker.id()].slow_until,
               .load = static_cast<int64_t>(load_of(worker.id())),
               .turn = static_cast<uint64_t>(10 * membership.disks().Fullness(worker.id()))};
  };
  const std::vector<Location> holders = LocationsOf(membership, apart);
  const Member* const destination = candidates_.Place({.holders = holders,
                                                       .set_size = set_size,
                                                       .chance = fleet_.host.Random(),
                                                       .compared = kDestinationsCompared},
                                                      bid);
  if (chosen != nullptr && destination != nullptr) {
    if (chosen->size() == kDestinationsCompared) chosen->erase(chosen->begin());
    chosen->push_back(destination->id());
  }
  return destination;
}

// A worker's load is the copies that it receives beyond those that fill its link. A slow one is
// still better than a long line at another. It also gets one ordinary copy at a time, since it may
// only have seemed slow, and no link can be spared.
const Member* Copier::ChooseFreeLink(Cargo cargo, std::span<const WorkerId> apart,
                                     const std::set<WorkerId>& tried, Urgency urgency) {
  const Membership& membership = fleet_.membership;
  const auto bid = [&](const Member& worker) -> std::optional<Bid> {
    if (tried.contains(worker.id()) || !HasRoom(worker, cargo, urgency)) return std::nullopt;
    const Gate& in = receiving_[worker.id()];
    // A new machine's link bounds how soon it has its share, so it must never wait for a copy.
    const bool is_new = kNewBelowAShareBy * stored_bytes_[worker.id()] < stored_share_;
    // Other copies must not drive last ones to old machines, which hold too much already.
    const size_t others =
        urgency <= Urgency::kLastCopy ? in.running.size() - in.RunningUpTo(urgency) : 0;
    const size_t usual = SendsAtOnce(worker, urgency);
    const size_t full = usual + std::min(others, usual) + (is_new ? 1 : 0);
    const bool is_trial = urgency > Urgency::kLastSegment && in.load == 0;
    const bool is_slow = fleet_.host.Now() < in.slow_until && !is_trial;
    const size_t load = in.load + 1 + (is_slow ? 2 * full : 0);
    const bool fills_up = membership.disks().Fullness(worker.id()) > 0.5;
    return Bid{.is_late = worker.late() || !worker.live,
               .load = static_cast<int64_t>(std::max(load, full) - full),
               .turn = stored_bytes_[worker.id()] + (fills_up ? UINT64_MAX / 2 : 0)};
  };
  const std::vector<Location> holders = LocationsOf(membership, apart);
  return candidates_.Place(
      {.holders = holders, .chance = fleet_.host.Random(), .compared = kDestinationsCompared}, bid);
}

// While others are under way and none has ended, the links may be slow for all.
Task<> Copier::ThrowIfItDawdles(const Order& order) {
  if (order.timeout == 0) co_await Forever();
  const auto is_another = [&](const auto& in) {
    return in.first != order.destination->id() && !in.second.running.empty();
  };
  for (int times = 1;; ++times) {
    co_await fleet_.host.Sleep((order.timeout * AmpleTimeFor(order.bytes)) + TimeForStalls(fleet_));
    if (time_allowed_ == 0s ? std::ranges::none_of(receiving_, is_another)
                            : times * time_allowed_ > kDawdlingFactor * time_taken_) {
      throw Error(ErrorKind::kUnavailable, "a copy takes too long");
    }
  }
}

bool Copier::AreManySlowBeside(WorkerId receiver) const {
  const auto is_slow = [&](const auto& in) {
    return in.first != receiver && fleet_.host.Now() < in.second.slow_until;
  };
  const size_t slow = std::ranges::count_if(receiving_, is_slow);
  return kWorkersForEachSlowOne * slow >= fleet_.membership.Usable().size();
}

// Another receiver is no help if the source is slow. So a copy is compared with those from the same
// source, and only a first try with all if there are none.
Task<> Copier::ThrowIfOutrun(const Order& order) {
  Host& host = fleet_.host;
  const Instant began = host.Now();
  const auto is_outrun = [&] {
    CopySpeeds::Times others = order.speeds->by_source[order.source()];
    if (others.allowed == 0s && order.timeout == 1) others = order.speeds->all;
    return Seconds(host.Now() - began) * Seconds(others.allowed) >
           order.timeout * kOutrunFactor * Seconds(AmpleTimeFor(order.bytes)) *
               Seconds(others.taken);
  };
  co_await host.Sleep(order.timeout * kOutrunAfter);
  while (!is_outrun() || AreManySlowBeside(order.destination->id())) {
    co_await host.Sleep(kWatchPause);
  }
  // One connection may stall after lost packets. The receiver is not to blame if a later copy of
  // the same size has overtaken this one.
  Gate& in = receiving_[order.destination->id()];
  if (in.last_made_began < began || 2 * in.last_made_bytes < order.bytes) {
    in.slow_until = host.Now() + kSlowReceiverRest;
  }
  throw Error(ErrorKind::kUnavailable, "a copy takes too long");
}

// A machine that vanishes closes no connection.
Task<> Copier::ThrowIfItStalls(Order& order) {
  if (order.urgency == Urgency::kCommit) co_return co_await ThrowIfItDawdles(order);
  // Where another worker could take its place, one that is probably gone is not waited for.
  const auto watch = [&](const Member& worker, bool has_rivals) {
    if (!has_rivals || order.timeout == 0) return ThrowOnceMissed(fleet_, worker);
    return Race(fleet_.host, ThrowOnceMissed(fleet_, worker),
                ThrowOnceProbablyGone(fleet_, worker));
  };
  const auto missed = [&] {
    const Member& source = *fleet_.membership.Find(order.source());
    return Race(fleet_.host, watch(source, order.request.sources_size() > 1),
                watch(*order.destination, /*has_rivals=*/true));
  };
  if (order.timeout == 0) co_await Race(fleet_.host, missed(), order.UntilHurried());
  co_await Race(fleet_.host, ThrowIfOutrun(order), missed());
}

// A few streams from each of its workers would overflow a machine's link. Beyond one for each,
// there are as many as a slow worker can take up.
Task<> Copier::EnterSharedLink(Order& order, const Member& worker, bool sends) {
  if (fleet_.is_for_job || !announcer_.SharesItsLink(worker)) co_return;
  const size_t streams = std::max(StreamsForLink(worker, order.urgency),
                                  announcer_.WorkersOn(worker.machine()).size() + 2);
  Gate& gate = (sends ? links_out_ : links_in_)[worker.machine()];
  gate.limit = sends ? streams : 2 * streams;
  gate.limit_for_last = kLastCopiesOut;
  co_await order.passages.emplace_back(gate, order.is_scattered).Enter(order.urgency);
}

Task<bool> Copier::Transfer(Cargo cargo, std::vector<WorkerId> sources, Urgency urgency,
                            std::function<const Member*()> choose, CopyBatch* batch, int timeout,
                            bool is_retry) {
  Membership& membership = fleet_.membership;
  const auto is_away = [&](WorkerId source) {
    return membership.Find(source) == nullptr || !fleet_.IsAtHand(*membership.Find(source));
  };
  std::erase_if(sources, is_away);
  if (sources.empty()) co_return false;
  const WorkerId first = sources.front();
  std::ranges::sort(sources, {}, [&](WorkerId source) {
    return std::tuple(
        !membership.IsLive(source) || IsProbablyGone(membership, *membership.Find(source)),
        sending_[source].load, source != first);
  });
  const Member& sender = *membership.Find(sources.front());
  sending_[sender.id()].limit = SendsAtOnce(sender, urgency);
  sending_[sender.id()].limit_for_last =
      SendsAtOnce(sender, Urgency::kLastCopy, /*are_scattered=*/true);
  auto order = std::make_unique<Order>();
  order->bytes = cargo.bytes;
  order->urgency = urgency;
  order->timeout = timeout;
  if (batch != nullptr) order->speeds = batch->speeds_;
  const bool fills_gaps = order->is_scattered = batch != nullptr && batch->scatters_;
  Passage& out = order->passages.emplace_back(sending_[sources.front()], fills_gaps);
  co_await out.Enter(urgency, is_retry);
  if (urgency > Urgency::kSegment) {
    Passage& trickle = order->passages.emplace_back(
        urgency == Urgency::kEvening ? evening_beside_jobs_ : spares_beside_jobs_);
    // While it waits for the trickle, it must not keep a last copy from its source.
    const bool trickles = trickles_in_.has_value();
    if (trickles) out.Leave();
    co_await trickle.Enter(Urgency::kLargeEpoch);
    if (trickles) {
      co_await Pace();
      co_await out.Enter(urgency);
    }
  }

  co_await EnterSharedLink(*order, sender, /*sends=*/true);

  pb::CopyBlob& request = order->request;
  request.set_slack_ms(TimeForStalls(fleet_) / 2 / 1ms);
  request.set_link_class(LinkClassOf(urgency, order->is_scattered));
  *request.mutable_blob() = cargo.blobs.front();
  request.mutable_more()->Add(cargo.blobs.begin() + 1, cargo.blobs.end());
  for (const WorkerId source : sources) {
    if (!is_away(source)) *request.add_sources() = membership.Find(source)->peer();
  }
  const Member* const destination = request.sources().empty() ? nullptr : choose();
  if (destination == nullptr) co_return false;
  bytes_given_ += cargo.bytes;
  receiving_[destination->id()].bytes_given += cargo.bytes;
  // Twice as many, so that a source is seldom idle for want of a destination.
  receiving_[destination->id()].limit = 2 * SendsAtOnce(*destination, urgency);
  Passage& in = order->passages.emplace_back(receiving_[destination->id()], fills_gaps);
  const Instant slow_until = receiving_[destination->id()].slow_until;
  co_await in.Enter(urgency);
  co_await EnterSharedLink(*order, *destination, /*sends=*/false);
  if (timeout > 0 && receiving_[destination->id()].slow_until > slow_until) co_return false;
  if (!fleet_.IsAtHand(*destination) || !HasRoom(*destination, cargo, urgency)) co_return false;
  if (batch != nullptr && batch->called_off()) co_return false;

  order->destination = destination;
  membership.disks().Charge(destination->id(), cargo.bytes);
  co_return co_await Begin(std::move(order), KeyOf(cargo), batch);
}

Task<bool> Copier::Begin(std::unique_ptr<Order> order, CargoKey key, CopyBatch* batch) {
  if (batch == nullptr) co_return co_await Carry(std::move(order));
  if (batch->rest_ == CopyBatch::Rest::kAwaited) {
    ++batch->under_way_;
    const bool made = co_await Carry(std::move(order));
    --batch->under_way_;
    co_return made;
  }
  const auto copy = std::make_shared<Ongoing>();
  ongoing_.emplace(key, copy);
  copy->destination = order->destination;
  copy->incarnation = order->destination->heartbeat.incarnation();
  copy->order = order.get();
  const Priority priority =
      order->urgency <= Urgency::kLastCopy ? Priority::kInteractive : fleet_.host.priority();
  carriers_.Spawn(AtPriority(fleet_.host, priority, CarryOn(std::move(order), copy)));
  co_return co_await Await(key, copy, batch);
}

Task<bool> Copier::Carry(std::unique_ptr<Order> order) {
  Membership& membership = fleet_.membership;
  const Member& destination = *order->destination;
  const Instant began = fleet_.host.Now();
  const LinkAnnouncer::Copy announced(announcer_, *membership.Find(order->source()), destination,
                                      order->request.link_class());
  const Result<> copied = co_await Try(Race(
      fleet_.host,
      Ask(fleet_.rpc, destination.peer(), order->request, kDefaultTimeout + TimeForStalls(fleet_)),
      ThrowIfItStalls(*order)));
  order->passages.clear();
  if (copied.Is(ErrorKind::kExhausted)) membership.disks().NoteFull(destination.id());
  if (copied.Is(ErrorKind::kUnavailable)) membership.Doubt(destination.id());
  if (!copied.ok()) co_return false;
  Gate& in = receiving_[destination.id()];
  if (began >= in.last_made_began) {
    in.last_made_began = began;
    in.last_made_bytes = order->bytes;
  }
  const bool has_passed_a_trial =
      order->timeout == 1 && order->is_scattered && began + kSlowReceiverRest > in.slow_until;
  if (has_passed_a_trial) in.slow_until = Instant::min();
  bytes_copied_ += order->bytes;
  time_taken_ += fleet_.host.Now() - began;
  time_allowed_ += AmpleTimeFor(order->bytes);
  if (!order->speeds) co_return true;
  for (CopySpeeds::Times* const times :
       {&order->speeds->all, &order->speeds->by_source[order->source()]}) {
    times->taken += fleet_.host.Now() - began;
    times->allowed += AmpleTimeFor(order->bytes);
  }
  co_return true;
}

Task<> Copier::CarryOn(std::unique_ptr<Order> order, std::shared_ptr<Ongoing> copy) {
  copy->made = co_await Carry(std::move(order));
  copy->order = nullptr;
  copy->ended_at = fleet_.host.Now();
  copy->ended.NotifyAll();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): it keeps the copy.
Task<bool> Copier::Await(CargoKey key, std::shared_ptr<Ongoing> copy, const CopyBatch* batch) {
  while (!copy->ended_at) co_await copy->ended.Wait();
  const bool made = copy->made && copy->destination->heartbeat.incarnation() == copy->incarnation;
  const bool is_for_the_next = batch != nullptr && batch->rest_ == CopyBatch::Rest::kNoted;
  if (!made || !is_for_the_next) {
    const auto [first, last] = ongoing_.equal_range(key);
    const auto entry = std::find_if(first, last, [&](auto& one) { return one.second == copy; });
    if (entry != last) ongoing_.erase(entry);
  }
  co_return made;
}

// A copy that an earlier batch has handed on, if one is still of use. Otherwise null.
std::shared_ptr<Copier::Ongoing> Copier::EarlierCopy(Cargo cargo, std::span<const WorkerId> apart,
                                                     bool hurries) const {
  const auto [first, last] = ongoing_.equal_range(KeyOf(cargo));
  for (const auto& [key, copy] : std::ranges::subrange(first, last)) {
    const Member& destination = *copy->destination;
    const bool may_be_late = hurries && !copy->ended_at && copy->order->urgency > Urgency::kDataset;
    const bool counts = destination.takes_work() && !destination.disk_fails() &&
                        !IsProbablyGone(fleet_.membership, destination) &&
                        !HasMachine(LocationsOf(fleet_.membership, apart), LocationOf(destination));
    if (counts && !may_be_late && (copy->made || !copy->ended_at)) return copy;
  }
  return nullptr;
}

Task<std::optional<WorkerId>> Copier::Copy(Cargo cargo, std::vector<WorkerId> sources,
                                           std::vector<WorkerId> apart, Urgency urgency,
                                           size_t set_size, CopyBatch* batch) {
  const size_t machines = fleet_.membership.MachinesUsable();
  const auto is_among_them = [this](WorkerId holder) {
    const Member* const member = fleet_.membership.Find(holder);
    return member != nullptr && !announcer_.WorkersOn(member->machine()).empty();
  };
  const size_t taken = std::ranges::count_if(apart, is_among_them);
  for (std::set<WorkerId> tried; tried.size() < kTriesMax;) {
    const Member* destination = nullptr;
    const auto choose = [&] {
      return destination = batch != nullptr && batch->scatters_
                               ? ChooseFreeLink(cargo, apart, tried, urgency)
                               : ChooseDestination(cargo, apart, tried, urgency, set_size);
    };
    // The last that could take it is given all the time that it needs.
    const bool has_rivals = tried.size() + 1 < kTriesMax && tried.size() + taken + 1 < machines;
    const bool hurries =
        urgency == Urgency::kCommit || (urgency <= Urgency::kDataset && batch != nullptr);
    const int timeout = hurries && has_rivals ? 1 << tried.size() : 0;
    if (const std::shared_ptr<Ongoing> earlier = EarlierCopy(cargo, apart, timeout > 0)) {
      if (timeout > 0 && !earlier->ended_at) earlier->order->Hurry(timeout);
      if (co_await Await(KeyOf(cargo), earlier, batch)) co_return earlier->destination->id();
      tried.insert(earlier->destination->id());
      continue;
    }
    if (co_await Transfer(cargo, sources, urgency, choose, batch, timeout, !tried.empty()))
      co_return destination->id();
    if (destination == nullptr) break;
    tried.insert(destination->id());
  }
  co_return std::nullopt;
}

Task<bool> Copier::CopyTo(Cargo cargo, std::vector<WorkerId> sources, const Member& destination,
                          Urgency urgency, CopyBatch& batch) {
  return Transfer(
      cargo, std::move(sources), urgency, [&destination] { return &destination; }, &batch);
}

}  // namespace eshuf
