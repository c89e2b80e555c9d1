#include "cluster/worker/load/reread.h"

#include <functional>
#include <optional>
#include <utility>

#include "cluster/protocol/block_remaker.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/worker/load/input_access.h"
#include "cluster/worker/load/mounts.h"
#include "cluster/worker/load/reading_room.h"
#include "cluster/worker/load/room.h"
#include "cluster/worker/load/source_files.h"
#include "cluster/worker/load/steps.h"
#include "records/format/file_names.h"
#include "records/s3/read_monitor.h"

namespace eshuf {
namespace {

// Blocks are cut by their records' numbers, so batches can be small. More units then fit beside a
// job in waves.
constexpr size_t kBatchBytes = 256 * kKiB;

constexpr Duration kAwaitedCheckMax = CheckTimeout(/*is_awaited=*/true) / 2;

class UnitReread {
 public:
  UnitReread(WorkerContext& worker, const pb::RereadUnit& request, ReadingTurns& turns,
             Steps<pb::RereadStep>& steps)
      : worker_(&worker),
        request_(&request),
        steps_(&steps),
        helpers_(&turns.helpers()),
        reading_(turns, request.roots(), first_path(), steps.stopped()) {}

  Task<> Run() { return reading_.Run(std::bind_front(&UnitReread::ReadAndJudge, this)); }

 private:
  [[nodiscard]] const std::string& first_path() const {
    return GivenPath(request_->unit().extents(0).file());
  }

  Task<> ReadAndJudge(const pb::SignedRoots& roots) {
    roots_ = &roots;
    pb::Format format = request_->format();
    Result<> read = co_await Try(ReadAs(format));
    for (const bool follow_links : {false, true}) {
      if (!read.Is(ErrorKind::kInvalid) && !read.Is(ErrorKind::kNotFound) &&
          !read.Is(ErrorKind::kConflict))
        break;
      pb::InputUnit present;
      co_await reading_.Offload(
          [&] { present = WithPresentVersions(roots, request_->unit(), follow_links); });
      if (present.SerializeAsString() == listed_.SerializeAsString()) continue;
      listed_ = std::move(present);
      read = co_await Try(ReadAs(format));
    }
    // Release 0.4.0 did not note that the files which replaced a cache's own needed this.
    if (read.Is(ErrorKind::kInvalid) && !format.drop_remainder() &&
        (format.name().starts_with("fixed:") || format.name().starts_with("tokens:"))) {
      format.set_drop_remainder(true);
      read = co_await Try(ReadAs(format));
    }
    remaker_.reset();
    dictionaries_.clear();
    if (!read.Is(ErrorKind::kNotFound)) co_return read.ThrowIfFailed();
    co_await reading_.Offload([&] {
      for (const pb::Extent& extent : listed_.extents()) ProbeMountedSource(roots, extent.file());
    });
    throw Error(ErrorKind::kDenied, "{}", read.error().what());
  }

  Task<> ReadAs(const pb::Format& format) {
    return WithRoomToRead(*worker_, *helpers_, format, worker_->memory,
                          std::bind_front(&UnitReread::MakeTheRest, this), kBatchBytes);
  }

  Task<> MakeTheRest(UnitOpener open) {
    remaker_.reset();
    for (; made_ < request_->blocks_size(); ++made_) {
      const pb::LostBlock& lost = request_->blocks(made_);
      pb::RereadStep step;
      pb::Block& block = *step.add_stored() = lost.block();
      for (bool stored = false; !stored;) {
        co_await reading_.Offload([&] { stored = Advance(lost, open, block); });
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
    if (request_->leaves_reserve()) RequireRoom(*worker_, stored.blob().size(), 0);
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
    unit_ = listed_;
    AdmitSources(*roots_, unit_);
    dictionaries_ = PrepareDictionaries(request_->dictionaries());
    remaker_.emplace(open(unit_), first_path(), dictionaries_);
  }

  WorkerContext* worker_;
  const pb::RereadUnit* request_;
  Steps<pb::RereadStep>* steps_;
  RowsHelpers* helpers_;
  UnitReading reading_;
  const pb::SignedRoots* roots_ = nullptr;  // Of the present turn.
  int made_ = 0;
  pb::InputUnit listed_ = request_->unit();
  pb::InputUnit unit_;  // That, as it was admitted.
  DictionariesById dictionaries_;
  std::optional<BlockRemaker> remaker_;
};

// Few checks run at once, so one does not wait for a store that is busy or away.
void EndLongWait(const std::string& path, Duration held_up) {
  if (held_up < kLookupTimeout) return;
  throw Error(ErrorKind::kUnavailable, "{}: its store is busy or away", path);
}

}  // namespace

Task<> SourceReads::Reread(const pb::RereadUnit& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  if (request.unit().extents().empty() || !AreInOrder(request.blocks())) {
    throw Error(ErrorKind::kInvalid, "blocks are read again from some file, and in order");
  }
  Steps<pb::RereadStep> steps(worker_->host);
  UnitReread reread(*worker_, request, *turns_, steps);
  co_await steps.SendWhile(reread.Run(), caller.channel);
}

Task<pb::Empty> SourceReads::Check(const pb::CheckFiles& request) {
  const Instant asked = worker_->host.Now();
  Semaphore& turns = request.is_awaited() ? awaited_checks_ : routine_checks_;
  const Semaphore::Permit turn = co_await turns.Acquire();
  if (worker_->host.Now() - asked > CheckTimeout(request.is_awaited()) / 2) {
    throw Error(ErrorKind::kUnavailable, "too many files are being checked");
  }
  for (const pb::Extent& extent : request.unit().extents()) {
    const auto check = [&] {
      const ReadMonitor monitor(std::bind_front(EndLongWait, GivenPath(extent.file())));
      ProbeSource(request.roots(), extent.file());
    };
    const Result<> checked = co_await Try(worker_->host.Offload(check));
    if (checked.Is(ErrorKind::kUnavailable)) {
      throw Error(ErrorKind::kExhausted, "{}", checked.error().what());
    }
    checked.ThrowIfFailed();
    if (request.is_awaited() && worker_->host.Now() - asked > kAwaitedCheckMax) break;
  }
  co_return pb::Empty();
}

}  // namespace eshuf
