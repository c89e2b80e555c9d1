// The client reads units on all its cores, and sends their blocks while it reads on.
#include <algorithm>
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
#include "runtime/base/memory.h"
#include "runtime/net/transfer_window.h"

namespace eshuf {
namespace {

// For blocks being sent. Each core also has one that is being read.
constexpr uint64_t kBufferBytes = 512 * kMiB;

// A block waits at several links in turn, and with less some of them run dry.
constexpr Duration kQueueing = 400ms;
constexpr size_t kBlocksMin = 8;

// Other parts fill the same queues. A client that gave way to them would leave its own link idle,
// and end alone.
constexpr Duration kSharedQueueing = 1200ms;

// Any reader may have zstd's usual window, and two at a time that of --long=31.
constexpr uint64_t kLongWindowBytes = 2 * kGiB;
constexpr size_t kLongWindowsAtOnce = 2;

// For a plain blob at the end of the first CodedBlobBytesMax bytes of `room`.
pb::Block CodeInPlace(const pb::Block& plain, const Dictionary& dictionary, std::span<char> room) {
  const std::string_view blob =
      View(room.first(CodedBlobBytesMax(plain)).last(plain.blob().size()));
  std::vector<uint32_t> sizes(plain.digest().records());
  std::ranges::copy(blob.substr(plain.digest().bytes()), WritableBytesOf(std::span(sizes)).begin());
  auto end = room.begin();
  return CodeBlock(plain, blob, sizes, dictionary,
                   [&](std::string_view bytes) { end = std::ranges::copy(bytes, end).out; });
}

// A block that is to be sent.
struct Outgoing {
  pb::LoadedBlock* loaded;
  pb::Block plain;
  size_t unit;
  int index;
};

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
        blocks_max_(std::min<size_t>(kBufferBytes / limits_.batch_bytes, 128)),
        pool_(std::max(blocks_max_ * limits_.batch_bytes,
                       BlockBlobBytesMax(part.session.memory()) + kMiB)),
        window_(WindowSize(kBlocksMin, blocks_max_,
                           part.session.request().parts() > 1 ? kSharedQueueing : kQueueing)),
        tasks_(*host_) {}

  Task<> Run() {
    const size_t readers = std::min<size_t>(units_.size(), host_->cores());
    for (size_t reader = 0; reader < readers; ++reader) tasks_.Spawn(ReadUnits());
    co_await tasks_.Join();
  }

 private:
  Task<> ReadUnits() {
    const Pages buffer(limits_.BufferBytes());
    while (next_ < units_.size()) co_await ReadInTurn(units_[next_++], buffer.bytes());
  }

  Task<> ReadInTurn(size_t number, std::span<char> buffer) {
    ReadLimits usual = limits_;
    if (repeatable_) usual.decoder_bytes_max = kUsualWindowBytes;
    try {
      co_return co_await ReadUnit(number, usual, buffer);
    } catch (const WindowTooLarge&) {
      if (!repeatable_) throw;
    }
    const Semaphore::Permit turn = co_await long_windows_.Acquire();
    co_await ReadUnit(number, limits_, buffer);
  }

  Task<> ReadUnit(size_t number, ReadLimits limits, std::span<char> buffer) {
    LoadedUnit& unit = part_->units[number];
    std::unique_ptr<UnitReader> reader;
    for (int index = 0;; ++index) {
      std::optional<RecordBatch> batch;
      pb::Block block;
      pb::SampleKeys keys;
      co_await host_->Offload([&] {
        if (!reader) reader = source_->Open(number, limits, buffer);
        batch = reader->Next();
        if (!batch) return;
        block = DescribeBlock(*batch);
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
        Outgoing out{.loaded = &loaded, .plain = std::move(block), .unit = number, .index = index};
        co_await StartSending(std::move(out), *batch);
      }
    }
  }

  // The batch is copied, so that its reader can go on while other cores compress.
  Task<> StartSending(Outgoing out, const RecordBatch& batch) {
    if (!repeatable_) co_await part_->dictionary.ChooseFromBatch(*source_, batch);
    const Dictionary* const dictionary = part_->dictionary.get();
    if (dictionary == nullptr) {
      co_await host_->Offload([&] { out.plain.mutable_blob()->set_crc(PlainBlobCrc(batch)); });
      TransferWindow::Place place = co_await window_.Enter();
      MemoryPool::Grant room = co_await CopyToEnd(batch, out.plain.blob().size());
      Name(out, out.plain);
      tasks_.Spawn(Send(std::move(out), std::move(place), std::move(room)));
      co_return;
    }
    Semaphore::Permit core = co_await coding_.Acquire();
    MemoryPool::Grant room = co_await CopyToEnd(batch, CodedBlobBytesMax(out.plain));
    tasks_.Spawn(CodeAndSend(std::move(out), *dictionary, std::move(core), std::move(room)));
  }

  // Puts the batch's plain blob at the end of `size` bytes, which begin the grant.
  Task<MemoryPool::Grant> CopyToEnd(const RecordBatch& batch, size_t size) {
    MemoryPool::Grant room = co_await pool_.Take(size);
    co_await host_->Offload([&] {
      const std::span<char> blob =
          room.bytes().first(size).last(batch.bytes.size() + batch.sizes.size_bytes());
      std::ranges::copy(BytesOf(batch.sizes), std::ranges::copy(batch.bytes, blob.begin()).out);
    });
    co_return room;
  }

  Task<> CodeAndSend(Outgoing out, const Dictionary& dictionary, Semaphore::Permit core,
                     MemoryPool::Grant room) {
    pb::Block coded;
    co_await host_->Offload([&] { coded = CodeInPlace(out.plain, dictionary, room.bytes()); });
    Name(out, std::move(coded));
    TransferWindow::Place place = co_await window_.Enter();
    core = {};
    co_await Send(std::move(out), std::move(place), std::move(room));
  }

  // `stored` describes the blob that is sent.
  void Name(const Outgoing& out, pb::Block stored) {
    NameBlock(stored, OwnerId(part_->session.request().upload()), part_->Label(out.unit),
              out.index);
    *out.loaded->mutable_block() = std::move(stored);
  }

  Task<> Send(Outgoing out, TransferWindow::Place /*place*/, MemoryPool::Grant room) {
    const Instant began = host_->Now();
    pb::LoadedBlock& loaded = *out.loaded;
    co_await part_->sender.Store(loaded, View(room.bytes().first(loaded.block().blob().size())));
    part_->session.CountSent(out.plain.digest().bytes());
    if (2 * room.bytes().size() >= limits_.batch_bytes) window_.Note(host_->Now() - began);
  }

  PartLoad* part_;
  Host* host_;
  BatchSource* source_;
  bool repeatable_;
  std::vector<size_t> units_;
  size_t next_ = 0;
  ReadLimits limits_;
  size_t blocks_max_;
  MemoryPool pool_;
  TransferWindow window_;
  Semaphore coding_{host_->cores()};  // Each is held until its block can be sent.
  Semaphore long_windows_{kLongWindowsAtOnce};
  std::set<std::pair<size_t, int>> started_;  // Blocks, since a unit may be begun twice.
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
