#include "cluster/reader/streaming.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/reader/timing.h"
#include "records/format/manifest.h"
#include "records/order/shards.h"
#include "records/output/shard_writer.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

constexpr size_t kAlignment = alignof(uint32_t);

// Lanes take steps in order, fetch them side by side, and deliver them in order.
class Pipeline {
 public:
  using Step = Task<> (Pipeline::*)(std::span<char>);

  Pipeline(EpochReader& reader, uint64_t begin, uint64_t end, PortionSink sink)
      : reader_(&reader), taken_(begin), delivered_(begin), end_(end), sink_(std::move(sink)) {}

  Task<> Run(Lanes lanes, Step step) {
    take_crcs_ = lanes.take_crcs;
    const size_t lane_bytes = lanes.memory.size() / lanes.count / kAlignment * kAlignment;
    const auto run_lane = [&](size_t lane) {
      return RunLane(lanes.memory.subspan(lane * lane_bytes, lane_bytes), step, lanes.enough);
    };
    TaskGroup scout(reader_->host());
    scout.Spawn(Scout(step == &Pipeline::StepOfBytes));
    co_await gate_.Enclose(ForEach(reader_->host(), lanes.count, lanes.count, run_lane));
  }

  Task<> StepOfBytes(std::span<char> buffer) {
    const uint64_t begin = taken_;
    PlacedSegment placed = co_await reader_->AtByte(begin);
    if (taken_ != begin) co_return;  // Another lane took this step meanwhile.

    // Steps are counted from the segment's start, so that no two of them check the same page.
    const uint64_t offset = begin - placed.first_byte;
    const size_t room = EpochReader::RoomIn(buffer, placed.segment);
    const size_t size =
        std::min({room - (offset % room), end_ - begin, DecodedBytesOf(placed.segment) - offset});
    taken_ += size;
    co_await reader_->ReadBytes(placed, offset, size, buffer, tables_);
    buffer = buffer.first(size);
    Portion portion{.bytes = View(buffer)};
    if (take_crcs_) {
      co_await MoveBytes(reader_->host(), size, [&] { portion.crc = Crc32(portion.bytes); });
    }
    co_await TurnOf(begin);
    co_await sink_(portion);
    PassTurn(buffer.size());
  }

  template <Rows kRows>
  Task<> StepOfRecords(std::span<char> buffer) {
    const uint64_t begin = taken_;
    PlacedSegment placed = co_await reader_->AtPosition(begin);
    if (taken_ != begin) co_return;  // Another lane took this step meanwhile.
    const bool by_rows = kRows == Rows::kWanted || IsCoded(placed.segment);
    co_await (by_rows ? StepByRows(placed, buffer) : StepBySizes(placed, buffer));
  }

 private:
  // Fills the front of a step's buffer with `size` of its bytes, after the first `skip`.
  using StepReader = std::function<Task<>(uint64_t skip, size_t size)>;

  Task<> StepByRows(PlacedSegment& placed, std::span<char> buffer) {
    const uint64_t begin = taken_;
    const std::span<char> room = buffer.first(EpochReader::RoomIn(buffer, placed.segment));
    const uint64_t count =
        Take(placed, room.size(), std::max(MeanBytes(placed.segment), sizeof(SegmentRow) + 8));
    SegmentSlice slice = co_await reader_->ReadRows(placed, begin, count, tables_);
    std::vector<uint32_t> sizes(count);
    std::ranges::transform(slice.rows, sizes.begin(), &SegmentRow::size);
    const StepReader read = [&](uint64_t skip, size_t size) {
      if (reader_->holders_decode()) {
        return reader_->ReadBytes(placed, slice.offset + skip, size, buffer, tables_);
      }
      return reader_->OutlastRecoding(placed, [&, skip, size, again = false]() mutable {
        return ReadRecords(placed, begin, slice.rows, std::exchange(again, true), skip, size,
                           buffer);
      });
    };
    const Portion records{.sizes = sizes, .rows = slice.rows};
    co_await Deliver(begin, records, slice.bytes(), room, read);
  }

  Task<> StepBySizes(PlacedSegment& placed, std::span<char> buffer) {
    const uint64_t begin = taken_;
    const uint64_t count =
        Take(placed, buffer.size(), MeanBytes(placed.segment) + sizeof(uint32_t));
    const std::span<uint32_t> sizes = Carve<uint32_t>(buffer, count);
    const SegmentBytes found = co_await reader_->ReadSizes(placed, begin, sizes, buffer, tables_);
    const StepReader read = [&](uint64_t skip, size_t size) {
      return reader_->ReadBytes(placed, found.offset + skip, size, buffer, tables_);
    };
    const Portion records{.sizes = sizes};
    co_await Deliver(begin, records, found.bytes, buffer, read);
  }

  // Takes so many of the segment's records that they nearly fill the room, and counts them.
  uint64_t Take(const PlacedSegment& placed, size_t room_bytes, uint64_t bytes_each) {
    const uint64_t begin = taken_;
    taken_ = std::min({end_, placed.end_position(), begin + 1 + (room_bytes * 7 / 8 / bytes_each)});
    return taken_ - begin;
  }

  // Records that have more bytes than the room pass through it in pieces.
  Task<> Deliver(uint64_t begin, Portion portion, uint64_t bytes, std::span<char> room,
                 const StepReader& read) {
    const uint64_t records = portion.sizes.size();
    uint64_t done = 0;
    do {
      portion.bytes = View(room).substr(0, bytes - done);
      co_await read(done, portion.bytes.size());
      co_await TurnOf(begin);
      co_await sink_(portion);
      done += std::exchange(portion, {}).bytes.size();
    } while (done < bytes);
    PassTurn(records);
  }

  // `rows` are those from `position` on, and may be `stale`.
  Task<> ReadRecords(PlacedSegment& placed, uint64_t position, std::span<SegmentRow> rows,
                     bool stale, uint64_t skip, size_t size, std::span<char> buffer) {
    if (stale) {
      const SegmentSlice fresh = co_await reader_->ReadRows(placed, position, rows.size());
      std::ranges::copy(fresh.rows, rows.begin());
    }
    co_await reader_->ReadRecords(placed, rows, skip, size, buffer);
  }

  Task<> Scout(bool by_bytes) {
    while (true) {
      co_await reader_->host().Sleep(kReportInterval);
      pb::LocateSegments place;
      by_bytes ? place.set_byte(taken_) : place.set_position(taken_);
      if (taken_ < end_) co_await reader_->ReportPlace(std::move(place));
    }
  }

  static uint64_t MeanBytes(const pb::Segment& segment) {
    return DivideUp(DecodedBytesOf(segment), segment.digest().records());
  }

  // A failure waits for its turn too, so that it does not cancel a sink at work, and then for the
  // other lanes' use of the disk.
  Task<> RunLane(std::span<char> buffer, Step step, const std::function<bool()>& enough) {
    while (taken_ < end_ && !(enough && enough())) {
      const uint64_t begin = taken_;
      Result<> stepped = co_await Try((this->*step)(buffer));
      if (stepped.ok()) continue;
      co_await TurnOf(begin);
      co_await gate_.Close();
      stepped.ThrowIfFailed();
    }
  }

  Task<> TurnOf(uint64_t begin) {
    while (delivered_ < begin) co_await turn_.Wait();
  }

  void PassTurn(uint64_t delivered) {
    delivered_ += delivered;
    turn_.NotifyAll();
  }

  EpochReader* reader_;
  uint64_t taken_;
  uint64_t delivered_;
  uint64_t end_;
  PortionSink sink_;
  bool take_crcs_ = false;
  OffloadGate gate_{reader_->host()};
  Signal turn_;
  TableCache tables_;
};

}  // namespace

Task<> StreamBytes(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                   PortionSink sink) {
  Pipeline pipeline(reader, begin, end, std::move(sink));
  co_await pipeline.Run(lanes, &Pipeline::StepOfBytes);
}

Task<> StreamRecords(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                     PortionSink sink, Rows rows) {
  Pipeline pipeline(reader, begin, end, std::move(sink));
  co_await pipeline.Run(lanes, rows == Rows::kWanted ? &Pipeline::StepOfRecords<Rows::kWanted>
                                                     : &Pipeline::StepOfRecords<Rows::kUnwanted>);
}

Task<> CopyShard(EpochReader& reader, const pb::ShardTarget& target, unsigned threads, Lanes lanes,
                 std::function<void(uint64_t)> progress, ShardCommitter commit,
                 std::span<char> lent, ReadMonitor::Listener monitor) {
  Host& host = reader.host();
  const pb::OutputPlan& plan = target.plan();
  std::unique_ptr<ShardWriter> writer;
  co_await OffloadMonitored(host, monitor, [&] {
    writer = std::make_unique<ShardWriter>(target.folder(), plan, target.shard(), threads);
    writer->file().Lend(lent);
  });

  const PortionSink sink = [&](const Portion& portion) {
    progress(portion.bytes.size());
    return OffloadMonitored(host, monitor, [&] { writer->Append(portion.bytes, portion.sizes); });
  };
  Result<> copied = co_await Try(StreamRecords(
      reader, ShardStart(plan.records(), target.shard(), plan.shards()),
      ShardStart(plan.records(), target.shard() + 1, plan.shards()), lanes, sink, Rows::kUnwanted));

  co_await OffloadMonitored(host, monitor, [&] {
    const std::unique_ptr<ShardWriter> ending = std::move(writer);  // Giving up blocks too.
    copied.ThrowIfFailed();
    const pb::WrittenShard written = ending->End();
    if (written.bytes() != target.bytes() || written.crc32() != target.crc32()) {
      throw Error(ErrorKind::kCorrupt, "{} differs from the manifest",
                  ShardName(plan.format(), target.shard()));
    }
    commit(written, ending->file());
  });
}

}  // namespace eshuf
