// A crew's takers in order of how much they have to copy, so that a destination is chosen without
// a look at every worker.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <tuple>

#include "driver/crew.h"

namespace eshuf {

class CopyDestinations {
 public:
  CopyDestinations(const Roster& roster, Crew& crew) : roster_(&roster), crew_(&crew) {}

  // Call when the takers may have changed.
  void Rebuild();

  // Call when a copy to `worker` has started or ended.
  void LoadChanged(uint64_t worker);

  // The taker with the least to copy on a machine that none of `holders` is on. One that has
  // `failed` is chosen only if there is no other. Null if there is none at all.
  [[nodiscard]] const Member* Choose(std::span<const uint64_t> holders,
                                     const std::set<uint64_t>& failed) const;

 private:
  // Whole copies under way, all copies under way, and bytes given so far. The copies of single
  // cells that follow a fault must not drive two whole ones onto one link.
  using Load = std::tuple<uint32_t, uint32_t, uint64_t>;
  using ByLoad = std::multimap<Load, const Member*>;

  [[nodiscard]] Load LoadOf(uint64_t worker) const;

  const Roster* roster_;
  Crew* crew_;
  ByLoad by_load_;
  std::map<uint64_t, ByLoad::iterator> places_;
};

}  // namespace eshuf
