#include "cluster/worker/blobs/service.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "cluster/protocol/blob_names.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/worker/services.h"
#include "runtime/base/counted.h"

namespace eshuf {
namespace {

// The caller hears a sign of life between the steps. Each blob may take a seek, or wait behind a
// job's reads, so the steps are only as large as the disk gets through in about this time.
constexpr Duration kListStepTime = kPingTimeout / 4;
constexpr size_t kListedInAStepMax = 64;
constexpr size_t kListPageBytes = 16 * kKiB;

// What all workers of a machine may have on its way to them, however small they are.
constexpr uint64_t kLinkWindowBytes = 3'000'000;

using Progress = std::function<Task<>(uint64_t)>;

struct FrameSource {
  std::function<Task<std::string_view>(std::span<char>)> next;
  std::function<std::string_view(std::span<char>)> try_next;
};

// Memory is held for a turn at a time, so that any number of blobs can be arriving. A turn stores
// one frame. On a large worker it goes on with the next few if they are there, through a buffer
// that stays in the core's cache.
Task<> StoreFrames(WorkerContext& worker, const pb::Blob& blob, FrameSource source,
                   Progress moved) {
  std::optional<BlobWriter> writer;
  const auto open = [&]() -> BlobWriter& {
    return writer ? *writer : writer.emplace(worker.blobs, OwnerId(blob.owner()), blob.name());
  };
  const size_t frames_max = std::clamp<size_t>(worker.intake.capacity() / kFrameBytes / 16, 1, 8);
  size_t frames = 0;  // In the last turn.
  for (uint64_t left = blob.size(); left > 0;) {
    co_await moved(blob.size() - left);
    const MemoryPool::Grant buffer = co_await worker.intake.Take(std::min(kFrameBytes, left));
    std::string_view bytes;
    const bool is_behind = frames > 1 && frames == frames_max;
    if (!is_behind) bytes = co_await source.next(buffer.bytes());
    co_await worker.host.Offload([&] {
      for (frames = 0; frames < frames_max && left > 0; ++frames) {
        if (bytes.empty())
          bytes = source.try_next(buffer.bytes().first(std::min(kFrameBytes, left)));
        if (bytes.empty()) return;
        open().Append(bytes);
        left -= std::exchange(bytes, {}).size();
      }
    });
  }
  co_await worker.host.Offload([&] {
    if (open().blob().crc() != blob.crc()) {
      throw Error(ErrorKind::kCorrupt, "{} arrived with the wrong checksum", blob.name());
    }
    open().Commit();
  });
}

// Left to itself, TCP fills a link's queue until that drops packets, and crowds out the pulls.
uint64_t FetchStepBytes(const WorkerContext& worker) {
  const uint64_t window =
      std::max<uint64_t>(worker.memory.WavePullWindowBytes(), kLinkWindowBytes / worker.link_users);
  const uint64_t sharers = worker.counters.fetches * (worker.counters.pullers > 0 ? 2 : 1);
  return RoundUp(window / sharers, 64 * kKiB);
}

Task<> AwaitFrame(Channel& channel) { co_await channel.PeekType(); }

Task<> ShowLife(Host& host, Channel& caller, Instant& shown) {
  if (host.Now() - shown < kPingTimeout / 2) co_return;
  shown = host.Now();
  co_await caller.SendSignOfLife();
}

void Show(BlobStore& blobs, const pb::ListBlobs& request, const std::string& name,
          pb::HeldBlobs& held) {
  try {
    pb::Blob blob = blobs.Describe(OwnerId(request.owner()), name);
    blob.clear_owner();
    if (request.as_marks() && !IsDocumentName(name)) {
      held.add_marks(MarkOf(blob));
    } else if (request.only().empty() || std::ranges::binary_search(request.only(), MarkOf(blob))) {
      *held.add_readable() = std::move(blob);
    }
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kCorrupt) held.add_unreadable(name);
  }
}

Task<> ReadNext(RemoteBlobStream& stream, std::span<char> into, std::string_view& bytes) {
  bytes = co_await stream.Next(into);
}

// A caller sends nothing while it waits.
Task<> ThrowOnceClosed(Channel& caller) {
  while (caller.Quiet()) co_await caller.Arrival();
  throw Error(ErrorKind::kUnavailable, "the copy is no longer wanted");
}

// A copy whose sources have vanished would otherwise keep its frame from the copies that follow.
Task<std::string_view> NextWhileWanted(Host& host, RemoteBlobStream& stream, Channel* caller,
                                       std::span<char> into) {
  std::string_view bytes;
  co_await Race(host, ReadNext(stream, into, bytes), ThrowOnceClosed(*caller));
  co_return bytes;
}

class BlobService {
 public:
  explicit BlobService(WorkerContext& worker) : worker_(&worker) {}

  Task<> Put(const pb::PutBlob& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    co_await ReceiveBlob(*worker_, request.blob(), caller.channel);
    co_await Evict(request.blob());
    co_await caller.channel.Send(pb::Empty());
  }

  Task<> Copy(const pb::CopyBlob& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    const std::vector<pb::Peer> sources(request.sources().begin(), request.sources().end());
    Instant shown = worker_->host.Now();
    const Progress moved = [&](uint64_t) { return ShowLife(worker_->host, caller.channel, shown); };
    while (request.yields() && worker_->coordinators.RescuesGoOn()) {
      co_await worker_->host.Sleep(kHeartbeatInterval);
      co_await moved(0);
    }
    for (int index = 0; index <= request.more_size(); ++index) {
      const pb::Blob& blob = index == 0 ? request.blob() : request.more(index - 1);
      co_await moved(0);
      co_await FetchBlob(*worker_, blob, sources, moved, 1ms * request.slack_ms(), &caller.channel);
      co_await Evict(blob);
    }
    co_await caller.channel.Send(pb::Empty());
  }

  Task<> Read(const pb::ReadBlob& request, Caller caller) {
    RequireReadable(caller, request.blob());
    // A client that stops reading must not hold up the cluster's own traffic.
    const bool is_peer = caller.claims.scope() == pb::Claims::CLUSTER;
    MemoryPool& pool = is_peer ? worker_->transfers : worker_->readers;
    caller.channel.set_timeout(kFrameHoldTimeout + (is_peer ? 1ms * request.slack_ms() : 0ms));
    std::unique_ptr<BlobReader> reader;
    co_await worker_->host.Offload(
        [&] { reader = std::make_unique<BlobReader>(worker_->blobs, request.blob()); });
    // A reader's next part may come from another holder, so what is read ahead here is often
    // wasted.
    reader->ExpectReadsUpTo(request.offset() + request.size());
    uint64_t offset = request.offset();
    const auto fill = [&](std::span<char> frame) {
      reader->Read(offset, frame);
      offset += frame.size();
    };
    const uint64_t frame_bytes = worker_->memory.SendFrameBytes();
    for (uint64_t left = request.size(); left > 0;) {
      // The first frame ends with a page, so that the others check no page twice.
      const uint64_t in_page = offset % kPageBytes;
      const uint64_t bytes = in_page > 0 ? std::min(left, frame_bytes - in_page) : left;
      const MemoryPool::Grant buffer = co_await pool.Take(std::min(frame_bytes, bytes));
      const Channel::Sent sent =
          co_await caller.channel.SendFrames(buffer.bytes(), bytes, nullptr, fill);
      worker_->counters.bytes_sent += sent.wire_bytes;
      left -= sent.bytes;
    }
    const uint64_t taken = request.is_step() ? offset : request.size();
    if (is_peer && taken == request.blob().size() && taken > kFrameBytes) {
      co_await worker_->host.Offload([&] { reader->Evict(); });  // It has been copied.
    }
  }

  Task<> List(const pb::ListBlobs& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    const OwnerId owner(request.owner());
    BlobStore& blobs = worker_->blobs;
    Disk::NameSource next;
    pb::HeldBlobs held;
    bool shows_any = false;
    bool done = false;
    size_t in_a_step = 2;
    const auto step = [&] {
      if (!next) {
        blobs.permits().Revoke(owner, request.permit());
        held.set_name_sum(blobs.NameSum(owner));
        held.set_folder_unreadable(held.name_sum() == BlobStore::kUnreadableSum);
        done = held.folder_unreadable();
        next = blobs.WalkNames(owner);
      }
      for (size_t left = in_a_step; left > 0 && !done; --left) {
        const std::optional<std::string> name = next();
        if (name) Show(blobs, request, *name, held);
        done = !name;
      }
      shows_any |= !held.readable().empty() || !held.marks().empty();
      if (done && shows_any) blobs.SyncNames(owner);
    };
    Instant shown = worker_->host.Now();
    while (!done) {
      if (request.in_pages() && held.ByteSizeLong() >= kListPageBytes) {
        held.set_more(true);
        co_await caller.channel.Send(held);
        held.Clear();
      }
      co_await ShowLife(worker_->host, caller.channel, shown);
      const Instant began = worker_->host.Now();
      co_await worker_->host.Offload(step);
      const size_t fitting = in_a_step * kListStepTime / (worker_->host.Now() - began + 1us);
      in_a_step = std::clamp<size_t>(fitting, 1, std::min(4 * in_a_step, kListedInAStepMax));
    }
    co_await caller.channel.Send(held);
  }

 private:
  Task<> Evict(const pb::Blob& blob) {
    co_await worker_->host.Offload([&] { BlobReader(worker_->blobs, blob).Evict(); });
  }

  WorkerContext* worker_;
};

}  // namespace

Task<> ReceiveBlob(WorkerContext& worker, const pb::Blob& blob, Channel& channel) {
  FrameSource source{
      .next = [&channel](std::span<char> into) { return channel.ReceiveFrame(into); },
      .try_next = std::bind_front(&Channel::TryReceiveFrame, &channel)};
  return StoreFrames(worker, blob, std::move(source),
                     [&channel](uint64_t) { return AwaitFrame(channel); });
}

Task<> FetchBlob(WorkerContext& worker, const pb::Blob& blob, std::vector<pb::Peer> sources,
                 Progress moved, Duration slack, Channel* caller) {
  if ((co_await Try(worker.host.Offload([&] { worker.blobs.Confirm(blob); }))).ok()) co_return;
  RemoteBlobStream stream(worker.rpc, blob, std::move(sources), 0, blob.size(), kFrameHoldTimeout,
                          slack);
  // Segments are copied only a few at a time, and a woven one is dear to open.
  const bool is_block = blob.name().starts_with(kBlockNamePrefix);
  const Counted fetch(worker.counters.fetches, is_block ? 1 : 0);
  if (is_block) stream.GoInSteps([&worker] { return FetchStepBytes(worker); });
  FrameSource source{.next = std::bind_front(&RemoteBlobStream::Next, &stream),
                     .try_next = std::bind_front(&RemoteBlobStream::TryNext, &stream)};
  if (caller != nullptr) {
    source.next = std::bind_front(NextWhileWanted, std::ref(worker.host), std::ref(stream), caller);
  }
  co_await StoreFrames(worker, blob, std::move(source), std::move(moved));
}

Task<> FetchBlob(WorkerContext& worker, const pb::Blob& blob, std::vector<pb::Peer> sources,
                 Channel& caller) {
  Instant shown = worker.host.Now();
  co_await FetchBlob(worker, blob, std::move(sources),
                     [&](uint64_t) { return ShowLife(worker.host, caller, shown); });
}

Task<> ServeBlobs(WorkerContext& worker) {
  BlobService service(worker);
  worker.server.Handle(service, &BlobService::Put);
  worker.server.Handle(service, &BlobService::Copy);
  worker.server.Handle(service, &BlobService::Read);
  worker.server.Handle(service, &BlobService::List);
  co_await Forever();
}

}  // namespace eshuf
