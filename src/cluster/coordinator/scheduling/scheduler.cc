#include "cluster/coordinator/scheduling/scheduler.h"

#include <algorithm>
#include <utility>

namespace eshuf {
namespace {

constexpr uint32_t kFullLoad = 1 << 20;

uint32_t WeightOf(const Scheduler::Bid& bid) { return kFullLoad / bid.tasks_at_once; }

}  // namespace

void Scheduler::Vacate::operator()(Scheduler* scheduler) const {
  scheduler->loads_[worker].at(static_cast<size_t>(priority)) -= weight;
  scheduler->freed_.insert(worker);
}

Scheduler::TaskSlot Scheduler::Take(const Bid& bid, WorkerId worker) {
  loads_[worker].at(static_cast<size_t>(bid.priority)) += WeightOf(bid);
  bytes_ahead_[bid.team] += bid.task_bytes;
  return {this, {.worker = worker, .priority = bid.priority, .weight = WeightOf(bid)}};
}

uint32_t Scheduler::LoadOf(WorkerId worker, Priority priority) const {
  const auto load = loads_.find(worker);
  return load == loads_.end() ? 0 : load->second.at(static_cast<size_t>(priority));
}

// Bytes count only against teams that wait, so a team gains nothing by having been idle.
std::vector<Scheduler::Bid*> Scheduler::Waiting(Priority priority) {
  std::vector<Bid*> waiting;
  uint64_t least = UINT64_MAX;
  for (Bid& bid : bids_) {
    if (bid.tasks_waiting == 0) continue;
    least = std::min(least, bytes_ahead_[bid.team]);
    if (bid.priority == priority) waiting.push_back(&bid);
  }
  for (auto& [team, bytes] : bytes_ahead_) bytes -= std::min(bytes, least);
  std::erase_if(bytes_ahead_, [](const auto& team) { return team.second == 0; });
  return waiting;
}

// Everyone gets one task before anyone gets two. Then one more waits on each worker, ready to go,
// unless so few are left that they had better go to whoever is free first.
void Scheduler::Fill(std::span<const Member* const> workers) {
  std::vector<const Member*> candidates(workers.begin(), workers.end());
  for (const WorkerId id : std::exchange(freed_, {})) candidates.push_back(membership_->Find(id));
  if (candidates.empty()) return;
  for (const Priority priority : kPriorities) {
    std::vector<Bid*> bids = Waiting(priority);
    for (const bool ahead : {false, true}) {
      for (std::vector<const Member*> open = candidates; !open.empty() && !bids.empty();) {
        std::erase_if(open, [&](const Member* one) { return !OfferOne(*one, bids, ahead); });
      }
    }
  }
}

bool Scheduler::OfferOne(const Member& worker, std::vector<Bid*>& bids, bool ahead) {
  std::erase_if(bids, [](const Bid* bid) { return bid->tasks_waiting == 0; });
  if (bids.empty()) return false;
  const uint32_t load = LoadOf(worker.id(), bids.front()->priority);
  size_t waiting = 0;
  for (const Bid* bid : bids) waiting += bid->tasks_waiting;
  if (load >= kFullLoad + (ahead ? 1 : 0) || (ahead && waiting <= bids.front()->workers))
    return false;
  std::multimap<uint64_t, const Bid*> in_turn;
  for (const Bid* bid : bids) {
    if (ahead || load + WeightOf(*bid) <= kFullLoad) in_turn.emplace(bytes_ahead_[bid->team], bid);
  }
  return std::ranges::any_of(in_turn, [&](const auto& bid) { return bid.second->offer(worker); });
}

}  // namespace eshuf
