#include "cluster/client/load/repair.h"

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/load_blocks.h"
#include "runtime/base/memory.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr uint64_t kWindowBytesMax = 2 * kGiB;
constexpr size_t kReadersMax = 8;
constexpr size_t kCopiesAtOnce = 16;

}  // namespace

// Reads on from one unit through all later ones.
class PartRepair::Reader final : public UnitReader {
 public:
  // If it `fills` the units in, call Flush after each use.
  Reader(PartLoad& part, BatchSource& source, size_t unit, bool fills)
      : part_(&part),
        source_(&source),
        unit_(unit),
        fills_(fills),
        limits_(BlockLimits(part.session.memory(), kWindowBytesMax)),
        buffer_(limits_.BufferBytes()) {}

  std::optional<RecordBatch> Next() override {
    try {
      return ReadOn();
    } catch (const Error&) {
      failed_ = true;
      throw;
    }
  }

  [[nodiscard]] Skipped skipped() const override { return {}; }
  [[nodiscard]] uint64_t file_bytes_read() const override { return 0; }
  [[nodiscard]] bool failed() const { return failed_; }

  Task<> Flush() {
    for (const auto& [unit, counts] : std::exchange(counts_, {})) {
      part_->Count(part_->units[unit], counts);
    }
    for (pb::SampleKeys& keys : std::exchange(keys_, {})) {
      co_await part_->keys->Note(std::move(keys));
    }
  }

 private:
  std::optional<RecordBatch> ReadOn() {
    for (; unit_ < part_->units.size(); ++unit_, reader_.reset()) {
      if (!reader_) reader_ = source_->Open(unit_, limits_, buffer_.bytes());
      std::optional<RecordBatch> batch = reader_->Next();
      if (fills_) counts_[unit_] = CountsOf(*reader_);
      if (!batch) continue;
      if (!fills_) return batch;
      pb::BlockList& list = part_->units[unit_].list;
      *list.add_blocks()->mutable_block() = DescribeBlock(*batch);
      CountRecords(list, *batch);
      if (part_->keys) keys_.push_back(KeysOf(part_->format, *batch));
      return batch;
    }
    return std::nullopt;
  }

  PartLoad* part_;
  BatchSource* source_;
  size_t unit_;
  bool fills_;
  ReadLimits limits_;
  Pages buffer_;
  std::unique_ptr<UnitReader> reader_;
  std::map<size_t, pb::ReadCounts> counts_;
  std::vector<pb::SampleKeys> keys_;
  bool failed_ = false;
};

Task<> PartRepair::RemakeWhileLoading() {
  const pb::BlockList nothing;
  const pb::RepairReply lost = co_await Ask(nothing);
  const DictionariesById dictionaries = PrepareDictionaries(lost.dictionaries());
  const std::vector<pb::LostBlock> blocks(lost.blocks().begin(), lost.blocks().end());
  Reader reader(*part_, *source_, 0, /*fills=*/true);
  const Result<> remade = co_await Try(Remake(reader, blocks, dictionaries));
  // If the records differ, the comparison of the whole part says so.
  if (reader.failed() || !remade.Is(ErrorKind::kInvalid)) remade.ThrowIfFailed();
  for (bool more = true; more; co_await reader.Flush()) {
    co_await part_->session.host().Offload([&] { more = reader.Next().has_value(); });
  }
}

Task<size_t> PartRepair::Finish(pb::BlockList whole) {
  Setbacks setbacks(part_->session);
  remade_.mutable_files()->Swap(whole.mutable_files());
  for (uint64_t first = 0; const pb::LoadedBlock& loaded : whole.blocks()) {
    if (loaded.block().source_begin() != 0) {
      pb::SourceBegin& begin = *remade_.add_source_begins();
      begin.set_record(first);
      begin.set_offset(loaded.block().source_begin());
    }
    first += loaded.block().digest().records();
  }
  for (bool sent = false;; sent = true) {
    if (part_->keys) {
      remade_.mutable_keys()->Assign(part_->keys->stored().begin(), part_->keys->stored().end());
    }
    const pb::RepairReply lost = co_await Record();
    remade_.clear_blocks();
    if (lost.blocks().empty() && !lost.keys()) co_return blocks_sent_;
    if (lost.keys() || !source_->repeatable()) {
      throw Error(ErrorKind::kUnavailable, "the workers have lost more meanwhile: run it again");
    }
    if (sent) setbacks.Note(Error(ErrorKind::kUnavailable, "the workers lose what they are sent"));
    co_await RemakeAll(lost);
  }
}

Task<pb::RepairReply> PartRepair::Record() {
  UploadSession& session = part_->session;
  for (Setbacks setbacks(session);; co_await session.host().Sleep(kHeartbeatInterval)) {
    const pb::RepairReply reply = co_await Ask(remade_);
    if (!reply.copies_missing()) co_return reply;
    setbacks.Note(
        Error(ErrorKind::kUnavailable, "workers that were sent blocks are gone, or are leaving"));
    co_await session.Renew();
    auto next = remade_.mutable_blocks()->begin();
    co_await ForEach(session.host(), remade_.blocks_size(), kCopiesAtOnce,
                     [&](size_t) { return ReplaceCopies(*next++); });
  }
}

// The healer sees these blocks, and may have moved a copy whose receipt is still fresh.
Task<> PartRepair::ReplaceCopies(pb::LoadedBlock& loaded) {
  co_await part_->sender.RenewReceipts(loaded, /*also_fresh=*/true);
  co_await part_->sender.Replicate(loaded);
}

Task<pb::RepairReply> PartRepair::Ask(const pb::BlockList& repaired) {
  UploadSession& session = part_->session;
  const std::string bytes = repaired.SerializeAsString();
  for (Setbacks setbacks(session);; co_await session.host().Sleep(kHeartbeatInterval)) {
    pb::LoadedBlock list;
    if (!bytes.empty()) {
      *list.mutable_block() = DescribeBytes(bytes, session.request(), "list");
      co_await part_->sender.Store(list, BlobBytes(bytes));
    }
    Result<pb::RepairReply> reply = co_await Try(session.Repair(list));
    if (!reply.Is(ErrorKind::kUnavailable)) co_return std::move(reply.value());
    setbacks.Note(reply.error());
  }
}

// Each block is made by the reader of the unit that has its first record.
Task<> PartRepair::RemakeAll(const pb::RepairReply& lost) {
  std::vector<std::pair<size_t, std::vector<pb::LostBlock>>> by_unit;
  auto next = lost.blocks().begin();
  uint64_t first = 0;
  for (size_t unit = 0; unit < part_->units.size(); ++unit) {
    const uint64_t end = first + DigestOf(part_->units[unit].list).records();
    std::vector<pb::LostBlock> blocks;
    for (; next != lost.blocks().end() && next->first_record() < end; ++next) {
      blocks.emplace_back(*next).set_first_record(next->first_record() - first);
    }
    if (!blocks.empty()) by_unit.emplace_back(unit, std::move(blocks));
    first = end;
  }
  const DictionariesById dictionaries = PrepareDictionaries(lost.dictionaries());
  Host& host = part_->session.host();
  co_await ForEach(
      host, by_unit.size(), std::min<size_t>(host.cores(), kReadersMax), [&](size_t i) {
        return RemakeFrom(by_unit[i].first, std::move(by_unit[i].second), dictionaries);
      });
}

Task<> PartRepair::RemakeFrom(size_t unit, std::vector<pb::LostBlock> blocks,
                              const DictionariesById& dictionaries) {
  Reader reader(*part_, *source_, unit, /*fills=*/false);
  co_await Remake(reader, blocks, dictionaries);
}

Task<> PartRepair::Remake(Reader& reader, std::span<const pb::LostBlock> blocks,
                          const DictionariesById& dictionaries) {
  Host& host = part_->session.host();
  BlockRemaker remaker(reader, "the input", dictionaries);
  for (const pb::LostBlock& lost : blocks) {
    for (bool is_next = false; !is_next; co_await reader.Flush()) {
      co_await host.Offload([&] { is_next = remaker.Approach(lost); });
    }
    std::string bytes;
    pb::LoadedBlock loaded;
    co_await host.Offload([&] {
      *loaded.mutable_block() = remaker.Remake(lost, [&](std::string_view more) { bytes += more; });
    });
    co_await part_->sender.Store(loaded, BlobBytes(bytes));
    *remade_.add_blocks() = std::move(loaded);
    sequences_[lost.block().blob().name()] = remaker.sequence();
    ++blocks_sent_;
  }
}

}  // namespace eshuf
