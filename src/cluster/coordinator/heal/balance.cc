#include "cluster/coordinator/heal/balance.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "cluster/protocol/limits.h"

namespace eshuf {
namespace {

// For uneven placement, for a rebuild's runs, and for epochs that the healer has not seen yet.
constexpr double kRebuildSlack = 1.25;

// A machine with so many times the disk of all smaller ones together is not made up for by them.
constexpr double kFarLarger = 4;

// A worker is near enough to its share within a quarter of it and a few blocks.
uint64_t Tolerance(const Member& worker, const WorkerSpace& space, uint64_t share) {
  const uint64_t blocks = 4 * WorkerMemory{worker.heartbeat.memory_bytes()}.BlockBytes();
  return (share / 4) + std::min(blocks, space.capacity_bytes / 20);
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

RoomKept RoomToKeepFree(const Roster& roster, uint64_t bytes,
                        const std::map<WorkerId, uint64_t>& stored, uint32_t losses) {
  if (bytes == 0) return {};
  std::map<const Disks::Disk*, double> tenants;
  for (const Member* worker : roster.Usable()) ++tenants[&roster.disks().Of(worker->id())];
  std::map<std::string_view, double> by_machine;
  std::map<std::string_view, double> stored_on;
  for (const Member* worker : roster.Usable()) {
    const Disks::Disk& disk = roster.disks().Of(worker->id());
    by_machine[worker->heartbeat.machine()] +=
        static_cast<double>(disk.total_bytes) / tenants[&disk];
    if (const auto held = stored.find(worker->id()); held != stored.end()) {
      stored_on[worker->heartbeat.machine()] += static_cast<double>(held->second);
    }
  }
  // The loss of one that is far larger than all the others is never made up for.
  const auto sum = [](auto&& sizes) { return std::accumulate(sizes.begin(), sizes.end(), 1.0); };
  double giant = 0;
  const auto largest =
      std::ranges::max_element(by_machine, {}, [](const auto& one) { return one.second; });
  if (by_machine.size() > 1 &&
      largest->second > kFarLarger * (sum(by_machine | std::views::values) - largest->second)) {
    giant = largest->second;
    stored_on.erase(largest->first);
    by_machine.erase(largest);
  }
  std::multiset<double> held;
  for (const auto& [machine, its_bytes] : stored_on) held.insert(its_bytes);
  double on_fullest = 0;
  std::multiset<double> left;
  for (const auto& [machine, capacity] : by_machine) left.insert(capacity);
  double lost = 0;
  double last_lost = 0;
  for (uint32_t counted = 0; counted < losses && left.size() > (giant > 0 ? 0 : 1); ++counted) {
    last_lost = left.extract(--left.end()).value();
    lost += last_lost;
    if (!held.empty()) on_fullest += held.extract(--held.end()).value();
  }
  const double kept = giant + sum(left);
  const double to_rebuild =
      kRebuildSlack * std::max(on_fullest, static_cast<double>(bytes) * lost / (lost + kept));
  // Disks that could not take it even if empty are better used for the datasets' copies. So
  // are far smaller ones, which would stop all loads while the large ones are nearly empty.
  if (losses > 1 && (to_rebuild > kept || last_lost > kFarLarger * kept)) {
    return RoomToKeepFree(roster, bytes, stored, losses - 1);
  }
  return {.share = std::min(to_rebuild / kept, 1.0), .bytes_max = to_rebuild};
}

bool Balance::Weigh(const StoredBytesByWorker& stored) {
  const std::vector<const Member*> workers = roster_->Usable();
  const Disks& disks = roster_->disks();
  std::map<const Disks::Disk*, uint64_t> tenants;
  for (const Member* worker : workers) ++tenants[&disks.Of(worker->id())];
  std::vector<WorkerSpace> spaces;
  for (const Member* worker : workers) {
    const Disks::Disk& disk = disks.Of(worker->id());
    const uint64_t bytes = stored.contains(worker->id()) ? stored.at(worker->id()) : 0;
    spaces.push_back({bytes, bytes + (disk.free_bytes / tenants[&disk])});
  }
  const std::vector<uint64_t> shares = FairShares(spaces);

  excess_.clear();
  takers_.clear();
  bool uneven = false;
  for (size_t index = 0; index < workers.size(); ++index) {
    const auto excess = static_cast<int64_t>(spaces[index].stored_bytes - shares[index]);
    excess_[workers[index]->id()] = excess;
    if (excess < 0) takers_.push_back(workers[index]);
    uneven |= std::cmp_greater(std::abs(excess),
                               Tolerance(*workers[index], spaces[index], shares[index]));
  }
  return uneven;
}

bool Balance::IsLopsided() const {
  double least = 1;
  double most = 0;
  for (const Member* worker : roster_->Usable()) {
    least = std::min(least, roster_->disks().Fullness(worker->id()));
    most = std::max(most, roster_->disks().Fullness(worker->id()));
  }
  return most > 0.8 && least < 0.5;
}

int64_t Balance::Excess(WorkerId worker) const {
  const auto found = excess_.find(worker);
  return found == excess_.end() ? 0 : found->second;
}

std::optional<Balance::Move> Balance::Propose(uint64_t bytes, std::span<const WorkerId> holders,
                                              WorkerId fixed) {
  std::vector<WorkerId> staying(holders.begin(), holders.end());
  const auto giver = std::ranges::max_element(
      staying, {}, [&](WorkerId holder) { return holder == fixed ? 0 : Excess(holder); });
  const WorkerId from = *giver;
  if (from == fixed || Excess(from) <= 0) return std::nullopt;
  staying.erase(giver);
  for (size_t tries = takers_.size(); tries > 0; --tries) {
    const size_t index = next_taker_++ % takers_.size();
    const Member* const taker = takers_[index];
    if (Excess(taker->id()) >= 0) {
      takers_.erase(takers_.begin() + static_cast<ptrdiff_t>(index));
    } else if (std::cmp_greater(Excess(from) - Excess(taker->id()), bytes) &&
               !roster_->IsDraining(*taker) && !roster_->SharesMachine(*taker, staying)) {
      return Move{from, taker};
    }
  }
  return std::nullopt;
}

void Balance::Shift(WorkerId from, WorkerId to, uint64_t bytes) {
  excess_[from] -= static_cast<int64_t>(bytes);
  excess_[to] += static_cast<int64_t>(bytes);
}

}  // namespace eshuf
