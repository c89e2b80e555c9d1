#include "cluster/worker/read/body.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>
#include <utility>

#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

constexpr Duration kHoldMax = kFastPoll / 5;   // Of a buffer, while the socket is full.
constexpr Duration kHoldSpareMax = kSlowPoll;  // Of one that nothing else has a use for.
constexpr FixedDuration kStallMax = 1h;        // Of a reader.

constexpr uint64_t kAheadBytesMin = 512 * kKiB;

// What was read ahead is lost at a break, so after one the reader must earn it: it has to take this
// many bytes for each one.
constexpr uint64_t kBytesTakenPerByteAhead = 4;

class Sender {
 public:
  Sender(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end)
      : worker_(&worker), stream_(&stream), body_(&body), offset_(begin), end_(end) {}

  Task<> Run(Patience& patience) {
    while (offset_ < end_) {
      bool blocked = false;
      const auto advance = [&] { return Advance(blocked); };
      const auto body_failed = [this] { return filling_; };
      co_await patience.Persist(advance, body_failed);
      if (blocked) co_await Within(worker_->host, kStallMax, "reader", stream_->Writable());
    }
  }

 private:
  // A body that fails after some bytes is given all of the patience anew.
  Task<> Advance(bool& blocked) {
    const uint64_t before = offset_;
    Result<bool> sent = co_await Try(SendSome());
    if (offset_ > before && filling_ && sent.Is(ErrorKind::kUnavailable)) co_return;
    blocked = sent.value();
  }

  // This and the next two tell whether the reader left some of the bytes untaken.
  Task<bool> SendSome() {
    const uint64_t left = std::min(end_ - offset_, body_->BytesAhead(offset_));
    MemoryPool& work = worker_->work;
    const uint64_t most = std::min(left, body_->AheadShare());
    const uint64_t earned = break_at_ ? (offset_ - *break_at_) / kBytesTakenPerByteAhead : most;
    for (uint64_t bytes = std::min(earned, most); bytes >= kAheadBytesMin && !work.contended();
         bytes /= 2) {
      const std::optional<MemoryPool::Grant> spare = work.TryTake(bytes, AheadBytesOfAll(*worker_));
      if (!spare) continue;
      // With less than the most, it soon looks for more.
      const uint64_t count = bytes == most ? left : std::min(left, bytes * kBytesTakenPerByteAhead);
      co_return co_await ReadAheadAndWrite(offset_ + count, spare->bytes());
    }
    co_return co_await FillAndWrite();
  }

  Task<bool> ReadAheadAndWrite(uint64_t end, std::span<char> memory) {
    filling_ = true;
    const PortionSink sink = std::bind_front(&Sender::WriteWhole, this);
    co_await RaceGently(worker_->host, body_->ReadAhead(offset_, end, memory, sink),
                        UntilMemoryIsDue());
    co_return !filling_;
  }

  Task<bool> FillAndWrite() {
    MemoryPool& pool = worker_->readers;
    const MemoryPool::Grant grant = co_await pool.Take(body_->buffer_bytes());
    filling_ = true;
    std::string_view bytes =
        co_await body_->Fill(offset_, std::min(wanted_bytes_, end_ - offset_), grant.bytes());
    filling_ = false;

    const uint64_t start = offset_;
    const Instant deadline = worker_->host.Now() + kHoldMax;
    while (true) {
      co_await WriteSome(bytes);
      const Duration left = deadline - worker_->host.Now();
      if (bytes.empty() || pool.contended() || left <= 0s) break;
      co_await Race(worker_->host, stream_->Writable(), worker_->host.Sleep(left));
    }
    // What a slow reader leaves is read again, so offer it little more than it took.
    wanted_bytes_ = std::max(64 * kKiB, (offset_ - start) * (bytes.empty() ? 2 : 1));
    co_return !bytes.empty();
  }

  // The thread that writes also counts, since this may be cancelled before it resumes.
  Task<> WriteSome(std::string_view& bytes) {
    co_await MoveBytes(worker_->host, bytes.size(), [&] {
      const size_t written = stream_->TryWrite(std::span(&bytes, 1));
      bytes.remove_prefix(written);
      offset_ += written;
    });
  }

  Task<> WriteWhole(const Portion& portion) {
    filling_ = false;
    for (std::string_view bytes = portion.bytes;; co_await stream_->Writable()) {
      co_await WriteSome(bytes);
      if (bytes.empty()) break;
    }
    filling_ = true;
  }

  // Returns once a task wants work memory, or the reader has stalled.
  Task<> UntilMemoryIsDue() {
    Host& host = worker_->host;
    for (Instant moved = host.Now();
         host.Now() - moved < kHoldSpareMax && !worker_->work.contended();) {
      const uint64_t before = offset_;
      co_await host.Sleep(kHoldMax);
      if (filling_ || offset_ > before) moved = host.Now();
    }
    break_at_ = offset_;
  }

  WorkerContext* worker_;
  Stream* stream_;
  Body* body_;
  std::atomic<uint64_t> offset_;
  uint64_t end_;
  uint64_t wanted_bytes_ = kFrameBytes;
  std::optional<uint64_t> break_at_;  // Where reading ahead was last cut short.
  bool filling_ = false;
};

}  // namespace

Task<> SendBody(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end,
                Patience& patience) {
  Sender sender(worker, stream, body, begin, end);
  co_await sender.Run(patience);
}

}  // namespace eshuf
