// What the names of files tell about the sets that they belong to.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// The path that the file would have if it were decompressed.
std::string DecodedPath(std::string_view path);

// The decoded paths of the files that this one may be a copy of: its own without what follows a
// format's extension, as in `a.txt.1`, or without the mark of a copy, as in `a (1).txt` and
// `backup/a.txt`.
std::vector<std::string> OriginalsOf(std::string_view decoded_path);

// From a name such as `train-00001-of-00004.parquet`.
struct PlaceInSeries {
  std::string series;  // The path without these numbers, and without a fingerprint after them.
  uint64_t number = 0;
  uint64_t count = 0;
};
std::optional<PlaceInSeries> PlaceInSeriesOf(std::string_view path);

// Equal for the numbered parts of one table, such as `day=1/part-0.json` and `day=2/part-1.json`.
// No value if the file's name has no number.
std::optional<std::string> TableOfPart(std::string_view path);

// Well-known corpora keep scores or samples of their records in folders beside them, in the same
// format. For a folder of such a name, the one that would hold the records.
std::optional<std::string> DataFolderBeside(std::string_view folder);

}  // namespace eshuf
