#include "local/mapped_input.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "records/files/storage.h"
#include "records/input/extent_reader.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

// A page that is cut off for a moment faults just as one does that the disk cannot read.
TEST(MappedInput, NamesAFileThatFailedAReadThoughItsSizeAndTimeAreTheSame) {
  const TestFolder folder;
  const std::string path = folder.Path("a.txt");
  const std::string text(2 * kMiB, '\n');
  WriteFile(path, text);
  const fs::file_time_type time = fs::last_write_time(path);
  const Inputs inputs = ListInputs({&path, 1}, "lines");
  const MappedInput mapped(inputs, text.size());
  const std::string_view bytes =
      mapped.Find(MakeExtent(inputs.files[0], 0, text.size()), text).value_or("");
  ASSERT_EQ(bytes.size(), text.size());
  EXPECT_NO_THROW(mapped.CheckIntact());

  fs::resize_file(path, kMiB);
  EXPECT_EQ(bytes[kMiB], '\0');
  fs::resize_file(path, text.size());
  fs::last_write_time(path, time);
  EXPECT_THAT([&] { mapped.CheckIntact(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(path + ": at byte 1048576")));
}

}  // namespace
}  // namespace eshuf
