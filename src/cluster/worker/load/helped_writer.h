// Parquet that a worker's helper encodes. The worker sends rows, gets the file's bytes back, and
// stores them itself, as it does those of any other shard. Calls block.
#pragma once

#include <memory>
#include <span>

#include "cluster/worker/load/rows_helper.pb.h"
#include "records/input/parquet_library.h"

namespace eshuf {

// The two parts of the memory that both sides share.
struct WriterBuffers {
  WriterBuffers(std::span<char> all, size_t rows_bytes)
      : rows(all.first(rows_bytes)), file(all.subspan(rows_bytes)) {}

  std::span<char> rows;
  std::span<char> file;
};

// The worker's side. It sets `has_ended` once the file is whole, and `has_failed` before it throws
// because the helper has gone or has too little memory.
std::unique_ptr<ParquetWriter> MakeHelpedWriter(int socket, WriterBuffers shared, FileWriter& file,
                                                bool& has_ended, bool& has_failed);

// The helper's side, for one file.
void WriteForWorker(int socket, WriterBuffers shared, const pb::RowsWanted& wanted);

}  // namespace eshuf
