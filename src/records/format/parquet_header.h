// What every program knows of Parquet, also one without Apache Arrow's library.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"
#include "records/format/parquet_schema.pb.h"

namespace eshuf {

inline constexpr std::string_view kParquetName = "parquet";
inline constexpr std::string_view kParquetMagic = "PAR1";

// The column in which pandas stores an index without a name.
inline constexpr std::string_view kPandasRowNumbers = "__index_level_0__";

// The type of a field that holds only nulls.
inline constexpr std::string_view kNullType = "null";

// In a column's meaning, before its class names. Those in a struct stand as `{FIELD: NAMES}`.
inline constexpr std::string_view kClassNames = " with the class names ";

// Every row group lists a column's categories. With more than this, it is a plain column.
inline constexpr size_t kCategoriesBytesMax = size_t{256} * 1024;

inline bool IsParquet(const pb::Format& format) { return format.name() == kParquetName; }

// Workers hold Parquet as rows, and cannot make files of them. For Parquet this throws kInvalid,
// and says what does make them.
void RequireServedShards(std::string_view format_name);

// Between a schema and pb::Format::header. Parsing throws kInvalid.
pb::ParquetSchema ParseParquetHeader(std::string_view header);
std::string ParquetHeaderOf(const pb::ParquetSchema& schema);

// Equal for the headers that 0.3.0 and later releases make of the same files.
std::string ParquetHeaderIdentity(std::string_view header);

// Whether these are rows of version 1, whose bytes also depend on how their columns were declared.
bool HasOldRows(const pb::Format& format);

// Null if the parent has none of that name.
const pb::ParquetField* FindChild(const pb::ParquetField& parent, std::string_view name);

// Leaves `field` with the categories of both, the new ones last, or else with none.
void JoinCategories(pb::ParquetField& field, const pb::ParquetField& other);

// Widens `schema` so that it holds the rows of `other` too. Their bytes need no change for that.
// Throws kInvalid, naming the column, if no schema holds both.
void JoinSchemas(pb::ParquetSchema& schema, const pb::ParquetSchema& other);

}  // namespace eshuf
