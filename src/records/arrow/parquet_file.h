// One Parquet file of the input, wherever it is stored.
#pragma once

#include <parquet/file_reader.h>
#include <parquet/metadata.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "records/arrow/limited_pool.h"
#include "records/format/format.pb.h"

namespace eshuf {

struct ParquetFooter {
  std::shared_ptr<parquet::FileMetaData> metadata;
  std::vector<uint64_t> rows_before;  // For each row group, and last for the end.

  // For each row group, about where in the file it begins. They ascend, and are below its size.
  std::vector<uint64_t> group_starts;
};

class StoredBytes;

// For one thread. Readers of one file share its footer, which may take long to parse.
class ParquetFile {
 public:
  // Throws kInvalid, naming the file, unless that is Parquet.
  explicit ParquetFile(const pb::InputFile& file);

  [[nodiscard]] const ParquetFooter& footer() const { return *footer_; }

  // A reader for one row group, which checks the pages' CRCs. It takes its memory from `pool`, and
  // reads ahead by about `ahead_bytes`.
  std::unique_ptr<parquet::ParquetFileReader> OpenFor(int group, uint64_t ahead_bytes,
                                                      LimitedPool& pool);

  // If this is several Parquet files end to end, where the last begins. Otherwise 0.
  uint64_t FindLastJoint();

  void CheckUnchanged();

 private:
  std::shared_ptr<StoredBytes> bytes_;
  std::shared_ptr<const ParquetFooter> footer_;
};

}  // namespace eshuf
