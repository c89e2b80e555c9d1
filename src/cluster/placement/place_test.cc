#include "cluster/placement/place.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace eshuf {
namespace {

// "a1x" is the worker x on machine a1 in rack a.
std::vector<Location> LocationsOf(const std::vector<std::string>& workers) {
  std::vector<Location> locations;
  locations.reserve(workers.size());
  for (const std::string& name : workers) {
    locations.push_back(LocationNamed(name.substr(0, 2), name.substr(0, 1)));
  }
  return locations;
}

struct Case {
  std::string what;
  std::vector<std::string> workers;  // Each has more load than the one before.
  std::vector<std::string> holders;
  std::set<std::string> late;
  std::set<std::string> full;
  std::string chosen;
};

TEST(PlaceCopy, FollowsItsRulesInOrder) {
  const std::vector<Case> cases{
      {"least load", {"a1", "b1", "c1"}, {}, {}, {}, "a1"},
      {"never a holder's machine", {"a1x", "a1y"}, {"a1z"}, {}, {}, ""},
      {"the better worker of a machine", {"a1", "b1x", "b1y"}, {"a1"}, {}, {}, "b1x"},
      {"another rack before load", {"a1", "a2", "b1"}, {"a1"}, {}, {}, "b1"},
      {"a third rack", {"a1", "a2", "b1", "b2", "c1"}, {"a1", "b1"}, {}, {}, "c1"},
      {"the rack with fewer", {"a3", "b2"}, {"a1", "a2", "b1"}, {}, {}, "b2"},
      {"the same rack if the others are dark", {"a1", "a2"}, {"a1"}, {}, {}, "a2"},
      {"the same rack if the others are full", {"a1", "b1", "a2"}, {"a1"}, {}, {"b1"}, "a2"},
      {"a silent holder's rack counts", {"a2", "b1"}, {"a1"}, {}, {}, "b1"},
      {"on time before load", {"a1", "b1", "c1"}, {"a1"}, {"b1"}, {}, "c1"},
      {"another rack before on time", {"a1", "a2", "b1"}, {"a1"}, {"b1"}, {}, "b1"},
      {"nobody has room", {"a1", "b1"}, {}, {}, {"a1", "b1"}, ""},
      {"nobody is there", {}, {"a1"}, {}, {}, ""},
  };
  for (const Case& one : cases) {
    const Topology topology(LocationsOf(one.workers));
    const std::vector<Location> holders = LocationsOf(one.holders);
    const auto bid = [&](size_t worker) -> std::optional<Bid> {
      if (one.full.contains(one.workers[worker])) return std::nullopt;
      return Bid{.is_late = one.late.contains(one.workers[worker]),
                 .load = static_cast<int64_t>(worker)};
    };
    for (uint64_t chance = 0; chance < 20; ++chance) {
      const CopyWanted wanted{
          .holders = holders, .set_size = chance < 10 ? 0U : 3U, .chance = chance};
      const std::optional<size_t> chosen = PlaceCopy(topology, wanted, bid);
      EXPECT_EQ(chosen ? one.workers[*chosen] : "", one.chosen) << one.what << ", " << chance;
    }
  }
}

Location Numbered(size_t machine, size_t racks) {
  return LocationNamed(std::to_string(machine), std::to_string(machine % racks));
}

Topology MachinesFrom(size_t first, size_t end, size_t racks) {
  std::vector<Location> locations;
  for (size_t machine = first; machine < end; ++machine)
    locations.push_back(Numbered(machine, racks));
  return Topology(std::move(locations));
}

std::map<uint64_t, std::vector<Location>> AllSets(const Topology& topology, size_t size) {
  std::map<uint64_t, std::vector<Location>> sets;
  for (const Location& one : topology.locations()) {
    for (const Topology::Set set : topology.SetsWith({&one, 1}, size)) {
      std::vector<Location> members;
      for (const Topology::Machine& member : set) members.push_back(member.location);
      sets[HashOfMachines(members)] = members;
    }
  }
  return sets;
}

TEST(Topology, HasFewSetsAndEachSpansAsManyRacksAsItCan) {
  for (const size_t machines : {1, 2, 3, 7, 100}) {
    for (const size_t racks : {1, 2, 3, 10, 100}) {
      for (const size_t size : {3, 4, 6}) {
        const auto sets = AllSets(MachinesFrom(0, machines, racks), size);
        EXPECT_FALSE(sets.empty());
        EXPECT_LE(sets.size(), kSetsForEachMachine * machines);
        for (const auto& [hash, members] : sets) {
          ASSERT_EQ(members.size(), std::min(size, machines));
          ASSERT_EQ(CountRacks(members), std::min({size, racks, machines}));
        }
      }
    }
  }
}

// So healing makes no set that loads would not.
TEST(Topology, WhatALostMachineLeavesOfASetIsPartOfAnother) {
  for (const size_t racks : {3, 10, 100}) {
    const Topology after = MachinesFrom(1, 100, racks);
    for (auto [hash, members] : AllSets(MachinesFrom(0, 100, racks), 3)) {
      std::erase_if(members,
                    [&](Location one) { return one.machine == Numbered(0, racks).machine; });
      EXPECT_FALSE(after.SetsWith(members, 3).empty()) << racks;
    }
  }
}

TEST(Topology, ANewMachineChangesOnlyTheSetsOfItsNeighbours) {
  auto before = AllSets(MachinesFrom(1, 400, 400), 3);
  for (const auto& [hash, members] : AllSets(MachinesFrom(0, 400, 400), 3)) before.erase(hash);
  EXPECT_LE(before.size(), 2 * kSetsForEachMachine);
}

TEST(PlaceCopy, SendsAllBlocksOfHoldersWithoutASetToOneMachine) {
  const Topology topology = MachinesFrom(0, 400, 400);
  const std::vector holders{Numbered(0, 400), Numbered(1, 400)};
  ASSERT_TRUE(topology.SetsWith(holders, 3).empty());
  std::set<std::optional<size_t>> chosen;
  for (uint64_t chance = 0; chance < 100; ++chance) {
    const auto bid = [&](size_t worker) {
      return Bid{.load = static_cast<int64_t>(worker ^ chance)};
    };
    chosen.insert(PlaceCopy(topology, {.holders = holders, .set_size = 3, .chance = chance}, bid));
    EXPECT_FALSE(
        PlaceCopy(topology, {.holders = holders, .set_size = 3, .only_in_set = true}, bid));
  }
  EXPECT_EQ(chosen.size(), 1);
  EXPECT_FALSE(chosen.contains(std::nullopt));
}

}  // namespace
}  // namespace eshuf
