// What an upload's pass lets a client ask of a worker.
#include "cluster/worker/blobs/service.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/key_check.h"
#include "cluster/worker/load/link_tests.h"
#include "cluster/worker/load/loaded_bytes.h"
#include "cluster/worker/load/reread.h"
#include "cluster/worker/load/room.h"
#include "cluster/worker/load/unit.h"
#include "cluster/worker/services.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr int kNamesInAPage = 512;

class LoadService {
 public:
  LoadService(WorkerContext& worker, ReadingTurns& turns)
      : worker_(&worker), room_(worker), turns_(&turns), loaded_(worker) {}

  Task<> Store(const pb::StoreBlock& request, Caller caller) {
    RequireBlock(request.blob(), caller);
    caller.channel.set_timeout(kFrameHoldTimeout);
    const std::shared_ptr<void> room = co_await room_.Take(request.blob().size());
    co_await ReceiveBlob(*worker_, request.blob(), caller.channel);
    if (request.last_copy()) co_await Evict(request.blob());
    co_await SendReceipt(request.blob(), request.record_bytes(), caller);
  }

  Task<> Copy(const pb::CopyBlock& request, Caller caller) {
    RequireBlock(request.blob(), caller);
    const LoadProofs proofs(worker_->secret, OwnerId(request.blob().owner()));
    std::vector<pb::Peer> sources;
    for (const pb::SignedPeer& source : request.sources()) {
      RequireSigned(source.signature(), proofs.Address(source.peer()), "address");
      sources.push_back(source.peer());
    }
    const Result<std::shared_ptr<void>> room = co_await Try(room_.Take(request.blob().size()));
    const auto confirm = [&] { worker_->blobs.Confirm(request.blob()); };  // That needs no room.
    if (room.ok()) {
      co_await FetchBlob(*worker_, request.blob(), std::move(sources), caller.channel);
    } else if (!(co_await Try(worker_->host.Offload(confirm))).ok()) {
      throw Error(room.error());
    }
    if (request.last_copy()) co_await Evict(request.blob());
    co_await SendReceipt(request.blob(), request.record_bytes(), caller);
  }

  Task<> Load(const pb::LoadUnit& request, Caller caller) {
    caller.Require(pb::Claims::WRITE, request.upload());
    const LoadProofs proofs(worker_->secret, OwnerId(request.upload()));
    RequireSigned(request.roots().signature(), proofs.Roots(request.roots()), "list of roots");
    const int64_t expires = request.roots().expires();
    if (expires != 0 && expires < co_await worker_->server.TimeToJudge(expires)) {
      throw Error(ErrorKind::kDenied, "the list of roots has expired");
    }
    if (request.keep() == pb::LoadUnit::STORED)
      co_await worker_->coordinators.UntilDiskBytesKeptAreKnown();
    const OnStored on_stored =
        std::bind_front(&LoadedBytes::NoteRead, &loaded_, caller.claims.load());
    co_await LoadUnit(*worker_, request, *turns_, caller.channel, on_stored);
  }

  Task<> Find(const pb::FindLeft& request, Caller caller) {
    caller.Require(pb::Claims::WRITE, request.upload());
    const std::string blocks = fmt::format("{}{}-", kBlockNamePrefix, request.part());
    const std::string keys = fmt::format("{}keys-{}-", kBlockNamePrefix, request.part());
    const std::string notes = fmt::format("{}{}-", kUnitNotePrefix, request.part());
    Disk::NameSource next;
    for (bool more = true; more;) {
      pb::LeftNames page;
      co_await worker_->host.Offload([&] {
        if (!next) next = worker_->blobs.WalkNames(OwnerId(request.upload()));
        while (page.names_size() < kNamesInAPage) {
          const std::optional<std::string> name = next();
          if (!name) break;
          if (name->starts_with(blocks) || name->starts_with(keys) || name->starts_with(notes))
            page.add_names(*name);
        }
      });
      more = !page.names().empty();
      co_await caller.channel.Send(page);
    }
  }

  LoadedBytes& loaded() { return loaded_; }

 private:
  static void RequireBlock(const pb::Blob& blob, const Caller& caller) {
    caller.Require(pb::Claims::WRITE, blob.owner());
    if (!blob.name().starts_with(kBlockNamePrefix)) {
      throw Error(ErrorKind::kDenied, "an upload may store blocks only");
    }
  }

  static void RequireSigned(std::string_view given, std::string_view right, std::string_view what) {
    if (!SecretsEqual(given, right)) {
      throw Error(ErrorKind::kDenied, "no coordinator gave out this {}", what);
    }
  }

  // Any other copy stays in the page cache until the next one has been fetched from it.
  Task<> Evict(const pb::Blob& blob) {
    co_await worker_->host.Offload([&] { BlobReader(worker_->blobs, blob).Evict(); });
  }

  Task<> SendReceipt(const pb::Blob& blob, uint64_t record_bytes, Caller caller) {
    loaded_.NoteStored(caller.claims.load(), blob, record_bytes);
    pb::Receipt receipt;
    receipt.set_signature(LoadProofs(worker_->secret, OwnerId(blob.owner()))
                              .Copy(blob, worker_->id, worker_->state()));
    co_await caller.channel.Send(receipt);
  }

  WorkerContext* worker_;
  LoadRoom room_;
  ReadingTurns* turns_;
  LoadedBytes loaded_;
};

}  // namespace

Task<> ServeLoads(WorkerContext& worker) {
  ReadingTurns turns(worker);
  LoadService service(worker, turns);
  worker.server.Handle(service, &LoadService::Store);
  worker.server.Handle(service, &LoadService::Copy);
  worker.server.Handle(service, &LoadService::Load);
  worker.server.Handle(service, &LoadService::Find);
  worker.server.Handle(service.loaded(), &LoadedBytes::Count);
  KeyChecks keys(worker);
  worker.server.Handle(keys, &KeyChecks::Check);
  LinkTests links(worker);
  worker.server.Handle(links, &LinkTests::Test);
  worker.server.Handle(links, &LinkTests::Fill);
  SourceReads rereads(worker, turns);
  worker.server.Handle(rereads, &SourceReads::Reread);
  worker.server.Handle(rereads, &SourceReads::Check);
  co_await Forever();
}

}  // namespace eshuf
