// From rows to one Parquet file.
#include <parquet/file_writer.h>

#include <algorithm>
#include <deque>
#include <future>
#include <utility>

#include "records/arrow/row_encoding.h"
#include "records/arrow/row_group.h"
#include "records/arrow/schema.h"
#include "records/arrow/writer_pool.h"
#include "records/input/parquet_library.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

// Rows are encoded in slices that stay in the processor's cache. A slice ends with the row that
// brings it to its size, and so does a row group with a slice. These sizes decide the file's bytes.
constexpr uint64_t kSliceBytesMin = 64 * kKiB;
constexpr uint64_t kSliceBytesPerColumn = kKiB;
constexpr uint64_t kGroupBytes = 8 * kMiB;
constexpr int64_t kPageBytes = 192 * kKiB;
constexpr int64_t kDictionaryBytes = 128 * kKiB;
// The dictionary of long texts, such as prompts, of a list of integers, or of a categorical.
constexpr int64_t kVocabularyBytes = kMiB;
static_assert(kVocabularyBytes >= 4 * kCategoriesBytesMax);
constexpr size_t kStatisticBytes = 256;  // A longer minimum or maximum is left out.

// For Arrow's encoders and hash table for one column.
constexpr uint64_t kColumnOverheadBytes = 64 * kKiB;
constexpr uint64_t kCategoryOverhead = 16;  // For each byte of the categories.
constexpr uint64_t kVocabularyOverheadBytes = 16 * kVocabularyBytes;

// Errors of the storage pass through Arrow's Parquet code as exceptions, as its own do.
class MarkedFile final : public arrow::io::OutputStream {
 public:
  explicit MarkedFile(FileWriter& file) : file_(&file) {}

  // Passes on all that was written.
  FileMark Mark() {
    Pass(std::exchange(held_, {}));
    return mark_;
  }

  using OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    const std::string_view bytes(static_cast<const char*>(data), size);
    if (held_.size() + bytes.size() <= kSliceBytesMin) {
      held_ += bytes;
    } else {
      Mark();
      Pass(bytes);
    }
    return arrow::Status::OK();
  }

  [[nodiscard]] arrow::Result<int64_t> Tell() const override {
    return static_cast<int64_t>(mark_.offset + held_.size());
  }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  void Pass(std::string_view bytes) {
    if (bytes.empty()) return;
    mark_ = {.offset = mark_.offset + bytes.size(), .crc = Crc32(bytes, mark_.crc)};
    file_->Append(bytes);
  }

  FileWriter* file_;
  std::string held_;  // Small columns, which are not worth a write each.
  FileMark mark_;
};

bool HoldsTokens(const parquet::ColumnDescriptor& column) {
  return column.max_repetition_level() > 0 && (column.physical_type() == parquet::Type::INT32 ||
                                               column.physical_type() == parquet::Type::INT64);
}

std::shared_ptr<parquet::WriterProperties> PropertiesFor(const parquet::ColumnDescriptor& column,
                                                         PageCodec codec, bool categorical,
                                                         bool long_texts, arrow::MemoryPool& pool) {
  parquet::WriterProperties::Builder builder;
  builder.memory_pool(&pool)
      ->data_pagesize(kPageBytes)
      ->dictionary_pagesize_limit(
          categorical || long_texts || HoldsTokens(column) ? kVocabularyBytes : kDictionaryBytes)
      ->max_statistics_size(kStatisticBytes)
      ->disable_write_page_index();
  if (codec == PageCodec::kSnappy) builder.compression(parquet::Compression::SNAPPY);
  if (codec == PageCodec::kZstd) builder.compression(parquet::Compression::ZSTD);
  if (codec == PageCodec::kNone) {  // Such a file is read at once, and never stored.
    builder.disable_statistics()->set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  } else {
    builder.enable_page_checksum();
  }
  if (codec == PageCodec::kNone && !categorical) builder.disable_dictionary();
  // A dictionary compares values, and to it all NaNs are alike, and so are 0 and -0.
  const parquet::Type::type type = column.physical_type();
  if (type == parquet::Type::FLOAT || type == parquet::Type::DOUBLE) builder.disable_dictionary();
  return builder.build();
}

// What the header's rows are written as.
class Model {
 public:
  Model(std::string_view header, PageCodec codec) : schema_(ParseParquetHeader(header)) {
    SettleSchema(schema_);
    try {
      metadata_ = MetadataOf(schema_.files(0));
      for (RowLeaf& leaf : LeavesOf(metadata_, schema_.old_rows())) Plan(std::move(leaf), codec);
    } catch (const parquet::ParquetException& error) {
      throw Error(ErrorKind::kInvalid, "not a header of Parquet rows: {}", error.what());
    }
  }

  [[nodiscard]] const parquet::SchemaDescriptor& schema() const { return *metadata_->schema(); }
  [[nodiscard]] std::span<const LeafPlan> plans() const { return plans_; }

  [[nodiscard]] std::unique_ptr<parquet::FileMetaData> EmptyFooter() const {
    return parquet::FileMetaDataBuilder::Make(&schema(), parquet::default_writer_properties())
        ->Finish(metadata_->key_value_metadata());
  }

 private:
  void Plan(RowLeaf leaf, PageCodec codec) {
    const pb::ParquetField* top =
        FindChild(schema_.row(), schema().GetColumnRoot(leaf.column)->name());
    const bool categorical = top != nullptr && top->has_categories();
    const parquet::ColumnDescriptor& column = *schema().Column(leaf.column);
    plans_.push_back(
        {.leaf = std::move(leaf),
         .properties = PropertiesFor(column, codec, categorical, /*long_texts=*/false, pool_),
         .long_text_properties =
             PropertiesFor(column, codec, categorical, /*long_texts=*/true, pool_),
         .categories = categorical ? &top->categories() : nullptr});
  }

  WriterPool pool_;
  pb::ParquetSchema schema_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<LeafPlan> plans_;
};

class RowWriter final : public ParquetWriter {
 public:
  RowWriter(std::string_view header, PageCodec codec, unsigned threads, FileWriter& file)
      : model_(header, codec),
        footer_(model_.EmptyFooter()),
        threads_(threads),
        by_columns_(RowGroup::PrefersAll(model_.plans())),
        slice_bytes_(std::max(kSliceBytesMin, model_.plans().size() * kSliceBytesPerColumn)),
        file_(std::make_shared<MarkedFile>(file)) {
    PARQUET_THROW_NOT_OK(file_->Write(kParquetMagic));
  }

  void Append(std::string_view bytes, std::span<const uint32_t> sizes) override {
    for (const uint32_t size : sizes) {
      if (planned_.empty() || planned_.back() >= slice_bytes_) planned_.push_back(0);
      planned_.back() += size;
    }
    rows_ += std::ssize(sizes);
    if (by_columns_) sizes_ahead_.insert(sizes_ahead_.end(), sizes.begin(), sizes.end());
    while (!bytes.empty()) {
      CHECK(!planned_.empty() && arrived_bytes_ < planned_.front());
      const std::string_view part = bytes.substr(0, planned_.front() - arrived_bytes_);
      arrived_bytes_ += part.size();
      bytes.remove_prefix(part.size());
      const bool ends_slice = arrived_bytes_ >= slice_bytes_ && arrived_bytes_ == planned_.front();
      const bool stays = !KeepsRows() && ends_slice && draft_.bytes.empty();
      if (KeepsRows()) draft_.bytes.reserve(kGroupBytes + (kGroupBytes / 8));
      if (!stays) draft_.bytes += part;
      if (ends_slice) EndSlice(stays ? part : draft_.bytes);
    }
  }

  std::vector<FileMark> Finish() override {
    if (!planned_.empty()) EndSlice(draft_.bytes);
    if (group_bytes_ > 0) EndGroup();
    CHECK(planned_.empty());
    while (!encoding_.empty()) WriteOldest();
    RowInput::Expect(footer_->num_rows() == rows_);
    parquet::WriteFileMetaData(*footer_, file_.get());
    marks_.push_back(file_->Mark());
    return std::move(marks_);
  }

 private:
  // A row group, and those of its slices that it has not been given yet. Very many nulls split it.
  struct Draft {
    std::vector<std::unique_ptr<RowGroup>> groups;
    std::string bytes;
    std::vector<uint64_t> slices;
    std::vector<uint32_t> sizes;  // Of its rows, only if they are encoded by columns.

    RowGroup& NextGroup(const Model& model) {
      if (!groups.empty()) groups.back()->Close();
      return *groups.emplace_back(std::make_unique<RowGroup>(model.schema(), model.plans()));
    }

    void Encode(const Model& model, std::string_view rest) {
      if (!sizes.empty()) NextGroup(model).AddAll(rest, sizes, std::exchange(slices, {}));
      for (const uint64_t size : slices) {
        std::string_view rows = rest.substr(0, size);
        if (!groups.empty()) rows = groups.back()->Add(rows);
        while (!rows.empty()) rows = NextGroup(model).Add(rows);
        rest.remove_prefix(size);
      }
      slices.clear();
      bytes.clear();
      if (bytes.capacity() > 2 * kGroupBytes) bytes.shrink_to_fit();
    }
  };

  [[nodiscard]] bool KeepsRows() const { return threads_ > 1 || by_columns_; }

  // Unless the writer keeps rows, the slice is encoded at once from `rows`.
  void EndSlice(std::string_view rows) {
    RowInput::Expect(!model_.plans().empty());
    planned_.pop_front();
    group_bytes_ += arrived_bytes_;
    draft_.slices.push_back(std::exchange(arrived_bytes_, 0));
    if (!KeepsRows()) draft_.Encode(model_, rows);
    if (group_bytes_ >= kGroupBytes) EndGroup();
  }

  void EndGroup() {
    const auto finish = [this](Draft draft) {
      draft.Encode(model_, draft.bytes);
      draft.groups.back()->Close();
      return draft;
    };
    for (uint64_t left = by_columns_ ? group_bytes_ : 0; left > 0; sizes_ahead_.pop_front()) {
      left -= draft_.sizes.emplace_back(sizes_ahead_.front());
    }
    group_bytes_ = 0;
    const auto launch = threads_ > 1 ? std::launch::async : std::launch::deferred;
    encoding_.push_back(std::async(launch, finish, std::exchange(draft_, {})));
    if (encoding_.size() >= threads_) WriteOldest();
  }

  void WriteOldest() {
    Draft done = encoding_.front().get();
    encoding_.pop_front();
    for (const auto& group : done.groups) {
      footer_->AppendRowGroups(*group->Write(file_));
      marks_.push_back(file_->Mark());
    }
    draft_.bytes = std::move(done.bytes);  // For its room.
  }

  Model model_;
  std::unique_ptr<parquet::FileMetaData> footer_;
  unsigned threads_;
  bool by_columns_;
  uint64_t slice_bytes_;
  std::shared_ptr<MarkedFile> file_;
  int64_t rows_ = 0;
  std::deque<uint64_t> planned_;      // Sizes of slices. The first one's bytes are arriving.
  std::deque<uint32_t> sizes_ahead_;  // From the first row of `draft_` on, if `by_columns_`.
  uint64_t arrived_bytes_ = 0;
  uint64_t group_bytes_ = 0;
  Draft draft_;
  std::vector<FileMark> marks_;
  std::deque<std::future<Draft>> encoding_;  // Last, so that it is the first to be waited for.
};

}  // namespace

std::unique_ptr<ParquetWriter> ParquetWriter::Open(std::string_view header, PageCodec codec,
                                                   unsigned threads, FileWriter& file) {
  return std::make_unique<RowWriter>(header, codec, threads, file);
}

uint64_t ParquetWriter::BytesPerThread(std::string_view header) {
  const Model model(header, PageCodec::kNone);
  // Two writers then keep a group's rows and its pages, and have few columns' encoders at a time.
  const bool by_columns = RowGroup::PrefersAll(model.plans());
  uint64_t bytes = 3 * kGroupBytes;
  bool tokens = false;
  for (const LeafPlan& plan : model.plans()) {
    tokens |= HoldsTokens(*model.schema().Column(plan.leaf.column));
    bytes += kColumnOverheadBytes;
    if (plan.categories != nullptr) bytes += kCategoryOverhead * plan.categories->ByteSizeLong();
  }
  if (by_columns) bytes = std::max(bytes, 9 * kGroupBytes / 2);
  return bytes + (tokens ? kVocabularyOverheadBytes : 0);
}

}  // namespace eshuf
