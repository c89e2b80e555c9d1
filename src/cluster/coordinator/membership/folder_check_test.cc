#include "cluster/coordinator/membership/folder_check.h"

#include <gtest/gtest.h>

#include <vector>

#include "cluster/store/folder_identity.h"

namespace eshuf {
namespace {

using Metadata = OwnCluster::Metadata;
using Folders = std::vector<pb::FolderClaim>;

constexpr uint64_t kOurs = FirstClusterId(0x1111'1111'1111'1111);
constexpr uint64_t kTheirs = FirstClusterId(0x1313'1313'1313'1313);
constexpr uint64_t kRandom = 0xabcd'ef01;
constexpr uint64_t kMoved = ClusterIdAfter(kOurs, kRandom);
constexpr uint64_t kCopied = ClusterIdAfter(kOurs, kRandom + 0x100);

OwnCluster Own(Metadata metadata, uint64_t id = 0, uint64_t id_of_folder = 0) {
  return {.metadata = metadata,
          .id = id,
          .id_of_folder = id_of_folder,
          .marks = MarksOf("secret", {"a", "b"})};
}

pb::FolderClaim Folder(uint64_t cluster, const char* host = "a", const char* secret = "secret") {
  pb::FolderClaim claim;
  claim.set_cluster(cluster);
  *claim.mutable_marks() = MarksOf(secret, {"b", host});
  return claim;
}

uint64_t IdAfterRestore(const OwnCluster& own, const Folders& folders, uint64_t former) {
  return LineageAfterRestore(own, folders, {.id = former}, kRandom).id;
}

std::optional<uint64_t> IdToTake(const OwnCluster& own, const Folders& folders) {
  const std::optional<Lineage> taken = LineageToTake(own, folders, kRandom);
  return taken ? std::optional(taken->id) : std::nullopt;
}

std::string ObjectionToRestore(const OwnCluster& own, const Folders& folders, uint64_t id) {
  return ObjectionToRestore(own, folders, Lineage{.id = id});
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
  EXPECT_EQ(IdToTake(own, Folders{NewFolder(), NewFolder(), Folder(kOurs, "x")}), kMoved);
  EXPECT_EQ(IdToTake(own, Folders{Folder(kOurs), Folder(kTheirs)}), std::nullopt);
}

TEST(FolderCheck, ARestoreElsewhereTakesFoldersButGivesNoneBack) {
  const OwnCluster empty = Own(Metadata::kEmpty);
  EXPECT_EQ(IdAfterRestore(empty, Folders{NewFolder(), Folder(kTheirs)}, kOurs), kMoved);
  EXPECT_EQ(IdAfterRestore(empty, Folders{Folder(kOurs + 1, "x")}, kOurs), kMoved + 1);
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

TEST(FolderCheck, TwoRestoresOfOneBackupRefuseEachOthersFoldersHoweverOftenTheyMove) {
  OwnCluster own = Own(Metadata::kInUse, kMoved);
  EXPECT_EQ(JudgeFolder(own, Folder(kCopied)), FolderVerdict::kRefuse);
  const OwnCluster empty = Own(Metadata::kEmpty);
  const Lineage again =
      LineageAfterRestore(empty, Folders{Folder(kMoved, "x")}, {.id = kOurs}, 7 << 8);
  own.id = again.id;
  own.earlier = again.earlier;
  EXPECT_EQ(JudgeFolder(own, Folder(kOurs)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(own, Folder(kMoved)), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(own, Folder(kCopied)), FolderVerdict::kRefuse);
  const Folders both{Folder(kMoved, "x"), Folder(kCopied, "y")};
  EXPECT_NE(ObjectionToRestore(empty, both, kOurs), "");
  EXPECT_NE(ObjectionToRestore(empty, both, std::nullopt), "");
  EXPECT_NE(ObjectionToRestore(empty, Folders{Folder(kCopied, "y")}, kMoved), "");
}

TEST(FolderCheck, ABackupWithoutAnIdAdmitsTheFoldersOfItsHostsUnderANewSecret) {
  OwnCluster own = Own(Metadata::kInUse);
  EXPECT_EQ(JudgeFolder(own, Folder(kOurs, "a", "earlier")), FolderVerdict::kRefuse);
  own.is_restored = true;
  EXPECT_EQ(JudgeFolder(own, Folder(kOurs, "a", "earlier")), FolderVerdict::kAdmit);
  EXPECT_EQ(JudgeFolder(own, Folder(kTheirs, "x", "other")), FolderVerdict::kRefuse);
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
