#include "cluster/store/disk_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/store/blob_store.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

constexpr OwnerId kOwner(1);

std::vector<int> Dealt(const std::vector<DiskOffer>& offers, const std::vector<uint64_t>& sizes) {
  DiskTurns turns(offers.size());
  std::vector<int> large_files(offers.size());
  for (size_t file = 0; file < 1200; ++file) {
    const size_t disk = turns.Next(SharesOfDisks(offers)).value_or(0);
    turns.Ended(disk, sizes[file % sizes.size()]);
    large_files[disk] += sizes[file % sizes.size()] >= kMiB ? 1 : 0;
  }
  return large_files;
}

auto About(int count) { return testing::AllOf(testing::Ge(count - 10), testing::Le(count + 10)); }

TEST(DiskShares, FollowSpeedAndRoom) {
  const DiskOffer usual{.free_bytes = 800, .reserve_bytes = 10, .bytes_per_second = 100};
  const DiskOffer slow{.free_bytes = 800, .bytes_per_second = 16};
  const DiskOffer cramped{.free_bytes = 40};
  const DiskOffer full{.free_bytes = 10, .reserve_bytes = 10};
  EXPECT_THAT(Dealt({usual, usual, usual}, {kMiB}), ElementsAre(400, 400, 400));
  EXPECT_THAT(Dealt({usual, slow}, {kMiB}), ElementsAre(About(1000), About(200)));
  EXPECT_THAT(Dealt({cramped, usual}, {kMiB}), ElementsAre(About(200), About(1000)));
  EXPECT_THAT(Dealt({full, usual, {.usable = false}}, {kMiB}), ElementsAre(0, 1200, 0));
  EXPECT_THAT(Dealt({full, full}, {kMiB}), ElementsAre(600, 600));
  EXPECT_THAT(Dealt({usual, usual}, {kMiB, 100}), ElementsAre(About(300), About(300)));
}

struct TwoDisks : testing::Test {
  pb::Blob Put(const std::string& name) {
    BlobWriter writer(store, kOwner, name);
    writer.Append(name);
    writer.Commit();
    return writer.blob();
  }

  std::multiset<std::string> Names() {
    std::multiset<std::string> names;
    for (const auto next = store.WalkNames(kOwner); const auto name = next();) names.insert(*name);
    return names;
  }

  void Drop(size_t disk) {
    disks.Drop(disk, "dead", [this] { store.NoteLoss(); });
  }

  TestFolder folder;
  std::unique_ptr<Disk> first = OpenRealDisk(folder.Path("first"));
  std::unique_ptr<Disk> second = OpenRealDisk(folder.Path("second"));
  DiskSet disks{{{.disk = first.get()}, {.disk = second.get()}}, 0};
  BlobStore store{disks.joined()};
};

TEST_F(TwoDisks, ADroppedOneCostsOnlyItsOwnBlobs) {
  const pb::Blob on_first = Put("a");
  const pb::Blob on_second = Put("b");
  Drop(0);
  EXPECT_THAT(Names(), ElementsAre("b"));
  EXPECT_EQ(store.blobs_damaged(), 1);
  EXPECT_THROW(store.Confirm(on_first), Error);
  store.Confirm(on_second);
  disks.TakeBack(0);
  store.Confirm(on_first);
}

TEST_F(TwoDisks, ABlobThatBothHaveCountsOnceAndGoesFromBoth) {
  Put("a");
  const uint64_t sum = store.NameSum(kOwner);
  Drop(0);
  Put("a");
  disks.TakeBack(0);
  EXPECT_THAT(Names(), ElementsAre("a"));
  EXPECT_EQ(store.NameSum(kOwner), sum);
  store.Remove(kOwner, "a");
  EXPECT_THAT(Names(), ElementsAre());
}

TEST_F(TwoDisks, ANewCopyReplacesTheOneOnTheOtherDisk) {
  Put("a");
  Put("a");
  Drop(1);
  EXPECT_THAT(Names(), ElementsAre());
}

TEST_F(TwoDisks, ADraftOnADroppedOneIsNotCommitted) {
  BlobWriter writer(store, kOwner, "a");
  Drop(0);
  EXPECT_THROW(writer.Commit(), Error);
}

TEST_F(TwoDisks, OneFileSystemCountsOnce) {
  EXPECT_EQ(disks.Measure().total_bytes, first->Space().total_bytes);
}

}  // namespace
}  // namespace eshuf
