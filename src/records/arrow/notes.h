// The key-value metadata of Parquet files, in which writers keep their own view of the columns.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "records/format/parquet_schema.pb.h"

namespace eshuf {

inline constexpr const char* kArrowKey = "ARROW:schema";

using Notes = std::map<std::string, std::string, std::less<>>;  // Without Arrow's schema.
using Json = nlohmann::ordered_json;

// A discarded value unless that is JSON.
Json ParseNote(std::string_view text);

// pandas stores no column for an index of evenly spaced integers.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t step = 0;
};

// None unless it has a name and fits the rows. Without a name, it only counts them.
std::optional<RangeIndex> FindRangeIndex(const Notes& notes, int64_t rows);

// A column that the notes of pandas or Hugging Face list, and the row lacks. Empty if there is
// none.
std::string FindAbsentColumn(const Notes& notes, const pb::ParquetField& row);

// Adds to the columns what the notes say about them: class names, systems of coordinates, and
// pandas' integers with nulls.
void AddMeanings(const Notes& notes, pb::ParquetField& row);

// Whether eshuf knows nothing of this key, and so keeps it only if all inputs agree in its value.
bool IsPlainNote(std::string_view key);

struct NoteSource {
  const Notes* notes = nullptr;
  const pb::ParquetField* row = nullptr;  // The stored columns.
};

// What is still true of the shuffled rows of `schema`, whose files are `sources`.
Notes TrueNotes(const pb::ParquetSchema& schema, std::span<const NoteSource> sources);

}  // namespace eshuf
