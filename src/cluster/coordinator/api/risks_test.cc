#include "cluster/coordinator/api/risks.h"

#include <gtest/gtest.h>

#include <initializer_list>
#include <vector>

namespace eshuf {
namespace {

bool Outlasts(std::initializer_list<const char*> addresses) {
  std::vector<MetaMember> members;
  for (const char* address : addresses) members.push_back({.address = address, .votes = true});
  return QuorumOutlastsAnyMachine(members);
}

TEST(Risks, AQuorumOutlastsAMachineOnlyWithAMajorityOnOthers) {
  EXPECT_FALSE(Outlasts({"https://a:1"}));
  EXPECT_FALSE(Outlasts({"https://a:1", "https://b:1"}));
  EXPECT_TRUE(Outlasts({"https://a:1", "https://b:1", "https://c:1"}));
  EXPECT_FALSE(Outlasts({"https://a:1", "https://a:2", "https://c:1"}));
  EXPECT_TRUE(
      Outlasts({"https://a:1", "https://a:2", "https://b:1", "https://b:2", "https://c:1"}));
  EXPECT_TRUE(Outlasts({"https://127.0.0.1:1", "https://127.0.0.1:2", "https://127.0.0.1:3"}));
}

}  // namespace
}  // namespace eshuf
