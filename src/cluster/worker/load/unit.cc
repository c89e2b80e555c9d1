#include "cluster/worker/load/unit.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/reading_room.h"
#include "cluster/worker/load/room.h"
#include "cluster/worker/load/steps.h"
#include "cluster/worker/load/unit_note.h"
#include "records/input/input.h"
#include "records/input/key_ledger.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

void CheckReadable(const pb::InputFile& file, bool in_place) {
  if (file.stream() || (in_place && (IsS3Url(file.path()) || !CanReread(file)))) {
    throw Error(ErrorKind::kInvalid,
                "{}: --in-place needs plain files that all workers see and that are not "
                "compressed; add it without --in-place",
                file.given_path().empty() ? file.path() : file.given_path());
  }
}

// Blocks, so it runs through Host::Offload.
class UnitCutter {
 public:
  UnitCutter(WorkerContext& worker, const pb::LoadUnit& request, std::string dictionary)
      : worker_(&worker),
        request_(&request),
        proofs_(worker.secret, OwnerId(request.upload())),
        dictionary_bytes_(std::move(dictionary)) {}

  // Before each new reader. The next calls pass over the batches that have been kept.
  void Rewind(const pb::SignedRoots& roots) {
    batches_read_ = 0;
    unit_ = request_->unit();
    if (request_->keep() == pb::LoadUnit::STORED && !note_) {
      note_.emplace(worker_->blobs, *request_, dictionary_bytes_);
    }
    if (!dictionary_bytes_.empty()) dictionary_.emplace(dictionary_bytes_);
    Reading([&] {
      CheckFormat(request_->format());
      AdmitFiles(roots, unit_);
      for (const pb::Extent& extent : unit_.extents()) {
        CheckReadable(extent.file(), request_->keep() == pb::LoadUnit::IN_PLACE);
      }
    });
  }

  // Frees what a unit may take only during its turn.
  void Rest() { dictionary_.reset(); }

  pb::UnitStep Next(const UnitOpener& open) {
    std::optional<pb::UnitStep> step;
    if (note_ && batches_kept_ == 0) step = note_->Recall();
    if (!step) step = Cut(open);
    for (pb::LoadedBlock& loaded : *step->mutable_found()->mutable_blocks()) Sign(loaded);
    return *std::move(step);
  }

 private:
  pb::UnitStep Cut(const UnitOpener& open) {
    pb::UnitStep step;
    std::optional<RecordBatch> batch;
    Reading([&] { batch = open(unit_).Next(); });
    if (batch && batches_read_++ < batches_kept_) return step;
    if (batch) {
      *step.mutable_found()->add_blocks()->mutable_block() = Keep(*batch);
      ++batches_kept_;
      for (RecordBatch::Origin& origin : batch->origins) {
        pb::InputFile& file = *origin.extent.mutable_file();
        if (!file.given_path().empty()) file.set_path(file.given_path());
      }
      CountRecords(*step.mutable_found(), *batch);
      *step.mutable_keys() = KeysOf(request_->format(), *batch);
    } else {
      step.set_last(true);
    }
    *step.mutable_counts() = CountsOf(open(unit_));
    if (note_) note_->Add(step);
    return step;
  }

  // Given the block with its records as they are, leaves it as it was stored.
  void Store(const RecordBatch& batch, pb::Block& block) {
    RequireRoomToLoad(*worker_, block.blob().size());
    BlobWriter writer(worker_->blobs, OwnerId(request_->upload()), std::string(kBlockNamePrefix));
    if (dictionary_) {
      block = CodeBlock(block, batch.bytes, batch.sizes, *dictionary_,
                        std::bind_front(&BlobWriter::Append, &writer));
    } else {
      block.mutable_blob()->set_crc(PlainBlobCrc(batch));
      writer.Append(batch.bytes);
      writer.Append(BytesOf(batch.sizes));
    }
    NameBlock(block, OwnerId(request_->upload()), request_->label(), batches_kept_);
    writer.Rename(block.blob().name());
    writer.Commit();
  }

  pb::Block Keep(const RecordBatch& batch) {
    pb::Block block = DescribeBlock(batch);
    if (request_->keep() == pb::LoadUnit::IN_PLACE) {
      block.mutable_blob()->set_crc(PlainBlobCrc(batch));
      for (const RecordBatch::Origin& origin : batch.origins) {
        *block.mutable_in_place()->add_extents() = origin.extent;
      }
    } else if (request_->keep() == pb::LoadUnit::STORED) {
      Store(batch, block);
    }
    return block;
  }

  void Sign(pb::LoadedBlock& loaded) const {
    pb::Block& block = *loaded.mutable_block();
    if (request_->keep() == pb::LoadUnit::IN_PLACE) {
      loaded.add_receipts(proofs_.InPlace(block));
    } else if (request_->keep() == pb::LoadUnit::STORED) {
      block.mutable_blob()->add_holders(worker_->id);
      loaded.add_receipts(proofs_.Copy(block.blob(), worker_->id, worker_->state()));
    }
  }

  WorkerContext* worker_;
  const pb::LoadUnit* request_;
  LoadProofs proofs_;
  std::string dictionary_bytes_;
  pb::InputUnit unit_;
  std::optional<Dictionary> dictionary_;
  std::optional<UnitNote> note_;
  uint64_t batches_read_ = 0;
  uint64_t batches_kept_ = 0;
};

Task<> CutSteps(UnitReading& reading, const pb::SignedRoots& roots, UnitCutter& cutter,
                Steps<pb::UnitStep>& steps, const OnStored& on_stored, UnitOpener open) {
  const std::shared_ptr<void> turn(&cutter, std::mem_fn(&UnitCutter::Rest));
  co_await reading.Offload([&] { cutter.Rewind(roots); });
  for (pb::UnitStep step; !step.last(); steps.Add(step)) {
    co_await reading.Offload([&] { step = cutter.Next(open); });
    for (const pb::LoadedBlock& loaded : step.found().blocks()) {
      if (!loaded.block().blob().holders().empty()) on_stored(loaded.block());
    }
  }
}

Task<> Cut(WorkerContext& worker, const pb::LoadUnit& request, std::string dictionary,
           ReadingTurns& turns, Steps<pb::UnitStep>& steps, const OnStored& on_stored) {
  const WorkerMemory memory{
      std::min(std::max(request.memory_bytes(), kWorkerMemoryMin), worker.memory.total_bytes)};
  UnitReading reading(turns, request.roots(), request.unit().extents(0).file().path(),
                      steps.stopped());
  UnitCutter cutter(worker, request, std::move(dictionary));
  const auto read = [&](const pb::SignedRoots& roots) {
    return WithRoomToRead(worker, request.format(), memory, [&](UnitOpener open) {
      return CutSteps(reading, roots, cutter, steps, on_stored, std::move(open));
    });
  };
  co_await reading.Run(read, /*takes_turns=*/request.keep() != pb::LoadUnit::IN_PLACE);
}

}  // namespace

Task<> LoadUnit(WorkerContext& worker, const pb::LoadUnit& request, ReadingTurns& turns,
                Channel& caller, const OnStored& on_stored) {
  if (request.unit().extents().empty()) throw Error(ErrorKind::kInvalid, "a unit has some file");
  if (request.dictionary_bytes() > kDictionaryBytesMax) {
    throw Error(ErrorKind::kInvalid, "a dictionary has at most {} bytes", kDictionaryBytesMax);
  }
  std::string dictionary(request.dictionary_bytes(), '\0');
  co_await caller.ReceiveData(dictionary);
  Steps<pb::UnitStep> steps(worker.host);
  co_await steps.SendWhile(Cut(worker, request, std::move(dictionary), turns, steps, on_stored),
                           caller);
}

}  // namespace eshuf
