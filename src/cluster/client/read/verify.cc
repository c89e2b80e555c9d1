#include "cluster/client/read/verify.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/scattered_order.h"
#include "runtime/base/checksum.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr uint64_t kPieceBytesMax = 32 * kMiB;
constexpr int kPiecesAtOnceMax = 4096;
constexpr uint64_t kRowsAtOnce = 4096;
constexpr Duration kPieceTimeout = 2 * kDiskTestMax;
constexpr size_t kSegmentsAtOnceMax = 256;

// A stretch of a blob, or of its decoded records, that has records of at most one shard.
struct Piece {
  uint64_t shard = 0;  // Past the last for what follows the records.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t crc = 0;
};

// What the holders of one segment have said of their copies.
struct Findings {
  PlacedSegment placed;
  std::set<WorkerId> good;
  std::set<WorkerId> bad;
  std::set<WorkerId> absent;  // Such a copy is bad only if a later list still has its holder.

  [[nodiscard]] bool IsSettled(WorkerId id) const { return good.contains(id) || bad.contains(id); }

  [[nodiscard]] std::vector<WorkerId> Unchecked() const {
    std::vector<WorkerId> unchecked;
    for (const WorkerId holder : HoldersOf(placed.segment.blob())) {
      if (!IsSettled(holder)) unchecked.push_back(holder);
    }
    return unchecked;
  }
};

// So many segments at once keep each of these holders busy, and make none seem dead.
size_t WidthFor(const std::set<WorkerId>& holders) {
  return std::clamp<size_t>(2 * holders.size(), 1, kSegmentsAtOnceMax);
}

// The next attempt comes with a new pass.
void RetryIfDenied(const Result<>& reply) {
  if (reply.Is(ErrorKind::kDenied))
    throw Error(ErrorKind::kUnavailable, "{}", reply.error().what());
}

class Verifier {
 public:
  Verifier(JobReader& job, ByteCounter progress)
      : job_(&job),
        layout_(&job.layout()),
        progress_(std::move(progress)),
        pieces_(layout_->segments().size()) {}

  Task<VerifiedCopies> Run() {
    Host& host = job_->reader().host();
    const std::vector<uint64_t> order = ScatteredOrder(pieces_.size());
    co_await ForEach(host, pieces_.size(), Width(),
                     [&](size_t i) { return CheckSegment(order[i]); });
    const uint64_t shards = layout_->shards();
    const uint64_t step = DivideUp(kRowsAtOnce * shards, layout_->records() + 1);
    const auto check_starts = [&](size_t i) {
      return CheckStarts(i * step, std::min((i + 1) * step, shards));
    };
    co_await ForEach(host, DivideUp(shards, step), Width(), check_starts);
    CheckShardCrcs();
    co_await SettleDoubts();
    co_return counts_;
  }

 private:
  [[nodiscard]] size_t Width() const {
    std::set<WorkerId> holders;
    for (const pb::Segment& segment : layout_->epoch().segments()) {
      holders.insert(segment.blob().holders().begin(), segment.blob().holders().end());
    }
    return WidthFor(holders);
  }

  [[nodiscard]] size_t WidthOfDoubts() const {
    std::set<WorkerId> holders;
    for (const Findings& found : in_doubt_) {
      std::ranges::copy(found.Unchecked(), std::inserter(holders, holders.end()));
    }
    return WidthFor(holders);
  }

  // Cuts `size` bytes, of which the first `record_bytes` are the segment's decoded records.
  [[nodiscard]] std::vector<Piece> Cut(const PlacedSegment& placed, uint64_t record_bytes,
                                       uint64_t size) const {
    std::vector<Piece> pieces;
    for (uint64_t offset = 0; offset < size; offset += pieces.back().size) {
      uint64_t shard = layout_->shards();
      uint64_t end = size;
      if (offset < record_bytes) {
        shard = layout_->ShardAtByte(placed.first_byte + offset);
        end = std::min(record_bytes, layout_->ShardByte(shard + 1) - placed.first_byte);
      }
      pieces.push_back({shard, offset, std::min(end - offset, kPieceBytesMax)});
    }
    return pieces;
  }

  // One holder stands for all, since their blobs are alike.
  Task<> CheckDecoded(const pb::Peer& holder, const PlacedSegment& placed,
                      std::vector<Piece>& checked) {
    checked = Cut(placed, placed.segment.decoded_bytes(), placed.segment.decoded_bytes());
    pb::CheckRecords request;
    request.set_job(placed.segment.blob().owner());
    const auto aim = [&](uint64_t offset) { request.set_byte(placed.first_byte + offset); };
    const Result<> summed = co_await Try(Sum(holder, request, aim, checked));
    RetryIfDenied(summed);
    summed.ThrowIfFailed();
  }

  // Fills in the CRCs of consecutive pieces. `aim` puts the offset of the first into the request.
  template <typename Request>
  Task<> Sum(const pb::Peer& holder, Request& request, std::function<void(uint64_t)> aim,
             std::span<Piece> pieces) {
    while (!pieces.empty()) {
      aim(pieces.front().offset);
      request.clear_sizes();
      for (const Piece& piece : pieces | std::views::take(kPiecesAtOnceMax)) {
        if (piece.offset + piece.size - pieces.front().offset > kPieceBytesMax) break;
        request.add_sizes(piece.size);
      }
      const pb::CheckedBlob reply = co_await Ask(holder, request);
      if (reply.crcs_size() != request.sizes_size()) {
        throw Error(ErrorKind::kInvalid, "{} did not check all that it was asked to",
                    holder.address());
      }
      for (int i = 0; i < reply.crcs_size(); ++i) pieces[i].crc = reply.crcs(i);
      pieces = pieces.subspan(reply.crcs_size());
    }
  }

  template <typename Request>
  Task<pb::CheckedBlob> Ask(const pb::Peer& holder, const Request& request) {
    Patience& patience = job_->reader().patience();
    const Duration timeout = std::min(kPieceTimeout, patience.silence_max() / 2);
    Result<pb::CheckedBlob> reply =
        co_await Try(job_->rpc().Ask<pb::CheckedBlob>(holder, request, timeout));
    if (reply.ok()) patience.NoteBytes();
    if (reply.Is(ErrorKind::kUnavailable)) mute_.insert(WorkerId(holder.id()));
    co_return reply.value();
  }

  Task<> CheckSegment(size_t index) {
    if (layout_->epoch().segments(index).digest().records() == 0) co_return;
    EpochReader& reader = job_->reader();
    Findings found{.placed = co_await reader.AtPosition(layout_->segments().first_position(index))};
    PlacedSegment& placed = found.placed;
    const auto check = [&] { return CheckCopies(found, pieces_[index]); };
    co_await reader.OutlastRecoding(placed, [&] { return reader.Persist(placed, check); });
    progress_(DecodedBytesOf(placed.segment));
    CountOrDefer(std::move(found));
  }

  Task<> CheckCopies(Findings& found, std::vector<Piece>& checked) {
    const PlacedSegment& placed = found.placed;
    std::vector<pb::Peer> holders = placed.live;
    std::erase_if(holders, [&](const pb::Peer& holder) { return IsMute(holder); });
    if (holders.empty()) holders = placed.live;
    found.good.clear();
    co_await ForEach(job_->reader().host(), holders.size(), holders.size(),
                     [&](size_t i) { return CheckCopy(holders[i], found, checked); });
    const auto good = std::ranges::find_if(holders, [&](const pb::Peer& holder) {
      return found.good.contains(WorkerId(holder.id()));
    });
    if (good == holders.end()) {
      throw Error(ErrorKind::kUnavailable, "no good copy of records {} to {} can be had just now",
                  placed.first_position, placed.end_position() - 1);
    }
    if (IsCoded(placed.segment)) co_await CheckDecoded(*good, placed, checked);
  }

  Task<> CheckCopy(const pb::Peer& holder, Findings& found, std::vector<Piece>& checked) {
    const pb::Segment& segment = found.placed.segment;
    std::vector<Piece> pieces =
        Cut(found.placed, IsCoded(segment) ? 0 : segment.digest().bytes(), segment.blob().size());
    pb::CheckBlob request;
    *request.mutable_blob() = segment.blob();
    const auto aim = [&](uint64_t offset) { request.set_offset(offset); };
    const Result<> summed = co_await Try(Sum(holder, request, aim, pieces));
    RetryIfDenied(summed);
    const WorkerId id(holder.id());
    if (summed.Is(ErrorKind::kNotFound)) found.absent.insert(id);
    if (summed.Is(ErrorKind::kCorrupt)) found.bad.insert(id);
    if (!summed.ok()) co_return;
    uint32_t blob_crc = 0;
    for (const Piece& piece : pieces) blob_crc = CombineCrc32(blob_crc, piece.crc, piece.size);
    if (blob_crc != segment.blob().crc()) {
      found.bad.insert(id);
      co_return;
    }
    found.good.insert(id);
    checked = std::move(pieces);
  }

  [[nodiscard]] bool IsMute(const pb::Peer& holder) const {
    return mute_.contains(WorkerId(holder.id()));
  }

  void CountOrDefer(Findings found) {
    if (!found.Unchecked().empty()) return in_doubt_.push_back(std::move(found));
    Count(found);
  }

  // A good copy counts only while it is listed, and a bad one even if it has been replaced since.
  void Count(const Findings& found) {
    for (const WorkerId holder : HoldersOf(found.placed.segment.blob())) {
      counts_.good += found.good.count(holder);
    }
    counts_.bad += found.bad.size();
    counts_.unchecked += found.Unchecked().size();
  }

  // A copy may have moved since its place was learnt, and a mute holder may only have been slow. So
  // each round fetches the places anew and asks again, until one round learns nothing.
  Task<> SettleDoubts() {
    EpochReader& reader = job_->reader();
    for (learnt_ = true; !in_doubt_.empty() && std::exchange(learnt_, false);) {
      reader.SetPage({});
      const Result<PlacedSegment> located = co_await Try(reader.AtPosition(0));
      if (located.Is(ErrorKind::kUnavailable)) break;
      located.ThrowIfFailed();
      mute_.clear();
      const size_t width = WidthOfDoubts();
      std::vector<Findings> round = std::exchange(in_doubt_, {});
      co_await ForEach(reader.host(), round.size(), width,
                       [&](size_t i) { return CheckAgain(std::move(round[i])); });
    }
    for (const Findings& found : in_doubt_) Count(found);
  }

  Task<> CheckAgain(Findings found) {
    PlacedSegment now = co_await job_->reader().AtPosition(found.placed.first_position);
    if (now.segment.blob().name() == found.placed.segment.blob().name()) {
      found.placed = std::move(now);
      for (const pb::Peer& holder : found.placed.live) co_await AskAgain(holder, found);
    }
    CountOrDefer(std::move(found));
  }

  Task<> AskAgain(const pb::Peer& holder, Findings& found) {
    const WorkerId id(holder.id());
    if (found.IsSettled(id) || IsMute(holder)) co_return;
    const bool was_absent = found.absent.erase(id) > 0;
    std::vector<Piece> pieces;
    (void)co_await Try(CheckCopy(holder, found, pieces));
    if (was_absent && found.absent.contains(id)) found.bad.insert(id);
    learnt_ = learnt_ || found.IsSettled(id) || found.absent.contains(id);
  }

  // A shard has its count of records if each shard's first record begins at its first byte.
  // Shards of few records share one read of the rows.
  Task<> CheckStarts(uint64_t begin, uint64_t end) {
    EpochReader& reader = job_->reader();
    const uint64_t last = layout_->ShardPosition(end - 1);
    uint64_t first = 0;
    std::vector<uint64_t> starts;  // Of the records from `first` on.
    for (uint64_t shard = begin; shard < end; ++shard) {
      const uint64_t position = layout_->ShardPosition(shard);
      if (position >= first + starts.size()) {
        first = position;
        starts = {layout_->record_bytes()};
        if (position < layout_->records()) starts = co_await StartsOf(reader, position, last);
      }
      if (starts[position - first] != layout_->ShardByte(shard)) {
        throw Error(ErrorKind::kCorrupt, "shard {} does not begin with record {}", shard, position);
      }
    }
  }

  // The first byte of each record from `first` to `last`, or to the end of its segment.
  static Task<std::vector<uint64_t>> StartsOf(EpochReader& reader, uint64_t first, uint64_t last) {
    PlacedSegment placed = co_await reader.AtPosition(first);
    const uint64_t count = std::min(last + 1, placed.end_position()) - first;
    const SegmentSlice slice = co_await reader.ReadRows(placed, first, count);
    std::vector<uint64_t> starts;
    starts.reserve(slice.rows.size());
    for (uint64_t byte = placed.first_byte + slice.offset; const SegmentRow& row : slice.rows) {
      starts.push_back(std::exchange(byte, byte + row.size));
    }
    co_return starts;
  }

  void CheckShardCrcs() const {
    std::vector<uint32_t> crcs(layout_->shards() + 1);
    for (const Piece& piece : pieces_ | std::views::join) {
      crcs[piece.shard] = CombineCrc32(crcs[piece.shard], piece.crc, piece.size);
    }
    for (uint64_t shard = 0; shard < layout_->shards(); ++shard) {
      if (crcs[shard] == layout_->epoch().shards(shard).crc()) continue;
      throw Error(ErrorKind::kCorrupt, "{} differs from the manifest", layout_->Entry(shard).name);
    }
  }

  JobReader* job_;
  const EpochLayout* layout_;
  ByteCounter progress_;
  std::vector<std::vector<Piece>> pieces_;  // Of each segment.
  std::set<WorkerId> mute_;                 // Holders that gave no answer.
  std::vector<Findings> in_doubt_;          // Of segments with unchecked copies.
  bool learnt_ = false;                     // Whether a holder has answered in this round.
  VerifiedCopies counts_;
};

}  // namespace

Task<VerifiedCopies> VerifyJob(JobReader& job, ByteCounter progress) {
  Verifier verifier(job, std::move(progress));
  co_return co_await verifier.Run();
}

}  // namespace eshuf
