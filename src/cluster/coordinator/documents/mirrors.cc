#include "cluster/coordinator/documents/mirrors.h"

#include <algorithm>
#include <utility>

#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// For another's mirror, while somebody waits. What that misses soon comes to this one.
constexpr Duration kHastyTimeout = kPingTimeout / 5;

constexpr uint64_t kBytesInASecond = 8 * kMiB;

// More than these can only be waiting for a disk that hangs.
constexpr size_t kRequestsMax = 256;

// The disk is usually also etcd's, which must never lack room.
void RequireRoom(const DiskSpace& space, uint64_t bytes) {
  if (space.free_bytes >= bytes + std::min(space.total_bytes / 20, 4 * kGiB)) return;
  throw Error(ErrorKind::kExhausted, "its disk has only {} free", FormatSize(space.free_bytes));
}

size_t MirrorsForVital(size_t mirrors) { return (mirrors + 1) / 2; }

struct Keeping {
  Task<> Ask(RpcClient& rpc, pb::Peer coordinator) {
    const Duration timeout = kLookupTimeout + (1s * (request.blob().size() / kBytesInASecond));
    const auto answer = co_await Try(rpc.Ask(std::move(coordinator), request, timeout));
    if (answer.ok()) {
      ++kept;
    } else {
      failure = answer.error().what();
    }
    ++answers;
    answered.NotifyAll();
  }

  pb::CopyBlob request;
  size_t answers = 0;
  size_t kept = 0;
  std::string failure;
  Signal answered;
};

}  // namespace

DocumentMirrors::DocumentMirrors(Fleet fleet, Disk& disk, RpcServer& server,
                                 const std::string& own_address,
                                 const std::vector<std::string>& all_addresses)
    : fleet_(fleet), disk_(&disk) {
  peers_.emplace_back().set_address(own_address);
  for (const std::string& address : all_addresses) {
    if (address != own_address) peers_.emplace_back().set_address(address);
  }
  server.Handle(*this, &DocumentMirrors::Copy);
  server.Handle(*this, &DocumentMirrors::List);
  server.Handle(*this, &DocumentMirrors::Read);
}

Task<> DocumentMirrors::Keep(pb::Blob blob, bool vital) {
  Keeping keeping;
  *keeping.request.mutable_blob() = std::move(blob);
  TaskGroup asking(fleet_.host);
  for (const pb::Peer& peer : peers_) asking.Spawn(keeping.Ask(fleet_.rpc, peer));
  while (keeping.answers < peers_.size() && 2 * keeping.kept <= peers_.size()) {
    co_await keeping.answered.Wait();
  }
  const size_t needed = MirrorsForVital(peers_.size());
  if (keeping.kept >= needed || !vital) co_return;
  throw Error(ErrorKind::kUnavailable, "{} of the metadata hosts must store {}, and {} could: {}",
              needed, keeping.request.blob().name(), keeping.kept, keeping.failure);
}

Task<DocumentMirrors::Listing> DocumentMirrors::DocumentsOf(OwnerId owner) {
  Listing listing;
  size_t answers = 0;
  co_await ForEach(fleet_.host, peers_.size(), peers_.size(), [&](size_t index) {
    return AskForDocuments(peers_[index], owner, listing, answers);
  });
  listing.is_conclusive = answers + MirrorsForVital(peers_.size()) > peers_.size();
  co_return listing;
}

Task<> DocumentMirrors::AskForDocuments(pb::Peer mirror, OwnerId owner, Listing& listing,
                                        size_t& answers) {
  pb::ListBlobs request;
  request.set_owner(owner);
  auto held =
      co_await Try(fleet_.rpc.Ask<pb::HeldBlobs>(std::move(mirror), request, kLookupTimeout));
  if (!held.ok()) co_return;
  ++answers;
  for (const pb::Blob& blob : held.value().readable()) {
    (listing.documents[blob.name()] = blob).set_owner(owner);
  }
}

Task<pb::HeldBlobs> DocumentMirrors::List(const pb::ListBlobs& request) {
  const OwnerId owner(request.owner());
  pb::HeldBlobs held;
  const auto list = [&](BlobStore& store) {
    for (const Disk::NameSource next = store.WalkNames(owner); const auto name = next();) {
      if (!IsDocumentName(*name)) continue;
      try {
        held.mutable_readable()->Add(store.Describe(owner, *name));
      } catch (const Error&) {
        held.add_unreadable(*name);
      }
    }
  };
  co_await AsRequest(UseStore(list));
  co_return held;
}

Task<> DocumentMirrors::Load(const pb::Blob& blob, BlobSink sink) {
  return Find(blob, ReadInto(std::move(sink), fleet_, blob), kHastyTimeout);
}

Task<> DocumentMirrors::Find(const pb::Blob& blob, BlobRead read, Duration for_others) {
  const auto is_live = [this](WorkerId holder) { return fleet_.membership.IsLive(holder); };
  const bool holders_first = std::ranges::all_of(HoldersOf(blob), is_live);
  if (!holders_first && co_await Take(read, for_others)) co_return;
  const Result<> held = co_await Try(ReadFromHolders(fleet_, blob, read));
  if (!held.ok() && holders_first && co_await Take(read, for_others)) co_return;
  held.ThrowIfFailed();
}

Task<bool> DocumentMirrors::Take(const BlobRead& read, Duration for_others) {
  for (Duration timeout = kLookupTimeout; const pb::Peer& peer : peers_) {
    const std::vector<pb::Peer> mirror{peer};
    if ((co_await Try(read(mirror, std::exchange(timeout, for_others)))).ok()) co_return true;
  }
  co_return false;
}

Task<> DocumentMirrors::Fetch(pb::Blob blob) {
  const Semaphore::Permit turn = co_await fetching_.Acquire();
  const auto confirm = [&](BlobStore& store) { store.Confirm(blob); };
  if ((co_await Try(UseStore(confirm))).ok()) co_return;
  const auto check_room = [&](BlobStore& /*store*/) { RequireRoom(disk_->Space(), blob.size()); };
  co_await UseStore(check_room);
  co_await Find(blob, std::bind_front(&DocumentMirrors::CopyToMirror, this, std::cref(blob)),
                kLookupTimeout);
}

Task<> DocumentMirrors::CopyToMirror(const pb::Blob& blob, std::vector<pb::Peer> sources,
                                     Duration timeout) {
  RemoteBlobStream stream(fleet_.rpc, blob, std::move(sources), 0, blob.size(), timeout);
  std::string frame(std::min(kFrameBytes, blob.size()), '\0');
  std::optional<BlobWriter> writer;
  for (bool is_whole = false; !is_whole;) {
    const std::string_view next = co_await stream.Next(frame);
    const auto append = [&](BlobStore& store) {
      if (!writer) writer.emplace(store, OwnerId(blob.owner()), blob.name());
      RequireRoom(disk_->Space(), blob.size() - writer->blob().size());
      writer->Append(next);
      is_whole = writer->blob().size() == blob.size();
      if (!is_whole) return;
      RequireCrc(blob, writer->blob().crc());
      writer->Commit();
    };
    co_await UseStore(append);
  }
}

Task<> DocumentMirrors::UseStore(std::function<void(BlobStore&)> use) {
  const Semaphore::Permit turn = co_await disk_turn_.Acquire();
  co_await fleet_.host.Offload([&] { use(store_ ? *store_ : store_.emplace(*disk_)); });
}

Task<> DocumentMirrors::AsRequest(Task<> work) {
  if (requests_ == kRequestsMax) throw Error(ErrorKind::kUnavailable, "its disk is too slow");
  ++requests_;
  const Result<> done = co_await Try(std::move(work));
  --requests_;
  done.ThrowIfFailed();
}

Task<pb::Empty> DocumentMirrors::Copy(const pb::CopyBlob& request) {
  co_await AsRequest(Fetch(request.blob()));
  co_return pb::Empty();
}

Task<> DocumentMirrors::Read(const pb::ReadBlob& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  if (requests_ == kRequestsMax) throw Error(ErrorKind::kUnavailable, "its disk is too slow");
  std::string frame;
  for (uint64_t done = 0; done < request.size(); done += frame.size()) {
    frame.resize(std::min(kFrameBytes, request.size() - done));
    const auto read = [&](BlobStore& store) {
      BlobReader(store, request.blob()).Read(request.offset() + done, frame);
    };
    co_await UseStore(read);
    co_await caller.channel.SendData(frame);
  }
}

}  // namespace eshuf
