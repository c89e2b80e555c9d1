#include "cluster/coordinator/replicas/copier.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "cluster/protocol/blobs.pb.h"
#include "runtime/base/stride.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kWidthMax = 8192;
constexpr size_t kStepsAtATime = 512;
constexpr size_t kHostsForEachTrickle = 32;
constexpr size_t kDestinationsCompared = 16;
constexpr Duration kWatchPause = 250ms;

// When so many workers have failed to fetch a blob, the fault is likely with its holders.
constexpr size_t kTriesMax = 4;

// A rebuild writes a lost segment's records twice: as runs, and as the segment.
constexpr uint64_t kRebuildWrites = 2;

// On real links among many machines, 4 streams carried 60% of what 16 did. Spares are not worth
// the longer queues.
constexpr uint64_t kUrgentCopiesForEachLink = 16;
constexpr uint64_t kMemoryForEachCopy = 16'000'000;

// A copy dawdles once it has taken that long, and also so many times as long as the others did.
Duration AmpleTimeFor(Cargo cargo) { return 500ms + (1s * cargo.bytes / kMiB); }
constexpr double kDawdlingFactor = 8;

// A notice may last only seconds, so the healer's copies are given less.
constexpr Duration kOutrunAfter = 1s;
constexpr double kOutrunFactor = 4;
constexpr Duration kSlowReceiverRest = 20s;

constexpr Duration kDrainIsNew = 1min;
constexpr Duration kDrainWaits = 3s;  // For the copies of an outdated plan.

// Both ends of a copy may stall. Only a job waits for that.
Duration TimeForStalls(Fleet fleet) { return fleet.is_for_job ? 2 * fleet.slack() : 0s; }

size_t SendsAtOnce(const Member& worker, Urgency urgency) {
  const uint64_t most =
      urgency <= Urgency::kDataset ? kUrgentCopiesForEachLink : kCopiesForEachLink;
  const uint64_t for_link = std::clamp<uint64_t>(
      worker.heartbeat.memory_bytes() / kMemoryForEachCopy, kCopiesForEachLink, most);
  return std::max<size_t>(2, for_link / std::max(worker.heartbeat.link_users(), 1U));
}

Task<> Order(RpcClient& rpc, pb::Peer worker, const pb::CopyBlob& request, Duration patience) {
  co_await rpc.Ask(std::move(worker), request, patience);
}

}  // namespace

bool HoldsUpADrain(const Roster& roster, Instant since, Instant now) {
  return roster.last_drain_began() > since - kDrainIsNew && now > since + kDrainWaits;
}

Task<> CopyBatch::Watch(const Roster& roster) {
  do {
    co_await host_->Sleep(kWatchPause);
    called_off_ |= is_outdated_();
  } while (!called_off_);
  const Instant since = host_->Now();
  while (under_way_ > 0 && !HoldsUpADrain(roster, since, host_->Now()))
    co_await host_->Sleep(kWatchPause);
}

class Copier::Passage {
 public:
  explicit Passage(Gate& gate) : gate_(&gate) { ++gate.load; }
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
    while (gate_->running >= gate_->limit || !place.first()) co_await place.Wait();
    ++gate_->running;
    entered_ = true;
  }

  void Leave() {
    if (std::exchange(entered_, false)) --gate_->running;
    gate_->line.WakeFirst();
  }

 private:
  Gate* gate_;
  bool entered_ = false;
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
  const size_t width =
      std::min(2 * kUrgentCopiesForEachLink * (fleet_.roster.members().size() + 1), kWidthMax);
  const size_t stride = SpreadingStride(count);
  const auto spread = [&](size_t turn) { return Paced(step(turn * stride % count)); };
  co_await Race(fleet_.host, ForEach(fleet_.host, count, width, spread),
                batch.Watch(fleet_.roster));
}

void Copier::SetLargeJobsRunning(bool running) {
  const auto now = running ? std::optional(fleet_.roster.generation()) : std::nullopt;
  if (std::exchange(trickles_in_, now) == now) return;
  std::set<std::string_view> hosts;
  for (const Member* worker : fleet_.roster.Usable()) hosts.insert(worker->host());
  beside_jobs_.limit = running ? 2 + (hosts.size() / kHostsForEachTrickle) : SIZE_MAX;
  beside_jobs_.line.WakeFirst();
}

bool Copier::HasRoom(const Member& worker, Cargo cargo, Urgency urgency) const {
  if (worker.disk_fails()) return false;
  const Disks& disks = fleet_.roster.disks();
  if (urgency == Urgency::kLeavingBlock || urgency == Urgency::kMakingRoom) {
    return disks.HasRoom(worker.id(), cargo.bytes, DiskUse::kWork);
  }
  // A segment is not spread over machines, and can be half as large as a worker's memory.
  const uint64_t for_rebuilds =
      std::max(kRebuildWrites * bytes_lost_ / std::max(fleet_.roster.Machines(), 1U),
               std::min(bytes_lost_, worker.heartbeat.memory_bytes() / 2));
  if (urgency == Urgency::kLastCopy) {
    const Disks::Disk& disk = disks.Of(worker.id());
    const uint64_t kept =
        bytes_lost_ == 0 ? 0 : disk.reserve_bytes + std::min(for_rebuilds, disk.kept_bytes);
    return disks.HasRoom(worker.id(), cargo.bytes + kept, DiskUse::kWork);
  }
  return disks.HasRoom(worker.id(), cargo.bytes + for_rebuilds, DiskUse::kStore);
}

// A worker's load is what it receives, and then how full it is.
const Member* Copier::ChooseDestination(Cargo cargo, std::span<const WorkerId> apart,
                                        const std::set<WorkerId>& tried, Urgency urgency,
                                        size_t set_size) {
  const Roster& roster = fleet_.roster;
  // The sets can give one machine three times its share, and a job waits for the last copy.
  const uint64_t share = bytes_given_ / sending_.size();
  const auto has_enough = [&](WorkerId worker) {
    return urgency == Urgency::kCommit &&
           receiving_[worker].bytes_given >
               share + (share / 4) + (kCopiesForEachLink * cargo.bytes);
  };
  const auto bid = [&](const Member& worker) -> std::optional<Bid> {
    if (tried.contains(worker.id()) || !HasRoom(worker, cargo, urgency)) return std::nullopt;
    return Bid{.is_late = worker.late != Late::kNothing || !worker.live ||
                          has_enough(worker.id()) ||
                          fleet_.host.Now() < receiving_[worker.id()].slow_until,
               .load = static_cast<int64_t>(receiving_[worker.id()].load),
               .turn = static_cast<uint64_t>(10 * roster.disks().Fullness(worker.id()))};
  };
  const std::vector<Location> holders = LocationsOf(roster, apart);
  return takers_.Place({.holders = holders,
                        .set_size = set_size,
                        .chance = fleet_.host.Random(),
                        .compared = kDestinationsCompared},
                       bid);
}

// While others are under way and none has ended, the links may be slow for all.
Task<> Copier::ThrowIfItDawdles(Cargo cargo, WorkerId destination, int patience) {
  if (patience == 0) co_await Forever();
  const auto is_another = [&](const auto& in) {
    return in.first != destination && in.second.running > 0;
  };
  for (int times = 1;; ++times) {
    co_await fleet_.host.Sleep((patience * AmpleTimeFor(cargo)) + TimeForStalls(fleet_));
    if (time_allowed_ == 0s ? std::ranges::none_of(receiving_, is_another)
                            : times * time_allowed_ > kDawdlingFactor * time_taken_) {
      throw Error(ErrorKind::kUnavailable, "a copy takes too long");
    }
  }
}

// Another receiver is no help if the source is slow. So a copy is compared with those from the same
// source, and only a first try with all if there are none.
Task<> Copier::ThrowIfOutrun(Cargo cargo, WorkerId source, WorkerId destination, int patience,
                             CopyBatch& batch) {
  Host& host = fleet_.host;
  const Instant began = host.Now();
  const auto is_outrun = [&] {
    CopyBatch::Times others = batch.times_by_source_[source];
    if (others.allowed == 0s && patience == 1) others = batch.times_;
    return Seconds(host.Now() - began) * Seconds(others.allowed) >
           patience * kOutrunFactor * Seconds(AmpleTimeFor(cargo)) * Seconds(others.taken);
  };
  co_await host.Sleep(patience * kOutrunAfter);
  while (!is_outrun()) co_await host.Sleep(kWatchPause);
  receiving_[destination].slow_until = host.Now() + kSlowReceiverRest;
  throw Error(ErrorKind::kUnavailable, "a copy takes too long");
}

Task<bool> Copier::Transfer(Cargo cargo, std::vector<WorkerId> sources, Urgency urgency,
                            std::function<const Member*()> choose, CopyBatch* batch, int patience,
                            bool is_retry) {
  Roster& roster = fleet_.roster;
  const auto is_away = [&](WorkerId source) {
    return roster.Find(source) == nullptr || !fleet_.IsAtHand(*roster.Find(source));
  };
  std::erase_if(sources, is_away);
  if (sources.empty()) co_return false;
  std::ranges::sort(sources, {}, [&](WorkerId source) {
    return std::pair(!roster.IsLive(source), sending_[source].load);
  });
  sending_[sources.front()].limit = SendsAtOnce(*roster.Find(sources.front()), urgency);
  Passage out(sending_[sources.front()]);
  co_await out.Enter(urgency, is_retry);
  Passage trickle(beside_jobs_);
  if (urgency >= Urgency::kDataset) {
    // While it waits for the trickle, it must not keep a last copy from its source.
    const bool trickles = beside_jobs_.limit != SIZE_MAX;
    if (trickles) out.Leave();
    co_await trickle.Enter(urgency);
    if (trickles) {
      co_await Pace();
      co_await out.Enter(urgency);
    }
  }

  pb::CopyBlob request;
  request.set_slack_ms(TimeForStalls(fleet_) / 2ms);
  *request.mutable_blob() = cargo.blobs.front();
  request.mutable_more()->Add(cargo.blobs.begin() + 1, cargo.blobs.end());
  for (const WorkerId source : sources) {
    if (!is_away(source)) *request.add_sources() = roster.Find(source)->peer();
  }
  const Member* const destination = request.sources().empty() ? nullptr : choose();
  if (destination == nullptr) co_return false;
  bytes_given_ += cargo.bytes;
  receiving_[destination->id()].bytes_given += cargo.bytes;
  // Twice as many, so that a source is seldom idle for want of a destination.
  receiving_[destination->id()].limit = 2 * SendsAtOnce(*destination, urgency);
  Passage in(receiving_[destination->id()]);
  const Instant slow_until = receiving_[destination->id()].slow_until;
  co_await in.Enter(urgency);
  if (patience > 0 && receiving_[destination->id()].slow_until != slow_until) co_return false;
  if (!fleet_.IsAtHand(*destination) || !HasRoom(*destination, cargo, urgency)) co_return false;
  if (batch != nullptr && batch->called_off()) co_return false;

  Task<> watch = patience == 0 || urgency == Urgency::kCommit
                     ? ThrowIfItDawdles(cargo, destination->id(), patience)
                     : ThrowIfOutrun(cargo, sources.front(), destination->id(), patience, *batch);
  co_return co_await Carry(cargo, request, *destination, std::move(watch), batch);
}

Task<bool> Copier::Carry(Cargo cargo, const pb::CopyBlob& request, const Member& destination,
                         Task<> watch, CopyBatch* batch) {
  Roster& roster = fleet_.roster;
  roster.disks().Charge(destination.id(), cargo.bytes);
  if (batch != nullptr) ++batch->under_way_;
  const Instant began = fleet_.host.Now();
  const Result<> copied = co_await Try(
      Race(fleet_.host,
           Order(fleet_.rpc, destination.peer(), request, kDefaultPatience + TimeForStalls(fleet_)),
           std::move(watch)));
  if (batch != nullptr) --batch->under_way_;
  if (copied.Is(ErrorKind::kExhausted)) roster.disks().NoteFull(destination.id());
  if (copied.Is(ErrorKind::kUnavailable)) roster.Doubt(destination.id());
  if (!copied.ok()) co_return false;
  bytes_copied_ += cargo.bytes;
  time_taken_ += fleet_.host.Now() - began;
  time_allowed_ += AmpleTimeFor(cargo);
  if (batch == nullptr) co_return true;
  for (CopyBatch::Times* const times :
       {&batch->times_, &batch->times_by_source_[WorkerId(request.sources(0).id())]}) {
    times->taken += fleet_.host.Now() - began;
    times->allowed += AmpleTimeFor(cargo);
  }
  co_return true;
}

Task<std::optional<WorkerId>> Copier::Copy(Cargo cargo, std::vector<WorkerId> sources,
                                           std::vector<WorkerId> apart, Urgency urgency,
                                           size_t set_size, CopyBatch* batch) {
  const size_t machines = fleet_.roster.MachinesUsable();
  for (std::set<WorkerId> tried; tried.size() < kTriesMax;) {
    const Member* destination = nullptr;
    const auto choose = [&] {
      return destination = ChooseDestination(cargo, apart, tried, urgency, set_size);
    };
    // The last that could take it is given all the time that it needs.
    const bool has_rivals =
        tried.size() + 1 < kTriesMax && tried.size() + apart.size() + 1 < machines;
    const bool hurries =
        urgency == Urgency::kCommit || (urgency <= Urgency::kDataset && batch != nullptr);
    const int patience = hurries && has_rivals ? 1 << tried.size() : 0;
    if (co_await Transfer(cargo, sources, urgency, choose, batch, patience, !tried.empty()))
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
