#include "records/arrow/parquet_file.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <numeric>
#include <string>

#include "records/arrow/page_holes.h"
#include "records/files/storage.h"
#include "records/format/magic.h"
#include "records/format/parquet_header.h"
#include "records/format/record_format.h"
#include "records/format/refusal.h"
#include "records/input/hole_finder.h"
#include "records/input/parquet_library.h"
#include "runtime/base/bytes.h"

namespace eshuf {

struct StoredRange {
  int64_t begin = 0;
  int64_t end = 0;
};

// Errors of the storage pass through Arrow's Parquet code as exceptions, as its own do.
class StoredBytes final : public arrow::io::RandomAccessFile {
 public:
  explicit StoredBytes(const pb::InputFile& file)
      : file_(file),
        size_(static_cast<int64_t>(file.size())),
        reader_(StorageFor(file.path()).Open(file)) {}

  FileReader& reader() { return *reader_; }

  // Most writers give pages no CRC, so until the next call, these are searched for holes as they
  // are read.
  void Watch(std::span<const StoredChunk> compressed) {
    watched_.clear();
    if (file_.accepted() || file_.shard()) return;
    for (const StoredChunk& chunk : compressed) {
      watched_.emplace(chunk.end, Watched{.chunk = chunk, .begin = chunk.begin});
    }
  }

  // Until the next call, buffers come from `pool`, and reads within this range from memory.
  void Prepare(LimitedPool& pool, int64_t begin, int64_t end) {
    pool_ = &pool;
    held_.reset();
    PARQUET_ASSIGN_OR_THROW(held_, ReadAt(begin, end - begin, true));
    held_begin_ = begin;
  }

  arrow::Result<int64_t> ReadAt(int64_t position, int64_t count, void* out) override {
    return ReadAt(position, count, /*allow_short_read=*/true, out);
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t position, int64_t count) override {
    return ReadAt(position, count, /*allow_short_read=*/true);
  }

  arrow::Result<int64_t> ReadAt(int64_t position, int64_t count, bool allow_short_read,
                                void* out) override {
    reader_->ExpectEnd(position + count);
    const auto read = static_cast<int64_t>(
        reader_->Read(position, {static_cast<char*>(out), static_cast<size_t>(count)}));
    if (read < count && !allow_short_read) return arrow::Status::IOError("it is cut short");
    RefuseHoles({static_cast<char*>(out), static_cast<size_t>(read)}, position);
    return read;
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t position, int64_t count,
                                                       bool allow_short_read) override {
    if (held_ && position >= held_begin_ && position + count <= held_begin_ + held_->size()) {
      return arrow::SliceBuffer(held_, position - held_begin_, count);
    }
    arrow::MemoryPool* const pool = pool_ != nullptr ? pool_ : arrow::system_memory_pool();
    ARROW_ASSIGN_OR_RAISE(auto buffer, arrow::AllocateResizableBuffer(count, pool));
    ARROW_ASSIGN_OR_RAISE(count, ReadAt(position, count, allow_short_read, buffer->mutable_data()));
    ARROW_RETURN_NOT_OK(buffer->Resize(count, false));
    return buffer;
  }

  arrow::Result<int64_t> GetSize() override { return size_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

  // Parquet is read only by position.
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return Unused(); }
  arrow::Status Seek(int64_t /*position*/) override { return Unused(); }
  arrow::Result<int64_t> Read(int64_t /*count*/, void* /*out*/) override { return Unused(); }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t /*count*/) override {
    return Unused();
  }

 private:
  struct Watched {
    StoredChunk chunk;
    int64_t begin;  // Of what is still to be read.
    HoleFinder holes{kPageHoleBytes};
    bool is_sound = false;  // All its pages have been searched.
  };

  void RefuseHoles(std::string_view bytes, int64_t position) {
    const int64_t end = position + std::ssize(bytes);
    for (auto& [own_end, column] :
         std::ranges::subrange(watched_.upper_bound(position), watched_.end())) {
      if (column.begin >= end) return;
      if (column.is_sound) continue;
      const int64_t begin = std::max(column.begin, position);
      column.begin = std::min(own_end, end);
      column.holes.Add(bytes.substr(begin - position, column.begin - begin), begin);
      const std::optional<uint64_t> zeros = column.holes.hole(/*short_at_end=*/false);
      if (!zeros) continue;
      const auto hole =
          FindHoleInPages(std::make_shared<StoredBytes>(file_), column.chunk, *zeros, *pool_);
      if (hole) throw Refusal(GivenPath(file_), *hole, "{}", kHole);
      column.is_sound = true;
    }
  }

  static arrow::Status Unused() { return arrow::Status::NotImplemented("reading in sequence"); }

  pb::InputFile file_;
  std::map<int64_t, Watched> watched_;  // By their ends.
  int64_t size_;
  std::unique_ptr<FileReader> reader_;
  LimitedPool* pool_ = nullptr;
  std::shared_ptr<arrow::Buffer> held_;
  int64_t held_begin_ = 0;
};

namespace {

constexpr uint64_t kColumnBufferBytesMin = 4 * kKiB;
constexpr size_t kStartBytes = 7;

StoredRange RangeOf(const parquet::ColumnChunkMetaData& chunk) {
  const bool dictionary = chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0;
  const int64_t begin = dictionary ? chunk.dictionary_page_offset() : chunk.data_page_offset();
  if (begin < 0 || chunk.total_compressed_size() < 0 ||
      chunk.total_compressed_size() > std::numeric_limits<int64_t>::max() - begin) {
    throw parquet::ParquetException("its footer gives a column no valid place");
  }
  return {.begin = begin, .end = begin + chunk.total_compressed_size()};
}

// The end of the last thing that the footer points to: a column, an index or a Bloom filter.
int64_t DescribedEnd(const parquet::FileMetaData& metadata, int64_t footer_offset) {
  int64_t end = std::ssize(kParquetMagic);
  const auto add = [&](int64_t offset, int64_t length) {
    if (offset >= 0 && length >= 0 && length <= footer_offset - offset) {
      end = std::max(end, offset + length);
    }
  };
  for (int number = 0; number < metadata.num_row_groups(); ++number) {
    const auto group = metadata.RowGroup(number);
    if (group->num_rows() == 0) continue;  // It is never read, so its offsets may be anything.
    for (int column = 0; column < group->num_columns(); ++column) {
      const auto chunk = group->ColumnChunk(column);
      const StoredRange pages = RangeOf(*chunk);
      add(pages.begin, pages.end - pages.begin);
      add(chunk->bloom_filter_offset().value_or(0), chunk->bloom_filter_length().value_or(0));
      for (const auto& index : {chunk->GetColumnIndexLocation(), chunk->GetOffsetIndexLocation()}) {
        if (index) add(index->offset, index->length);
      }
    }
  }
  return end;
}

// After its magic, a file has a page's header or its footer. In Thrift, either begins with a small
// first field of 32 bits, and a second that is such a number or a list.
bool BeginsAsParquet(std::string_view bytes) {
  return bytes.size() >= kStartBytes && bytes.starts_with(kParquetMagic) && bytes[4] == '\x15' &&
         static_cast<uint8_t>(bytes[5]) <= 6 && (bytes[6] == '\x15' || bytes[6] == '\x19');
}

// Adds the ranges of its compressed columns to `compressed`.
StoredRange RangeOf(const parquet::RowGroupMetaData& group, std::vector<StoredChunk>& compressed) {
  StoredRange range{.begin = std::numeric_limits<int64_t>::max()};
  for (int column = 0; column < group.num_columns(); ++column) {
    const auto chunk = group.ColumnChunk(column);
    const auto [begin, end] = RangeOf(*chunk);
    range = {.begin = std::min(range.begin, begin), .end = std::max(range.end, end)};
    // The other codecs may store a whole page as it is.
    if (chunk->compression() == parquet::Compression::SNAPPY ||
        chunk->compression() == parquet::Compression::ZSTD) {
      compressed.push_back({begin, end, chunk->num_values(), group.schema()->Column(column)});
    }
  }
  return range;
}

// And last, all rows.
std::vector<uint64_t> RowsBefore(const parquet::FileMetaData& metadata) {
  std::vector<uint64_t> before = {0};
  for (int group = 0; group < metadata.num_row_groups(); ++group) {
    const int64_t more = metadata.RowGroup(group)->num_rows();
    uint64_t rows = 0;
    if (more < 0 || __builtin_add_overflow(before.back(), more, &rows)) {
      throw parquet::ParquetException("its footer has no valid count of rows");
    }
    before.push_back(rows);
  }
  return before;
}

// By rows, since a footer's offsets are not always in order, and sizes are optional.
std::vector<uint64_t> GroupStarts(std::vector<uint64_t> starts, uint64_t file_bytes) {
  const uint64_t rows = starts.back();
  starts.pop_back();
  for (uint64_t& start : starts) start = rows == 0 ? 0 : ShareStart(file_bytes - 1, start, rows);
  return starts;
}

// Says what the file is instead, if its start shows that.
Error NoParquet(const pb::InputFile& file, FileReader& reader, std::string_view cause) {
  std::string head(kMagicBytes, '\0');
  head.resize(reader.Read(0, head));
  if (head.starts_with("PAR")) return {ErrorKind::kInvalid, "{}: {}", file.path(), cause};
  return Refusal(file.path(), 0, "{}", ForeignMagicInText(head).value_or("this is not Parquet"));
}

ParquetFooter ReadFooter(const pb::InputFile& file, const std::shared_ptr<StoredBytes>& bytes) {
  try {
    ParquetFooter footer{.metadata = parquet::ReadMetaData(bytes)};
    footer.rows_before = RowsBefore(*footer.metadata);
    footer.group_starts = GroupStarts(footer.rows_before, file.size());
    return footer;
  } catch (const parquet::ParquetException& error) {
    bytes->reader().CheckUnchanged();
    throw NoParquet(file, bytes->reader(), error.what());
  }
}

// Holds the footers of the files that are open, and of the last one opened.
class FooterCache {
 public:
  std::shared_ptr<const ParquetFooter> Get(const pb::InputFile& file,
                                           const std::shared_ptr<StoredBytes>& bytes) {
    const std::shared_ptr<Entry> entry = EntryFor(file.SerializeAsString());
    const std::scoped_lock lock(entry->mutex);
    if (!entry->footer.metadata) entry->footer = ReadFooter(file, bytes);
    return {entry, &entry->footer};
  }

 private:
  struct Entry {
    std::mutex mutex;
    ParquetFooter footer;
  };

  std::shared_ptr<Entry> EntryFor(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(entries_, [](const auto& entry) { return entry.second.expired(); });
    last_ = entries_[key].lock();
    if (!last_) entries_[key] = last_ = std::make_shared<Entry>();
    return last_;
  }

  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Entry>> entries_;
  std::shared_ptr<Entry> last_;
};

}  // namespace

ParquetFile::ParquetFile(const pb::InputFile& file) : bytes_(std::make_shared<StoredBytes>(file)) {
  static FooterCache footers;
  footer_ = footers.Get(file, bytes_);
}

std::unique_ptr<parquet::ParquetFileReader> ParquetFile::OpenFor(int group, uint64_t ahead_bytes,
                                                                 LimitedPool& pool) {
  parquet::ReaderProperties properties(&pool);
  properties.set_page_checksum_verification(true);
  std::vector<StoredChunk> compressed;
  const auto [begin, end] = RangeOf(*footer_->metadata->RowGroup(group), compressed);
  bytes_->Watch(compressed);
  // A small row group is read whole, which is one request to S3 instead of one for each column.
  const bool whole = static_cast<uint64_t>(end - begin) <= ahead_bytes;
  bytes_->Prepare(pool, begin, whole ? end : begin);
  if (!whole) {
    const uint64_t share = ahead_bytes / footer_->metadata->num_columns();
    properties.enable_buffered_stream();
    properties.set_buffer_size(static_cast<int64_t>(std::max(share, kColumnBufferBytesMin)));
  }
  return parquet::ParquetFileReader::Open(bytes_, properties, footer_->metadata);
}

// A footer's offsets count from the start of its own file. So if other files stand before that, as
// many bytes before the footer seem unused. Writers also keep things there that no offset leads to,
// so only the start of a file at that distance proves a joint.
uint64_t ParquetFile::FindLastJoint() {
  constexpr int64_t kEndBytes = 8;  // The footer's size, and the magic.
  constexpr int64_t kStepBytes = kMiB;
  const parquet::FileMetaData& metadata = *footer_->metadata;
  const int64_t footer_offset = *bytes_->GetSize() - kEndBytes - metadata.size();
  for (int64_t last = footer_offset - DescribedEnd(metadata, footer_offset); last > 0;
       last -= kStepBytes) {
    const int64_t first = std::max<int64_t>(last - kStepBytes + 1, 1);
    std::string bytes(last - first + kStartBytes, '\0');
    bytes.resize(*bytes_->ReadAt(first, std::ssize(bytes), bytes.data()));
    for (size_t at = bytes.rfind(kParquetMagic); at != std::string::npos;
         at = at == 0 ? std::string::npos : bytes.rfind(kParquetMagic, at - 1)) {
      if (BeginsAsParquet(std::string_view(bytes).substr(at))) return first + at;
    }
  }
  return 0;
}

void ParquetFile::CheckUnchanged() { bytes_->reader().CheckUnchanged(); }

}  // namespace eshuf
