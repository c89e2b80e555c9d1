// Reading a stretch of an epoch in order, with several requests under way at once.
// Nothing is asked for until there is room for it, so a slow sink holds up no worker.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "cluster/protocol/export_requests.pb.h"
#include "cluster/reader/reader.h"
#include "cluster/store/segment.h"
#include "records/files/storage.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/task.h"

namespace eshuf {

// The next bytes and the next records. A record's size and row come with or before its first byte,
// and a record may come in pieces. The views last until the sink returns.
struct Portion {
  std::string_view bytes;
  std::span<const uint32_t> sizes;
  std::span<const SegmentRow> rows;
  uint32_t crc = 0;  // Of the bytes, if the lanes of StreamBytes take it.
};

using PortionSink = std::function<Task<>(const Portion&)>;

// Each lane has one request under way, and an equal share of the memory.
// Its rows take at most as much again, from the heap.
struct Lanes {
  std::span<char> memory;
  size_t count = 1;

  // If this is set and says yes, nothing more is asked for, and the stream ends with what was.
  std::function<bool()> enough = nullptr;

  bool take_crcs = false;
};

// Delivers record bytes [begin, end), without sizes and rows.
Task<> StreamBytes(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                   PortionSink sink);

// Whether portions must have rows besides sizes. A row costs more than a short record does.
enum class Rows : bool { kUnwanted, kWanted };

// Delivers the records at positions [begin, end).
Task<> StreamRecords(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                     PortionSink sink, Rows rows = Rows::kWanted);

// Makes a shard's file appear. It may block.
using ShardCommitter = std::function<void(const pb::WrittenShard&, FileWriter&)>;

// Writes one shard's file, compressing on `threads`, and tells `progress` the size of each portion.
// Throws kCorrupt, and commits nothing, if the file differs from the manifest. See
// FileWriter::Lend for `lent`. `monitor` follows the calls to the storage.
Task<> CopyShard(EpochReader& reader, const pb::ShardTarget& target, unsigned threads, Lanes lanes,
                 std::function<void(uint64_t)> progress, ShardCommitter commit,
                 std::span<char> lent = {}, ReadMonitor::Listener monitor = nullptr);

}  // namespace eshuf
