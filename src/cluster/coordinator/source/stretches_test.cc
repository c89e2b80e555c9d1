#include "cluster/coordinator/source/stretches.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace eshuf {
namespace {

// Blocks of 10 records. File a has units that begin with blocks 0 and 2; block 3 runs from a into
// b, block 4 from b through c into d, and block 6 is all of e, which has no source.
PackedDataset Example() {
  pb::Dataset dataset;
  for (int block = 0; block < 7; ++block) dataset.add_blocks()->mutable_digest()->set_records(10);
  dataset.mutable_blocks(2)->set_source_begin(500);
  for (const auto& [path, records] :
       {std::pair("a", 35), {"b", 7}, {"c", 1}, {"d", 17}, {"e", 10}}) {
    pb::DatasetFile& file = *dataset.add_files();
    file.set_path(path);
    file.set_records(records);
    if (file.path() != "e") file.mutable_source()->set_size(900);
  }
  return PackedDataset(dataset);
}

// Each request's extents, and the first record of each of its blocks.
std::string Requests(const std::vector<uint32_t>& blocks) {
  const PackedDataset dataset = Example();
  std::string text;
  for (const SourceStretch& stretch : PlanStretches(dataset, blocks).stretches) {
    const pb::RereadUnit request = RequestFor(dataset, PresentFormats(dataset.rest(), {}), stretch);
    for (const pb::Extent& extent : request.unit().extents()) {
      text += fmt::format("{}[{},{}) ", extent.file().path(), extent.begin(), extent.end());
    }
    for (const pb::LostBlock& lost : request.blocks())
      text += fmt::format("@{}", lost.first_record());
    text += ";";
  }
  return text;
}

TEST(Stretches, BeginAsLateAsReadingCan) {
  EXPECT_EQ(Requests({}), "");
  EXPECT_EQ(Requests({1}), "a[0,500) @10;");
  EXPECT_EQ(Requests({2}), "a[500,900) @0;");
  EXPECT_EQ(Requests({3}), "a[500,900) b[0,900) @10;");
  EXPECT_EQ(Requests({4}), "b[0,900) c[0,900) d[0,900) @5;");
  EXPECT_EQ(Requests({5}), "d[0,900) @7;");
}

TEST(Stretches, ReadNoRecordTwice) {
  EXPECT_EQ(Requests({0, 1, 2, 3, 4, 5}),
            "a[0,500) @0@10;a[500,900) b[0,900) c[0,900) d[0,900) @0@10@20@30;");
  EXPECT_EQ(Requests({2, 5}), "a[500,900) @0;d[0,900) @7;");
}

TEST(Stretches, LeaveOutOnlyTheBlocksOfAFileThatHasNoSource) {
  EXPECT_EQ(Requests({0, 6}), "a[0,500) @0;");
  EXPECT_THAT(PlanStretches(Example(), std::vector<uint32_t>{0, 6}).without_source,
              testing::ElementsAre(testing::Pair(6, 4)));
}

}  // namespace
}  // namespace eshuf
