#include "cluster/worker/load/unit.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/roots.h"
#include "cluster/worker/load/room.h"
#include "records/input/input.h"
#include "records/input/key_ledger.h"
#include "records/s3/location.h"
#include "records/s3/settings.h"

namespace eshuf {
namespace {

constexpr Duration kStepGap = 500ms;
constexpr uint64_t kTlsBytes = 3 * kMiB / 2;
constexpr uint64_t kCodingBytes = 3 * kMiB / 2;

// At least the window of `zstd -9`. The client reads an object that needs more than this.
uint64_t DecoderBytesMax(WorkerMemory memory) {
  return std::max(memory.total_bytes / 128, 4 * kMiB);
}

// Runs `read`, and gives what it throws the kind that a LoadUnit is answered with.
auto Reading(const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    const bool bad = (error.kind() == ErrorKind::kInvalid || error.kind() == ErrorKind::kCorrupt) &&
                     dynamic_cast<const WindowTooLarge*>(&error) == nullptr;
    throw Error(bad ? ErrorKind::kInvalid : ErrorKind::kNotFound, "{}{}",
                bad ? "" : "the workers cannot read the input: ", error.what());
  }
}

void CheckReadable(const pb::InputFile& file, const std::string& given_path, bool in_place) {
  if (IsS3Url(file.path()) && !ReadS3Settings().signs()) {
    throw Error(ErrorKind::kDenied, "{}: they have no AWS credentials", given_path);
  }
  if (file.stream() || (in_place && (IsS3Url(file.path()) || !CanReread(file)))) {
    throw Error(ErrorKind::kInvalid,
                "{}: --in-place needs plain files that all workers see and that are not "
                "compressed; add it without --in-place",
                given_path);
  }
}

// Blocks, so it runs through Host::Offload.
class UnitCutter {
 public:
  UnitCutter(WorkerContext& worker, const pb::LoadUnit& request, std::string dictionary,
             const ReadLimits& limits, std::span<char> buffer)
      : worker_(&worker),
        request_(&request),
        proofs_(worker.secret, OwnerId(request.upload())),
        unit_(request.unit()) {
    if (!dictionary.empty()) dictionary_.emplace(std::move(dictionary));
    reader_ = Reading([&] {
      CheckFormat(request.format());
      AdmitFiles();
      return UnitReader::Open(request.format(), unit_, limits, buffer);
    });
  }

  pb::UnitStep Next() {
    pb::UnitStep step;
    if (std::optional<RecordBatch> batch = Reading([&] { return reader_->Next(); })) {
      *step.mutable_found()->add_blocks() = Keep(*batch);
      for (RecordBatch::Origin& origin : batch->origins) {
        pb::InputFile& file = *origin.extent.mutable_file();
        if (!file.given_path().empty()) file.set_path(file.given_path());
      }
      CountRecords(*step.mutable_found(), *batch);
      *step.mutable_keys() = KeysOf(request_->format(), *batch);
    } else {
      step.set_last(true);
    }
    *step.mutable_counts() = CountsOf(*reader_);
    return step;
  }

 private:
  // From here on a team's files go by their resolved paths, so that turning a link changes nothing.
  void AdmitFiles() {
    std::vector<std::string> paths;
    for (const pb::Extent& extent : unit_.extents()) paths.push_back(extent.file().path());
    if (const pb::SignedRoots& roots = request_->roots(); !roots.anywhere()) {
      Confine(roots.team(), std::vector(roots.roots().begin(), roots.roots().end()), paths);
    }
    auto resolved = paths.begin();
    for (pb::Extent& extent : *unit_.mutable_extents()) {
      const std::string given = std::exchange(*extent.mutable_file()->mutable_path(), *resolved++);
      extent.mutable_file()->set_given_path(given == extent.file().path() ? "" : given);
      CheckReadable(extent.file(), given, request_->keep() == pb::LoadUnit::IN_PLACE);
    }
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
    NameBlock(block, OwnerId(request_->upload()), request_->label(), blocks_++);
    writer.Rename(block.blob().name());
    writer.Commit();
  }

  pb::LoadedBlock Keep(const RecordBatch& batch) {
    pb::LoadedBlock loaded;
    pb::Block& block = *loaded.mutable_block();
    block = DescribeBlock(batch);
    if (request_->keep() == pb::LoadUnit::IN_PLACE) {
      block.mutable_blob()->set_crc(PlainBlobCrc(batch));
      for (const RecordBatch::Origin& origin : batch.origins) {
        *block.mutable_in_place()->add_extents() = origin.extent;
      }
      loaded.add_receipts(proofs_.InPlace(block));
    } else if (request_->keep() == pb::LoadUnit::STORED) {
      Store(batch, block);
      block.mutable_blob()->add_holders(worker_->id);
      loaded.add_receipts(proofs_.Copy(block.blob(), worker_->id, worker_->state()));
    }
    return loaded;
  }

  WorkerContext* worker_;
  const pb::LoadUnit* request_;
  LoadProofs proofs_;
  pb::InputUnit unit_;
  std::unique_ptr<UnitReader> reader_;
  std::optional<Dictionary> dictionary_;
  uint64_t blocks_ = 0;
};

// Cuts in one task and reports in another, so that the caller hears from the worker also while it
// waits for memory or for slow storage.
class UnitLoad {
 public:
  UnitLoad(WorkerContext& worker, const pb::LoadUnit& request, Semaphore& heap_turns)
      : worker_(&worker), request_(&request), heap_turns_(&heap_turns) {}

  Task<> Run(Channel& caller) {
    if (request_->dictionary_bytes() > kDictionaryBytesMax) {
      throw Error(ErrorKind::kInvalid, "a dictionary has at most {} bytes", kDictionaryBytesMax);
    }
    dictionary_.resize(request_->dictionary_bytes());
    co_await caller.ReceiveData(dictionary_);
    TaskGroup cutting(worker_->host);
    cutting.Spawn(CutAndTell());
    Result<> reported = co_await Try(Report(caller));
    // Cancelling would hold up the whole worker until a read under way returned.
    stopped_ = true;
    co_await cutting.Join();
    reported.ThrowIfFailed();
  }

 private:
  Task<> Report(Channel& caller) {
    for (bool last = false; !last;) {
      if (!unsent_.last() && !failure_) co_await WaitAtMost(worker_->host, ended_, kStepGap);
      if (failure_) throw Error(*failure_);
      const pb::UnitStep step = unsent_;
      unsent_.clear_found();
      unsent_.clear_keys();
      last = step.last();
      co_await caller.Send(step);
    }
  }

  Task<> CutAndTell() {
    const Result<> cut = co_await Try(Cut());
    if (!cut.ok()) failure_ = cut.error();
    ended_.NotifyAll();
  }

  Task<> Cut() {
    Semaphore::Permit turn;
    if (request_->keep() != pb::LoadUnit::IN_PLACE) turn = co_await heap_turns_->Acquire();
    const WorkerMemory memory{std::min(std::max(request_->memory_bytes(), kWorkerMemoryMin),
                                       worker_->memory.total_bytes)};
    const ReadLimits limits = BlockLimits(memory, DecoderBytesMax(worker_->memory));
    const MemoryPool::Grant room = co_await worker_->work.Take(limits.BufferBytes());
    std::optional<UnitCutter> cutter;
    while (!unsent_.last() && !stopped_) {
      pb::UnitStep step;
      co_await worker_->host.Offload([&] {
        if (!cutter)
          cutter.emplace(*worker_, *request_, std::move(dictionary_), limits, room.bytes());
        step = cutter->Next();
      });
      unsent_.clear_counts();
      unsent_.MergeFrom(step);
    }
  }

  WorkerContext* worker_;
  const pb::LoadUnit* request_;
  Semaphore* heap_turns_;
  std::string dictionary_;
  pb::UnitStep unsent_;
  std::optional<Error> failure_;
  bool stopped_ = false;
  Signal ended_;
};

}  // namespace

UnitLoads::UnitLoads(WorkerContext& worker)
    : worker_(&worker),
      heap_turns_(
          std::max<uint64_t>(worker.memory.total_bytes / 10 /
                                 (DecoderBytesMax(worker.memory) + kTlsBytes + kCodingBytes),
                             1)) {}

Task<> UnitLoads::Run(const pb::LoadUnit& request, Channel& caller) {
  UnitLoad load(*worker_, request, heap_turns_);
  co_await load.Run(caller);
}

}  // namespace eshuf
