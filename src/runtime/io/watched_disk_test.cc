#include "runtime/io/watched_disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <set>
#include <thread>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/bounded_disk.h"

namespace eshuf {
namespace {

using namespace std::chrono_literals;

auto FailsWith(ErrorKind kind) {
  return testing::Throws<Error>(testing::Property(&Error::kind, kind));
}

std::unique_ptr<Disk> Watched(const std::string& folder, uint64_t size_bytes = 0) {
  std::filesystem::create_directory(folder);
  return WatchDisk(
      std::make_shared<DiskWatch>(folder, 10min),
      [=] { return OpenBoundedDisk(folder, size_bytes, 0); }, 2 * kSectorBytes);
}

TEST(DiskWatch, RefusesCallsUntilTheOverdueOneHasEnded) {
  const auto watch = std::make_shared<DiskWatch>("disk", 40ms);
  std::promise<void> answer;
  const auto hang = [answered = answer.get_future().share()] { answered.wait(); };
  EXPECT_THAT([&] { watch->Call(hang); }, FailsWith(ErrorKind::kUnavailable));
  EXPECT_THAT([&] { watch->Call([] { FAIL(); }); }, FailsWith(ErrorKind::kUnavailable));
  const auto postponed = std::make_shared<std::promise<void>>();
  const std::future<void> done = postponed->get_future();
  watch->CallEventually([postponed] { postponed->set_value(); });
  EXPECT_EQ(done.wait_for(0s), std::future_status::timeout);
  EXPECT_EQ(std::make_shared<DiskWatch>("other", 10min)->Call([] { return 7; }), 7);

  answer.set_value();
  done.wait();
  for (int value = 0; value != 7; std::this_thread::yield()) {
    try {
      value = watch->Call([] { return 7; });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the overdue call is still ending.
    }
  }
}

TEST(WatchedDisk, MovesMoreBytesThanItsBufferHoldsFromAnyOffset) {
  const TestFolder folder;
  const auto disk = Watched(folder.Path("disk"));
  const std::string bytes = SecureRandomBytes(100'000);
  const auto file = disk->Create("file");
  file->Write(0, bytes.substr(0, 33'333));
  file->WriteDirectly(33'333, bytes.substr(33'333));
  EXPECT_EQ(file->Size(), bytes.size());
  std::string read(bytes.size() - 5, '\0');
  disk->Open("file")->ReadDirectly(5, read);
  EXPECT_EQ(read, bytes.substr(5));
  EXPECT_THAT([&] { file->Read(6, read); }, FailsWith(ErrorKind::kCorrupt));
  EXPECT_THAT([&] { disk->Open("other"); }, FailsWith(ErrorKind::kNotFound));
}

TEST(WatchedDisk, WalksAndRemovesAFolderOfManyFiles) {
  const TestFolder folder;
  const auto disk = Watched(folder.Path("disk"));
  disk->MakeFolder("many");
  for (int file = 0; file < 512; ++file) disk->Create(fmt::format("many/{}", file));
  std::set<std::string> names;
  for (const auto next = disk->Walk("many"); const auto name = next();) names.insert(*name);
  EXPECT_EQ(names.size(), 512);
  disk->Remove("many");
  EXPECT_THAT(disk->List(""), testing::IsEmpty());
}

TEST(BoundedDisk, CountsWhatIsThereAndWhatComesAndGoes) {
  const TestFolder folder;
  const std::string bytes(400, 'x');
  Watched(folder.Path("disk"))->Create("old")->Write(0, bytes);
  const auto disk = Watched(folder.Path("disk"), 1000);
  EXPECT_EQ(disk->Space().total_bytes, 1000);
  EXPECT_EQ(disk->Space().free_bytes, 600);
  auto scratch = disk->CreateScratch();
  scratch->Write(0, bytes);
  EXPECT_THAT([&] { disk->Create("new")->Write(0, bytes); }, FailsWith(ErrorKind::kExhausted));
  scratch.reset();
  disk->Create("new")->Write(0, bytes);
  EXPECT_EQ(disk->Space().free_bytes, 200);
  disk->Rename("new", "old");
  EXPECT_EQ(disk->Space().free_bytes, 600);
  disk->Discard("old");
  EXPECT_EQ(disk->Space().free_bytes, 1000);
}

TEST(BoundedDisk, DoesNotRecreateAFolderThatHasGone) {
  const TestFolder folder;
  const auto disk = Watched(folder.Path("disk"));
  disk->MakeFolder("drafts");
  std::filesystem::remove_all(folder.Path("disk"));
  EXPECT_THAT([&] { disk->MakeFolder("drafts"); }, FailsWith(ErrorKind::kNotFound));
  EXPECT_FALSE(std::filesystem::exists(folder.Path("disk")));
}

}  // namespace
}  // namespace eshuf
