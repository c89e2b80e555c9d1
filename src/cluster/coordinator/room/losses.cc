#include "cluster/coordinator/room/losses.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <numeric>
#include <utility>

namespace eshuf {
namespace {

// Enough for any two of kDomainsCountedMax.
constexpr uint64_t kLossesTriedMax = 1024;

struct DomainRoom {
  DomainId id = 0;
  uint64_t size_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t reserve_bytes = 0;
};

uint64_t SumOfLargest(std::vector<uint64_t> values, uint32_t count) {
  const auto end = values.begin() + std::min<ptrdiff_t>(count, std::ssize(values));
  std::ranges::nth_element(values, end, std::greater());
  return std::reduce(values.begin(), end);
}

// The losses of one kind of domain.
class LossFinder {
 public:
  LossFinder(std::span<const WorkerRoom> workers, Domain kind) : none_{.kind = kind} {
    for (const WorkerRoom& worker : workers) {
      const DomainId id = DomainOf(worker.location, kind);
      const auto [place, is_new] = places_.try_emplace(id, domains_.size());
      if (is_new) domains_.push_back({.id = id});
      domains_[place->second].size_bytes += worker.size_bytes;
      domains_[place->second].free_bytes += worker.free_bytes;
      domains_[place->second].reserve_bytes += worker.reserve_bytes;
      none_.reserve_bytes += worker.reserve_bytes;
      none_.size_bytes += worker.size_bytes;
      none_.free_bytes += worker.free_bytes;
    }
    std::ranges::sort(domains_, std::greater(),
                      [](const DomainRoom& one) { return std::pair(one.size_bytes, one.id); });
    for (size_t place = 0; place < domains_.size(); ++place) places_[domains_[place].id] = place;
  }

  void Find(const ExposedData& data, uint32_t count_max, std::vector<Loss>& losses) const {
    count_max = std::min<size_t>(count_max, domains_.size() - 1);
    Loss none = none_;
    none.largest_epoch_bytes = data.largest_epoch_bytes;
    if (AreFewEnough(count_max)) {
      const Tables tables{.needed = BySets(data.needed),
                          .idle = BySets(data.idle_caches),
                          .irreplaceable = BySets(data.irreplaceable)};
      return TryAll(none, 0, tables, count_max, losses);
    }
    std::vector<uint64_t> sizes(domains_.size());
    std::vector<uint64_t> frees(domains_.size());
    std::vector<uint64_t> needed = ByOneHolder(data.needed);
    std::vector<uint64_t> idle = ByOneHolder(data.idle_caches);
    none.lost_bytes = std::exchange(needed.back(), 0);
    none.idle_cache_bytes = std::exchange(idle.back(), 0);
    for (size_t place = 0; place < domains_.size(); ++place) {
      if (IsFarLarger(domains_[place], none_)) {
        needed[place] = idle[place] = 0;
      } else {
        sizes[place] = domains_[place].size_bytes;
        frees[place] = domains_[place].free_bytes;
      }
    }
    for (uint32_t count = 0; count <= count_max; ++count) {
      Loss& loss = losses.emplace_back(none);
      loss.count = count;
      loss.count_left = domains_.size() - count;
      loss.size_bytes -= SumOfLargest(sizes, count);
      loss.share_left = ShareLeft(loss);
      loss.free_bytes -= SumOfLargest(frees, count);
      loss.lost_bytes += SumOfLargest(needed, count);
      loss.idle_cache_bytes += SumOfLargest(idle, count);
    }
  }

 private:
  using Set = uint64_t;  // A bit for each place.
  using BytesBySet = boost::unordered_flat_map<Set, uint64_t>;
  struct Tables {
    BytesBySet needed;
    BytesBySet idle;
    BytesBySet irreplaceable;
  };

  [[nodiscard]] bool AreFewEnough(uint32_t count_max) const {
    if (domains_.size() > kDomainsCountedMax) return false;
    uint64_t all = 1;
    for (uint64_t count = 1, sets = 1; count <= count_max; ++count) {
      sets = sets * (domains_.size() + 1 - count) / count;
      all += sets;
    }
    return all <= kLossesTriedMax;
  }

  [[nodiscard]] double ShareLeft(const Loss& loss) const {
    return static_cast<double>(loss.size_bytes) /
           static_cast<double>(std::max(none_.size_bytes, 1UL));
  }

  [[nodiscard]] bool IsFarLarger(const DomainRoom& domain, const Loss& before) const {
    const double factor = none_.kind == Domain::kRack ? kFarLargerRack : kFarLargerMachine;
    return static_cast<double>(domain.size_bytes) >
           factor * static_cast<double>(before.size_bytes - domain.size_bytes);
  }

  // Calls `visit` with the bytes of each entry, and the places of its holders that are present.
  void ForEach(const Exposure& exposure, const auto& visit) const {
    for (const auto& [holders, bytes] : exposure.table()) {
      if (holders.kind != none_.kind && holders.kind != Domain::kEither) continue;
      boost::container::small_vector<size_t, 3> places;
      for (const DomainId id : holders.domains) {
        if (const auto place = places_.find(id); place != places_.end())
          places.push_back(place->second);
      }
      visit(bytes, places);
    }
  }

  [[nodiscard]] BytesBySet BySets(const Exposure& exposure) const {
    BytesBySet by_sets;
    ForEach(exposure, [&](uint64_t bytes, const auto& places) {
      Set set = 0;
      for (const size_t place : places) set |= Set{1} << place;
      by_sets[set] += bytes;
    });
    return by_sets;
  }

  // The last entry has the bytes without a holder. A blob is charged to its smallest.
  [[nodiscard]] std::vector<uint64_t> ByOneHolder(const Exposure& exposure) const {
    std::vector<uint64_t> by_place(domains_.size() + 1);
    ForEach(exposure, [&](uint64_t bytes, const auto& places) {
      by_place[places.empty() ? domains_.size() : std::ranges::max(places)] += bytes;
    });
    return by_place;
  }

  static uint64_t BytesWithin(const BytesBySet& by_sets, Set lost) {
    uint64_t bytes = 0;
    for (Set part = lost;; part = (part - 1) & lost) {
      if (const auto found = by_sets.find(part); found != by_sets.end()) bytes += found->second;
      if (part == 0) return bytes;
    }
  }

  // Of the blobs that outlive the loss, but lose a holder before its last domain goes.
  static uint64_t BytesRescued(const BytesBySet& by_sets, Set lost) {
    uint64_t most = 0;
    for (Set untried = lost; untried != 0; untried &= untried - 1) {
      const Set earlier = lost & ~(Set{1} << std::countr_zero(untried));
      uint64_t bytes = 0;
      for (const auto& [holders, held] : by_sets) {
        if ((holders & earlier) != 0 && std::has_single_bit(holders & ~earlier) &&
            (holders & ~lost) != 0) {
          bytes += held;
        }
      }
      most = std::max(most, bytes);
    }
    return most;
  }

  // Adds the loss of `set`, and those that also take smaller domains.
  void TryAll(Loss loss, Set set, const Tables& tables, uint32_t count_max,
              std::vector<Loss>& losses) const {
    loss.count_left = domains_.size() - loss.count;
    loss.share_left = ShareLeft(loss);
    loss.lost_bytes = BytesWithin(tables.needed, set);
    loss.idle_cache_bytes = BytesWithin(tables.idle, set);
    loss.rescued_bytes = loss.count_left > 1 ? BytesRescued(tables.irreplaceable, set) : 0;
    losses.push_back(loss);
    if (loss.count == count_max) return;
    for (size_t place = std::bit_width(set); place < domains_.size(); ++place) {
      const DomainRoom& domain = domains_[place];
      if (IsFarLarger(domain, loss)) continue;
      Loss more = loss;
      ++more.count;
      more.domains.push_back(domain.id);
      more.size_bytes -= domain.size_bytes;
      more.free_bytes -= domain.free_bytes;
      more.reserve_bytes -= domain.reserve_bytes;
      TryAll(std::move(more), set | (Set{1} << place), tables, count_max, losses);
    }
  }

  Loss none_;
  std::vector<DomainRoom> domains_;  // The largest first.
  boost::unordered_flat_map<DomainId, size_t> places_;
};

}  // namespace

bool Loss::Spares(Location location) const {
  return std::ranges::count(domains, DomainOf(location, kind)) == 0;
}

std::vector<Loss> PromisedLosses(std::span<const WorkerRoom> workers, const ExposedData& data,
                                 uint32_t count_max) {
  std::vector<Loss> losses;
  if (workers.empty()) return losses;
  LossFinder(workers, Domain::kMachine).Find(data, count_max, losses);
  const auto has_rack = [](const WorkerRoom& one) {
    return one.location.rack != one.location.machine;
  };
  if (std::ranges::any_of(workers, has_rack))
    LossFinder(workers, Domain::kRack).Find(data, count_max, losses);
  return losses;
}

}  // namespace eshuf
