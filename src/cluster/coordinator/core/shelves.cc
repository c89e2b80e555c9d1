#include "cluster/coordinator/core/shelves.h"

#include <algorithm>
#include <utility>

#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kShelfPatience = 2s;

// For another's shelf, while somebody waits. What that misses soon comes to this one.
constexpr Duration kHastyPatience = 200ms;

constexpr uint64_t kBytesInASecond = 8 * kMiB;

// More than these can only be waiting for a disk that hangs.
constexpr size_t kRequestsMax = 256;

// The disk is usually also etcd's, which must never lack room.
void RequireRoom(const DiskSpace& space, uint64_t bytes) {
  if (space.free_bytes >= bytes + std::min(space.total_bytes / 20, 4 * kGiB)) return;
  throw Error(ErrorKind::kExhausted, "its disk has only {} free", FormatSize(space.free_bytes));
}

struct Keeping {
  Task<> Ask(RpcClient& rpc, pb::Peer coordinator) {
    const Duration patience = kShelfPatience + (1s * (request.blob().size() / kBytesInASecond));
    const auto answer = co_await Try(rpc.Ask(std::move(coordinator), request, patience));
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

Shelves::Shelves(Fleet fleet, Disk& disk, RpcServer& server, const CoordinatorOptions& options)
    : fleet_(fleet), disk_(&disk) {
  peers_.emplace_back().set_address(options.address);
  for (const std::string& address : options.all_addresses) {
    if (address != options.address) peers_.emplace_back().set_address(address);
  }
  server.Handle(*this, &Shelves::Copy);
  server.Handle(*this, &Shelves::Read);
}

Task<> Shelves::Keep(pb::Blob blob, bool vital) {
  Keeping keeping;
  *keeping.request.mutable_blob() = std::move(blob);
  TaskGroup asking(fleet_.host);
  for (const pb::Peer& peer : peers_) asking.Spawn(keeping.Ask(fleet_.rpc, peer));
  while (keeping.answers < peers_.size() && 2 * keeping.kept <= peers_.size()) {
    co_await keeping.answered.Wait();
  }
  if (keeping.kept > 0 || !vital) co_return;
  throw Error(ErrorKind::kUnavailable, "no metadata host could store {}: {}",
              keeping.request.blob().name(), keeping.failure);
}

Task<std::string> Shelves::Load(pb::Blob blob) { return Find(std::move(blob), kHastyPatience); }

Task<std::string> Shelves::Find(pb::Blob blob, Duration for_others) {
  const auto is_live = [this](WorkerId holder) { return fleet_.roster.IsLive(holder); };
  const bool holders_first = std::ranges::all_of(HoldersOf(blob), is_live);
  std::optional<std::string> shelved;
  if (!holders_first) shelved = co_await Take(blob, for_others);
  if (shelved) co_return *std::move(shelved);
  Result<std::string> held = co_await Try(LoadBytes(fleet_, blob));
  if (!held.ok() && holders_first) shelved = co_await Take(blob, for_others);
  co_return shelved ? *std::move(shelved) : std::move(held.value());
}

Task<std::optional<std::string>> Shelves::Take(pb::Blob blob, Duration for_others) {
  for (Duration patience = kShelfPatience; const pb::Peer& peer : peers_) {
    const std::vector<pb::Peer> shelf{peer};
    auto bytes = co_await Try(LoadBytes(fleet_, blob, shelf, std::exchange(patience, for_others)));
    if (bytes.ok()) co_return std::move(bytes.value());
  }
  co_return std::nullopt;
}

Task<> Shelves::Fetch(pb::Blob blob) {
  const Semaphore::Permit turn = co_await fetching_.Acquire();
  const auto confirm = [&](BlobStore& store) { store.Confirm(blob); };
  if ((co_await Try(UseStore(confirm))).ok()) co_return;
  const std::string bytes = co_await Find(blob, kShelfPatience);
  const auto write = [&](BlobStore& store) {
    RequireRoom(disk_->Space(), bytes.size());
    BlobWriter writer(store, OwnerId(blob.owner()), blob.name());
    writer.Append(bytes);
    writer.Commit();
  };
  co_await UseStore(write);
}

Task<> Shelves::UseStore(std::function<void(BlobStore&)> use) {
  const Semaphore::Permit turn = co_await disk_turn_.Acquire();
  co_await fleet_.host.Offload([&] { use(store_ ? *store_ : store_.emplace(*disk_)); });
}

Task<pb::Empty> Shelves::Copy(const pb::CopyBlob& request) {
  if (requests_ == kRequestsMax) throw Error(ErrorKind::kUnavailable, "its disk is too slow");
  ++requests_;
  const Result<> fetched = co_await Try(Fetch(request.blob()));
  --requests_;
  fetched.ThrowIfFailed();
  co_return pb::Empty();
}

Task<> Shelves::Read(const pb::ReadBlob& request, Caller caller) {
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
