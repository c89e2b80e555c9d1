#include "worker/read_body.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kHoldMax = 20ms;     // Of a buffer, while the socket is full.
constexpr Duration kHoldSpareMax = 1s;  // Of one that nothing else has a use for.
constexpr Duration kStallMax = 1h;      // Of a reader.
constexpr Duration kOutageMax = 120s;   // Of the body's source.
constexpr Duration kOutagePause = 500ms;

class Sender {
 public:
  Sender(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end)
      : worker_(&worker), stream_(&stream), body_(&body), offset_(begin), end_(end) {}

  Task<> Run() {
    Host& host = worker_->host;
    while (offset_ < end_) {
      const bool blocked = co_await FillAndWritePatiently();
      if (blocked) co_await Within(host, kStallMax, "reader", stream_->Writable());
    }
  }

 private:
  Task<bool> FillAndWritePatiently() {
    const Instant deadline = worker_->host.Now() + kOutageMax;
    while (true) {
      Result<bool> blocked = co_await Try(FillAndWrite());
      const bool may_recover = filling_ && blocked.Is(ErrorKind::kUnavailable);
      if (!may_recover || worker_->host.Now() > deadline) co_return blocked.value();
      co_await worker_->host.Sleep(kOutagePause);
    }
  }

  std::optional<MemoryPool::Grant> TakeSpare() {
    const uint64_t bytes = std::min({wanted_bytes_, end_ - offset_, body_->buffer_bytes_max()});
    if (bytes <= body_->buffer_bytes() || worker_->work.contended()) return std::nullopt;
    return worker_->work.TryTake(bytes);
  }

  // Whether the reader left some of the bytes untaken.
  Task<bool> FillAndWrite() {
    std::optional<MemoryPool::Grant> spare = TakeSpare();
    MemoryPool& pool = spare ? worker_->work : worker_->readers;
    const Duration hold_max = spare ? kHoldSpareMax : kHoldMax;
    const MemoryPool::Grant grant =
        spare ? std::move(*spare) : co_await pool.Take(body_->buffer_bytes());
    filling_ = true;
    std::string_view bytes =
        co_await body_->Fill(offset_, std::min(wanted_bytes_, end_ - offset_), grant.bytes());
    filling_ = false;

    const uint64_t start = offset_;
    const Instant deadline = worker_->host.Now() + hold_max;
    while (true) {
      const size_t written = stream_->TryWrite(std::span(&bytes, 1));
      bytes.remove_prefix(written);
      offset_ += written;
      const Duration left = deadline - worker_->host.Now();
      if (bytes.empty() || pool.contended() || left <= 0s) break;
      co_await Race(worker_->host, stream_->Writable(),
                    worker_->host.Sleep(std::min(left, kHoldMax)));
    }
    // What a slow reader leaves is read again, so offer it little more than it took.
    wanted_bytes_ = std::max(64 * kKiB, (offset_ - start) * (bytes.empty() ? 2 : 1));
    co_return !bytes.empty();
  }

  WorkerContext* worker_;
  Stream* stream_;
  Body* body_;
  uint64_t offset_;
  uint64_t end_;
  uint64_t wanted_bytes_ = kFrameBytes;
  bool filling_ = false;
};

}  // namespace

Task<> SendBody(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end) {
  Sender sender(worker, stream, body, begin, end);
  co_await sender.Run();
}

}  // namespace eshuf
