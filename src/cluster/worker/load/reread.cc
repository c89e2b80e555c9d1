#include "cluster/worker/load/reread.h"

#include <functional>
#include <optional>
#include <utility>

#include "cluster/protocol/block_remaker.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/steps.h"
#include "records/files/storage.h"

namespace eshuf {
namespace {

class UnitReread {
 public:
  UnitReread(WorkerContext& worker, const pb::RereadUnit& request)
      : worker_(&worker), request_(&request), unit_(request.unit()) {}

  Task<> Run(Semaphore& unit_turns, Steps<pb::RereadStep>& steps) {
    Semaphore::Permit turn;
    std::optional<MemoryPool::Grant> room;
    for (const pb::LostBlock& lost : request_->blocks()) {
      pb::RereadStep step;
      pb::Block& block = *step.add_stored() = lost.block();
      const auto confirm = [&] { worker_->blobs.Confirm(block.blob()); };
      if (!(co_await Try(worker_->host.Offload(confirm))).ok()) {
        if (!room) {
          turn = co_await unit_turns.Acquire();
          room.emplace(co_await worker_->work.Take(limits_.BufferBytes()));
        }
        for (bool stored = false; !stored;) {
          if (steps.stopped()) co_return;
          co_await worker_->host.Offload([&] { stored = Advance(lost, room->bytes(), block); });
        }
      }
      steps.Add(step);
    }
  }

 private:
  // One step, which blocks. True once the block is stored.
  bool Advance(const pb::LostBlock& lost, std::span<char> buffer, pb::Block& stored) {
    bool is_next = false;
    Reading([&] {
      if (!remaker_) Open(buffer);
      is_next = remaker_->Approach(lost);
    });
    if (!is_next) return false;
    BlobWriter writer(worker_->blobs, OwnerId(stored.blob().owner()), stored.blob().name());
    Reading([&] { stored = remaker_->Remake(lost, std::bind_front(&Write, std::ref(writer))); });
    writer.Rename(stored.blob().name());
    writer.Commit();
    return true;
  }

  // A failure of this disk says nothing against the source.
  static void Write(BlobWriter& writer, std::string_view bytes) {
    try {
      writer.Append(bytes);
    } catch (const Error& error) {
      throw Error(ErrorKind::kUnavailable, "{}", error.what());
    }
  }

  void Open(std::span<char> buffer) {
    AdmitFiles(request_->roots(), unit_);
    dictionaries_ = PrepareDictionaries(request_->dictionaries());
    reader_ = UnitReader::Open(request_->format(), unit_, limits_, buffer);
    remaker_.emplace(*reader_, request_->unit().extents(0).file().path(), dictionaries_);
  }

  WorkerContext* worker_;
  const pb::RereadUnit* request_;
  pb::InputUnit unit_;
  ReadLimits limits_ = BlockLimits(worker_->memory, DecoderBytesMax(worker_->memory));
  DictionariesById dictionaries_;
  std::unique_ptr<UnitReader> reader_;
  std::optional<BlockRemaker> remaker_;
};

void RequireAsListed(const pb::InputFile& listed, const pb::InputFile& admitted) {
  if (listed.has_index()) RequireAsListed(listed.index(), admitted.index());
  const std::optional<pb::InputFile> now = StorageFor(admitted.path()).Stat(admitted.path());
  if (!now) throw Error(ErrorKind::kInvalid, "{}: no such file", listed.path());
  if (now->size() == listed.size() && now->version() == listed.version()) return;
  throw Error(ErrorKind::kInvalid, "{}: changed since it was added", listed.path());
}

}  // namespace

Task<> SourceReads::Reread(const pb::RereadUnit& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  if (request.unit().extents().empty() || !AreInOrder(request.blocks())) {
    throw Error(ErrorKind::kInvalid, "blocks are read again from some file, and in order");
  }
  UnitReread reread(*worker_, request);
  Steps<pb::RereadStep> steps(worker_->host);
  co_await steps.SendWhile(reread.Run(*unit_turns_, steps), caller.channel);
}

Task<pb::Empty> SourceReads::Check(const pb::CheckFiles& request) {
  const Semaphore::Permit turn = co_await checking_.Acquire();
  const auto check = [&] {
    pb::InputUnit admitted = request.unit();
    AdmitFiles(request.roots(), admitted);
    for (int index = 0; const pb::Extent& extent : request.unit().extents()) {
      RequireAsListed(extent.file(), admitted.extents(index++).file());
    }
  };
  co_await worker_->host.Offload([&] { Reading(check); });
  co_return pb::Empty();
}

}  // namespace eshuf
