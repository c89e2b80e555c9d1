#include "cluster/placement/topology.h"

#include <algorithm>
#include <deque>
#include <set>

#include "records/order/digest.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

uint64_t HashOf(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

using Machines = std::vector<const Topology::Machine*>;

// The machine at `first`, and each time the nearest one after it whose rack has the fewest so far.
Machines SetFrom(const Machines& ring, size_t first, size_t size, size_t racks) {
  Machines set{ring[first]};
  std::vector<Location> locations{ring[first]->location};
  while (set.size() < std::min(size, ring.size())) {
    const Topology::Machine* best = nullptr;
    size_t fewest = SIZE_MAX;
    for (size_t step = 1; step < ring.size() && fewest > set.size() / racks; ++step) {
      const Topology::Machine* const next = ring[(first + step) % ring.size()];
      const size_t in_rack = CountInRack(locations, next->location.rack);
      if (in_rack >= fewest || std::ranges::count(set, next) > 0) continue;
      best = next;
      fewest = in_rack;
    }
    CHECK(best != nullptr);
    set.push_back(best);
    locations.push_back(best->location);
  }
  return set;
}

uint64_t MachineOf(const Topology::Machine* machine) { return machine->location.machine; }

}  // namespace

Location LocationNamed(std::string_view machine, std::string_view rack) {
  return {.machine = HashOf(machine), .rack = HashOf(rack.empty() ? machine : rack)};
}

bool HasMachine(std::span<const Location> locations, Location of) {
  return std::ranges::count(locations, of.machine, &Location::machine) > 0;
}

size_t CountRacks(std::span<const Location> locations) {
  std::vector<uint64_t> racks;
  for (const Location& location : locations) racks.push_back(location.rack);
  std::ranges::sort(racks);
  return racks.size() - std::ranges::unique(racks).size();
}

size_t CountInRack(std::span<const Location> locations, uint64_t rack) {
  return std::ranges::count(locations, rack, &Location::rack);
}

uint64_t HashOfMachines(std::span<const Location> locations) {
  uint64_t sum = 0;
  for (const Location& location : locations) sum += location.machine;
  return XXH3_64bits(&sum, sizeof sum);
}

Topology::SetsByMachine Topology::MakeSets(size_t size) const {
  if (workers_.empty()) {
    for (size_t worker = 0; worker < locations_.size(); ++worker) {
      workers_[locations_[worker].machine].push_back(worker);
    }
  }
  std::deque<Machine> machines;
  Machines ring;
  for (const auto& [name, workers] : workers_) {
    ring.push_back(&machines.emplace_back(Machine{locations_[workers.front()], workers}));
  }
  const size_t racks = CountRacks(locations_);
  SetsByMachine sets;
  std::set<Machines> made;
  for (uint64_t seed = 0; seed < kSetsForEachMachine; ++seed) {
    std::ranges::sort(ring, {}, [seed](const Machine* machine) {
      return XXH3_64bits_withSeed(&machine->location.machine, sizeof(uint64_t), seed);
    });
    for (size_t first = 0; first < ring.size(); ++first) {
      Machines set = SetFrom(ring, first, size, racks);
      std::ranges::sort(set, {}, MachineOf);
      if (!made.insert(set).second) continue;
      for (const Machine* member : set) {
        for (const Machine* each : set) sets[MachineOf(member)].push_back(*each);
      }
    }
  }
  return sets;
}

Topology::Sets Topology::SetsWith(std::span<const Location> holders, size_t size) const {
  if (!sets_.contains(size)) sets_[size] = MakeSets(size);
  SetsByMachine& sets = sets_[size];
  const Location fewest =
      std::ranges::min(holders, {}, [&](const Location& one) { return sets[one.machine].size(); });
  const size_t members = std::min(size, workers_.size());
  Sets found;
  for (Set rest = sets[fewest.machine]; !rest.empty(); rest = rest.subspan(members)) {
    const Set set = rest.first(members);
    const auto is_in = [&](const Location& one) {
      return std::ranges::any_of(
          set, [&](const Machine& member) { return MachineOf(&member) == one.machine; });
    };
    if (std::ranges::all_of(holders, is_in)) found.push_back(set);
  }
  return found;
}

}  // namespace eshuf
