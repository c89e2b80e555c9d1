// Categoricals. Parquet stores their values, and Arrow makes the codes from the places in each row
// group's dictionary. So every row group of every shard gets the same dictionary.
#pragma once

#include <parquet/arrow/schema.h>
#include <parquet/column_writer.h>

#include "records/arrow/parquet_file.h"
#include "records/format/parquet_schema.pb.h"

namespace eshuf {

// Gives `column` its categories, if Arrow reads it as a categorical and its dictionaries hold all
// its values.
void ReadCategories(ParquetFile& file, const parquet::arrow::SchemaField& read,
                    pb::ParquetField& column);

// Before any value is written.
void PutCategories(const pb::ParquetField::Categories& categories, parquet::ColumnWriter& writer);

}  // namespace eshuf
