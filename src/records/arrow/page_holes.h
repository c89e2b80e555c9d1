// Unwritten stretches in the compressed pages of Parquet, most of which have no CRC.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/schema.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "records/arrow/limited_pool.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// After noise, Snappy stores almost 5,000 zeros in a row as they are.
inline constexpr size_t kPageHoleBytes = 8 * kKiB;

// A column's pages in one row group.
struct StoredChunk {
  int64_t begin = 0;
  int64_t end = 0;
  int64_t values = 0;
  const parquet::ColumnDescriptor* column = nullptr;
};

// Reads the chunk page by page, and returns where a hole begins. Zeros within a page's header are
// none, since Polars puts whole values there, uncompressed. `first_zeros` is the chunk's first long
// run of zeros. Other damage throws parquet::ParquetException.
std::optional<uint64_t> FindHoleInPages(const std::shared_ptr<arrow::io::RandomAccessFile>& file,
                                        const StoredChunk& chunk, uint64_t first_zeros,
                                        LimitedPool& pool);

}  // namespace eshuf
