#include "records/input/holdout.h"

#include "records/format/parquet_header.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kPandasLevel = "__index_level_";
constexpr std::string_view kDaskRowNumbers = "__null_dask_index__";

}  // namespace

void RequireContentOnly(const pb::Format& format) {
  if (format.new_keys()) {
    throw Error(
        ErrorKind::kInvalid,
        "new keys depend on the samples' places, and so would a holdout by content. Give "
        "the samples lasting keys first, as the output of a plain shuffle has, and hold out "
        "from those");
  }
  if (!IsParquet(format)) return;
  if (HasOldRows(format)) {
    throw Error(ErrorKind::kInvalid,
                "to hold out Parquet rows of eshuf 0.2.0 by content, add their dataset again");
  }
  const pb::ParquetSchema schema = ParseParquetHeader(format.header());
  for (const pb::ParquetField& column : schema.row().children()) {
    const std::string& name = column.name();
    if (!name.starts_with(kPandasLevel) && name != kDaskRowNumbers) continue;
    throw Error(
        ErrorKind::kInvalid,
        "pandas or Dask has stored the rows' numbers as the column `{}`, so a holdout by content "
        "would go by position. Write the files with `index=False`, or name the index",
        name);
  }
}

}  // namespace eshuf
