#include "cluster/store/blob_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>

#include "cluster/protocol/ids.h"
#include "runtime/base/checksum.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Blobs : public testing::Test {
 protected:
  std::vector<std::string> Names() {
    std::vector<std::string> names;
    for (const auto next = store_.WalkNames(OwnerId(1)); auto name = next();)
      names.push_back(*name);
    return names;
  }

  Blobs() {
    for (uint32_t i = 0; bytes_.size() < (2 * kPageBytes) + 100; ++i) AppendAs(bytes_, i);
  }

  pb::Blob Store(OwnerId owner, const std::string& name) {
    BlobWriter writer(store_, owner, name);
    writer.Append(bytes_.substr(0, 1000));
    writer.Append(bytes_.substr(1000));
    writer.Commit();
    return writer.blob();
  }

  std::string Read(const pb::Blob& blob, uint64_t offset, size_t size) {
    std::string read(size, '\0');
    BlobReader(store_, blob).Read(offset, read);
    return read;
  }

  void FlipBit(const std::string& path, uint64_t offset) {
    std::string stored(disk_->Open(path)->Size(), '\0');
    disk_->Open(path)->Read(0, stored);
    stored.at(offset) ^= 1;
    folder_.Write(path, stored);
  }

  TestFolder folder_;
  std::unique_ptr<Disk> disk_ = OpenRealDisk(folder_.Path());
  BlobStore store_{*disk_};
  std::string bytes_;
};

TEST_F(Blobs, WhatIsReadPastThePageCacheIsCheckedToo) {
  const pb::Blob blob = Store(OwnerId(1), "a");
  std::string memory(4 * kPageBytes, '\0');
  const std::span<char> into = InStepWith(7, memory).first(bytes_.size() - 7);
  BlobReader(store_, blob).ReadDirectly(7, into);
  EXPECT_EQ(View(into), bytes_.substr(7));
  FlipBit("blobs/0000000000000001/a", kPageBytes + 1);
  EXPECT_THROW(BlobReader(store_, blob).ReadDirectly(7, into), Error);
  EXPECT_THAT(Names(), IsEmpty());
}

TEST_F(Blobs, ScatteredRangesComeEndToEndAndOnlyTheirPagesAreChecked) {
  for (uint32_t i = 0; bytes_.size() < 3000 * kPageBytes + 5; ++i) AppendAs(bytes_, i);
  const pb::Blob blob = Store(OwnerId(1), "a");
  const std::vector<uint64_t> offsets{0,
                                      3,
                                      4090,
                                      3 * kPageBytes,
                                      3 * kPageBytes,
                                      9 * kPageBytes + 1,
                                      2500 * kPageBytes - 1,
                                      bytes_.size() - 9,
                                      bytes_.size()};
  const std::vector<uint32_t> sizes{2, 0, 10, 0, 100, 20 * kPageBytes, 2, 9, 0};
  std::string expected;
  for (size_t i = 0; i < offsets.size(); ++i) expected += bytes_.substr(offsets[i], sizes[i]);
  const auto read = [&] {
    std::string into(expected.size(), '\0');
    std::string buffer(8 * kPageBytes, '\0');
    BlobReader(store_, blob).ReadScattered(offsets, sizes, into, buffer);
    return into;
  };
  EXPECT_TRUE(read() == expected);
  FlipBit("blobs/0000000000000001/a", 2 * kPageBytes);
  EXPECT_TRUE(read() == expected);
  FlipBit("blobs/0000000000000001/a", 2500 * kPageBytes);
  EXPECT_THROW(read(), Error);
  EXPECT_THAT(Names(), IsEmpty());
}

// A sync shows by failing, since the folders are gone.
TEST_F(Blobs, AnUnfinishedCommitMakesOnlyItsOwnerSync) {
  Store(OwnerId(2), "a");
  disk_->MakeFolder("blobs/0000000000000001/a/in-the-way");
  EXPECT_THROW(Store(OwnerId(1), "a"), Error);
  disk_->Remove("blobs");
  EXPECT_THROW(store_.SyncNames(OwnerId(1)), Error);
  EXPECT_NO_THROW(store_.SyncNames(OwnerId(2)));
}

TEST_F(Blobs, APermitToDeleteEndsOnceSomebodyElseCountsOnTheOwnersBlobs) {
  const pb::Blob blob = Store(OwnerId(1), "a");
  DeletionPermits& permits = store_.permits();
  const auto holds_after = [&](const std::function<void()>& event) {
    permits.Grant(OwnerId(1), 7);
    event();
    return permits.Use(OwnerId(1), 7, [] {});
  };
  EXPECT_TRUE(holds_after([&] { permits.Revoke(OwnerId(1), 7); }));
  EXPECT_TRUE(holds_after([&] { Store(OwnerId(2), "a"); }));
  EXPECT_FALSE(holds_after([&] { permits.Revoke(OwnerId(1)); }));
  EXPECT_FALSE(holds_after([&] { permits.Grant(OwnerId(1), 8); }));
  EXPECT_FALSE(holds_after([&] { Store(OwnerId(1), "b"); }));
  EXPECT_FALSE(holds_after([&] { store_.Confirm(blob); }));
}

TEST_F(Blobs, AnyRangeAndTheChecksumOfAnyPrefixCanBeRead) {
  const pb::Blob blob = Store(OwnerId(1), "a");
  const std::vector<uint64_t> places{0, 1, kPageBytes - 1, kPageBytes, kPageBytes + 1, blob.size()};
  for (const uint64_t end : places) {
    EXPECT_EQ(BlobReader(store_, blob).PrefixCrc(end), Crc32(bytes_.substr(0, end)));
    for (const uint64_t begin : places) {
      if (begin > end) break;
      EXPECT_TRUE(Read(blob, begin, end - begin) == bytes_.substr(begin, end - begin));
    }
  }
  EXPECT_THAT([&] { Read(blob, blob.size(), 1); }, FailsWith("ends at"));
}

TEST_F(Blobs, AFlippedBitAnywhereInTheFileIsFoundAndTheCopyDropped) {
  const std::string path = "blobs/0000000000000001/a";
  Store(OwnerId(1), "a");
  std::vector<uint64_t> offsets{0, kPageBytes};
  for (uint64_t at = bytes_.size() - 1; at < disk_->Open(path)->Size(); ++at) offsets.push_back(at);
  for (const uint64_t offset : offsets) {
    Store(OwnerId(1), "a");
    FlipBit(path, offset);
    EXPECT_THAT([&] { store_.Scrub(OwnerId(1), "a"); }, FailsWith("damaged")) << offset;
    EXPECT_THAT(Names(), IsEmpty());
  }
  EXPECT_EQ(store_.blobs_damaged(), offsets.size());
}

TEST_F(Blobs, AskingForOtherBytesUnderItsNameDoesNotDropABlob) {
  pb::Blob other = Store(OwnerId(1), "a");
  other.set_crc(other.crc() + 1);
  EXPECT_THAT([&] { Read(other, 0, 1); }, FailsWith("other bytes"));
  EXPECT_THAT(Names(), ElementsAre("a"));
}

TEST_F(Blobs, AReaderOfADamagedCopyLeavesTheOneThatHasReplacedIt) {
  const pb::Blob blob = Store(OwnerId(1), "a");
  FlipBit("blobs/0000000000000001/a", 10);
  BlobReader of_the_damaged(store_, blob);
  Store(OwnerId(1), "a");
  std::string read(20, '\0');
  EXPECT_THAT([&] { of_the_damaged.Read(0, read); }, FailsWith("damaged"));
  EXPECT_TRUE(Read(blob, 0, blob.size()) == bytes_);
}

TEST_F(Blobs, ABlobExistsOnlyOnceItIsCommitted) {
  BlobWriter writer(store_, OwnerId(1), "a");
  writer.Append(bytes_);
  EXPECT_THAT(store_.Owners(), IsEmpty());
  const BlobStore restarted(*disk_);
  EXPECT_THAT(disk_->List("drafts"), IsEmpty());
}

TEST_F(Blobs, RemovingAnOwnerLeavesTheOthers) {
  Store(OwnerId(1), "a");
  const pb::Blob kept = Store(OwnerId(0x10), "a");
  store_.RemoveOwner(OwnerId(1));
  EXPECT_THAT(store_.Owners(), ElementsAre(0x10));
  EXPECT_TRUE(Read(kept, 0, kept.size()) == bytes_);
}

TEST_F(Blobs, AStrayFileIsNoBlob) {
  Store(OwnerId(1), "a");
  const uint64_t sum = store_.NameSum(OwnerId(1));
  folder_.Write("blobs/0000000000000001/.nfs0001", "x");
  EXPECT_THAT(Names(), ElementsAre("a"));
  EXPECT_EQ(store_.NameSum(OwnerId(1)), sum);
}

TEST_F(Blobs, AFailureToOpenABlobThatIsNotThereIsForgotten) {
  // A loop of links fails as a lack of descriptors does, which the sanitizers cannot bear.
  Store(OwnerId(1), "b");
  const std::string path = folder_.Path("blobs/0000000000000001/a");
  std::filesystem::create_symlink("a", path);
  EXPECT_THROW(store_.Describe(OwnerId(1), "a"), Error);
  ASSERT_NE(store_.ReadFailure(), "");
  std::filesystem::remove(path);
  store_.Tidy();
  EXPECT_EQ(store_.ReadFailure(), "");
}

TEST_F(Blobs, ANameIsNeverAPath) {
  for (const char* const name : {"", "..", "a/b"}) {
    EXPECT_THAT([&] { Store(OwnerId(1), name); }, FailsWith("name must be"));
  }
}

}  // namespace
}  // namespace eshuf
