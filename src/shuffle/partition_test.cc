#include "shuffle/partition.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <string>
#include <vector>

#include "records/order/job_key.h"
#include "runtime/base/crypto.h"
#include "runtime/base/memory.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

struct Block {
  std::vector<uint32_t> sizes;
  std::vector<uint8_t> chosen;
  std::string bytes;
};

Block AnyBlock() {
  const auto size =
      rc::gen::weightedOneOf<uint32_t>({{20, rc::gen::inRange<uint32_t>(0, 20)},
                                        {20, rc::gen::inRange<uint32_t>(0, 900)},
                                        {1, rc::gen::element(65534U, 65535U, 70000U)}});
  Block block{.sizes = *rc::gen::container<std::vector<uint32_t>>(size)};
  block.bytes = SecureRandomBytes(std::reduce(block.sizes.begin(), block.sizes.end()));
  if (*rc::gen::arbitrary<bool>()) {
    block.chosen = *rc::gen::container<std::vector<uint8_t>>(block.sizes.size(),
                                                             rc::gen::element<uint8_t>(0, 1));
  }
  return block;
}

RC_GTEST_PROP(RunScatter, MakesTheRunThatIsWrittenHoweverItsBytesAreCut, ()) {
  const std::vector sources{AnyBlock(), AnyBlock(), AnyBlock()};
  const uint64_t first = *rc::gen::element<uint64_t>(0, 1U << 15, 1U << 23, 1ULL << 39, 1ULL << 47);
  std::vector<NumberedBlock> blocks;
  std::string input;
  uint64_t records = 0;
  for (const Block& source : sources) {
    blocks.push_back({.first_number = first + records,
                      .bytes = source.bytes,
                      .sizes = source.sizes,
                      .chosen = source.chosen});
    records += source.sizes.size();
    input += source.bytes;
  }
  const ExchangePlan plan{.job_key = MakeJobKey("seed", 0),
                          .records = first + records,
                          .cells = *rc::gen::inRange<uint32_t>(1, 40)};
  const Pages scratch(PartitionScratchBytes(records, plan.cells));

  const auto file = CreateTemporaryFile();
  WriteRun(plan, blocks, scratch.bytes(), *file, 0);
  std::string written(RunBytes(plan, blocks), '?');
  file->Read(0, std::span(written).first(file->Size()));
  for (size_t mark = 0; mark <= plan.cells; ++mark) {
    std::fill_n(&written[(mark * sizeof(RunMark)) + offsetof(RunMark, crc)], sizeof(uint32_t), 0);
  }

  const Pages scattered(written.size());
  std::ranges::fill(scattered.bytes(), '?');
  RunScatter run(plan, blocks, scratch.bytes(), scattered.bytes());
  for (size_t done = 0; done < input.size();) {
    RC_ASSERT(!run.whole());
    const size_t step = *rc::gen::element<size_t>(1, 7, 300, 5000, 100'000);
    run.Add(input.substr(done, step));  // A copy, so that a sanitizer sees any read beyond it.
    done += step;
  }
  RC_ASSERT(run.whole());
  RC_ASSERT(std::string(View(scattered.bytes())) == written);
}

TEST(RunScatter, RefusesSizesThatDoNotAddUp) {
  const std::vector<uint32_t> sizes{2, 2};
  const std::vector<NumberedBlock> blocks{{.bytes = "abc", .sizes = sizes}};
  const ExchangePlan plan{.job_key = MakeJobKey("seed", 0), .records = 2};
  const Pages scratch(PartitionScratchBytes(2, plan.cells));
  std::string run(RunBytes(plan, blocks), '\0');
  EXPECT_THROW(RunScatter(plan, blocks, scratch.bytes(), run), Error);
}

}  // namespace
}  // namespace eshuf
