#include "cluster/worker/read/records.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cluster/reader/numbers.h"
#include "cluster/reader/strided.h"
#include "cluster/worker/read/body.h"

namespace eshuf {
namespace {

constexpr size_t kSegmentsKnownMax = 256;
constexpr size_t kStretchesMax = 32;
constexpr uint64_t kStrideMax = uint64_t{1} << 62;

// A piece is sent only when it is whole, other readers wait for its buffer, and Python leaves a
// worker that is silent for 2 s. So pieces that must borrow dictionaries begin small, and their
// size follows their time. Halving one with few borrowings would only make more of them.
constexpr size_t kRecordBytesMin = kKiB;
constexpr Duration kPieceTimeMax = 200ms;
constexpr int kBorrowingsFew = 2;

size_t NextRecordBytes(size_t bytes, int borrowings, Duration took) {
  if (borrowings > kBorrowingsFew && took > kPieceTimeMax) {
    return std::max(bytes / 2, kRecordBytesMin);
  }
  if (borrowings > 0 && took < kPieceTimeMax / 2) return std::min(2 * bytes, kMiB);
  return borrowings < kBorrowingsFew ? std::min(bytes + (bytes / 4), kMiB) : bytes;
}

class RecordsBody : public Body {
 public:
  RecordsBody(EpochAccess& epochs, JobId job, std::vector<Stretch> stretches)
      : epochs_(&epochs),
        worker_(&epochs.worker()),
        job_(job),
        records_(worker_->blobs, std::move(stretches)) {}

  [[nodiscard]] size_t buffer_bytes() const override {
    return StridedRecords::kCacheBytes +
           std::clamp(worker_->readers.capacity() / 16, 240 * kKiB, kMiB);
  }

  // It also fetches the codebook, while a failure can still be told.
  Task<StridedRecords::Totals> Measure() {
    if (const auto codebook = co_await CodebookIfNeeded(); codebook && codebook->LacksAny()) {
      next_piece_.record_bytes_max = kRecordBytesMin;
    }
    const MemoryPool::Grant grant = co_await worker_->readers.Take(StridedRecords::kCacheBytes);
    StridedRecords::Totals totals;
    co_await worker_->host.Offload([&] { totals = records_.Measure(grant.bytes()); });
    co_return totals;
  }

  Task<std::string_view> Fill(uint64_t offset, uint64_t /*wanted_bytes*/,
                              std::span<char> buffer) override {
    if (offset == next_piece_.offset) piece_ = next_piece_;
    StridedRecords::Cursor cursor;
    std::string_view bytes;
    Decoding decoding(co_await CodebookIfNeeded());
    const Instant began = worker_->host.Now();
    size_t bytes_max = piece_.record_bytes_max;
    int borrowings = 0;
    for (;; ++borrowings) {
      cursor = piece_.cursor;
      co_await worker_->host.Offload([&] {
        bytes = records_.Next(cursor, buffer, bytes_max, records_.coded() ? &decoding : nullptr);
      });
      if (!decoding.NeedsAnotherPass()) break;
      co_await decoding.Borrow();
    }
    if (cursor.part != StridedRecords::Cursor::kSizes) {
      bytes_max = NextRecordBytes(bytes_max, borrowings, worker_->host.Now() - began);
    }
    next_piece_ = {
        .offset = piece_.offset + bytes.size(), .cursor = cursor, .record_bytes_max = bytes_max};
    co_return bytes.substr(offset - piece_.offset);
  }

 private:
  struct Piece {
    uint64_t offset = 0;
    StridedRecords::Cursor cursor;
    size_t record_bytes_max = kMiB;
  };

  Task<std::shared_ptr<const Codebook>> CodebookIfNeeded() {
    if (!records_.coded()) co_return nullptr;
    co_return co_await epochs_->codebooks().Get(job_);
  }

  EpochAccess* epochs_;
  WorkerContext* worker_;
  JobId job_;
  StridedRecords records_;
  Piece piece_;
  Piece next_piece_;
};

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

}  // namespace

RecordService::RecordService(EpochAccess& epochs)
    : epochs_(&epochs), committed_(std::bind_front(&RecordService::ConfirmCommitted, this)) {}

Task<pb::Empty> RecordService::ConfirmCommitted(JobId job) {
  pb::ConfirmCommitted request;
  request.set_job(job);
  return epochs_->Ask<pb::Empty>(request);
}

RecordService::Segment RecordService::Known(JobId job, uint64_t position) const {
  const auto next = known_.upper_bound({job, position});
  const bool found =
      next != known_.end() && next->first.first == job && next->second->first_position <= position;
  return found ? next->second : nullptr;
}

Task<RecordService::Segment> RecordService::SegmentAt(JobId job, uint64_t position) {
  if (const Segment placed = Known(job, position)) co_return placed;
  const Semaphore::Permit turn = co_await locating_.Acquire();
  if (const Segment placed = Known(job, position)) co_return placed;
  const auto placed =
      std::make_shared<PlacedSegment>(co_await epochs_->Reader(job).AtPosition(position));
  if (known_.size() == kSegmentsKnownMax) known_.clear();
  co_return known_[{job, placed->end_position()}] = placed;
}

// A refusal forgets what was known, since the epoch may have been stored anew.
Task<> RecordService::Send(JobId job, const HttpRequest& request, HttpReply& reply) {
  co_await committed_.Get(job);
  std::vector<Stretch> stretches;
  for (const StridedPositions& positions : ParsePositions(request)) {
    stretches.push_back({co_await SegmentAt(job, positions.begin), positions});
    const uint64_t end = stretches.back().placed->end_position();
    if (positions.end <= end) continue;
    known_.clear();
    throw Error(ErrorKind::kInvalid, "the segment that holds {} ends at {}", positions.begin, end);
  }
  RecordsBody body(*epochs_, job, std::move(stretches));
  Result<StridedRecords::Totals> totals = co_await Try(body.Measure());
  if (!totals.ok()) {
    known_.clear();
    throw Error(ErrorKind::kUnavailable, "this worker has no good copy: {}", totals.error().what());
  }
  const HttpHeaders headers{{"content-type", "application/octet-stream"},
                            {"eshuf-records", std::to_string(totals.value().records)}};
  co_await reply.SendHead(200, headers, totals.value().body_bytes);
  if (request.method == "HEAD") co_return;
  Patience patience(epochs_->worker().host, kReadPatienceDefault);
  co_await SendBody(epochs_->worker(), reply.stream(), body, 0, totals.value().body_bytes,
                    patience);
}

}  // namespace eshuf
