#include "records/format/set_names.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace eshuf {
namespace {

using testing::Contains;
using testing::IsEmpty;

TEST(SetNames, ACopyNamesItsOriginal) {
  for (const char* copy :
       {"d/a.txt.bak", "d/a.txt~", "d/a.txt.1", "d/a.txt.gz.part", "d/a.txt.6eF5b5da",
        "d/a (1).txt", "d/a.txt (1).gz", "d/a - Copy.txt", "d/a_old.txt.zst", "d/a.orig.txt",
        "d.bak/a.txt", "d/backup/a.txt", "d/a (14).txt", "d/a copy 2.txt", "d/a-Copy1.txt",
        "d/Copy of a.txt", "d/a_00000_of_00002.txt"}) {
    EXPECT_THAT(OriginalsOf(PlainPath(copy)), Contains("d/a.txt")) << copy;
  }
}

TEST(SetNames, OrdinaryNamesAreNoCopies) {
  for (const char* name : {"a.txt", "a.txt.gz", "train.tok.en", "a.log.1", "sort_copy.h",
                           "gold/a.txt", "v1.2/a.txt", "-"}) {
    EXPECT_THAT(OriginalsOf(PlainPath(name)), IsEmpty()) << name;
  }
}

TEST(SetNames, ASeriesIsNamedWithoutItsNumbersAndFingerprint) {
  const auto place_of = [](const char* path) {
    const std::optional<PlaceInSeries> place = PlaceInSeriesOf(path);
    return place ? testing::PrintToString(std::tuple(place->whole, place->number, place->count))
                 : "none";
  };
  EXPECT_EQ(place_of("d/x-00001-of-00004.parquet"), R"(("d/x.parquet", 1, 4))");
  EXPECT_EQ(place_of("d/x-1-of-4-0a1b2c3d4e5f6a7b.parquet"), R"(("d/x.parquet", 1, 4))");
  EXPECT_EQ(place_of("c4-train.00007-of-01024.json.gz"), R"(("c4-train.jsonl", 7, 1024))");
  EXPECT_EQ(place_of("x.tfrecord-00000-of-00002"), R"(("x.tfrecord", 0, 2))");
  EXPECT_EQ(place_of("0-of-2-de.txt"), R"(("-de.txt", 0, 2))");
  for (const char* path : {"1-of-2/a.txt", "best-of-2020.txt", "1-of-many", "-of-"}) {
    EXPECT_EQ(place_of(path), "none");
  }
}

}  // namespace
}  // namespace eshuf
