#include "cluster/coordinator/membership/sites.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace eshuf {
namespace {

// "MACHINE/RACK" of each.
std::string Grouped(const std::vector<Site>& sites) {
  std::vector<const Site*> pointers;
  pointers.reserve(sites.size());
  for (const Site& site : sites) pointers.push_back(&site);
  std::vector<std::string> places;
  for (const auto [machine, rack] : GroupIntoMachines(pointers)) {
    places.push_back(fmt::format("{}/{}", machine, rack));
  }
  return fmt::format("{}", fmt::join(places, " "));
}

TEST(Sites, NamesAloneDecideWhereNoHostIsShared) {
  EXPECT_EQ(Grouped({}), "");
  EXPECT_EQ(Grouped({{"b"}, {"a"}, {"b"}}), "b/ a/ b/");
  EXPECT_EQ(Grouped({{"b", "", {1}}, {"a", "", {2}}, {"b", "", {3}}}), "b/ a/ b/");
}

TEST(Sites, SeveralNamesOnOneHostAreOneMachine) {
  EXPECT_EQ(Grouped({{"disk2", "", {1}}, {"disk1", "", {1, 7}}, {"other", "", {2}}}),
            "disk1/ disk1/ other/");
}

TEST(Sites, AMachineReachesAsFarAsNamesAndHostsLead) {
  EXPECT_EQ(Grouped({{"c", "", {1}}, {"a", "", {2}}, {"b", "", {1}}, {"b", "", {2}}, {"d"}}),
            "a/ a/ a/ a/ d/");
}

TEST(Sites, AKernelIsAMachineUnlessItIsTheOnlyOne) {
  std::vector<Site> sites{{"a", "", {}, 1, 11}, {"b", "", {}, 1, 11}, {"c", "", {}, 1, 12}};
  EXPECT_EQ(Grouped(sites), "a/ a/ c/");
  sites.push_back({"d", "", {}, 2, 21});
  EXPECT_EQ(Grouped(sites), "a/ a/ a/ d/");
  sites[0].machine_is_given = sites[1].machine_is_given = true;
  EXPECT_EQ(Grouped(sites), "a/ a/ a/ d/");
  sites[2].machine_is_given = true;
  EXPECT_EQ(Grouped(sites), "a/ b/ c/ d/");
}

TEST(Sites, AMachineIsInOneRack) {
  EXPECT_EQ(Grouped({{"a", "", {1}}, {"b", "r2", {1}}, {"b", "r1"}, {"c", "r2"}}),
            "a/r1 a/r1 a/r1 c/r2");
}

TEST(Sites, AWorkerThatGetsASilentOnesAddressDoesNotJoinItsMachine) {
  const Site silent{"a", "r", {1}};
  const Site origin{"b", "", {2}};
  for (const Site& destination : {Site{"a", "", {1}}, Site{"a"}, Site{"b", "", {1}}}) {
    const Site apart = SiteAfterMove(silent, origin, destination, false);
    EXPECT_TRUE(IsFormer(apart, silent));
    EXPECT_EQ(Grouped({apart, destination}), "a-before-b/r " + destination.machine + "/");
  }
}

TEST(Sites, OtherMovesLeaveASilentWorkerWhereItIs) {
  const Site silent{"a", "", {1, 2}};
  EXPECT_EQ(SiteAfterMove(silent, {"b", "", {3}}, {"c", "", {4}}, false), silent);
  EXPECT_EQ(SiteAfterMove(silent, {"b", "", {1, 2}}, {"a", "", {1, 5}}, false), silent);
  EXPECT_EQ(SiteAfterMove(silent, {"a-before-b"}, silent, false), silent);
}

}  // namespace
}  // namespace eshuf
