#include "cluster/worker/exchange/partition/in_place_block.h"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/protocol/block_builder.h"
#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/files/watched_storage.h"
#include "records/format/record_format.h"
#include "records/input/megatron_files.h"
#include "records/input/unit_reader.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

// The user's files may be on a network, where a read of its own costs about as much as these bytes.
constexpr uint64_t kRowReadBytes = 256 * kKiB;

Error Changed(const pb::Extent& extent) {
  return Error(ErrorKind::kInvalid, "{}: changed since it was added, at or after byte {}",
               extent.file().path(), extent.begin());
}

Task<> ReadFiles(Host& host, std::function<void()> read) {
  const Result<> done = co_await Try(host.Offload(std::move(read)));
  if (done.ok()) co_return;
  const bool passing = done.Is(ErrorKind::kUnavailable);
  throw Error(passing ? ErrorKind::kUnavailable : ErrorKind::kInvalid, "{}", done.error().what());
}

// A block's files as they are now. They may have been written again with the same bytes.
struct PresentFiles {
  pb::InputUnit extents;
  std::string rewritten;  // The first that has kept its size, and has another time.
};

// It blocks. Blocks of 0.2.0 have no hash of their records' order, so their files must keep their
// times.
PresentFiles FindFiles(pb::InputUnit extents, bool may_be_rewritten) {
  PresentFiles found{.extents = std::move(extents)};
  if (!may_be_rewritten) return found;
  for (pb::InputFile* const file : FilesAndIndexes(found.extents)) {
    const std::optional<pb::InputFile> now = StorageFor(file->path()).Stat(file->path());
    if (!now || now->size() != file->size() || now->version() == file->version()) continue;
    file->set_version(now->version());
    if (found.rewritten.empty()) found.rewritten = file->path();
  }
  return found;
}

// The block's CRC is that of all its records, followed by all their sizes. It cannot tell records
// apart that end in their own CRCs, so those of a rewritten file are hashed too.
class BlockCheck {
 public:
  BlockCheck(const pb::Block& block, const PresentFiles& files) : block_(&block) {
    if (!files.rewritten.empty()) tally_.emplace();
  }

  void Add(std::string_view bytes, std::span<const uint32_t> sizes) {
    bytes_crc_ = Crc32(bytes, bytes_crc_);
    sizes_crc_ = Crc32(BytesOf(sizes), sizes_crc_);
    records_ += sizes.size();
    if (!tally_) return;
    for (const uint32_t size : sizes) {
      tally_->Add(bytes.substr(0, size));
      bytes.remove_prefix(size);
    }
  }

  void Finish() const {
    const uint32_t crc = CombineCrc32(bytes_crc_, sizes_crc_, records_ * sizeof(uint32_t));
    if (records_ == block_->digest().records() && crc == block_->blob().crc() &&
        (!tally_ || tally_->Message().sequence() == block_->digest().sequence()))
      return;
    throw Changed(block_->in_place().extents(0));
  }

  [[nodiscard]] uint64_t records() const { return records_; }

 private:
  const pb::Block* block_;
  uint32_t bytes_crc_ = 0;
  uint32_t sizes_crc_ = 0;
  uint64_t records_ = 0;
  std::optional<RecordTally> tally_;
};

Task<> AddWhole(Host& host, const pb::BlockSource& source, const PresentFiles& files,
                RunMaker& maker) {
  const pb::Block& block = source.block();
  const std::span<uint32_t> sizes = maker.Hold<uint32_t>(block.digest().records());
  const std::span<char> bytes = maker.Hold<char>(block.digest().bytes());
  BlockCheck check(block, files);
  co_await ReadFiles(host, [&] {
    Reread(source.format(), files.extents, bytes, sizes);
    check.Add(View(bytes), sizes);
  });
  check.Finish();
  const NumberedBlock records{
      .first_number = source.first_number(), .bytes = View(bytes), .sizes = sizes};
  maker.Add(maker.InSource(records));
}

// For a block that was cut for larger workers. Each batch becomes a part of the run.
Task<> AddInBatches(Host& host, const pb::BlockSource& source, const PresentFiles& files,
                    RunMaker& maker) {
  const pb::Block& block = source.block();
  const ReadLimits limits{.batch_bytes = maker.room() / 12,
                          .record_bytes_max = maker.room() / 4 * 3};
  // A flush frees the maker's memory but does not touch what it had held, so the reader's buffer
  // can be taken again at the same place.
  const std::span<char> buffer = maker.Hold<char>(limits.BufferBytes());
  std::unique_ptr<UnitReader> reader;
  BlockCheck check(block, files);
  while (true) {
    const uint64_t first_number = source.first_number() + check.records();
    std::optional<RecordBatch> batch;
    co_await ReadFiles(host, [&] {
      if (!reader) {
        reader = OpenUnit(source.format(), files.extents, limits, buffer,
                          ExtentReader::Bounds::kExact, Compression::kNone);
      }
      batch = reader->Next();
      if (batch) check.Add(batch->bytes, batch->sizes);
    });
    if (!batch) break;
    const NumberedBlock records{
        .first_number = first_number, .bytes = batch->bytes, .sizes = batch->sizes};
    maker.Add(maker.InSource(records));
    co_await maker.Flush();
    CHECK(maker.Hold<char>(buffer.size()).data() == buffer.data());
  }
  check.Finish();
  co_await maker.Flush();
}

// A block whose extents hold nothing but rows of one size. The block's CRC says nothing of single
// rows, so a change that has kept a file's time shows only in the digest of the epoch.
class RowBlock final : public SeekableBlock {
 public:
  static bool Fits(const pb::BlockSource& source) {
    const pb::Digest& totals = source.block().digest();
    uint64_t bytes = 0;
    for (const pb::Extent& extent : source.block().in_place().extents()) {
      bytes += extent.end() - extent.begin();
    }
    return bytes > 0 && bytes == totals.bytes() &&
           bytes == totals.records() * MakeRecordFormat(source.format())->row_bytes();
  }

  RowBlock(Host& host, const pb::Block& block) : host_(&host), block_(&block) {}

  Task<> ReadSizes(uint64_t /*first*/, std::span<uint32_t> sizes) override {
    std::ranges::fill(sizes, block_->digest().bytes() / block_->digest().records());
    co_return;
  }

  Task<> ReadPicked(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                    std::span<char> into, std::span<char> /*buffer*/) override {
    co_await ReadFiles(*host_, [&] {
      uint64_t end = 0;  // Of the extent, in the block.
      size_t next = 0;
      for (const pb::Extent& extent : block_->in_place().extents()) {
        end += extent.end() - extent.begin();
        if (next == offsets.size() || offsets[next] >= end) continue;
        const auto file = StorageFor(extent.file().path()).Open(extent.file());
        for (; next < offsets.size() && offsets[next] < end; ++next) {
          const std::span<char> row = into.subspan(next * sizes[next], sizes[next]);
          if (file->Read(extent.end() - (end - offsets[next]), row) < row.size())
            throw Changed(extent);
        }
        file->CheckUnchanged();
      }
    });
  }

 private:
  Host* host_;
  const pb::Block* block_;
};

}  // namespace

Task<> AddInPlaceBlock(RunMaker& maker) {
  Host& host = maker.host();
  const pb::BlockSource& source = maker.source();
  const pb::Digest& totals = source.block().digest();
  PresentFiles files;
  const auto find = [&] { files = FindFiles(source.block().in_place(), totals.has_sequence()); };
  co_await ReadFiles(host, find);
  if (!maker.has_auditor() && files.rewritten.empty() &&
      PaysToPick(maker.plan(), source, kRowReadBytes) && RowBlock::Fits(source)) {
    RowBlock rows(host, source.block());
    co_return co_await AddPicked(rows, maker);
  }
  if (!maker.Fits(totals.records(), totals.bytes())) co_await maker.Flush();
  const bool whole = maker.Fits(totals.records(), totals.bytes());
  const Result<> added =
      co_await Try((whole ? AddWhole : AddInBatches)(host, source, files, maker));
  if (!added.Is(ErrorKind::kInvalid) || files.rewritten.empty()) co_return added.ThrowIfFailed();
  throw Error(ErrorKind::kInvalid, "{}: the file has changed its time; {}", files.rewritten,
              added.error().what());
}

// Beside bytes that can be read, an I/O error is the file's and not the mount's. Cached bytes prove
// nothing. Some cannot be evicted, and a file's first are the likeliest to be cached, so it begins
// with the extent's last.
Task<> TouchFiles(Host& host, const pb::InputUnit& extents) {
  std::set<std::string> answering;  // Folders.
  std::map<std::string, Error> failing;
  PresentFiles files{.extents = extents};
  const auto find = [&] { files = FindFiles(extents, /*may_be_rewritten=*/true); };
  const Result<> found = co_await Try(ReadFiles(host, find));
  if (!found.ok() && !posix::IsIoError(found.error().what())) throw Error(found.error());
  const Instant last = host.Now() + kLookupTimeout;
  for (const pb::Extent& extent : files.extents.extents()) {
    if (host.Now() > last) break;
    if (extent.end() == 0) continue;
    const std::string folder = posix::ParentOf(extent.file().path());
    for (const uint64_t offset : {extent.end() - 1, uint64_t{0}}) {
      const auto touch = [&] {
        EvictWatched(extent.file().path(), offset);
        ReadRange(extent.file(), offset, 1);
      };
      const Result<> read = co_await Try(ReadFiles(host, touch));
      if (read.ok()) {
        answering.insert(folder);
        break;
      }
      if (!posix::IsIoError(read.error().what())) throw Error(read.error());
      failing.emplace(folder, read.error());
    }
  }
  for (const auto& [folder, failure] : failing) {
    if (!answering.contains(folder)) throw Error(failure);
  }
}

}  // namespace eshuf
