// A worker has Parquet read and encoded by a process of its own. So Apache Arrow costs nothing
// until it is needed, and a file that crashes it or wants too much memory harms no worker.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <thread>

#include "cluster/worker/load/helper_socket.h"
#include "cluster/worker/load/rows_helper.pb.h"
#include "records/input/input.h"
#include "records/input/parquet_library.h"
#include "runtime/io/descriptor.h"

namespace eshuf {

inline constexpr const char* kRowsHelperCommand = "read-rows";

// The most memory that the helper may take.
uint64_t RowsHelperBytes(const ReadLimits& limits);

// Lowers the decoder's limit until the helper and the worker's buffer fit into so many bytes.
ReadLimits FitHelperTo(uint64_t bytes, ReadLimits limits);

// The worker's side of one such process, which takes one unit or shard after another. Calls block.
class RowsHelper {
 public:
  // `room` has limits.BufferBytes() and RowsHelperBytes. It stays untouched, and stands for the
  // shared buffer and the process.
  RowsHelper(const ReadLimits& limits, std::span<char> room)
      : limits_(limits),
        room_(room),
        shared_(std::make_unique<SharedBuffer>(limits.BufferBytes())) {}
  RowsHelper(const RowsHelper&) = delete;
  RowsHelper& operator=(const RowsHelper&) = delete;
  ~RowsHelper() { Stop(); }

  // As UnitReader::Open. The first call starts the process. A later one needs `is_ready`.
  std::unique_ptr<UnitReader> Open(const pb::Format& format, const pb::InputUnit& unit);

  // Likewise, as ParquetWriter::Open. The bytes that it is given must lie in `batch_room`.
  std::unique_ptr<ParquetWriter> OpenWriter(std::string_view header, PageCodec codec,
                                            FileWriter& file);

  void Stop();

  // The memory lasts until Stop.
  [[nodiscard]] std::span<char> batch_room() const {
    return shared_->bytes().first(limits_.batch_bytes);
  }

  // Whether the process has finished its last unit or shard without a failure.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether the process has gone, or has run out of memory, while it wrote.
  [[nodiscard]] bool writer_failed() const { return writer_failed_; }
  [[nodiscard]] const ReadLimits& limits() const { return limits_; }

 private:
  void Begin(pb::RowsWanted& wanted);

  ReadLimits limits_;
  std::span<char> room_;
  std::unique_ptr<SharedBuffer> shared_;
  std::optional<Descriptor> socket_;
  pid_t process_ = 0;
  std::jthread resumer_;
  bool is_ready_ = false;
  bool writer_failed_ = false;
};

// The helper's own side.
void RunRowsHelper();

}  // namespace eshuf
