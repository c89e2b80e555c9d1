#include "cluster/protocol/run_sources.h"

#include <gtest/gtest.h>

#include <cstdint>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

TEST(RunSources, ComeBackAsTheyWereInAnyOrder) {
  const RunList list{.version = 7,
                     .runs = {{5, {9, 12}}, {0, {0, 1}}, {UINT32_MAX, {20, UINT32_MAX}}}};
  const RunList back = UnpackRuns(PackRuns(list));
  EXPECT_EQ(back.version, 7);
  EXPECT_EQ(back.runs, list.runs);
}

TEST(RunSources, AWaveWithOneStripeOnEachWorkerTakesAlmostNoSpace) {
  RunList list;
  for (uint32_t source = 0; source < 4000; ++source) {
    list.runs.push_back({source, {7000 * source, (7000 * source) + 13}});
  }
  EXPECT_LT(PackRuns(list).size(), 100);
}

TEST(RunSources, AListThatIsCutShortIsRefused) {
  const std::string packed = PackRuns({.runs = {{1, {2, 3}}}});
  EXPECT_THROW(UnpackRuns(packed.substr(0, packed.size() - 1)), Error);
}

}  // namespace
}  // namespace eshuf
