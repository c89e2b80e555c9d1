// Deals an export's shards to the workers that hold them, so that few bytes travel twice.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "cluster/protocol/ids.h"

namespace eshuf {

class ShardQueues {
 public:
  void Add(WorkerId holder, uint64_t shard) { queues_[holder].push_back(shard); }

  // The worker's own next one, or else the last of the worker that has most left.
  std::optional<uint64_t> TakeFor(WorkerId worker) {
    if (queues_.empty()) return std::nullopt;
    auto from = queues_.find(worker);
    const bool is_own = from != queues_.end();
    if (!is_own)
      from =
          std::ranges::max_element(queues_, {}, [](const auto& one) { return one.second.size(); });
    std::deque<uint64_t>& queue = from->second;
    const auto taken = is_own ? queue.begin() : queue.end() - 1;
    const uint64_t shard = *taken;
    queue.erase(taken);
    if (queue.empty()) queues_.erase(from);
    return shard;
  }

 private:
  std::map<WorkerId, std::deque<uint64_t>> queues_;  // None is empty.
};

}  // namespace eshuf
