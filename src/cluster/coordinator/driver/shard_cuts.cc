#include "cluster/coordinator/driver/shard_cuts.h"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/intervals.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/failover.h"
#include "records/order/shards.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

// Each takes a few reads of the disk. More calls would only keep the holder's threads from others.
constexpr size_t kCutsPerCall = 16;
constexpr size_t kCallsForEachHolder = 4;

constexpr size_t kErrandsAtOnceMin = 256;
constexpr size_t kErrandsAtOnceMax = 2048;  // To begin more would hold up the event loop.

struct Question {
  const pb::Segment* segment = nullptr;
  CutsInSegment* cuts = nullptr;
};

// Segments with the same holders, which are asked about together. They are several only if one call
// takes all their cuts.
struct Errand {
  std::vector<Question> segments;
  size_t cuts = 0;
  size_t earlier = 0;                // Errands to those holders.
  std::shared_ptr<Semaphore> turns;  // Of all errands to them.
};

Task<> AskHolder(Fleet fleet, const Errand& errand, pb::Peer holder, Duration timeout) {
  while (!errand.segments.front().cuts->left().empty()) {
    pb::CutSegments request;
    for (const auto [segment, cuts] : errand.segments) {
      pb::CutSegment& one = *request.add_segments();
      *one.mutable_segment() = *segment;
      const auto records = cuts->left() | std::views::take(kCutsPerCall);
      one.mutable_records()->Add(records.begin(), records.end());
    }
    const auto reply = co_await fleet.rpc.Ask<pb::CutsOfSegments>(holder, request, timeout);
    if (!std::ranges::equal(request.segments(), reply.segments(), {}, &pb::CutSegment::records_size,
                            &pb::SegmentCuts::offsets_size)) {
      throw Error(ErrorKind::kUnavailable, "a worker did not give the cuts that it was asked for");
    }
    for (int index = 0; const Question& asked : errand.segments)
      asked.cuts->found.MergeFrom(reply.segments(index++));
  }
}

Task<> ThrowOnceUnwell(Fleet fleet, WorkerId holder, Duration timeouts) {
  co_await fleet.host.Sleep(timeouts);
  fleet.membership.Doubt(holder);
  const Member& member = *fleet.membership.Find(holder);
  while (fleet.IsAtHand(member) && !member.disk_fails()) {
    co_await fleet.host.Sleep(kPauseBeforeRetry);
  }
  throw Error(ErrorKind::kUnavailable, "{} is silent, or its disk fails", member.name());
}

Task<> FindCuts(Fleet fleet, const Errand& errand, CutTimeouts timeouts,
                const HolderFailed& failed) {
  const Semaphore::Permit turn = co_await errand.turns->Acquire();
  const pb::Blob& first = errand.segments.front().segment->blob();
  Failover failover(first.name(), fleet.membership.Holders(first),
                    {.stall = timeouts.if_well / 4, .silence = timeouts.if_well});
  const auto ask = [&](const pb::Peer& holder, Duration timeout) {
    return Race(fleet.host, AskHolder(fleet, errand, holder, timeout),
                ThrowOnceUnwell(fleet, WorkerId(holder.id()), timeouts.if_unwell));
  };
  if ((co_await Try(failover.Run(ask))).ok()) co_return;
  for (const auto [segment, cuts] : errand.segments) {
    for (const WorkerId holder : HoldersOf(first)) failed(*segment, holder);
  }
}

// The holders take turns.
std::vector<Errand> PlanErrands(std::span<const pb::Segment> segments,
                                std::span<CutsInSegment> all) {
  std::vector<Errand> errands;
  std::map<std::vector<uint64_t>, size_t> latest;  // By holders.
  for (auto segment = segments.begin(); CutsInSegment & cuts : all) {
    const Question question{&*segment++, &cuts};
    if (cuts.left().empty()) continue;
    const auto& holders = question.segment->blob().holders();
    const auto [entry, is_first] = latest.try_emplace({holders.begin(), holders.end()});
    size_t& index = entry->second;
    if (is_first || errands[index].cuts + cuts.left().size() > kCutsPerCall) {
      errands.push_back(
          is_first ? Errand{.turns = std::make_shared<Semaphore>(kCallsForEachHolder)}
                   : Errand{.earlier = errands[index].earlier + 1, .turns = errands[index].turns});
      index = errands.size() - 1;
    }
    errands[index].segments.push_back(question);
    errands[index].cuts += cuts.left().size();
  }
  std::ranges::sort(errands, {}, &Errand::earlier);
  return errands;
}

std::vector<CutsInSegment> PlaceCuts(std::span<const pb::Segment> segments, uint64_t shards) {
  uint64_t records = 0;
  for (const pb::Segment& segment : segments) records += segment.digest().records();
  std::vector<CutsInSegment> cuts(segments.size());
  uint64_t first = 0;
  uint64_t shard = 1;
  for (size_t index = 0; index < segments.size(); ++index) {
    cuts[index].cells = CellsOf(segments[index]);
    const uint64_t end = first + segments[index].digest().records();
    for (; shard < shards && ShardStart(records, shard, shards) < end; ++shard) {
      cuts[index].records.push_back(ShardStart(records, shard, shards) - first);
    }
    first = end;
  }
  return cuts;
}

// The same cells have the same records, whoever has made them. Both lists are in order.
void KeepFound(std::vector<CutsInSegment> earlier, std::span<CutsInSegment> all) {
  for (auto old = earlier.begin(); CutsInSegment & cuts : all) {
    while (old != earlier.end() && old->cells < cuts.cells) ++old;
    if (old != earlier.end() && old->cells == cuts.cells && old->records == cuts.records) {
      cuts.found = std::move(old->found);
    }
  }
}

std::vector<pb::Shard> JoinSlices(std::span<const pb::Segment> segments,
                                  std::span<const CutsInSegment> cuts, uint64_t shard_count) {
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

Task<std::optional<std::vector<pb::Shard>>> ShardCutter::Cut(std::span<const pb::Segment> segments,
                                                             uint64_t shards, CutTimeouts timeouts,
                                                             HolderFailed failed) {
  Host& host = fleet_.host;
  std::vector<Errand> errands;
  co_await OffloadIfMany(host, segments.size() + shards, [&] {
    std::vector<CutsInSegment> earlier = std::exchange(cuts_, PlaceCuts(segments, shards));
    KeepFound(std::move(earlier), cuts_);
    errands = PlanErrands(segments, cuts_);
  });
  const size_t at_once =
      std::clamp(fleet_.membership.members().size(), kErrandsAtOnceMin, kErrandsAtOnceMax);
  co_await ForEach(host, errands.size(), at_once, [&](size_t index) {
    return FindCuts(fleet_, errands[index], timeouts, failed);
  });
  if (!std::ranges::all_of(cuts_, [](const CutsInSegment& one) { return one.left().empty(); })) {
    co_return std::nullopt;
  }
  std::vector<pb::Shard> joined;
  co_await OffloadIfMany(host, segments.size() + shards, [&] {
    errands.clear();
    joined = JoinSlices(segments, cuts_, shards);
  });
  co_return joined;
}

Task<> ShardCutter::Forget() {
  co_await OffloadIfMany(fleet_.host, cuts_.size(), [this] { cuts_.clear(); });
}

}  // namespace eshuf
