#include "cluster/worker/load/unit.h"

#include <algorithm>
#include <functional>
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
        unit_(request.unit()) {
    if (request.keep() == pb::LoadUnit::STORED) note_.emplace(worker.blobs, request, dictionary);
    if (!dictionary.empty()) dictionary_.emplace(std::move(dictionary));
    Reading([&] {
      CheckFormat(request.format());
      AdmitFiles(request.roots(), unit_);
      for (const pb::Extent& extent : unit_.extents()) {
        CheckReadable(extent.file(), request.keep() == pb::LoadUnit::IN_PLACE);
      }
    });
  }

  // The next call begins with a new reader, and passes over the batches that have been kept.
  void Rewind() { batches_read_ = 0; }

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
  pb::InputUnit unit_;
  std::optional<Dictionary> dictionary_;
  std::optional<UnitNote> note_;
  uint64_t batches_read_ = 0;
  uint64_t batches_kept_ = 0;
};

Task<> CutSteps(Host& host, UnitCutter& cutter, Steps<pb::UnitStep>& steps, UnitOpener open) {
  cutter.Rewind();
  for (pb::UnitStep step; !step.last() && !steps.stopped(); steps.Add(step)) {
    co_await host.Offload([&] { step = cutter.Next(open); });
  }
}

Task<> Cut(WorkerContext& worker, const pb::LoadUnit& request, std::string dictionary,
           Semaphore& unit_turns, Steps<pb::UnitStep>& steps) {
  Semaphore::Permit turn;
  if (request.keep() != pb::LoadUnit::IN_PLACE) turn = co_await unit_turns.Acquire();
  const WorkerMemory memory{
      std::min(std::max(request.memory_bytes(), kWorkerMemoryMin), worker.memory.total_bytes)};
  if (steps.stopped()) co_return;
  std::optional<UnitCutter> cutter;
  co_await worker.host.Offload([&] { cutter.emplace(worker, request, std::move(dictionary)); });
  const auto cut = [&](UnitOpener open) {
    return CutSteps(worker.host, *cutter, steps, std::move(open));
  };
  co_await WithRoomToRead(worker, request.format(), memory, cut);
}

}  // namespace

Task<> LoadUnit(WorkerContext& worker, const pb::LoadUnit& request, Semaphore& unit_turns,
                Channel& caller) {
  if (request.dictionary_bytes() > kDictionaryBytesMax) {
    throw Error(ErrorKind::kInvalid, "a dictionary has at most {} bytes", kDictionaryBytesMax);
  }
  std::string dictionary(request.dictionary_bytes(), '\0');
  co_await caller.ReceiveData(dictionary);
  Steps<pb::UnitStep> steps(worker.host);
  co_await steps.SendWhile(Cut(worker, request, std::move(dictionary), unit_turns, steps), caller);
}

}  // namespace eshuf
