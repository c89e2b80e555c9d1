#include "cluster/coordinator/heal/balance.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "cluster/protocol/limits.h"

namespace eshuf {
namespace {

// A worker is near enough to its share within a quarter of it and a few blocks.
uint64_t Tolerance(const Member& worker, const WorkerSpace& space, uint64_t share) {
  const uint64_t blocks = 4 * WorkerMemory{worker.heartbeat.memory_bytes()}.BlockBytes();
  return (share / 4) + std::min(blocks, space.capacity_bytes / 20);
}

std::vector<WorkerId> Without(std::vector<WorkerId> workers, WorkerId one) {
  std::erase(workers, one);
  return workers;
}

}  // namespace

std::vector<uint64_t> FairShares(std::span<const WorkerSpace> workers) {
  uint64_t left = 0;
  double capacity = 1;
  for (const WorkerSpace& worker : workers) {
    left += worker.stored_bytes;
    capacity += static_cast<double>(worker.capacity_bytes);
  }
  const double fullness_max = std::max(0.5, static_cast<double>(left) / capacity);
  std::vector<size_t> order(workers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return workers[index].capacity_bytes; });
  std::vector<uint64_t> shares(workers.size());
  size_t unserved = workers.size();
  for (const size_t index : order) {
    const double most = fullness_max * static_cast<double>(workers[index].capacity_bytes);
    shares[index] = std::min(left / unserved--, static_cast<uint64_t>(most));
    left -= shares[index];
  }
  return shares;
}

bool Balance::Weigh(const StoredBytesByWorker& stored) {
  std::vector<const Member*> workers = membership_->Usable();
  if (!IsLopsided()) {
    std::erase_if(workers, [this](const Member* worker) { return slow_.contains(worker->id()); });
  }
  const Disks& disks = membership_->disks();
  std::map<const Disks::Disk*, uint64_t> tenants;
  for (const Member* worker : workers) ++tenants[&disks.Of(worker->id())];
  std::vector<WorkerSpace> spaces;
  for (const Member* worker : workers) {
    const Disks::Disk& disk = disks.Of(worker->id());
    const uint64_t bytes = stored.contains(worker->id()) ? stored.at(worker->id()) : 0;
    spaces.push_back({bytes, bytes + (disk.free_bytes / tenants[&disk])});
  }
  const std::vector<uint64_t> shares = FairShares(spaces);

  standings_.clear();
  bool uneven = false;
  for (size_t index = 0; index < workers.size(); ++index) {
    const auto excess = static_cast<int64_t>(spaces[index].stored_bytes - shares[index]);
    const auto slack = static_cast<int64_t>(shares[index] / 8);
    standings_[workers[index]->id()] = {
        .excess = excess, .slack = slack, .is_far = std::abs(excess) > slack};
    uneven |= std::cmp_greater(std::abs(excess),
                               Tolerance(*workers[index], spaces[index], shares[index]));
  }
  return uneven;
}

bool Balance::IsLopsided() const {
  double least = 1;
  double most = 0;
  for (const Member* worker : membership_->Usable()) {
    least = std::min(least, membership_->disks().Fullness(worker->id()));
    most = std::max(most, membership_->disks().Fullness(worker->id()));
  }
  return most > 0.8 && least < 0.5;
}

Balance::Standing Balance::StandingOf(WorkerId worker) const {
  const auto found = standings_.find(worker);
  return found == standings_.end() ? Standing() : found->second;
}

int64_t Balance::Excess(WorkerId worker) const { return StandingOf(worker).excess; }

size_t Balance::RacksOf(const Stored& blob, std::optional<Move> move) const {
  std::vector<WorkerId> holders = blob.holders;
  if (move) std::ranges::replace(holders, move->from, move->to->id());
  return CountRacks(LocationsOf(*membership_, holders));
}

const Member* Balance::Place(const Stored& blob, const std::vector<WorkerId>& staying,
                             bool only_in_set, const Test& takes, DiskUse use) {
  const auto bid = [&](const Member& worker) -> std::optional<Bid> {
    if (!takes(worker.id()) || std::ranges::count(blob.holders, worker.id()) > 0 ||
        !membership_->disks().HasRoom(worker.id(), blob.bytes, use)) {
      return std::nullopt;
    }
    return Bid{.load = Excess(worker.id())};
  };
  const std::vector<Location> holders = LocationsOf(*membership_, staying);
  return candidates_.Place({.holders = holders,
                            .set_size = blob.set_size,
                            .only_in_set = only_in_set,
                            .chance = proposals_ += 2},
                           bid);
}

// Only a few workers share sets with a new one, so those give more than their excess. They are
// not made up for in turn, or one new worker would move data all over the cluster.
std::optional<Balance::Move> Balance::EvenOut(const Stored& blob, Moves moves) {
  const bool within_sets = moves == Moves::kWithinSets && blob.set_size > 1;
  std::vector<WorkerId> givers =
      Without(blob.holders, moves == Moves::kAll ? WorkerId() : blob.home);
  std::ranges::sort(givers, std::greater(),
                    [this](WorkerId giver) { return std::pair(Excess(giver), giver); });
  for (const WorkerId from : givers) {
    const Standing giver = StandingOf(from);
    if (giver.excess <= (within_sets ? -giver.slack : 0)) continue;
    const auto takes = [&](WorkerId worker) {
      const Standing receiver = StandingOf(worker);
      if (within_sets && !receiver.is_far && !(giver.is_far && giver.excess > 0)) return false;
      return receiver.excess < 0 && std::cmp_greater(giver.excess - receiver.excess, blob.bytes);
    };
    const Move move{from, Place(blob, Without(blob.holders, from), within_sets, takes)};
    if (move.to != nullptr && RacksOf(blob, move) >= RacksOf(blob)) return move;
  }
  return std::nullopt;
}

std::optional<Balance::Move> Balance::Spread(const Stored& blob) {
  std::vector<WorkerId> givers = Without(blob.holders, blob.home);
  std::ranges::sort(givers, std::greater(),
                    [this](WorkerId giver) { return std::pair(Excess(giver), giver); });
  for (const bool only_in_set : {true, false}) {
    for (const WorkerId from : givers) {
      const auto takes = [](WorkerId /*worker*/) { return true; };
      const Move move{
          from, Place(blob, Without(blob.holders, from), only_in_set, takes, DiskUse::kExposed)};
      if (move.to != nullptr && RacksOf(blob, move) > RacksOf(blob)) return move;
    }
  }
  return std::nullopt;
}

// As many holders as are in one set stay, and the home always does. So each move brings it nearer.
std::optional<Balance::Move> Balance::Regroup(const Stored& blob) {
  const bool has_home = std::ranges::count(blob.holders, blob.home) > 0;
  std::vector<std::vector<WorkerId>> parts{{has_home ? blob.home : blob.holders.front()}};
  for (const WorkerId holder : Without(blob.holders, parts.front().front())) {
    for (size_t index = parts.size(); index-- > 0;) {
      std::vector<WorkerId> more = parts[index];
      more.push_back(holder);
      if (candidates_.topology().SetsWith(LocationsOf(*membership_, more), blob.set_size).empty())
        continue;
      parts.push_back(std::move(more));
    }
  }
  const size_t most = std::ranges::max(parts, {}, std::ranges::size).size();
  const auto takes = [&](WorkerId worker) { return Excess(worker) <= StandingOf(worker).slack; };
  std::optional<Move> best;
  const auto gain = [this](Move move) { return Excess(move.from) - Excess(move.to->id()); };
  for (const std::vector<WorkerId>& staying : parts) {
    const Member* const to = staying.size() == most ? Place(blob, staying, true, takes) : nullptr;
    if (to == nullptr) continue;
    for (const WorkerId from : blob.holders) {
      const Move move{from, to};
      if (std::ranges::count(staying, from) > 0 || RacksOf(blob, move) < RacksOf(blob) ||
          HasMachine(LocationsOf(*membership_, Without(blob.holders, from)), LocationOf(*to))) {
        continue;
      }
      if (!best || gain(move) > gain(*best)) best = move;
    }
  }
  return best;
}

std::optional<WorkerId> Balance::WantRoom(uint64_t bytes) {
  const std::vector<const Member*> workers = membership_->Usable();
  if (workers.empty()) return std::nullopt;
  const auto room_on = [this](const Member* worker) {
    return membership_->disks().Of(worker->id()).free_bytes;
  };
  const Member* const emptiest = std::ranges::max(workers, {}, room_on);
  vacating_ = emptiest->id();
  bytes_to_vacate_ = bytes - std::min(bytes, room_on(emptiest));
  return bytes_to_vacate_ > 0 ? std::optional(vacating_) : std::nullopt;
}

std::optional<Balance::Move> Balance::Vacate(const Stored& blob) {
  if (bytes_to_vacate_ == 0 || std::ranges::count(blob.holders, vacating_) == 0)
    return std::nullopt;
  const auto takes = [this](WorkerId worker) {
    return &membership_->disks().Of(worker) != &membership_->disks().Of(vacating_);
  };
  const Move move{vacating_,
                  Place(blob, Without(blob.holders, vacating_), false, takes, DiskUse::kWork)};
  if (move.to == nullptr) return std::nullopt;
  bytes_to_vacate_ -= std::min(bytes_to_vacate_, blob.bytes);
  return move;
}

void Balance::Shift(WorkerId from, WorkerId to, uint64_t bytes) {
  standings_[from].excess -= static_cast<int64_t>(bytes);
  standings_[to].excess += static_cast<int64_t>(bytes);
}

}  // namespace eshuf
