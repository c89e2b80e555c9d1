// Files as input. Where workers read the units, from a shared folder or from object storage, the
// client only hands units out, collects their blocks and has further copies made.
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "cluster/client/load/dealer.h"
#include "cluster/client/load/link_speeds.h"
#include "cluster/client/load/sources.h"
#include "cluster/client/load/spread_unit.h"
#include "cluster/client/load/units.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_timing.h"
#include "records/format/parquet_header.h"
#include "records/input/unit_stamp.h"
#include "records/s3/location.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr uint64_t kUnitBytesMin = 12 * kMiB;
constexpr uint64_t kUnitsPerCore = 8;  // At the end, cores idle for about half a unit.
constexpr size_t kCopiesAtOnceMin = 256;

// A cache's units are also the grain of the workers' shares. The plan must not depend on the
// workers, or a load could not be resumed once they have changed.
constexpr uint64_t kUnitsOfACache = 2048;
constexpr uint64_t kBlocksPerCachedUnitMin = 2;
constexpr uint64_t kFineCacheBytesMin = 100'000'000;  // A smaller load measures no speeds.

// A unit that has been read stays open until its blocks have all their copies.
constexpr size_t kUnitsOpenPerUnitRead = 2;

// With a unit, a longer one might not fit in a request.
constexpr size_t kWorkersHeaderBytesMax = 24 * kKiB;

// Splits units of very many files, since a worker takes only small requests from a client.
std::vector<pb::InputUnit> FitToRequests(std::vector<pb::InputUnit> units) {
  constexpr size_t kUnitMessageBytes = 24 * kKiB;
  std::vector<pb::InputUnit> fitted;
  for (pb::InputUnit& unit : units) {
    size_t bytes = kUnitMessageBytes;
    for (pb::Extent& extent : *unit.mutable_extents()) {
      if (bytes >= kUnitMessageBytes) {
        fitted.emplace_back();
        bytes = 0;
      }
      bytes += extent.ByteSizeLong();
      *fitted.back().add_extents() = std::move(extent);
    }
  }
  return fitted;
}

bool IsInS3(const pb::InputUnit& unit) {
  const auto in_s3 = [](const pb::Extent& extent) { return IsS3Url(extent.file().path()); };
  return std::ranges::all_of(unit.extents(), in_s3);
}

class FileSource : public BatchSource {
 public:
  FileSource(const Inputs& inputs, const UploadSession& session)
      : inputs_(&inputs), session_(&session) {
    for (const pb::InputFile& file : inputs.files) {
      bytes_ += file.size();
      repeatable_ &= !file.stream();
    }
  }

  [[nodiscard]] pb::Format format() const override { return inputs_->format; }

  size_t Plan(uint64_t unit_bytes) override {
    // Compressed files are never split, so a few of them in one unit would leave cores idle.
    const uint64_t units = kUnitsPerCore * session_->host().cores();
    unit_bytes = std::min(unit_bytes, std::max(bytes() / units, kUnitBytesMin));
    // Each unit of Parquet reads its file's footer, and may then find no row group.
    if (session_->request().cache() && bytes() >= kFineCacheBytesMin && !IsParquet(format())) {
      const uint64_t least = kBlocksPerCachedUnitMin * session_->memory().BlockBytes();
      unit_bytes = std::min(unit_bytes, std::max(bytes() / kUnitsOfACache, least));
    }
    units_ = FitToRequests(PlanUnits(*inputs_, unit_bytes));
    return units_.size();
  }

  std::unique_ptr<UnitReader> Open(size_t unit, const ReadLimits& limits,
                                   std::span<char> buffer) override {
    return UnitReader::Open(inputs_->format, units_[unit], limits, buffer);
  }

  [[nodiscard]] uint64_t bytes() const override { return bytes_; }
  [[nodiscard]] bool repeatable() const override { return repeatable_; }

  [[nodiscard]] const pb::InputUnit& unit(size_t number) const { return units_[number]; }
  [[nodiscard]] const std::vector<pb::InputUnit>& units() const { return units_; }

 private:
  const Inputs* inputs_;
  const UploadSession* session_;
  uint64_t bytes_ = 0;
  bool repeatable_ = true;
  std::vector<pb::InputUnit> units_;
};

class FileLoader : public UnitLoader {
 public:
  FileLoader(PartLoad& part, const Inputs& inputs, bool in_place)
      : part_(&part),
        session_(&part.session),
        inputs_(&inputs),
        in_place_(in_place),
        cache_(part.session.request().cache()),
        source_(inputs, part.session),
        dealer_(part.session),
        here_(MakeSourceLoader(part, source_)) {}

  Task<size_t> Plan() override {
    TaskGroup beside(session_->host());
    if (cache_ && session_->sending()) beside.Spawn(LearnLinks());
    const size_t units = co_await here_->Plan();
    co_await beside.Join();
    co_return units;
  }

  Task<> Load(std::vector<size_t> units) override {
    std::vector<size_t> offered = units;
    std::erase_if(offered, [&](size_t unit) { return !IsForWorkers(unit); });
    co_await OfferAll(offered);
    std::erase_if(units, [&](size_t unit) { return part_->units[unit].by_worker; });
    co_await here_->Load(std::move(units));
  }

  [[nodiscard]] BatchSource& source() override { return source_; }

  void AddSources(pb::BlockList& whole) const override {
    if (in_place_) return;
    NoteSources(*inputs_, source_.units(), part_->units, session_->grant().roots(), whole);
  }

 private:
  [[nodiscard]] pb::LoadUnit::Keep keep() const {
    if (!session_->sending()) return pb::LoadUnit::NOTHING;
    return in_place_ ? pb::LoadUnit::IN_PLACE : pb::LoadUnit::STORED;
  }

  Task<> LearnLinks() { dealer_.set_links(co_await MeasureLinks(*session_, source_.bytes())); }

  [[nodiscard]] bool IsForWorkers(size_t number) const {
    const bool only_workers = in_place_ || cache_;
    if (!only_workers && !IsInS3(source_.unit(number))) return false;
    if (part_->format.header().size() <= kWorkersHeaderBytesMax) return true;
    if (!only_workers) return false;
    throw Error(ErrorKind::kInvalid, "a header of more than {} cannot be added {}",
                FormatSize(kWorkersHeaderBytesMax), cache_ ? "with --cache" : "--in-place");
  }

  [[nodiscard]] uint64_t BytesOfUnit(size_t number) const {
    uint64_t bytes = 0;
    for (const pb::Extent& extent : source_.unit(number).extents())
      bytes += extent.end() - extent.begin();
    return bytes;
  }

  // More units are open as more workers join.
  Task<> OfferAll(const std::vector<size_t>& units) {
    const size_t calls_max = sysconf(_SC_OPEN_MAX) / 4;  // Each has a connection.
    const size_t workers = session_->grant().workers().size();
    copies_ =
        std::make_unique<Semaphore>(std::max(std::min(4 * workers, calls_max), kCopiesAtOnceMin));
    for (const size_t unit : units) dealer_.Expect(BytesOfUnit(unit));
    size_t next = 0;
    TaskGroup lanes(session_->host());
    const std::function<void()> widen = [&] {
      const size_t width =
          std::clamp<size_t>(kUnitsOpenPerUnitRead * dealer_.capacity(), 1, calls_max);
      while (lanes.running() < std::min(width, units.size() - next))
        lanes.Spawn(OfferInTurn(units, next, widen));
    };
    widen();
    co_await lanes.Join();
  }

  Task<> OfferInTurn(const std::vector<size_t>& units, size_t& next,
                     const std::function<void()>& widen) {
    for (; next < units.size(); widen()) co_await OfferToWorkers(units[next++]);
  }

  Task<> OfferToWorkers(size_t number) {
    LoadedUnit& unit = part_->units[number];
    Result<> read = co_await Try(HaveRead(number));
    if (read.ok() && !IsInS3(source_.unit(number))) read = co_await Try(RequireOwnRecords(number));
    if (read.Is(ErrorKind::kInvalid) && !IsInS3(source_.unit(number)) &&
        (co_await Try(DigestHere(number))).ok()) {
      read = Result<>(Error(ErrorKind::kNotFound,
                            "the workers cannot read the input, which is sound on this machine: {}",
                            read.error().what()));
    }
    unit.by_worker = read.ok();
    if (cache_ && read.Is(ErrorKind::kNotFound)) {
      throw Error(ErrorKind::kInvalid, "--cache is refused, since {}", read.error().what());
    }
    // Workers take rows of Parquet only up to a quarter of the largest record.
    const bool may_be_too_large =
        !cache_ && IsParquet(part_->format) && read.Is(ErrorKind::kInvalid);
    if (!in_place_ && (read.Is(ErrorKind::kNotFound) || may_be_too_large)) {
      unit.list.Clear();
      co_return;
    }
    read.ThrowIfFailed();
    if (keep() != pb::LoadUnit::STORED) co_return;
    auto& blocks = *unit.list.mutable_blocks();
    co_await ForEach(session_->host(), blocks.size(), kBlocksPerUnit,
                     [&](size_t index) { return Copy(blocks[static_cast<int>(index)]); });
  }

  Task<> HaveRead(size_t number) {
    const uint64_t bytes = BytesOfUnit(number);
    Setbacks setbacks(*session_);
    for (const WorkerId reader : part_->leftovers.Readers(part_->Label(number))) {
      if (!session_->placer().IsPresent(reader)) continue;
      if ((co_await Try(Ask(reader, number, setbacks, /*is_dealt=*/false))).ok())
        co_return dealer_.NoteKept(reader, bytes);
    }
    while (true) {
      const std::optional<Placer::Choice> choice = co_await dealer_.Choose(bytes, setbacks);
      if (!choice) continue;
      Result<> read = co_await Try(Ask(choice->worker, number, setbacks, /*is_dealt=*/true));
      const bool answered = read.ok() || read.Is(ErrorKind::kNotFound);
      dealer_.Settle(*choice, answered ? Result<>(std::monostate()) : read);
      if (answered) co_return static_cast<void>(read.value());
      // Each full disk that has taken some more of the unit begins the patience anew.
      if (read.Is(ErrorKind::kExhausted) && part_->units[number].list.blocks_size() > 0 &&
          std::cmp_greater(part_->units[number].list.blocks_size(),
                           spread_[number].blocks_known())) {
        setbacks = Setbacks(*session_);
      }
      setbacks.Note(read.error(), choice->worker);
    }
  }

  // A worker may have another file at the same path, of the same size and time. Unless it has read
  // the very files that this process sees, only their records can tell.
  Task<> RequireOwnRecords(size_t number) {
    Host& host = session_->host();
    const LoadedUnit& unit = part_->units[number];
    uint64_t stamp = 0;
    co_await host.Offload([&] { stamp = StampOf(source_.unit(number)); });
    if (stamp == unit.stamp) co_return;
    const pb::Digest own = co_await DigestHere(number);
    const pb::Digest read = DigestOf(unit.list);
    if (FromMessage(own) == FromMessage(read) && own.sequence() == read.sequence()) co_return;
    const auto& extents = source_.unit(number).extents();
    throw Error(ErrorKind::kNotFound,
                "the workers cannot read the input: they have other records at {}{}, though the "
                "size and time agree",
                extents[0].file().path(), extents.size() > 1 ? " or a file after it" : "");
  }

  Task<pb::Digest> DigestHere(size_t number) {
    const Semaphore::Permit turn = co_await readers_here_.Acquire();
    const ReadLimits limits = BlockLimits(session_->memory(), WindowBytesMax(session_->memory()));
    const Pages buffer(limits.BufferBytes());
    std::unique_ptr<UnitReader> reader;
    PartDigest digest;
    for (bool more = true; more;) {
      co_await session_->host().Offload([&] {
        if (!reader) reader = source_.Open(number, limits, buffer.bytes());
        const std::optional<RecordBatch> batch = reader->Next();
        if (batch) digest.Append(DescribeBlock(*batch));
        more = batch.has_value();
      });
    }
    co_return digest.Message();
  }

  // Such a worker goes on sending steps, which are empty.
  void ThrowIfStuck(WorkerId worker) const {
    if (!session_->placer().MayBeStuck(worker)) return;
    throw Error(ErrorKind::kUnavailable, "worker {} reads nothing; see `eshuf health`",
                session_->placer().Address(worker).peer().address());
  }

  Task<> Ask(WorkerId worker, size_t number, Setbacks& setbacks, bool is_dealt) {
    ThrowIfStuck(worker);
    Host& host = session_->host();
    const Duration timeout = setbacks.Stretch(kUnitStepTimeout);
    pb::LoadUnit request;
    request.set_upload(session_->request().upload());
    *request.mutable_roots() = session_->grant().roots();
    *request.mutable_format() = part_->format;
    *request.mutable_unit() = source_.unit(number);
    request.set_label(part_->Label(number));
    request.set_memory_bytes(session_->memory().total_bytes);
    request.set_keep(keep());
    const Dictionary* const dictionary = part_->dictionary.get();
    request.set_dictionary_bytes(dictionary != nullptr ? dictionary->bytes().size() : 0);
    LoadedUnit& unit = part_->units[number];
    const auto spread = spread_.find(number);
    const bool is_spread = spread != spread_.end();
    if (is_spread) {
      const auto is_present = std::bind_front(&Placer::IsPresent, &session_->placer());
      spread->second.Prepare(unit.list, is_present, request);
    }
    RpcClient::Call call =
        co_await session_->rpc().Open(session_->placer().Address(worker).peer(), timeout);
    co_await call->Send(request, dictionary != nullptr ? View(dictionary->bytes()) : "");
    unit.list.Clear();
    pb::UnitStep step;
    for (Instant moved = host.Now(); !step.last();) {
      if (host.Now() - moved > timeout) ThrowIfStuck(worker);
      const pb::ReadCounts before = step.counts();
      co_await call->Receive(step);
      if (!step.has_counts()) *step.mutable_counts() = before;
      const uint64_t read_bytes = step.counts().file_bytes_read();
      if (read_bytes != before.file_bytes_read()) moved = host.Now();
      if (is_dealt && read_bytes > before.file_bytes_read())
        dealer_.NoteProgress(worker, read_bytes - before.file_bytes_read());
      if (is_spread) spread->second.FillIn(unit.list.blocks_size(), *step.mutable_found());
      // At once, since a compressed file is one unit, however large.
      for (size_t index = unit.list.blocks_size(); const auto& found : step.found().blocks()) {
        if (request.keep() != pb::LoadUnit::STORED) break;
        const uint64_t record_bytes = DecodedDigestOf(found.block()).bytes();
        session_->CountSent(number, index, record_bytes);
        co_await session_->Reserve(number, index++, record_bytes);
      }
      AppendBlocks(unit.list, std::move(*step.mutable_found()));
      if (step.counts().file_bytes_read() > unit.counts.file_bytes_read()) setbacks.NoteProgress();
      part_->Count(unit, step.counts());
      if (part_->keys) co_await part_->keys->Note(step.keys());
    }
    unit.stamp = step.stamp();
    call.Finish();
  }

  Task<> Copy(pb::LoadedBlock& loaded) {
    const Semaphore::Permit permit = co_await copies_->Acquire();
    co_await part_->sender.Replicate(loaded);  // A lost block is read again before the seal.
  }

  PartLoad* part_;
  UploadSession* session_;
  const Inputs* inputs_;
  bool in_place_;
  bool cache_;
  FileSource source_;
  Dealer dealer_;
  std::map<size_t, SpreadUnit> spread_;  // By the unit's number.
  std::unique_ptr<UnitLoader> here_;
  std::unique_ptr<Semaphore> copies_;
  Semaphore readers_here_{session_->host().cores()};
};

}  // namespace

std::unique_ptr<UnitLoader> MakeFileLoader(PartLoad& part, const Inputs& inputs, bool in_place) {
  return std::make_unique<FileLoader>(part, inputs, in_place);
}

}  // namespace eshuf
