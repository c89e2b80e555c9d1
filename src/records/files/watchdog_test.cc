#include "records/files/watchdog.h"

#include <latch>
#include <thread>

#include "records/files/watched_storage.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

using namespace std::chrono_literals;

int AskAt(const std::string& path) {
  return AskWatched(path, 60s, [] { return 7; });
}

TEST(Watchdog, CallsThatHangAreLeftBehindAndTheFolderAroundThemIsRefusedUntilTheyReturn) {
  const auto answers = std::make_shared<std::latch>(1);
  const auto hang = [answers](const std::string& path) {
    EXPECT_THAT([&] { CallWatched(path, 0s, [answers] { answers->wait(); }); },
                FailsWith(path + ": its file system has not answered"));
  };
  hang("/proc/a/1");
  EXPECT_THAT([] { AskAt("/proc/a/2"); }, FailsWith("/proc/a/2: its file system still does not"));
  EXPECT_EQ(AskAt("/proc/b/1"), 7);

  hang("/proc/a/x/1");
  hang("resolved:/proc/a/y/1");
  EXPECT_EQ(AskAt("/proc/a/z/1"), 7);
  for (size_t silent = 3; silent < SilentFoldersMax(); ++silent) {
    hang("/proc/a/" + std::to_string(silent) + "/1");
  }
  EXPECT_THAT([] { AskAt("/proc/a/z/1"); }, FailsWith("still does not answer"));
  EXPECT_EQ(AskAt("/proc/ab/1"), 7);
  EXPECT_EQ(AskAt("/proc/1"), 7);

  hang("/proc/b/1");
  EXPECT_THAT([] { AskAt("/proc/d/1"); }, FailsWith("still does not answer"));
  EXPECT_EQ(AskAt("/on/another/mount"), 7);

  answers->count_down();
  for (bool refused = true; refused; std::this_thread::yield()) {
    refused = !testing::Value([] { AskAt("/proc/a/2"); }, testing::Not(testing::Throws<Error>()));
  }
}

TEST(WatchedStorage, ReadsBackWhatItWroteInStepsOfAnySize) {
  const TestFolder folder;
  const std::string bytes = SecureRandomBytes(600'001);
  const std::unique_ptr<FileWriter> writer = WatchedStorage().Create(folder.Path("a"));
  writer->Append(bytes);
  writer->Commit();

  const std::optional<pb::InputFile> file = WatchedStorage().Stat(folder.Path("a"));
  std::string read(kMiB, '\0');
  read.resize(WatchedStorage().Open(file.value_or(pb::InputFile()))->Read(1, read));
  EXPECT_TRUE(read == bytes.substr(1));
}

}  // namespace
}  // namespace eshuf
