#include "cluster/worker/blobs/service.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "cluster/protocol/blob_names.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/link_news.pb.h"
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
uint64_t FetchStepBytes(const WorkerContext& worker, uint64_t fetches) {
  const uint64_t window =
      std::max<uint64_t>(worker.memory.WavePullWindowBytes(), kLinkWindowBytes / worker.link_users);
  const uint64_t sharers = std::max<uint64_t>(fetches, 1) * (worker.counters.pullers > 0 ? 2 : 1);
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

// A job's transfer may have to wait for the healer's copies.
Task<> AwaitTurn(Host& host, LinkShare::Transfer& transfer, Channel& caller) {
  while (!transfer.has_begun()) {
    co_await caller.SendSignOfLife();
    co_await WaitAtMost(host, transfer.AwaitTurn(), kYieldNoticePeriod);
  }
}

// Fetches the blobs of one call from other workers.
class Fetcher {
 public:
  Fetcher(WorkerContext& worker, std::vector<pb::Peer> sources, Channel& caller)
      : worker_(&worker), host_(&worker.host), sources_(std::move(sources)), caller_(&caller) {}

  // For a coordinator. Its copy ends once it closes the call.
  // `repairs` counts the worker's fetches of blocks that jobs yield to.
  Fetcher(WorkerContext& worker, const pb::CopyBlob& request, Channel& caller, uint64_t& repairs)
      : Fetcher(worker, {request.sources().begin(), request.sources().end()}, caller) {
    slack_ = 1ms * request.slack_ms();
    class_ = request.link_class() == pb::LINK_JOB ? LinkClassOfJob(*host_) : request.link_class();
    ends_with_call_ = true;
    if (class_ > pb::LINK_JOB) repairs_ = &repairs;
  }

  Task<> Fetch(const pb::Blob& blob) {
    co_await ShowLife(*host_, *caller_, shown_);
    if ((co_await Try(host_->Offload([&] { worker_->blobs.Confirm(blob); }))).ok()) co_return;
    std::optional<LinkShare::Transfer> transfer;
    // A woven segment is dear to open, so it comes in one step.
    const bool is_block = blob.name().starts_with(kBlockNamePrefix);
    co_await TakeTurn(transfer, is_block ? std::min(blob.size(), StepBytes()) : blob.size());
    RemoteBlobStream stream(worker_->rpc, blob, sources_, 0, blob.size(), kFrameHoldTimeout,
                            slack_);
    stream.set_link_class(class_);
    const Counted fetch(worker_->counters.fetches, is_block ? 1 : 0);
    std::optional<Counted> repair;
    if (is_block && repairs_ != nullptr) repair.emplace(*repairs_);
    if (is_block) stream.GoInSteps([this] { return StepBytes(); });
    FrameSource source{.next = std::bind_front(&Fetcher::Next, this, std::ref(stream)),
                       .try_next = std::bind_front(&RemoteBlobStream::TryNext, &stream)};
    uint64_t noted = 0;
    const auto moved = [&](uint64_t bytes) {
      transfer->NoteMoved(bytes - std::exchange(noted, bytes));
      const bool is_between_steps = is_block && bytes > 0 && !stream.is_arriving();
      if (class_ != pb::LINK_JOB || !is_between_steps) return AwaitBytes(stream);
      return AwaitNextStep(stream, transfer, blob.size() - bytes);
    };
    co_await StoreFrames(*worker_, blob, std::move(source), moved);
    transfer->NoteMoved(blob.size() - noted);
  }

 private:
  // Jobs' fetches mostly wait while there are repairs, so they take none of the repairs' window.
  [[nodiscard]] uint64_t StepBytes() const {
    return FetchStepBytes(*worker_, repairs_ != nullptr ? *repairs_ : worker_->counters.fetches);
  }

  Task<> TakeTurn(std::optional<LinkShare::Transfer>& transfer, uint64_t bytes) {
    transfer.emplace(worker_->link_in, class_, bytes);
    co_await AwaitTurn(*host_, *transfer, *caller_);
  }

  // A job's copy may have begun before the healer's, and then have waited long at its source.
  Task<> AwaitNextStep(RemoteBlobStream& stream, std::optional<LinkShare::Transfer>& transfer,
                       uint64_t bytes_left) {
    co_await TakeTurn(transfer, std::min(bytes_left, StepBytes()));
    co_await AwaitBytes(stream);
  }

  // A caller sends nothing while it waits.
  Task<> ThrowOnceClosed() {
    while (caller_->Quiet()) {
      co_await ShowLife(*host_, *caller_, shown_);
      co_await WaitAtMost(*host_, caller_->Arrival(), kYieldNoticePeriod);
    }
    throw Error(ErrorKind::kUnavailable, "the copy is no longer wanted");
  }

  // A copy that waits for its source takes no frame from those whose bytes are arriving.
  Task<> AwaitBytes(RemoteBlobStream& stream) {
    co_await ShowLife(*host_, *caller_, shown_);
    if (!ends_with_call_ || stream.is_arriving()) co_return;
    co_await Race(*host_, stream.AwaitBytes(), ThrowOnceClosed());
  }

  Task<std::string_view> Next(RemoteBlobStream& stream, std::span<char> into) {
    if (!ends_with_call_) co_return co_await stream.Next(into);
    std::string_view bytes;
    co_await Race(*host_, ReadNext(stream, into, bytes), ThrowOnceClosed());
    co_return bytes;
  }

  WorkerContext* worker_;
  Host* host_;
  std::vector<pb::Peer> sources_;
  Channel* caller_;
  Instant shown_ = host_->Now();
  Duration slack_{};
  pb::LinkClass class_ = pb::LINK_UNSHARED;
  bool ends_with_call_ = false;
  uint64_t* repairs_ = nullptr;  // If this is one.
};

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
    Fetcher fetcher(*worker_, request, caller.channel, repairs_);
    for (int index = 0; index <= request.more_size(); ++index) {
      const pb::Blob& blob = index == 0 ? request.blob() : request.more(index - 1);
      co_await fetcher.Fetch(blob);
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
    const pb::LinkClass link_class = is_peer ? request.link_class() : pb::LINK_UNSHARED;
    LinkShare::Transfer transfer(worker_->link_out, link_class, request.size());
    co_await AwaitTurn(worker_->host, transfer, caller.channel);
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
      transfer.NoteMoved(sent.bytes);
      left -= sent.bytes;
    }
    // What the kernel has taken may be long on its way.
    pb::Empty acknowledgement;
    if (link_class != pb::LINK_UNSHARED) co_await caller.channel.Receive(acknowledgement);
    const uint64_t taken = request.is_step() ? offset : request.size();
    if (is_peer && taken == request.blob().size() && taken > kFrameBytes) {
      co_await worker_->host.Offload([&] { reader->Evict(); });  // It has been copied.
    }
  }

  Task<pb::Empty> NoteLinkNews(const pb::LinkNews& news) {
    const auto note = [&](LinkShare& link, const pb::LinkLoad& load) {
      link.NoteMachinesLoad({.most_urgent = load.most_urgent(),
                             .is_full_of_rescues = load.is_full_of_rescues(),
                             .has_turn = news.has_turn()});
    };
    note(worker_->link_in, news.in());
    note(worker_->link_out, news.out());
    co_return pb::Empty();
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
  uint64_t repairs_ = 0;  // See Fetcher.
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
                 Channel& caller) {
  Fetcher fetcher(worker, std::move(sources), caller);
  co_await fetcher.Fetch(blob);
}

Task<> ServeBlobs(WorkerContext& worker) {
  BlobService service(worker);
  worker.server.Handle(service, &BlobService::Put);
  worker.server.Handle(service, &BlobService::Copy);
  worker.server.Handle(service, &BlobService::Read);
  worker.server.Handle(service, &BlobService::NoteLinkNews);
  worker.server.Handle(service, &BlobService::List);
  co_await Forever();
}

}  // namespace eshuf
