// The memory in which a worker exports one shard, and for Parquet the helper that encodes it.
#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "cluster/protocol/export_requests.pb.h"
#include "cluster/worker/context.h"
#include "cluster/worker/load/rows_helpers.h"
#include "records/output/shard_writer.h"

namespace eshuf {

inline constexpr size_t kExportLanes = 3;

struct ExportRoom {
  std::span<char> lanes;
  ParquetOpener open_parquet = nullptr;
};

class ExportRooms {
 public:
  using Work = std::function<Task<>(const ExportRoom&)>;

  explicit ExportRooms(WorkerContext& worker) : worker_(&worker), helpers_(worker) {}

  // Waits for the room, and runs `work` in it. If a helper fails, `work` runs once more, with one
  // that has room for the largest rows.
  Task<> With(const pb::ExportShard& request, Work work);

 private:
  [[nodiscard]] size_t LanesBytes() const;
  [[nodiscard]] ReadLimits HelperLimits(uint64_t encoder_bytes) const;
  Task<> WithHelper(ReadLimits limits, const Work& work, bool& helper_failed);

  WorkerContext* worker_;
  RowsHelpers helpers_;
};

}  // namespace eshuf
