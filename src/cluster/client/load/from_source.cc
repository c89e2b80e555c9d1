// The client reads units on all its cores, and sends their blocks while it reads on.
#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/client/load/units.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/memory.h"
#include "runtime/net/transfer_window.h"

namespace eshuf {
namespace {

// A block waits at several links in turn, and with less some of them run dry.
constexpr FixedDuration kQueueing = 400ms;
constexpr size_t kBlocksMin = 8;
constexpr size_t kBlocksMax = 128;

// Other parts fill the same queues. A client that gave way to them would leave its own link idle,
// and end alone.
constexpr Duration kSharedQueueing = 3 * kQueueing;

// Any reader may have zstd's usual window, and two at a time that of --long=31.
constexpr uint64_t kLongWindowBytes = 2 * kGiB;
constexpr size_t kLongWindowsAtOnce = 2;

// A block that is to be sent.
struct Outgoing {
  pb::LoadedBlock* loaded;
  pb::Block plain;
  size_t unit;
  int index;
  const Dictionary* dictionary = nullptr;
  std::string_view records;
  std::string_view sizes;
  std::span<char> room{};    // For the coded blob. The records lie at its end.
  Semaphore::Permit core{};  // While it is being compressed, and until it has the next.
  TransferWindow::Place place{};
};

void MoveInto(std::span<char> room, Outgoing& out) {
  const std::span<char> records = room.last(out.records.size());
  out.room = room;
  out.records = {records.data(), out.records.copy(records.data(), records.size())};
  out.sizes = {room.data(), out.sizes.copy(room.data(), room.size())};
}

pb::Block CodeInPlace(const Outgoing& out) {
  std::vector<uint32_t> sizes(out.plain.digest().records());
  std::ranges::copy(out.sizes, WritableBytesOf(std::span(sizes)).begin());
  auto end = out.room.begin();
  return CodeBlock(out.plain, out.records, sizes, *out.dictionary,
                   [&](std::string_view bytes) { end = std::ranges::copy(bytes, end).out; });
}

// One pass over some of the units.
class Pass {
 public:
  Pass(PartLoad& part, BatchSource& source, std::vector<size_t> units)
      : part_(&part),
        host_(&part.session.host()),
        source_(&source),
        repeatable_(source.repeatable()),
        units_(std::move(units)),
        limits_(BlockLimits(part.session.memory(), kLongWindowBytes)),
        readers_(std::min<size_t>(units_.size(), host_->cores())),
        pool_blocks_(std::min<size_t>(part.pool_bytes / limits_.batch_bytes, kBlocksMax)),
        pool_(std::max(pool_blocks_ * limits_.batch_bytes,
                       BlockBlobBytesMax(part.session.memory()) + kMiB)),
        window_(WindowSize(kBlocksMin, std::min(pool_blocks_ + readers_, kBlocksMax),
                           part.session.request().parts() > 1 ? kSharedQueueing : kQueueing)),
        tasks_(*host_) {}
  Pass(const Pass&) = delete;
  Pass& operator=(const Pass&) = delete;
  ~Pass() { has_ended_ = true; }  // Cancelling the tasks waits for their reads.

  Task<> Run() {
    for (size_t left = readers_; left > 0; --left) tasks_.Spawn(ReadUnits());
    co_await tasks_.Join();
  }

 private:
  Task<> ReadUnits() {
    const Pages buffer(limits_.BufferBytes());
    while (next_ < units_.size()) co_await ReadInTurn(units_[next_++], buffer.bytes());
    --readers_;
  }

  Task<> ReadInTurn(size_t number, std::span<char> buffer) {
    if (!repeatable_) co_return co_await ReadUnit(number, limits_, buffer);
    // The workers' limit is one of the steps, so that the load learns what they could not read.
    const uint64_t of_workers = WindowBytesMax(part_->session.memory());
    const std::set<uint64_t> steps{of_workers, kUsualWindowBytes, kLongWindowBytes};
    Semaphore::Permit turn;
    for (ReadLimits limits = limits_; const uint64_t window_bytes : steps) {
      if (window_bytes > kUsualWindowBytes && !turn) turn = co_await long_windows_.Acquire();
      limits.decoder_bytes_max = window_bytes;
      try {
        co_return co_await ReadUnit(number, limits, buffer);
      } catch (const WindowTooLarge& error) {
        if (window_bytes == kLongWindowBytes) throw;
        if (window_bytes == of_workers) part_->units[number].beyond_workers = error.what();
      }
    }
  }

  void ThrowIfEnded() const {
    if (has_ended_) throw Error(ErrorKind::kUnavailable, "the load has ended");
  }

  Task<> ReadUnit(size_t number, ReadLimits limits, std::span<char> buffer) {
    LoadedUnit& unit = part_->units[number];
    std::unique_ptr<UnitReader> reader;
    for (int index = 0;; ++index) {
      std::optional<RecordBatch> batch;
      pb::Block block;
      pb::SampleKeys keys;
      const bool is_coded = part_->dictionary.get() != nullptr;
      co_await host_->Offload([&] {
        const ReadMonitor monitor([this](Duration /*held_up*/) { ThrowIfEnded(); });
        if (!reader) reader = source_->Open(number, limits, buffer);
        batch = reader->Next();
        if (!batch) return;
        block = is_coded ? DescribeBlock(*batch) : DescribePlainBlock(*batch);
        keys = KeysOf(part_->format, *batch);
      });
      part_->Count(unit, CountsOf(*reader));
      if (!batch) break;
      if (index == unit.list.blocks().size()) {
        *unit.list.add_blocks()->mutable_block() = block;
        CountRecords(unit.list, *batch);
        if (part_->keys) co_await part_->keys->Note(std::move(keys));
      }
      pb::LoadedBlock& loaded = *unit.list.mutable_blocks(index);
      if (FromMessage(DecodedDigestOf(loaded.block())) != FromMessage(block.digest())) {
        throw Error(ErrorKind::kInvalid, "{}: changed while it was read",
                    batch->origins.front().extent.file().path());
      }
      if (part_->session.sending() && loaded.receipts().empty() &&
          started_.emplace(number, index).second) {
        Outgoing out{.loaded = &loaded,
                     .plain = std::move(block),
                     .unit = number,
                     .index = index,
                     .records = batch->bytes,
                     .sizes = BytesOf(batch->sizes)};
        co_await StartSending(std::move(out), *batch);
      }
    }
  }

  // A reader sends from its own buffer, and waits for that, if enough others go on meanwhile. With
  // fewer, it copies the batch into the pool and reads on. In between, it does so if there is room.
  Task<> StartSending(Outgoing out, const RecordBatch& batch) {
    if (!repeatable_) co_await part_->dictionary.ChooseFromBatch(*source_, batch);
    out.dictionary = part_->dictionary.get();
    size_t size = out.plain.blob().size();
    if (out.dictionary == nullptr) {
      out.place = co_await window_.Enter();
    } else {
      size = CodedBlobBytesMax(out.plain);
      out.core = co_await coding_.Acquire();
    }
    const bool may_stay = 2 * readers_ > pool_blocks_ && size <= batch.spent.size();
    std::optional<MemoryPool::Grant> grant = may_stay && readers_ <= pool_blocks_
                                                 ? pool_.TryTake(size, part_->pool_bytes)
                                                 : std::nullopt;
    if (!may_stay) grant.emplace(co_await pool_.Take(size));
    if (!grant) {
      out.room = batch.spent.last(size);
      co_return co_await Send(std::move(out), std::nullopt);
    }
    co_await host_->Offload([&, room = grant->bytes()] { MoveInto(room, out); });
    tasks_.Spawn(Send(std::move(out), std::move(grant)));
  }

  Task<> Send(Outgoing out, std::optional<MemoryPool::Grant> /*grant*/) {
    pb::Block stored = out.plain;
    BlobBytes blob(out.records, out.sizes);
    if (out.dictionary != nullptr) {
      co_await host_->Offload([&] { stored = CodeInPlace(out); });
      blob = BlobBytes(View(out.room.first(stored.blob().size())));
      out.place = co_await window_.Enter();
      out.core = {};
    }
    NameBlock(stored, OwnerId(part_->session.request().upload()), part_->Label(out.unit),
              out.index);
    *out.loaded->mutable_block() = std::move(stored);
    co_await part_->session.Reserve(out.unit, out.index, out.plain.digest().bytes());
    const Instant began = host_->Now();
    co_await part_->sender.Store(*out.loaded, blob);
    part_->session.CountSent(out.unit, out.index, out.plain.digest().bytes());
    if (2 * out.room.size() >= limits_.batch_bytes) window_.Note(host_->Now() - began);
  }

  PartLoad* part_;
  Host* host_;
  BatchSource* source_;
  bool repeatable_;
  std::vector<size_t> units_;
  size_t next_ = 0;
  ReadLimits limits_;
  size_t readers_;  // That are still at work.
  size_t pool_blocks_;
  MemoryPool pool_;
  TransferWindow window_;
  Semaphore coding_{host_->cores()};
  Semaphore long_windows_{kLongWindowsAtOnce};
  std::set<std::pair<size_t, int>> started_;  // Blocks, since a unit may be begun twice.
  std::atomic<bool> has_ended_ = false;
  TaskGroup tasks_;
};

class SourceLoader : public UnitLoader {
 public:
  SourceLoader(PartLoad& part, BatchSource& source) : part_(&part), source_(&source) {}

  Task<size_t> Plan() override {
    if (source_->repeatable()) co_await part_->dictionary.ChooseFromUnits(*source_);
    const uint64_t unit_bytes = kBlocksPerUnit * part_->session.memory().BlockBytes();
    size_t units = 0;
    co_await part_->session.host().Offload([&] { units = source_->Plan(unit_bytes); });
    co_return units;
  }

  Task<> Load(std::vector<size_t> units) override {
    if (units.empty()) co_return;
    Pass pass(*part_, *source_, std::move(units));
    co_await pass.Run();
  }

  [[nodiscard]] BatchSource& source() override { return *source_; }

 private:
  PartLoad* part_;
  BatchSource* source_;
};

}  // namespace

std::unique_ptr<UnitLoader> MakeSourceLoader(PartLoad& part, BatchSource& source) {
  return std::make_unique<SourceLoader>(part, source);
}

}  // namespace eshuf
