#include "cluster/worker/load/unit.h"

#include <algorithm>
#include <exception>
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
#include "records/input/unit_stamp.h"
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

// A batch that has been read, and the step that will tell of its block.
struct Piece {
  pb::UnitStep step;
  std::optional<RecordBatch> batch;  // None if the step has nothing to be kept.
  uint64_t index = 0;                // Of the batch in its unit.
};

// Its calls block, so they run through Host::Offload. Only Keep may run beside the others.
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
    if (!dictionary_bytes_.empty()) dictionary_.emplace(dictionary_bytes_);
    Reading([&] {
      CheckFormat(request_->format());
      AdmitFiles(roots, unit_);
      for (const pb::Extent& extent : unit_.extents()) {
        CheckReadable(extent.file(), request_->keep() == pb::LoadUnit::IN_PLACE);
      }
    });
    if (stamp_) return;
    stamp_ = StampOf(unit_);
    if (!stores()) return;
    if (request_->held_bounds().empty()) {
      note_.emplace(worker_->blobs, *request_, dictionary_bytes_, *stamp_);
    } else {
      RequireRoomToLoad(*worker_, worker_->memory.BlockBytes());  // The way there may be long.
    }
  }

  [[nodiscard]] bool stores() const { return request_->keep() == pb::LoadUnit::STORED; }

  // Frees what a unit may take only during its turn.
  void Rest() { dictionary_.reset(); }

  Piece Read(const UnitOpener& open) {
    Piece piece;
    if (auto all =
            note_ && batches_kept_ == 0 && batches_read_ == 0 ? note_->Recall() : std::nullopt) {
      piece.step = *std::move(all);
      for (pb::LoadedBlock& loaded : *piece.step.mutable_found()->mutable_blocks()) Sign(loaded);
      return piece;
    }
    Reading([&] { piece.batch = open(unit_).Next(); });
    piece.index = batches_read_++;
    if (piece.batch && piece.index < batches_kept_) return {};
    *piece.step.mutable_counts() = CountsOf(open(unit_));
    piece.step.set_last(!piece.batch);
    if (!piece.batch) piece.step.set_stamp(stamp_.value_or(0));
    return piece;
  }

  void Keep(Piece& piece) const {
    RecordBatch& batch = piece.batch.value();
    pb::LoadedBlock& loaded = *piece.step.mutable_found()->add_blocks();
    *loaded.mutable_block() = MakeBlock(batch, piece.index);
    if (!IsHeld(piece.index)) Sign(loaded);
    for (RecordBatch::Origin& origin : batch.origins) {
      pb::InputFile& file = *origin.extent.mutable_file();
      if (!file.given_path().empty()) file.set_path(file.given_path());
    }
    CountRecords(*piece.step.mutable_found(), batch);
    *piece.step.mutable_keys() = KeysOf(request_->format(), batch);
  }

  // For each piece, in order, once it is kept. This blocks only for the last.
  void Conclude(const Piece& piece) {
    if (piece.batch) ++batches_kept_;
    const bool was_recalled = !piece.batch && !piece.step.found().blocks().empty();
    if (note_ && !was_recalled) note_->Add(piece.step);
  }

 private:
  [[nodiscard]] bool IsHeld(uint64_t index) const {
    const auto& bounds = request_->held_bounds();
    return std::ranges::count_if(bounds, [&](uint64_t bound) { return bound <= index; }) % 2 == 1;
  }

  [[nodiscard]] pb::Block Store(const RecordBatch& batch, uint64_t index) const {
    RequireRoomToLoad(*worker_, batch.bytes.size() + batch.sizes.size_bytes());
    BlobWriter writer(worker_->blobs, OwnerId(request_->upload()), std::string(kBlockNamePrefix));
    const ByteSink append = std::bind_front(&BlobWriter::Append, &writer);
    pb::Block block = dictionary_ ? CodeBlock(DescribeBlock(batch), batch.bytes, batch.sizes,
                                              *dictionary_, append)
                                  : DescribeBlock(batch, append);
    if (!dictionary_) block.mutable_blob()->set_crc(writer.blob().crc());
    NameBlock(block, OwnerId(request_->upload()), request_->label(), index);
    writer.Rename(block.blob().name());
    writer.Commit();
    return block;
  }

  [[nodiscard]] pb::Block MakeBlock(const RecordBatch& batch, uint64_t index) const {
    if (stores() && !IsHeld(index)) return Store(batch, index);
    if (request_->keep() != pb::LoadUnit::IN_PLACE) return DescribeBlock(batch);
    pb::Block block = DescribePlainBlock(batch);
    for (const RecordBatch::Origin& origin : batch.origins) {
      *block.mutable_in_place()->add_extents() = origin.extent;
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
  std::optional<uint64_t> stamp_;  // From before the first read.
  std::optional<UnitNote> note_;
  uint64_t batches_read_ = 0;
  uint64_t batches_kept_ = 0;
};

void MoveInto(std::span<char> room, RecordBatch& batch) {
  const std::span<uint32_t> sizes = Carve<uint32_t>(room, batch.sizes.size());
  std::ranges::copy(batch.sizes, sizes.begin());
  batch.sizes = sizes;
  batch.bytes = {room.data(), batch.bytes.copy(room.data(), room.size())};
}

// Reads the unit, and has its batches kept. A compressed file can be decoded by only one thread, so
// while cores and memory are idle, other threads code and store copies of its batches. Steps are
// reported in order all the same.
class UnitPass {
 public:
  UnitPass(WorkerContext& worker, ReadingTurns& turns, UnitReading& reading, UnitCutter& cutter,
           std::function<void(const pb::UnitStep&)> report)
      : worker_(&worker),
        turns_(&turns),
        reading_(&reading),
        cutter_(&cutter),
        report_(std::move(report)) {}

  Task<> Run(const pb::SignedRoots& roots, UnitOpener open) {
    const std::shared_ptr<void> turn(cutter_, std::mem_fn(&UnitCutter::Rest));
    co_await reading_->Offload([&] { cutter_->Rewind(roots); });
    TaskGroup coders(worker_->host);
    std::exception_ptr read_failure;
    Piece last;
    try {
      last = co_await ReadAll(open, coders);
    } catch (...) {
      read_failure = std::current_exception();
    }
    co_await coders.Join();
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
    if (read_failure) std::rethrow_exception(read_failure);
    co_await worker_->host.Offload([&] { cutter_->Conclude(last); });
    report_(last.step);
  }

 private:
  struct Spare {
    std::shared_ptr<void> turn;
    MemoryPool::Grant room;
  };

  // Returns the last piece, unless a coder has failed.
  Task<Piece> ReadAll(const UnitOpener& open, TaskGroup& coders) {
    while (true) {
      Piece piece;
      co_await reading_->Offload([&] { piece = cutter_->Read(open); });
      if (piece.step.last() || failure_) co_return piece;
      if (!piece.batch) continue;
      RecordBatch& batch = *piece.batch;
      std::optional<Spare> spare = co_await AwaitSpare(batch);
      if (spare) {
        co_await worker_->host.Offload([&, room = spare->room.bytes()] { MoveInto(room, batch); });
        coders.Spawn(Keep(std::move(piece), begun_++, std::move(spare)));
      } else {
        co_await Keep(std::move(piece), begun_++, std::nullopt);
      }
    }
  }

  // Waits only for this unit's own coders.
  Task<std::optional<Spare>> AwaitSpare(const RecordBatch& batch) {
    const size_t bytes = RoundUp(batch.sizes.size_bytes(), 16) + batch.bytes.size();
    while (cutter_->stores()) {
      std::shared_ptr<void> turn = co_await turns_->TakeIfSpare();
      if (turn && !worker_->work.contended()) {
        if (auto room = worker_->work.TryTake(bytes)) co_return Spare{turn, *std::move(room)};
      }
      turn.reset();
      if (ended_ == begun_) break;
      co_await progress_.Wait();
    }
    co_return std::nullopt;
  }

  Task<> Keep(Piece piece, uint64_t place, std::optional<Spare> spare) {
    std::exception_ptr failure;
    try {
      co_await worker_->host.Offload([&] { cutter_->Keep(piece); });
    } catch (...) {
      failure = std::current_exception();
    }
    spare.reset();
    progress_.NotifyAll();
    while (ended_ < place) co_await progress_.Wait();
    if (!failure_) failure_ = failure;
    if (!failure_) {
      cutter_->Conclude(piece);
      report_(piece.step);
    }
    ++ended_;
    progress_.NotifyAll();
  }

  WorkerContext* worker_;
  ReadingTurns* turns_;
  UnitReading* reading_;
  UnitCutter* cutter_;
  std::function<void(const pb::UnitStep&)> report_;
  uint64_t begun_ = 0;  // Pieces that have been given to Keep.
  uint64_t ended_ = 0;
  std::exception_ptr failure_;  // The first. No later piece is reported.
  Signal progress_;
};

Task<> Cut(WorkerContext& worker, const pb::LoadUnit& request, std::string dictionary,
           ReadingTurns& turns, Steps<pb::UnitStep>& steps, const OnStored& on_stored) {
  const WorkerMemory memory{
      std::min(std::max(request.memory_bytes(), kWorkerMemoryMin), worker.memory.total_bytes)};
  UnitReading reading(turns, request.roots(), request.unit().extents(0).file().path(),
                      steps.stopped());
  UnitCutter cutter(worker, request, std::move(dictionary));
  UnitPass pass(worker, turns, reading, cutter, [&](const pb::UnitStep& step) {
    for (const pb::LoadedBlock& loaded : step.found().blocks()) {
      if (!loaded.block().blob().holders().empty()) on_stored(loaded.block());
    }
    steps.Add(step);
  });
  const auto read = [&](const pb::SignedRoots& roots) {
    return WithRoomToRead(worker, turns.helpers(), request.format(), memory,
                          [&](UnitOpener open) { return pass.Run(roots, std::move(open)); });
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
