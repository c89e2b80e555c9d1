#include "cluster/worker/load/reread.h"

#include <functional>
#include <optional>
#include <utility>

#include "cluster/protocol/block_remaker.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/reading_room.h"
#include "cluster/worker/load/steps.h"
#include "records/files/storage.h"

namespace eshuf {
namespace {

// Blocks are cut by their records' numbers, so batches can be small. More units then fit beside a
// job in waves.
constexpr size_t kBatchBytes = 256 * kKiB;

class UnitReread {
 public:
  UnitReread(WorkerContext& worker, const pb::RereadUnit& request, Steps<pb::RereadStep>& steps)
      : worker_(&worker), request_(&request), steps_(&steps) {}

  Task<> Run(Semaphore& unit_turns) {
    const Semaphore::Permit turn = co_await unit_turns.Acquire();
    co_await WithRoomToRead(*worker_, request_->format(), worker_->memory,
                            std::bind_front(&UnitReread::MakeTheRest, this), kBatchBytes);
  }

 private:
  Task<> MakeTheRest(UnitOpener open) {
    remaker_.reset();
    for (; made_ < request_->blocks_size(); ++made_) {
      const pb::LostBlock& lost = request_->blocks(made_);
      pb::RereadStep step;
      pb::Block& block = *step.add_stored() = lost.block();
      for (bool stored = false; !stored;) {
        if (steps_->stopped()) co_return;
        co_await worker_->host.Offload([&] { stored = Advance(lost, open, block); });
      }
      steps_->Add(step);
    }
  }

  // One step, which blocks. True once the block is stored.
  bool Advance(const pb::LostBlock& lost, const UnitOpener& open, pb::Block& stored) {
    bool is_next = false;
    Reading([&] {
      if (!remaker_) Open(open);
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

  void Open(const UnitOpener& open) {
    unit_ = request_->unit();
    AdmitFiles(request_->roots(), unit_);
    dictionaries_ = PrepareDictionaries(request_->dictionaries());
    remaker_.emplace(open(unit_), request_->unit().extents(0).file().path(), dictionaries_);
  }

  WorkerContext* worker_;
  const pb::RereadUnit* request_;
  Steps<pb::RereadStep>* steps_;
  int made_ = 0;
  pb::InputUnit unit_;
  DictionariesById dictionaries_;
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
  Steps<pb::RereadStep> steps(worker_->host);
  UnitReread reread(*worker_, request, steps);
  co_await steps.SendWhile(reread.Run(*unit_turns_), caller.channel);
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
