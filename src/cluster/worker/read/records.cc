#include "cluster/worker/read/records.h"

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/reader/numbers.h"
#include "cluster/reader/strided.h"
#include "cluster/reader/strided_tokens.h"
#include "cluster/reader/timing.h"
#include "cluster/worker/read/body.h"
#include "runtime/io/stream_io.h"

namespace eshuf {
namespace {

constexpr size_t kSegmentsKnownMax = 256;
constexpr size_t kStretchesMax = 32;
constexpr uint64_t kTokensMax = uint64_t{1} << 60;  // Beyond any epoch.
constexpr uint64_t kStrideMax = uint64_t{1} << 62;

// A piece is sent only when it is whole, other readers wait for its buffer, and Python leaves a
// worker that is silent for 2 s. So pieces that must borrow dictionaries begin small, and their
// size follows their time. Halving one with few borrowings would only make more of them.
constexpr size_t kRecordBytesMin = kKiB;
constexpr Duration kPieceTimeMax = kPingTimeout / 5;
constexpr int kBorrowingsFew = 2;

// That size is only a guess. A piece that still borrows after so long begins again, at the least.
constexpr Duration kPieceGivenUpAfter = 3 * kPieceTimeMax;

size_t NextRecordBytes(size_t bytes, int borrowings, Duration took) {
  if (borrowings > kBorrowingsFew && took > kPieceTimeMax) {
    return std::max(bytes / 2, kRecordBytesMin);
  }
  if (borrowings > 0 && took < kPieceTimeMax / 2) return std::min(2 * bytes, kMiB);
  return borrowings < kBorrowingsFew ? std::min(bytes + (bytes / 4), kMiB) : bytes;
}

// Of StridedRecords or StridedTokens.
template <typename Strided>
class StridedBody : public Body {
 public:
  StridedBody(EpochAccess& epochs, BorrowedCache& cache, JobId job, Strided strided)
      : epochs_(&epochs),
        worker_(&epochs.worker()),
        cache_(&cache),
        job_(job),
        records_(std::move(strided)) {}

  // Its front is a cache for when the shared one has no memory.
  [[nodiscard]] size_t buffer_bytes() const override {
    return SegmentCache::kBytesMin +
           std::clamp(worker_->readers.capacity() / 16, PieceMeans::kMemoryBytesAmple, kMiB);
  }

  // Once a piece has been made.
  [[nodiscard]] uint64_t bytes() const { return next_piece_.cursor.body_bytes; }

  // Fetches the codebook, so that no buffer is held meanwhile.
  Task<> Prepare() {
    if (const auto codebook = co_await CodebookIfNeeded(); codebook && codebook->LacksAny()) {
      next_piece_.record_bytes_max = kRecordBytesMin;
    }
  }

  Task<std::string_view> Fill(uint64_t offset, uint64_t /*wanted_bytes*/,
                              std::span<char> buffer) override {
    if (offset == next_piece_.offset) piece_ = next_piece_;
    typename Strided::Cursor cursor;
    std::string_view bytes;
    const std::shared_ptr<const Codebook> codebook = co_await CodebookIfNeeded();
    Decoding decoding(codebook);
    const Instant began = worker_->host.Now();
    int borrowings = 0;
    for (;; ++borrowings) {
      cursor = piece_.cursor;
      std::shared_ptr<SegmentCache> cache = cache_->Get();
      if (!cache) cache = std::make_shared<SegmentCache>(buffer.first(SegmentCache::kBytesMin));
      const PieceMeans means{.cache = *cache,
                             .memory = buffer.subspan(SegmentCache::kBytesMin),
                             .record_bytes_max = piece_.record_bytes_max,
                             .decoding = records_.coded() ? &decoding : nullptr};
      co_await worker_->host.Offload([&] { bytes = records_.Next(cursor, means); });
      cache.reset();
      if (!decoding.NeedsAnotherPass()) break;
      if (offset == piece_.offset && piece_.record_bytes_max > kRecordBytesMin &&
          worker_->host.Now() - began > kPieceGivenUpAfter) {
        piece_.record_bytes_max = kRecordBytesMin;
        decoding = Decoding(codebook);
      } else {
        co_await decoding.Borrow();
      }
    }
    size_t bytes_max = piece_.record_bytes_max;
    if (cursor.decodes()) {
      bytes_max = NextRecordBytes(bytes_max, borrowings, worker_->host.Now() - began);
    }
    next_piece_ = {
        .offset = piece_.offset + bytes.size(), .cursor = cursor, .record_bytes_max = bytes_max};
    co_return bytes.substr(offset - piece_.offset);
  }

 private:
  struct Piece {
    uint64_t offset = 0;
    typename Strided::Cursor cursor;
    size_t record_bytes_max = kMiB;
  };

  Task<std::shared_ptr<const Codebook>> CodebookIfNeeded() {
    if (!records_.coded()) co_return nullptr;
    co_return co_await epochs_->codebooks().Get(job_);
  }

  EpochAccess* epochs_;
  WorkerContext* worker_;
  BorrowedCache* cache_;
  JobId job_;
  Strided records_;
  Piece piece_;
  Piece next_piece_;
};

// It is made whole for each piece, since it is short.
class RelayedBody : public Body {
 public:
  RelayedBody(std::shared_ptr<const Band> band, const StridedPositions& positions)
      : band_(std::move(band)), positions_(positions) {}

  [[nodiscard]] size_t buffer_bytes() const override { return kMiB; }

  // Once a piece has been made.
  [[nodiscard]] uint64_t bytes() const { return bytes_; }

  Task<std::string_view> Fill(uint64_t offset, uint64_t /*wanted_bytes*/,
                              std::span<char> buffer) override {
    const std::string_view whole = band_->Cut(positions_, buffer);
    bytes_ = whole.size();
    co_return whole.substr(offset);
  }

 private:
  std::shared_ptr<const Band> band_;
  StridedPositions positions_;
  uint64_t bytes_ = 0;
};

// What is left to send after the first write.
struct Unsent {
  std::string head;
  uint64_t body_offset = 0;
};

// Most answers are whole with this one write. Until it, a failure can still be told.
template <typename SizedBody>
Task<Unsent> BeginAnswer(WorkerContext& worker, SizedBody& body, HttpHeaders headers,
                         const HttpRequest& request, HttpReply& reply) {
  if constexpr (requires { body.Prepare(); }) co_await body.Prepare();
  const MemoryPool::Grant grant = co_await worker.readers.Take(body.buffer_bytes());
  std::string_view piece = co_await body.Fill(0, 0, grant.bytes());
  if (request.method == "HEAD") piece = {};
  const std::string head = reply.TakeHead(200, std::move(headers), body.bytes());
  std::array<std::string_view, 2> rest{head, piece};
  WriteSome(reply.stream(), rest);
  co_return Unsent{.head = std::string(rest[0]), .body_offset = piece.size() - rest[1].size()};
}

template <typename SizedBody>
Task<> FinishAnswer(WorkerContext& worker, SizedBody& body, Unsent unsent,
                    const HttpRequest& request, HttpReply& reply) {
  std::array<std::string_view, 1> head{unsent.head};
  if (!head[0].empty()) co_await WriteAll(worker.host, reply.stream(), head, OutageTolerated());
  if (request.method == "HEAD") co_return;
  Patience patience(worker.host, OutageTolerated());
  co_await SendBody(worker, reply.stream(), body, unsent.body_offset, body.bytes(), patience);
}

Task<> TakeInto(MemoryPool& pool, size_t bytes, std::optional<MemoryPool::Grant>& grant,
                Signal& taken) {
  grant.emplace(co_await pool.Take(bytes));
  taken.NotifyAll();
}

// All relays come at once, and must not take a holder for dead because they stand in its line.
Task<MemoryPool::Grant> TakeShowingLife(WorkerContext& worker, size_t bytes, Channel& channel) {
  std::optional<MemoryPool::Grant> grant;
  Signal taken;
  TaskGroup taking(worker.host);
  taking.Spawn(TakeInto(worker.readers, bytes, grant, taken));
  for (const Instant last = worker.host.Now() + kDefaultTimeout; worker.host.Now() < last;) {
    if (!grant) co_await WaitAtMost(worker.host, taken, kHolderSilenceMax / 4);
    if (grant) co_return std::move(*grant);
    co_await channel.SendSignOfLife();
  }
  throw Error(ErrorKind::kUnavailable, "this worker has too many readers");
}

Task<> SendPiece(Channel& channel, std::span<char> rest) {
  for (size_t size = 0; !rest.empty(); rest = rest.subspan(size)) {
    size = std::min(rest.size(), kFrameBytes);
    co_await channel.SendFrame(rest.first(size));
  }
}

template <typename Strided>
Task<> SendInFrames(WorkerContext& worker, StridedBody<Strided> body, Channel& channel) {
  co_await body.Prepare();
  channel.set_timeout(kFrameHoldTimeout);
  uint64_t sent = 0;
  do {
    const MemoryPool::Grant grant = co_await TakeShowingLife(worker, body.buffer_bytes(), channel);
    const std::string_view piece = co_await body.Fill(sent, 0, grant.bytes());
    pb::SelectionHead head;
    head.set_body_bytes(body.bytes());
    if (sent == 0) co_await channel.Send(head);
    sent += piece.size();
    co_await SendPiece(channel,
                       grant.bytes().subspan(piece.data() - grant.bytes().data(), piece.size()));
  } while (sent < body.bytes());
}

std::vector<StridedPositions> ParsePositions(const HttpRequest& request) {
  const std::vector<uint64_t> begins = QueryNumbers(request, "begin");
  const std::vector<uint64_t> ends = QueryNumbers(request, "end");
  if (begins.size() != ends.size() || begins.size() > kStretchesMax) {
    throw Error(ErrorKind::kInvalid, "give as many ends as begins, and at most {}", kStretchesMax);
  }
  const uint64_t width = QueryNumber(request, "run", 1);
  const uint64_t stride = QueryNumber(request, "stride", 1);
  if (width == 0 || width > stride || stride > kStrideMax) {
    throw Error(ErrorKind::kInvalid, "records need 1 <= run <= stride <= 2^62");
  }
  const uint64_t offset = QueryNumber(request, "offset", 0) % stride;
  std::vector<StridedPositions> all;
  for (size_t i = 0; i < begins.size(); ++i) {
    if (begins[i] >= ends[i]) throw Error(ErrorKind::kInvalid, "each begin must be before its end");
    all.push_back({begins[i], ends[i], offset, width, stride});
  }
  return all;
}

StridedPositions ParseBand(const HttpRequest& request, uint64_t stride) {
  const std::vector<uint64_t> band = QueryNumbers(request, "band");
  if (band.size() != 4 || band[1] > kTokensMax || band[2] >= stride || band[3] > stride) {
    throw Error(ErrorKind::kInvalid, "a band is BEGIN,END,OFFSET,RUN, within the same stride");
  }
  return {band[0], band[1], band[2], band[3], stride};
}

// The segment's first position and the one after its last: of tokens, unless `token_bytes` is 0.
std::pair<uint64_t, uint64_t> BoundsOf(const PlacedSegment& placed, uint64_t token_bytes) {
  if (token_bytes == 0) return {placed.first_position, placed.end_position()};
  const uint64_t end_byte = placed.first_byte + DecodedBytesOf(placed.segment);
  return {DivideUp(placed.first_byte, token_bytes), end_byte / token_bytes};
}

}  // namespace

RecordService::RecordService(EpochAccess& epochs)
    : epochs_(&epochs), leases_(epochs), cache_(epochs.worker()), relay_(epochs) {
  epochs.worker().server.Handle(*this, &RecordService::SendToRelay);
  epochs.worker().server.Handle(*this, &RecordService::SendDecoded);
}

RecordService::Segment RecordService::Known(JobId job, uint64_t token_bytes,
                                            uint64_t position) const {
  for (auto [known, last] = known_.equal_range(job); known != last; ++known) {
    const auto [begin, end] = BoundsOf(*known->second, token_bytes);
    if (begin <= position && position < end) return known->second;
  }
  return nullptr;
}

Task<RecordService::Segment> RecordService::SegmentAt(JobId job, uint64_t token_bytes,
                                                      uint64_t position) {
  if (const Segment placed = Known(job, token_bytes, position)) co_return placed;
  const Semaphore::Permit turn = co_await locating_.Acquire();
  if (const Segment placed = Known(job, token_bytes, position)) co_return placed;
  EpochReader reader = epochs_->Reader(job);
  Task<PlacedSegment> finding = token_bytes == 0
                                    ? reader.AtPosition(position)
                                    : reader.AtByte(std::min(position, kTokensMax) * token_bytes);
  const auto placed = std::make_shared<PlacedSegment>(co_await std::move(finding));
  if (known_.size() == kSegmentsKnownMax) known_.clear();
  co_return known_.emplace(job, placed)->second;
}

// A refusal, here or for want of a copy, forgets what was known, since the epoch may have been
// stored anew.
Task<std::vector<Stretch>> RecordService::Locate(JobId job, uint64_t token_bytes,
                                                 std::vector<StridedPositions> wanted) {
  co_await leases_.ConfirmCommitted(job);
  std::vector<Stretch> stretches;
  for (const StridedPositions& positions : wanted) {
    stretches.push_back({co_await SegmentAt(job, token_bytes, positions.begin), positions});
    const uint64_t end = BoundsOf(*stretches.back().placed, token_bytes).second;
    if (positions.end <= end) continue;
    known_.clear();
    throw Error(ErrorKind::kInvalid, "the segment that holds {} ends at {}", positions.begin, end);
  }
  co_return stretches;
}

template <typename Strided>
Task<> RecordService::Answer(JobId job, Strided strided, std::string count_header,
                             const HttpRequest& request, HttpReply& reply) {
  WorkerContext& worker = epochs_->worker();
  HttpHeaders headers{{"content-type", "application/octet-stream"},
                      {count_header, std::to_string(strided.count())}};
  StridedBody<Strided> body(*epochs_, cache_, job, std::move(strided));
  Result<Unsent> unsent =
      co_await Try(BeginAnswer(worker, body, std::move(headers), request, reply));
  if (!unsent.ok()) {
    known_.clear();
    throw Error(ErrorKind::kUnavailable, "this worker has no good copy: {}", unsent.error().what());
  }
  co_await FinishAnswer(worker, body, std::move(unsent.value()), request, reply);
}

Task<> RecordService::SendAsRelay(JobId job, uint64_t token_bytes, const HttpRequest& request,
                                  HttpReply& reply) {
  const std::vector<StridedPositions> all = ParsePositions(request);
  if (all.size() != 1) throw Error(ErrorKind::kInvalid, "a band goes with one begin and one end");
  const StridedPositions& wanted = all.front();
  co_await leases_.ConfirmCommitted(job);
  const Relay::Subject subject{job, token_bytes};
  RelayedBody body(co_await relay_.Get(subject, ParseBand(request, wanted.stride), wanted), wanted);
  WorkerContext& worker = epochs_->worker();
  HttpHeaders headers{
      {"content-type", "application/octet-stream"},
      {token_bytes == 0 ? "eshuf-records" : "eshuf-tokens", std::to_string(wanted.count())}};
  Unsent unsent = co_await BeginAnswer(worker, body, std::move(headers), request, reply);
  co_await FinishAnswer(worker, body, std::move(unsent), request, reply);
}

Task<> RecordService::SendDecoded(const pb::ReadDecoded& request, Caller caller) {
  caller.Require(pb::Claims::READ, request.job());
  const JobId job(request.job());
  WorkerContext& worker = epochs_->worker();
  const Segment known = co_await SegmentAt(job, 1, request.byte());
  PlacedSegment placed = *known;
  uint64_t offset = request.byte() - placed.first_byte;
  const uint64_t end = offset + request.size();
  if (end > DecodedBytesOf(placed.segment)) {
    known_.clear();
    throw Error(ErrorKind::kInvalid, "those bytes do not lie in one segment");
  }
  EpochReader reader = epochs_->Reader(job);
  TableCache tables;
  const size_t buffer_bytes =
      std::clamp(worker.readers.capacity() / 16, PieceMeans::kMemoryBytesAmple, kMiB);
  caller.channel.set_timeout(kFrameHoldTimeout);
  while (offset < end) {
    const MemoryPool::Grant grant = co_await TakeShowingLife(worker, buffer_bytes, caller.channel);
    const size_t size = std::min(end - offset, EpochReader::RoomIn(grant.bytes(), placed.segment));
    const Result<> read =
        co_await Try(reader.ReadBytes(placed, offset, size, grant.bytes(), tables));
    const bool is_outdated = placed.segment.blob().name() != known->segment.blob().name() ||
                             std::ranges::count(known->live, worker.id, &pb::Peer::id) == 0;
    if (!read.ok() || is_outdated) known_.clear();
    read.ThrowIfFailed();
    co_await SendPiece(caller.channel, grant.bytes().first(size));
    offset += size;
  }
}

Task<> RecordService::SendToRelay(const pb::ReadSelection& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  const JobId job(request.job());
  const std::vector<StridedPositions> wanted{
      {request.begin(), request.end(), request.offset(), request.run(), request.stride()}};
  WorkerContext& worker = epochs_->worker();
  const uint64_t token_bytes = request.token_bytes();
  const std::vector<Stretch> stretches = co_await Locate(job, token_bytes, wanted);
  const auto send = [&](auto strided) {
    return SendInFrames(worker, StridedBody(*epochs_, cache_, job, std::move(strided)),
                        caller.channel);
  };
  Task<> sending =
      token_bytes == 0
          ? send(StridedRecords(worker.blobs, stretches, Selection::kContents))
          : send(StridedTokens(worker.blobs, stretches, Selection::kContents, token_bytes));
  const Result<> sent = co_await Try(std::move(sending));
  if (!sent.ok()) known_.clear();
  sent.ThrowIfFailed();
}

Task<> RecordService::Send(JobId job, uint64_t token_bytes, const HttpRequest& request,
                           HttpReply& reply) {
  BlobStore& blobs = epochs_->worker().blobs;
  const Selection selection =
      request.query.contains("numbers") ? Selection::kNumbers : Selection::kContents;
  if (request.query.contains("band")) {
    if (selection == Selection::kNumbers)
      throw Error(ErrorKind::kInvalid, "numbers are not relayed");
    co_return co_await SendAsRelay(job, token_bytes, request, reply);
  }
  std::vector<Stretch> stretches = co_await Locate(job, token_bytes, ParsePositions(request));
  Task<> answering =
      token_bytes == 0
          ? Answer(job, StridedRecords(blobs, std::move(stretches), selection), "eshuf-records",
                   request, reply)
          : Answer(job, StridedTokens(blobs, std::move(stretches), selection, token_bytes),
                   "eshuf-tokens", request, reply);
  co_await std::move(answering);
}

}  // namespace eshuf
