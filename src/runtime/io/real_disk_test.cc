#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/appender.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

auto FailsWith(ErrorKind kind, const std::string& path) {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::kind, kind),
                     testing::Property(&Error::what, testing::HasSubstr(path))));
}

std::string Contents(File& file) {
  std::string bytes(file.Size(), '\0');
  file.Read(0, bytes);
  return bytes;
}

class RealDiskTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(folder_); }

  fs::path folder_ = fmt::format("{}eshuf-disk-{}", testing::TempDir(), getpid());
  std::unique_ptr<Disk> disk_ = OpenRealDisk(folder_);
};

TEST_F(RealDiskTest, BytesThatPassThePageCacheMixWithThoseThatDoNot) {
  const std::unique_ptr<File> file = disk_->Create("a");
  Appender out(*file);
  std::string all;
  std::string memory(5 * kSectorBytes, '\0');
  for (const size_t stage_bytes : {memory.size(), size_t{0}, size_t{100}, 2 * kSectorBytes}) {
    for (const size_t size : {2 * kSectorBytes, size_t{0}, size_t{1}, size_t{50'001}}) {
      const std::string bytes = SecureRandomBytes(size);
      out.WriteThrough(std::span(memory).first(stage_bytes));
      out.Append(bytes);
      all += bytes;
    }
    out.WriteThrough({});
    ASSERT_TRUE(Contents(*file) == all);
  }
  for (const uint64_t offset : {uint64_t{0}, uint64_t{4097}, all.size() - memory.size()}) {
    for (const std::span<char> into :
         {InStepWith(offset, memory), InStepWith(offset + 1, memory)}) {
      file->ReadDirectly(offset, into);
      EXPECT_TRUE(View(into) == all.substr(offset, into.size()));
    }
  }
  const uint64_t last = all.size() - (2 * kSectorBytes);
  EXPECT_THAT([&] { file->ReadDirectly(last, InStepWith(last, memory)); },
              FailsWith(ErrorKind::kCorrupt, "/a"));
}

TEST_F(RealDiskTest, WithoutWaitingNothingIsOpenedOrWrittenAndNoReadComesOutShort) {
  const std::unique_ptr<File> file = disk_->Create("a");
  file->Write(0, "ab");
  std::string bytes(3, '\0');
  const auto open = [&] { disk_->Open("a"); };
  const auto write = [&] { file->Write(0, "xy"); };
  const auto read_past_the_end = [&] { file->Read(0, bytes); };
  EXPECT_FALSE(TryWithoutWaiting(open));
  EXPECT_FALSE(TryWithoutWaiting(write));
  EXPECT_FALSE(TryWithoutWaiting(read_past_the_end));
  EXPECT_EQ(Contents(*file), "ab");
}

TEST_F(RealDiskTest, ReadsBackWhatWasWrittenAtAnyOffset) {
  const std::string large(9 * kMiB, 'x');
  const std::unique_ptr<File> file = disk_->Create("a");
  file->Write(3, large);
  file->Write(0, "ab");
  file->Sync();
  disk_->SyncFolder("");
  EXPECT_TRUE(Contents(*disk_->Open("a")) == std::string("ab\0", 3) + large);
  EXPECT_EQ(disk_->Create("a")->Size(), 0);
}

TEST_F(RealDiskTest, FailuresHaveAKindAndNameThePath) {
  disk_->Create("short")->Write(0, "ab");
  std::string three(3, '\0');
  EXPECT_THAT([&] { disk_->Open("short")->Read(0, three); },
              FailsWith(ErrorKind::kCorrupt, "short"));
  EXPECT_THAT([&] { disk_->Open("gone"); }, FailsWith(ErrorKind::kNotFound, "gone"));
  EXPECT_THAT([&] { disk_->Rename("gone", "b"); }, FailsWith(ErrorKind::kNotFound, "gone"));
  EXPECT_THAT([&] { disk_->MakeFolder("short/b"); }, FailsWith(ErrorKind::kConflict, "short"));
}

TEST_F(RealDiskTest, ListsRenamesAndRemoves) {
  disk_->MakeFolder("a/b");
  disk_->MakeFolder("a/b");
  for (const char* name : {"a/z", "a/c", "a/y", "a/b/x"}) disk_->Create(name)->Write(0, name);
  disk_->Rename("a/y", "a/z");
  EXPECT_THAT(disk_->List("a"), ElementsAre("b", "c", "z"));
  EXPECT_EQ(Contents(*disk_->Open("a/z")), "a/y");
  disk_->Remove("a");
  disk_->Remove("a");
  EXPECT_THAT(disk_->List("a"), IsEmpty());
  EXPECT_THAT(disk_->List(""), IsEmpty());
}

TEST_F(RealDiskTest, AScratchFileHasNoName) {
  const std::unique_ptr<File> file = disk_->CreateScratch();
  file->Write(0, "spill");
  EXPECT_EQ(Contents(*file), "spill");
  EXPECT_THAT(disk_->List(""), IsEmpty());
}

TEST_F(RealDiskTest, OtherUsersCanReadNothing) {
  disk_->MakeFolder("a/b");
  disk_->Create("a/b/c");
  for (const char* path : {"", "a", "a/b"}) {
    EXPECT_EQ(fs::status(folder_ / path).permissions() & fs::perms::all, fs::perms::owner_all);
  }
  EXPECT_EQ(fs::status(folder_ / "a/b/c").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace
}  // namespace eshuf
