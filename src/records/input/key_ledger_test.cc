#include "records/input/key_ledger.h"

#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

pb::SampleKeys Keys(const std::string& path, uint64_t first, uint64_t count) {
  pb::SampleKeys keys;
  pb::SampleKeys::Run& run = *keys.add_runs();
  run.set_path(path);
  run.set_offset(first);
  for (uint64_t i = first; i < first + count; ++i) run.add_keys(fmt::format("key-{}", i));
  return keys;
}

TEST(KeyLedger, FindsTheOneRepeatWhetherOrNotItSpills) {
  for (const size_t memory_bytes : {4 * kKiB, 300 * kKiB, 64 * kMiB}) {
    for (const uint64_t second : {19'999, 20'000}) {
      const TestFolder scratch;
      KeyLedger ledger(scratch.Path(), memory_bytes, 4);
      ledger.Add(Keys("a.tar", 0, 20'000));
      ledger.Add(Keys("b.tar", second, 20'000));
      EXPECT_TRUE(std::filesystem::is_empty(scratch.Path()));
      if (second == 20'000) {
        ledger.CheckDistinct();
      } else {
        EXPECT_THAT([&] { ledger.CheckDistinct(); },
                    FailsWith("`key-19999` is in a.tar and again in b.tar"));
      }
    }
  }
}

TEST(KeyLedger, FindsTheOneStrayMemberWhetherOrNotItSpills) {
  const auto renamed = [](pb::SampleKeys keys, uint64_t stray) {
    pb::SampleKeys::Run& run = *keys.mutable_runs(0);
    for (uint64_t i = 0; std::cmp_less(i, run.keys_size()); ++i) {
      pb::SampleKeys::Original& sample = *run.add_originals();
      sample.set_key(std::to_string(i));
      sample.add_suffixes(i == stray ? ".cls" : ".jpg");
    }
    return keys;
  };
  for (const size_t memory_bytes : {16 * kKiB, 64 * kMiB}) {
    KeyLedger ledger(testing::TempDir(), memory_bytes, 4);
    ledger.Add(renamed(Keys("a.tar", 0, 20'000), 20'000));
    ledger.Add(renamed(Keys("b.tar", 20'000, 20'000), 20'000));
    ledger.CheckDistinct();
    ledger.Add(renamed(Keys("c.tar", 40'000, 20'000), 12'345));
    EXPECT_THAT([&] { ledger.CheckDistinct(); }, FailsWith("`12345` lie apart"));
  }
}

TEST(KeyLedger, ABatchReadAgainIsNoRepeatButTheSamePathInAnotherPartIs) {
  KeyLedger ledger(testing::TempDir(), kMiB);
  ledger.Add(Keys("a.tar", 0, 5));
  ledger.Add(Keys("a.tar", 0, 5));
  ledger.CheckDistinct();
  ledger.Add(Keys("a.tar", 0, 5), 1);
  EXPECT_THROW(ledger.CheckDistinct(), Error);
}

}  // namespace
}  // namespace eshuf
