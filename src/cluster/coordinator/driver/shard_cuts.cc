#include "cluster/coordinator/driver/shard_cuts.h"

#include <functional>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/store/failover.h"
#include "records/order/shards.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

// Each takes a few reads of the disk, and only an answer shows that the holder gets on.
constexpr int kCutsPerCall = 16;

// The places in one segment where shards end, short of its own end.
struct Cuts {
  std::vector<uint64_t> records;
  pb::SegmentCuts found;
};

Task<> AskHolder(Fleet fleet, const pb::Segment& segment, Cuts& cuts, pb::Peer holder,
                 Duration timeout) {
  while (std::cmp_less(cuts.found.offsets_size(), cuts.records.size())) {
    pb::CutSegment request;
    *request.mutable_segment() = segment;
    for (size_t next = cuts.found.offsets_size();
         next < cuts.records.size() && request.records_size() < kCutsPerCall; ++next) {
      request.add_records(cuts.records[next]);
    }
    cuts.found.MergeFrom(co_await fleet.rpc.Ask<pb::SegmentCuts>(holder, request, timeout));
  }
}

Task<> FindCuts(Fleet fleet, const pb::Segment& segment, Cuts& cuts, Duration patience,
                const HolderFailed& failed) {
  if (cuts.records.empty()) co_return;
  Failover failover(segment.blob().name(), fleet.roster.Holders(segment.blob()),
                    {.stall = patience / 2, .silence = patience});
  const auto ask = std::bind_front(AskHolder, fleet, std::cref(segment), std::ref(cuts));
  if ((co_await Try(failover.Run(ask))).ok()) co_return;
  for (const WorkerId holder : HoldersOf(segment.blob())) failed(segment, holder);
}

std::vector<Cuts> PlaceCuts(std::span<const pb::Segment> segments, uint64_t shards) {
  uint64_t records = 0;
  for (const pb::Segment& segment : segments) records += segment.digest().records();
  std::vector<Cuts> cuts(segments.size());
  uint64_t first = 0;
  uint64_t shard = 1;
  for (size_t index = 0; index < segments.size(); ++index) {
    const uint64_t end = first + segments[index].digest().records();
    for (; shard < shards && ShardStart(records, shard, shards) < end; ++shard) {
      cuts[index].records.push_back(ShardStart(records, shard, shards) - first);
    }
    first = end;
  }
  return cuts;
}

std::vector<pb::Shard> JoinSlices(std::span<const pb::Segment> segments, std::span<const Cuts> cuts,
                                  uint64_t shard_count) {
  std::vector<pb::Shard> shards(shard_count);
  auto shard = shards.begin();
  for (size_t index = 0; index < segments.size(); ++index) {
    uint64_t offset = 0;
    uint32_t crc = 0;
    const auto extend_to = [&](uint64_t end, uint32_t end_crc) {
      const uint64_t size = end - std::exchange(offset, end);
      const uint32_t slice_crc = CombineCrc32(std::exchange(crc, end_crc), end_crc, size);
      shard->set_crc(CombineCrc32(shard->crc(), slice_crc, size));
      shard->set_bytes(shard->bytes() + size);
    };
    const pb::SegmentCuts& found = cuts[index].found;
    for (int cut = 0; cut < found.offsets_size(); ++cut, ++shard) {
      extend_to(found.offsets(cut), found.crcs(cut));
    }
    extend_to(DecodedBytesOf(segments[index]), segments[index].records_crc());
  }
  return shards;
}

}  // namespace

Task<std::optional<std::vector<pb::Shard>>> CutShards(Fleet fleet,
                                                      std::span<const pb::Segment> segments,
                                                      uint64_t shards, Duration patience,
                                                      HolderFailed failed) {
  std::vector<Cuts> cuts = PlaceCuts(segments, shards);
  co_await ForEach(fleet.host, segments.size(), 256, [&](size_t index) {
    return FindCuts(fleet, segments[index], cuts[index], patience, failed);
  });
  for (const Cuts& cut : cuts) {
    if (std::cmp_less(cut.found.offsets_size(), cut.records.size())) co_return std::nullopt;
  }
  co_return JoinSlices(segments, cuts, shards);
}

}  // namespace eshuf
