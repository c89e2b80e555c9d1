// What the names of files tell about the sets that they belong to.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// The path without a suffix of compression, and with its format's usual extension.
std::string PlainPath(std::string_view path);

// The plain paths of the files whose records this one may repeat. They lack what follows a format's
// extension, as in `a.txt.1`, the mark of a copy, as in `a (1).txt` and `backup/a.txt`, or a place
// in a series.
std::vector<std::string> OriginalsOf(std::string_view plain_path);

// From a name such as `train-00001-of-00004.parquet`.
struct PlaceInSeries {
  std::string whole;  // The plain path without these numbers, and without a fingerprint after them.
  uint64_t number = 0;
  uint64_t count = 0;
};
std::optional<PlaceInSeries> PlaceInSeriesOf(std::string_view path);

// Equal for the parts of one table, such as `day=1/part-00000.json` and `day=2/part-00001.json`.
// No value unless the name has a long number, as a program gives it and a person does not.
std::optional<std::string> TableOfPart(std::string_view path);

// Well-known corpora keep scores or samples of their records in folders beside them, in the same
// format. For a folder of such a name, the one that would hold the records.
std::optional<std::string> DataFolderBeside(std::string_view folder);

}  // namespace eshuf
