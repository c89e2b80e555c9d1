#include "cluster/coordinator/membership/folder_check.h"

#include <gtest/gtest.h>

#include <vector>

#include "cluster/store/folder_identity.h"

namespace eshuf {
namespace {

using Metadata = OwnCluster::Metadata;
using Folders = std::vector<pb::FolderClaim>;

constexpr uint64_t kOurs = 11 << 16;
constexpr uint64_t kTheirs = 13 << 16;

OwnCluster Own(Metadata metadata, uint64_t id = 0, uint64_t id_of_folder = 0) {
  return {metadata, id, id_of_folder, MarksOf("secret", {"a", "b"})};
}

pb::FolderClaim Folder(uint64_t cluster, const char* host = "a", const char* secret = "secret") {
  pb::FolderClaim claim;
  claim.set_cluster(cluster);
  *claim.mutable_marks() = MarksOf(secret, {"b", host});
  return claim;
}

pb::FolderClaim NewFolder() {
  pb::FolderClaim claim;
  claim.set_is_new(true);
  return claim;
}

TEST(FolderCheck, TheIdInTheMetadataDecidesWhateverTheSecretAndHosts) {
  const OwnCluster own = Own(Metadata::kInUse, kOurs);
  EXPECT_EQ(JudgeFolder(own, Folder(0)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(own, Folder(kOurs, "x", "earlier")), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(own, Folder(kTheirs)), FolderVerdict::kRefuse);
}

TEST(FolderCheck, EmptyMetadataAdmitsFoldersOfItsSecret) {
  EXPECT_EQ(JudgeFolder(Own(Metadata::kEmpty), Folder(kOurs, "x")), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kEmpty), Folder(kTheirs, "a", "other")),
            FolderVerdict::kRefuse);
}

TEST(FolderCheck, ACoordinatorWithoutAQuorumRefusesNobodyAndAdmitsNoStranger) {
  EXPECT_EQ(JudgeFolder(Own(Metadata::kUnread, 0, kOurs), Folder(kOurs)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kUnread, 0, kOurs), Folder(kTheirs)), FolderVerdict::kWait);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kUnread), Folder(kOurs)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kUnread), Folder(kTheirs, "x")), FolderVerdict::kWait);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kUnread), Folder(kTheirs, "a", "other")),
            FolderVerdict::kWait);
}

TEST(FolderCheck, AnUpgradeTakesNoIdFromALentFolder) {
  const OwnCluster own = Own(Metadata::kInUse);
  EXPECT_EQ(JudgeFolder(own, Folder(kTheirs, "x")), FolderVerdict::kWait);
  EXPECT_EQ(IdToTake(own, Folders{Folder(0), Folder(0), Folder(kTheirs, "x")}), 0);
}

TEST(FolderCheck, OlderMetadataTakesTheIdOfItsFolders) {
  const OwnCluster own = Own(Metadata::kInUse);
  EXPECT_EQ(IdToTake(own, Folders{Folder(0), Folder(0), Folder(kOurs)}), kOurs);
  EXPECT_EQ(IdToTake(own, Folders{NewFolder(), NewFolder(), Folder(kOurs, "x")}), kOurs + 1);
  EXPECT_EQ(IdToTake(own, Folders{Folder(kOurs), Folder(kTheirs)}), std::nullopt);
}

TEST(FolderCheck, ARestoreElsewhereTakesFoldersButGivesNoneBack) {
  const OwnCluster empty = Own(Metadata::kEmpty);
  EXPECT_EQ(IdAfterRestore(empty, Folders{NewFolder(), Folder(kTheirs)}, kOurs), kOurs + 1);
  EXPECT_EQ(IdAfterRestore(empty, Folders{Folder(kOurs + 1, "x")}, kOurs), kOurs + 2);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kInUse, kOurs + 1), Folder(kOurs)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(Own(Metadata::kInUse, kOurs), Folder(kOurs + 1)), FolderVerdict::kRefuse);
}

TEST(FolderCheck, ARestoreInPlaceKeepsTheIdOfItsFoldersAndHearsNoneOfACopy) {
  const OwnCluster empty = Own(Metadata::kEmpty);
  EXPECT_EQ(IdAfterRestore(empty, Folders{Folder(kOurs)}, kOurs), kOurs);
  EXPECT_EQ(IdAfterRestore(empty, Folders{Folder(kOurs), Folder(kOurs + 1)}, kOurs), kOurs + 1);
  const Folders returned{Folder(kOurs), Folder(kOurs + 1, "x")};
  EXPECT_NE(ObjectionToRestore(empty, returned, kOurs), "");
  EXPECT_NE(ObjectionToRestore(empty, returned, 0), "");
  EXPECT_NE(ObjectionToRestore(empty, returned, std::nullopt), "");
}

TEST(FolderCheck, NoRestoreMixesTwoClusters) {
  const OwnCluster own = Own(Metadata::kEmpty);
  const Folders both{Folder(kOurs), Folder(kTheirs)};
  EXPECT_EQ(ObjectionToRestore(own, both, kOurs), "");
  EXPECT_NE(ObjectionToRestore(own, both, 0), "");
  EXPECT_NE(ObjectionToRestore(own, both, std::nullopt), "");
  EXPECT_NE(ObjectionToRestore(own, Folders{Folder(kOurs)}, kTheirs), "");
  EXPECT_NE(ObjectionToRestore(Own(Metadata::kInUse, kOurs), {}, kTheirs), "");
  const Folders lent{NewFolder(), NewFolder(), Folder(kTheirs, "x")};
  EXPECT_NE(ObjectionToRestore(own, lent, std::nullopt), "");
  EXPECT_EQ(ObjectionToRestore(own, Folders{NewFolder(), NewFolder(), Folder(kOurs)}, std::nullopt),
            "");
}

}  // namespace
}  // namespace eshuf
