// Takes the CRCs that `eshuf verify` asks for, on many cores.
#include <algorithm>
#include <atomic>
#include <bit>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/store/remote_blobs.h"
#include "cluster/worker/read/service.h"
#include "runtime/base/checksum.h"
#include "runtime/base/task_group.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {
namespace {

// One request takes at most a quarter of a pool, in buffers of up to 1 MiB.
constexpr size_t kSharesOfPool = 4;
constexpr size_t kBuffersInPool = 32;

using Sizes = google::protobuf::RepeatedField<uint64_t>;

// Gives `take` from 1 to `size` bytes from the offset on, on another thread.
using SumSource = std::function<Task<>(uint64_t offset, uint64_t size, std::span<char> buffer,
                                       const ByteSink& take)>;

// The CRCs of consecutive pieces. They are read in slices of one size, side by side.
class PieceSummer {
 public:
  PieceSummer(Host& host, MemoryPool& pool, uint64_t offset, const Sizes& sizes, SumSource source)
      : host_(&host),
        pool_(&pool),
        buffer_bytes_(
            std::clamp(std::bit_floor(pool.capacity() / kBuffersInPool), kFrameBytes, kMiB)),
        source_(std::move(source)),
        next_(offset) {
    if (sizes.size() * sizeof(uint64_t) > kFrameBytes) {
      throw Error(ErrorKind::kInvalid, "the CRCs of {} pieces do not fit in one answer",
                  sizes.size());
    }
    for (const uint64_t size : sizes) {
      if (size > UINT64_MAX - offset) throw Error(ErrorKind::kInvalid, "a piece is too large");
      ends_.push_back(offset += size);
    }
    end_ = offset;
    checked_.mutable_crcs()->Resize(sizes.size(), 0);
  }

  // A slice has so many eighths of a buffer.
  Task<pb::CheckedBlob> Run(size_t eighths) {
    const size_t lanes =
        std::clamp<size_t>(pool_->capacity() / kSharesOfPool / buffer_bytes_, 1, host_->cores());
    co_await ForEach(*host_, lanes, lanes,
                     [&](size_t) { return RunLane(buffer_bytes_ / 8 * eighths); });
    if (failure_) throw Error(*failure_);
    co_return checked_;
  }

 private:
  // A failure cancels no other lane, since that would wait for the disk.
  Task<> RunLane(size_t slice_bytes) {
    while (next_ < end_ && !failure_) {
      const uint64_t begin = next_;
      next_ += std::min(slice_bytes, end_ - next_);
      const Result<> summed = co_await Try(SumSlice(begin, next_));
      if (!summed.ok() && !failure_) failure_ = summed.error();
    }
  }

  Task<> SumSlice(uint64_t offset, uint64_t end) {
    const MemoryPool::Grant buffer = co_await pool_->Take(buffer_bytes_);
    const ByteSink take = [&](std::string_view bytes) {
      Add(offset, bytes);
      offset += bytes.size();
    };
    while (offset < end) co_await source_(offset, end - offset, buffer.bytes(), take);
  }

  // A piece's CRC is the sum of those of its parts, each shifted by the bytes that follow it. So
  // parts may come in any order.
  void Add(uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const auto end = std::ranges::upper_bound(ends_, offset);
      const std::string_view part = bytes.substr(0, *end - offset);
      bytes.remove_prefix(part.size());
      offset += part.size();
      std::atomic_ref(checked_.mutable_crcs()->at(static_cast<int>(end - ends_.begin()))) ^=
          CombineCrc32(Crc32(part), 0, *end - offset);
    }
  }

  Host* host_;
  MemoryPool* pool_;
  size_t buffer_bytes_;
  SumSource source_;
  uint64_t next_;
  uint64_t end_;
  std::vector<uint64_t> ends_;  // Of the pieces.
  pb::CheckedBlob checked_;
  std::optional<Error> failure_;
};

Task<> ReadDecoded(EpochReader& reader, uint64_t byte, uint64_t size, std::span<char> buffer,
                   const ByteSink& take) {
  const std::string_view bytes = co_await reader.ReadSome(byte, size, buffer);
  co_await MoveBytes(reader.host(), bytes.size(), [&] { take(bytes); });
}

class CheckService {
 public:
  explicit CheckService(EpochAccess& epochs) : epochs_(&epochs), worker_(&epochs.worker()) {}

  Task<> CheckStored(const pb::CheckBlob& request, Caller caller) {
    RequireReadable(caller, request.blob());
    const auto read = [&](uint64_t offset, uint64_t size, std::span<char> buffer,
                          const auto& take) {
      return worker_->host.Offload([&, offset, bytes = buffer.first(size)] {
        BlobReader(worker_->blobs, request.blob()).Verify(offset, bytes);
        take(View(bytes));
      });
    };
    PieceSummer summer(worker_->host, worker_->transfers, request.offset(), request.sizes(), read);
    co_await caller.channel.Send(co_await summer.Run(8));
  }

  Task<> CheckDecoded(const pb::CheckRecords& request, Caller caller) {
    caller.Require(pb::Claims::READ, request.job());
    EpochReader reader = epochs_->Reader(JobId(request.job()));
    PieceSummer summer(worker_->host, worker_->readers, request.byte(), request.sizes(),
                       std::bind_front(ReadDecoded, std::ref(reader)));
    co_await caller.channel.Send(co_await summer.Run(EpochReader::kDecodedEighths));
  }

 private:
  EpochAccess* epochs_;
  WorkerContext* worker_;
};

}  // namespace

Task<> ServeChecks(EpochAccess& epochs) {
  CheckService service(epochs);
  epochs.worker().server.Handle(service, &CheckService::CheckStored);
  epochs.worker().server.Handle(service, &CheckService::CheckDecoded);
  co_await Forever();
}

}  // namespace eshuf
