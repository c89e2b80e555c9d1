// Where the workers that take data stand, and the fixed sets of machines that hold blocks together.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

namespace eshuf {

// What a worker may fail with, as hashes of the names.
struct Location {
  uint64_t machine = 0;
  uint64_t rack = 0;
};

// A machine without a rack is a rack of its own.
Location LocationNamed(std::string_view machine, std::string_view rack);

bool HasMachine(std::span<const Location> locations, Location of);
size_t CountRacks(std::span<const Location> locations);
size_t CountInRack(std::span<const Location> locations, uint64_t rack);

// The hash does not depend on the order of the machines.
uint64_t HashOfMachines(std::span<const Location> locations);

// A block is lost when all its holders are, so the fewer different sets of holders there are, the
// less likely it is that some machines which fail at once are one of them. But the more there are,
// the more machines share the work of healing. journal/few-sets-of-holders.md has the figures.
inline constexpr size_t kSetsForEachMachine = 8;

// Machines that come and go leave blocks on former sets. Beyond this, the healer moves those.
inline constexpr size_t kSetsForEachMachineMax = kSetsForEachMachine + 1;

// The sets follow from the names alone, so clients and coordinators agree without storing them. The
// machines stand in kSetsForEachMachine rings, each in the order of another hash. In each ring, a
// machine forms a set with the next ones that are in other racks. So a machine that comes or goes
// changes only the sets of its neighbours, and what remains of a set is part of another.
//
// Only one thread may use it at a time.
class Topology {
 public:
  struct Machine {
    Location location;
    std::span<const size_t> workers;  // The workers' indexes in locations().
  };
  using Set = std::span<const Machine>;
  using Sets = boost::container::small_vector<Set, 4 * kSetsForEachMachine>;

  // One location for each worker.
  explicit Topology(std::vector<Location> locations = {}) : locations_(std::move(locations)) {}
  Topology(Topology&&) = default;
  Topology& operator=(Topology&&) = default;

  [[nodiscard]] const std::vector<Location>& locations() const { return locations_; }

  // The sets of `size` machines that have all the holders, of which there is at least one.
  [[nodiscard]] Sets SetsWith(std::span<const Location> holders, size_t size) const;

 private:
  // A machine's sets stand end to end, since placing a copy mostly waits for memory.
  using SetsByMachine = boost::unordered_flat_map<uint64_t, std::vector<Machine>>;

  [[nodiscard]] SetsByMachine MakeSets(size_t size) const;

  std::vector<Location> locations_;
  mutable std::map<uint64_t, std::vector<size_t>>
      workers_;                                   // By machine. Made when needed, as is the next.
  mutable std::map<size_t, SetsByMachine> sets_;  // By their size.
};

}  // namespace eshuf
