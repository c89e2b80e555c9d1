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
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

// Lanes take steps in order, fetch them side by side, and deliver them in order.
class Pipeline {
 public:
  using Step = Task<> (Pipeline::*)(std::span<char>);

  Pipeline(EpochReader& reader, uint64_t begin, uint64_t end, PortionSink sink)
      : reader_(&reader), taken_(begin), delivered_(begin), end_(end), sink_(std::move(sink)) {}

  Task<> Run(Lanes lanes, Step step) {
    const size_t lane_bytes = lanes.memory.size() / lanes.count;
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
    co_await MoveBytes(reader_->host(), buffer.size(), [&] { portion.crc = Crc32(portion.bytes); });
    co_await TurnOf(begin);
    co_await sink_(portion);
    PassTurn(buffer.size());
  }

  Task<> StepOfRecords(std::span<char> buffer) {
    const uint64_t begin = taken_;
    PlacedSegment placed = co_await reader_->AtPosition(begin);
    if (taken_ != begin) co_return;  // Another lane took this step meanwhile.
    taken_ = std::min({end_, placed.end_position(), begin + RecordsPerStep(placed, buffer)});
    SegmentSlice slice = co_await reader_->ReadRows(placed, begin, taken_ - begin, tables_);

    uint64_t offset = 0;
    const uint64_t end = slice.bytes();
    do {
      const size_t size =
          std::min<uint64_t>(EpochReader::RoomIn(buffer, placed.segment), end - offset);
      const auto read = [&, again = false]() mutable {
        return ReadRecords(placed, begin, slice, std::exchange(again, true), offset, size, buffer);
      };
      co_await reader_->OutlastRecoding(placed, read);
      co_await TurnOf(begin);
      Portion portion{.bytes = View(buffer.first(size))};
      if (offset == 0) portion.rows = slice.rows;
      co_await sink_(portion);
      offset += size;
    } while (offset < end);
    PassTurn(slice.rows.size());
  }

 private:
  // `slice` has the rows from `position` on, which may be `stale`.
  Task<> ReadRecords(PlacedSegment& placed, uint64_t position, SegmentSlice& slice, bool stale,
                     uint64_t skip, size_t size, std::span<char> buffer) {
    if (stale) slice = co_await reader_->ReadRows(placed, position, slice.rows.size());
    co_await reader_->ReadRecords(placed, slice.rows, skip, size, buffer);
  }

  Task<> Scout(bool by_bytes) {
    while (true) {
      co_await reader_->host().Sleep(kReportInterval);
      pb::LocateSegments place;
      by_bytes ? place.set_byte(taken_) : place.set_position(taken_);
      if (taken_ < end_) co_await reader_->ReportPlace(std::move(place));
    }
  }

  // So many that records of the mean size nearly fill the buffer, and their rows take no more.
  static uint64_t RecordsPerStep(const PlacedSegment& placed, std::span<char> buffer) {
    const pb::Segment& segment = placed.segment;
    const uint64_t mean_bytes = DivideUp(DecodedBytesOf(segment), segment.digest().records());
    return 1 + (EpochReader::RoomIn(buffer, segment) * 7 / 8 /
                std::max(mean_bytes, sizeof(SegmentRow) + 8));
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
  OffloadGate gate_{reader_->host()};
  Signal turn_;
  TableCache tables_;
};

}  // namespace

std::vector<uint32_t> Portion::Sizes() const {
  std::vector<uint32_t> sizes;
  sizes.reserve(rows.size());
  for (const RecordRow& row : rows) sizes.push_back(static_cast<uint32_t>(row.size));
  return sizes;
}

Task<> StreamBytes(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                   PortionSink sink) {
  Pipeline pipeline(reader, begin, end, std::move(sink));
  co_await pipeline.Run(lanes, &Pipeline::StepOfBytes);
}

Task<> StreamRecords(EpochReader& reader, uint64_t begin, uint64_t end, Lanes lanes,
                     PortionSink sink) {
  Pipeline pipeline(reader, begin, end, std::move(sink));
  co_await pipeline.Run(lanes, &Pipeline::StepOfRecords);
}

Task<> CopyShard(EpochReader& reader, const pb::ShardTarget& target, unsigned threads, Lanes lanes,
                 std::function<void(uint64_t)> progress, ShardCommitter commit) {
  Host& host = reader.host();
  const pb::OutputPlan& plan = target.plan();
  std::unique_ptr<ShardWriter> writer;
  co_await host.Offload([&] {
    writer = std::make_unique<ShardWriter>(target.folder(), plan, target.shard(), threads);
  });

  const PortionSink sink = [&](const Portion& portion) {
    progress(portion.bytes.size());
    return host.Offload([&] { writer->Append(portion.bytes, portion.Sizes()); });
  };
  Result<> copied = co_await Try(
      StreamRecords(reader, ShardStart(plan.records(), target.shard(), plan.shards()),
                    ShardStart(plan.records(), target.shard() + 1, plan.shards()), lanes, sink));

  co_await host.Offload([&] {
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
