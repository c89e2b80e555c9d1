#include "cluster/coordinator/replicas/copy_table.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

TEST(CopyTable, GivesWhatAMapOfSetsWould) {
  std::mt19937_64 random(1);
  // The first ones crowd both ends of the table.
  std::vector<uint64_t> sought{0, 1, 2, UINT64_MAX, UINT64_MAX - 1, UINT64_MAX - 2, 1};
  while (sought.size() < 1000) sought.push_back(random());
  CopyTable table(sought.size());
  table.Seek(sought);
  std::map<uint64_t, std::set<WorkerId>> model;
  for (int round = 0; round < 12; ++round) {
    const WorkerId worker(random());
    const uint64_t stray = random();
    std::vector<uint64_t> held{stray};
    for (const uint64_t mark : sought) {
      if (random() % 4 != 0) continue;
      held.push_back(mark);
      model[mark].insert(worker);
    }
    held.push_back(held.back());
    EXPECT_THAT(table.Note(worker, held), ElementsAre(stray));
    EXPECT_THAT(table.HoldersOf(stray), IsEmpty());
  }
  for (const uint64_t mark : sought) {
    EXPECT_THAT(table.HoldersOf(mark), ElementsAreArray(model[mark]));
  }
}

TEST(CopyTable, KnowsTheHoldersAmongAnyNumberOfWorkers) {
  const std::vector<uint64_t> marks{5, 6};
  CopyTable table(marks.size());
  table.Seek(marks);
  EXPECT_TRUE(table.Seeks(5) && !table.Seeks(7));
  for (uint64_t worker = 1; worker < 70'000; ++worker) {
    table.Note(WorkerId(worker), std::span(marks).first(worker < 9 ? 1 : 0));
  }
  EXPECT_EQ(table.HoldersOf(5).size(), 8);
  EXPECT_THAT(table.HoldersOf(6), IsEmpty());
  table.Note(WorkerId(70'000), std::span(marks).last(1));
  EXPECT_THAT(table.HoldersOf(6), ElementsAre(WorkerId(70'000)));
}

}  // namespace
}  // namespace eshuf
