#include "records/input/unit_reader.h"

#include <algorithm>
#include <limits>

#include "records/format/parquet_header.h"
#include "records/input/parquet_library.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

// A batch of many small files ends early, so that the list of them stays a small message.
constexpr size_t kOriginsBytesMax = 64 * kKiB;

size_t BatchRecordsMax(const ReadLimits& limits) {
  return std::max<size_t>(limits.batch_bytes / 16, 1);
}

ReadLimits WithinFormat(ReadLimits limits) {
  limits.batch_bytes = std::max<size_t>(limits.batch_bytes, 1);
  limits.record_bytes_max =
      std::min<size_t>(limits.record_bytes_max, std::numeric_limits<uint32_t>::max());
  return limits;
}

Window CarveWindow(std::span<char> buffer, const ReadLimits& limits) {
  CHECK(buffer.size() >= limits.BufferBytes());
  const std::span<uint32_t> sizes = Carve<uint32_t>(buffer, BatchRecordsMax(limits));
  return {buffer, sizes, limits.batch_bytes};
}

class BatchReader final : public UnitReader {
 public:
  BatchReader(pb::Format format, pb::InputUnit unit, const ReadLimits& limits,
              std::span<char> buffer, ExtentReader::Bounds bounds, Compression compression)
      : format_(std::move(format)),
        unit_(std::move(unit)),
        limits_(WithinFormat(limits)),
        buffer_(buffer),
        window_(CarveWindow(buffer, limits_)),
        bounds_(bounds),
        compression_(compression) {
    for (pb::Extent& extent : *unit_.mutable_extents())
      extent.mutable_file()->set_keeps_tab_rows(true);
  }

  std::optional<RecordBatch> Next() override {
    RecordBatch batch;
    window_.BeginBatch();
    origins_bytes_ = 0;
    while (!window_.full() && origins_bytes_ < kOriginsBytesMax &&
           next_extent_ < unit_.extents_size()) {
      Fill(batch.origins);
    }
    if (window_.sizes().empty()) return std::nullopt;
    batch.bytes = window_.records();
    batch.sizes = window_.sizes();
    batch.spent = buffer_.first(batch.bytes.data() + batch.bytes.size() - buffer_.data());
    return batch;
  }

  [[nodiscard]] Skipped skipped() const override {
    Skipped all = skipped_;
    if (reader_) all += reader_->cutter().skipped();
    return all;
  }
  [[nodiscard]] uint64_t file_bytes_read() const override {
    return file_bytes_read_ + (reader_ ? reader_->file_bytes_read() : 0);
  }

 private:
  void Fill(std::vector<RecordBatch::Origin>& origins) {
    const pb::Extent& extent = unit_.extents(next_extent_);
    if (!reader_) reader_.emplace(format_, extent, limits_, window_, bounds_, compression_);
    const size_t records_before = window_.sizes().size();
    reader_->Fill();
    CHECK(reader_->done() || window_.full());
    if (const size_t records = window_.sizes().size() - records_before; records > 0) {
      origins.push_back(
          {.extent = MakeExtent(extent.file(), window_.first_offset(), window_.last_offset()),
           .records = records,
           .originals = reader_->cutter().TakeOriginals()});
      origins.back().extent.mutable_file()->clear_list();
      origins_bytes_ += origins.back().extent.ByteSizeLong();
      if (!reader_->compressed() && !extent.file().stream()) {
        // The file lacks an LF that its last record was given.
        origins.back().extent.set_end(std::min(window_.last_offset(), extent.file().size()));
      }
    }
    if (!reader_->done()) return;
    skipped_ = skipped();
    file_bytes_read_ = file_bytes_read();
    reader_.reset();
    ++next_extent_;
  }

  pb::Format format_;
  pb::InputUnit unit_;
  ReadLimits limits_;
  std::span<char> buffer_;
  Window window_;
  ExtentReader::Bounds bounds_;
  Compression compression_;
  int next_extent_ = 0;
  size_t origins_bytes_ = 0;  // Of the batch under way.
  std::optional<ExtentReader> reader_;
  Skipped skipped_;  // By the extents that are done. So is the next.
  uint64_t file_bytes_read_ = 0;
};

// Reads the extent's records into the fronts of `bytes` and `sizes`, which shrink by as much.
// Returns where in the file it stopped for lack of room, or else the extent's end.
uint64_t RereadInto(const pb::Format& format, const pb::Extent& extent, std::span<char>& bytes,
                    std::span<uint32_t>& sizes) {
  constexpr size_t kAny = std::numeric_limits<uint32_t>::max();
  Window window(bytes, sizes, std::numeric_limits<size_t>::max() / 2);
  ExtentReader reader(format, extent, {.record_bytes_max = kAny}, window,
                      ExtentReader::Bounds::kExact);
  reader.Fill();
  bytes = bytes.subspan(window.records().size());
  sizes = sizes.subspan(window.sizes().size());
  return reader.done() ? extent.end() : window.open_offset();
}

Error Changed(const pb::Extent& extent) {
  return Refusal(extent.file().path(), extent.begin(), "the file has changed since it was loaded");
}

// Bytes that will be dropped need room until they are. When too little is left for them, the
// last records take a detour.
void RereadTail(const pb::Format& format, const pb::Extent& tail, std::span<char>& bytes,
                std::span<uint32_t>& sizes) {
  std::string detour(tail.end() - tail.begin() + 1, '\0');
  std::span<char> unused = detour;
  const bool whole = RereadInto(format, tail, unused, sizes) == tail.end();
  const size_t count = detour.size() - unused.size();
  if (!whole || count > bytes.size()) throw Changed(tail);
  bytes = bytes.subspan(detour.copy(bytes.data(), count));
}

}  // namespace

size_t ReadLimits::BufferBytes() const {
  const ReadLimits limits = WithinFormat(*this);
  return RoundUp(BatchRecordsMax(limits) * sizeof(uint32_t), 16) + limits.batch_bytes +
         limits.record_bytes_max + kWindowSpareBytes;
}

std::unique_ptr<UnitReader> OpenUnit(const pb::Format& format, const pb::InputUnit& unit,
                                     const ReadLimits& limits, std::span<char> buffer,
                                     ExtentReader::Bounds bounds, Compression compression) {
  return std::make_unique<BatchReader>(format, unit, limits, buffer, bounds, compression);
}

std::unique_ptr<UnitReader> UnitReader::Open(const pb::Format& format, const pb::InputUnit& unit,
                                             const ReadLimits& limits, std::span<char> buffer) {
  if (IsParquet(format)) return OpenParquetUnit(format.header(), unit, limits, buffer);
  return OpenUnit(format, unit, limits, buffer, ExtentReader::Bounds::kPlanned, Compression::kNone);
}

bool CanReread(const pb::InputFile& file) {
  return !file.stream() &&
         DetectCompression(file, *StorageFor(file.path()).Open(file)) == Compression::kNone;
}

void Reread(const pb::Format& format, const pb::InputUnit& extents, std::span<char> bytes,
            std::span<uint32_t> sizes) {
  for (const pb::Extent& extent : extents.extents()) {
    const uint64_t stop = RereadInto(format, extent, bytes, sizes);
    if (stop < extent.end()) {
      RereadTail(format, MakeExtent(extent.file(), stop, extent.end()), bytes, sizes);
    }
  }
  if (!bytes.empty() || !sizes.empty())
    throw Changed(extents.extents().empty() ? pb::Extent() : extents.extents(0));
}

}  // namespace eshuf
