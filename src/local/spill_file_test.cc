#include "local/spill_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "runtime/base/crypto.h"
#include "runtime/base/error.h"
#include "runtime/base/test_folder.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr int64_t kAmpleIndexBytes = kMiB;

std::string Counting(size_t bytes) {
  std::string text;
  for (size_t number = 0; text.size() < bytes; ++number)
    text += std::to_string(number) + " sheep\n";
  return text.substr(0, bytes);
}

struct Trial {
  explicit Trial(int64_t index_bytes) : index_room(index_bytes) {}

  [[nodiscard]] std::string Read(uint64_t offset, size_t size) const {
    std::string bytes(size, '?');
    file.Read(offset, bytes);
    return bytes;
  }
  [[nodiscard]] uint64_t StoredBytes() const {
    return std::filesystem::file_size(folder.Path("spill"));
  }

  TestFolder folder;
  std::unique_ptr<Disk> disk = OpenRealDisk(folder.Path());
  std::atomic<int64_t> index_room;
  SpillFile file{disk->Create("spill"), index_room};
};

RC_GTEST_PROP(SpillFile, AnyPartReadsAsItWasWrittenAndGapsAreLeftAlone, ()) {
  std::string model;
  std::vector<std::pair<size_t, size_t>> writes(*rc::gen::inRange<size_t>(1, 12));
  for (auto& [offset, size] : writes) {
    model.append(*rc::gen::element<size_t>(0, 0, 5), '?');
    offset = model.size();
    size = *rc::gen::element<size_t>(0, 1, 900, 65'536, 150'000);
    model += *rc::gen::arbitrary<bool>() ? Counting(size) : SecureRandomBytes(size);
  }
  std::swap(writes.front(), writes[*rc::gen::inRange<size_t>(0, writes.size())]);

  Trial trial(*rc::gen::element<int64_t>(0, 100, kAmpleIndexBytes));
  for (const auto& [offset, size] : writes) {
    trial.file.Write(offset, View(model).substr(offset, size), *rc::gen::arbitrary<bool>());
  }
  model += "???";
  RC_ASSERT(trial.Read(0, model.size()) == model);
  const size_t begin = *rc::gen::arbitrary<uint32_t>() % model.size();
  const size_t size = *rc::gen::arbitrary<uint32_t>() % (model.size() - begin);
  RC_ASSERT(trial.Read(begin, size) == model.substr(begin, size));
}

TEST(SpillFile, TextShrinksOnlyIfAskedAndWhileItsListHasRoom) {
  const auto stored_bytes = [](int64_t index_bytes, const std::string& bytes, bool compress) {
    Trial trial(index_bytes);
    trial.file.Write(0, bytes, compress);
    return trial.StoredBytes();
  };
  EXPECT_LT(stored_bytes(kAmpleIndexBytes, Counting(kMiB), true), kMiB / 4);
  EXPECT_EQ(stored_bytes(kAmpleIndexBytes, Counting(kMiB), false), kMiB);
  EXPECT_EQ(stored_bytes(kAmpleIndexBytes, SecureRandomBytes(kMiB), true), kMiB);
  EXPECT_GT(stored_bytes(40, Counting(kMiB), true), kMiB / 8 * 7);
}

TEST(SpillFile, ADamagedFrameIsReported) {
  Trial trial(kAmpleIndexBytes);
  trial.file.Write(0, Counting(1000), true);
  trial.disk->Create("spill")->Write(0, std::string(1000, 'x'));
  EXPECT_THAT([&] { return trial.Read(0, 10); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("scratch file was damaged")));
}

}  // namespace
}  // namespace eshuf
