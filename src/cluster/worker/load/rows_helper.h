// A worker has Parquet read by a process of its own. So Apache Arrow costs nothing until it is
// needed, and a file that crashes it or wants too much memory harms no worker.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <thread>

#include "cluster/worker/load/helper_socket.h"
#include "records/input/input.h"
#include "runtime/io/descriptor.h"

namespace eshuf {

inline constexpr const char* kRowsHelperCommand = "read-rows";

// The most memory that the helper may take.
uint64_t RowsHelperBytes(const ReadLimits& limits);

// The worker's side of one such process, which reads one unit after another. Calls block.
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

  void Stop();

  // Whether the process has read its last unit to the end without a failure.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] const ReadLimits& limits() const { return limits_; }

 private:
  ReadLimits limits_;
  std::span<char> room_;
  std::unique_ptr<SharedBuffer> shared_;
  std::optional<Descriptor> socket_;
  pid_t process_ = 0;
  std::jthread resumer_;
  bool is_ready_ = false;
};

// The helper's own side.
void RunRowsHelper();

}  // namespace eshuf
