#include "app/launch/etcd_version.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

using testing::HasSubstr;

std::string Refusal(EtcdVersion own, const EtcdVersions& running, const TestFolder& folder) {
  try {
    RequireFittingEtcd({"etcd", own}, running, folder.Path());
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(EtcdVersion, AMemberJoinsOnlyAClusterOfItsOwnMinorVersionOrTheOneBefore) {
  const TestFolder empty;
  const EtcdVersions old{{3, 4, 0}, {{3, 4, 23}, {3, 5, 30}}};
  EXPECT_EQ(Refusal({3, 4, 23}, old, empty), "");
  EXPECT_EQ(Refusal({3, 5, 16}, old, empty), "");
  EXPECT_THAT(Refusal({3, 6, 4}, old, empty), HasSubstr("upgrade all members to 3.5"));
  const EtcdVersions newer{{3, 5, 0}, {{3, 5, 30}, {3, 5, 30}}};
  EXPECT_THAT(Refusal({3, 4, 23}, newer, empty), HasSubstr("use 3.5 again"));
  EXPECT_EQ(Refusal({3, 5, 16}, newer, empty), "");
  EXPECT_EQ(Refusal({3, 6, 4}, newer, empty), "");
}

TEST(EtcdVersion, AClusterThatHasNotSettledItsVersionHasThatOfItsMembers) {
  const TestFolder folder;
  const EtcdVersions unsettled{{3, 0, 0}, {{3, 4, 23}, {3, 5, 30}}};
  EXPECT_EQ(Refusal({3, 4, 23}, unsettled, folder), "");
  EXPECT_NE(Refusal({3, 6, 0}, unsettled, folder), "");
}

TEST(EtcdVersion, NoMemberThatMayHaveLostAPromotionIsFollowedBy36) {
  const TestFolder empty;
  EXPECT_THAT(Refusal({3, 6, 4}, {{3, 5, 0}, {{3, 5, 30}, {3, 5, 19}}}, empty),
              HasSubstr("3.5.26"));
}

TEST(EtcdVersion, OnlyALate36IsFollowedBy37) {
  const TestFolder empty;
  EXPECT_THAT(Refusal({3, 7, 5}, {{3, 6, 0}, {{3, 6, 17}, {3, 6, 4}}}, empty), HasSubstr("3.6.11"));
  EXPECT_EQ(Refusal({3, 7, 5}, {{3, 6, 0}, {{3, 6, 11}, {3, 7, 5}}}, empty), "");
}

TEST(EtcdVersion, TheFolderCountsOnlyWithDataAndWhileNoMemberRuns) {
  TestFolder folder;
  folder.Write("version", "3.5.16");
  EXPECT_EQ(Refusal({3, 4, 23}, {}, folder), "");
  folder.Write("data/member", "");
  EXPECT_THAT(Refusal({3, 4, 23}, {}, folder), HasSubstr("use 3.5 again"));
  EXPECT_THAT(Refusal({3, 6, 4}, {}, folder), HasSubstr("3.5.26"));
  EXPECT_EQ(Refusal({3, 4, 23}, {{3, 4, 0}, {{3, 4, 23}}}, folder), "");
}

}  // namespace
}  // namespace eshuf
