#include "records/arrow/row_group.h"

#include <algorithm>
#include <boost/container/vector.hpp>
#include <cstring>
#include <functional>
#include <utility>

#include "records/arrow/categories.h"
#include "records/arrow/row_encoding.h"

namespace eshuf {

// Collects one leaf column from rows.
class ColumnFeed {
 public:
  virtual ~ColumnFeed() = default;
  // Returns the highest definition level in the row, and adds the nulls of its runs to `nulls`.
  virtual int16_t TakeRow(RowInput& row, uint64_t& nulls) = 0;
  virtual void LetGoOfRows() = 0;
  virtual int64_t Close() = 0;  // Returns the column's size without compression.
};

namespace {

constexpr size_t kBatchLevels = 1024;
constexpr uint64_t kLongTextBytes = 128;
// A writer holds the levels of a null, and a reader gives it the room of a value.
constexpr uint64_t kFreeNullsMax = uint64_t{4} << 20;

// It is told whether the column's first values are long texts.
using WriterMaker = std::function<std::shared_ptr<parquet::ColumnWriter>(bool)>;

template <typename Physical>
class TypedFeed final : public ColumnFeed {
 public:
  TypedFeed(WriterMaker make_writer, const parquet::ColumnDescriptor& column, const RowLeaf& leaf)
      : make_writer_(std::move(make_writer)),
        column_(&column),
        leaf_(&leaf),
        defined_(leaf.row_levels.back()) {}

  int16_t TakeRow(RowInput& row, uint64_t& nulls) override {
    if (leaf_->old && leaf_->list_level == 0) {
      RowInput::Expect(std::ranges::equal(
          std::span(row.TakeBytes(kOldFirstRun.size()), kOldFirstRun.size()), kOldFirstRun));
    }
    int16_t highest = defined_ > 0 ? row.TakeLevel(defined_) : int16_t{0};
    definitions_.push_back(FileLevel(highest));
    if (leaf_->list_level != RowLeaf::kNoList) repetitions_.push_back(0);
    if (highest == defined_) values_.push_back(row.TakeValue<Value>(*column_));
    if (highest >= leaf_->list_level) highest = std::max(highest, TakeRuns(row, nulls));
    if (definitions_.size() >= kBatchLevels) Flush();
    return highest;
  }

  void LetGoOfRows() override {
    if (std::is_same_v<Value, parquet::ByteArray> || std::is_same_v<Value, parquet::FLBA>) Flush();
  }

  int64_t Close() override {
    Flush();
    return Writer().Close();
  }

 private:
  using Value = Physical::c_type;

  [[nodiscard]] int16_t FileLevel(int16_t row_level) const {
    RowInput::Expect(leaf_->file_levels[row_level] >= 0);
    return leaf_->file_levels[row_level];
  }

  int16_t TakeRuns(RowInput& row, uint64_t& nulls) {
    int16_t highest = 0;
    while (const uint32_t count = row.TakeNumber()) {
      const int16_t repetition = row.TakeLevel(column_->max_repetition_level());
      const int16_t definition = row.TakeLevel(defined_);
      RowInput::Expect(repetition > 0);
      if (definition == defined_) {
        TakeValues(row, count);
      } else {
        nulls += count;
      }
      repetitions_.insert(repetitions_.end(), count, repetition);
      definitions_.insert(definitions_.end(), count, FileLevel(definition));
      highest = std::max(highest, definition);
    }
    return highest;
  }

  void TakeValues(RowInput& row, size_t count) {
    if constexpr (std::is_arithmetic_v<Value> && !std::is_same_v<Value, bool>) {
      const uint8_t* const bytes = row.TakeBytes(count * sizeof(Value));
      values_.resize(values_.size() + count, boost::container::default_init);
      std::memcpy(&values_[values_.size() - count], bytes, count * sizeof(Value));
    } else {
      for (size_t i = 0; i < count; ++i) values_.push_back(row.TakeValue<Value>(*column_));
    }
  }

  parquet::TypedColumnWriter<Physical>& Writer() {
    if (writer_) return *writer_;
    uint64_t bytes = 0;
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      for (const Value& value : values_) bytes += value.len;
    }
    writer_ = std::static_pointer_cast<parquet::TypedColumnWriter<Physical>>(
        make_writer_(bytes > kLongTextBytes * values_.size()));
    return *writer_;
  }

  void Flush() {
    if (definitions_.empty()) return;
    Writer().WriteBatch(std::ssize(definitions_), definitions_.data(), repetitions_.data(),
                        values_.data());
    definitions_.clear();
    repetitions_.clear();
    values_.clear();
  }

  WriterMaker make_writer_;
  std::shared_ptr<parquet::TypedColumnWriter<Physical>> writer_;
  const parquet::ColumnDescriptor* column_;
  const RowLeaf* leaf_;
  int16_t defined_;  // The row's definition level at which there is a value.
  std::vector<int16_t> definitions_;
  std::vector<int16_t> repetitions_;
  boost::container::vector<Value> values_;  // Unlike the standard one, it is an array of bool too.
};

std::unique_ptr<ColumnFeed> MakeFeed(WriterMaker make_writer,
                                     const parquet::ColumnDescriptor& column, const RowLeaf& leaf) {
  return WithPhysicalType(column, [&]<typename Physical>(Physical) -> std::unique_ptr<ColumnFeed> {
    return std::make_unique<TypedFeed<Physical>>(std::move(make_writer), column, leaf);
  });
}

}  // namespace

RowGroup::RowGroup(const parquet::SchemaDescriptor& schema, std::span<const LeafPlan> plans)
    : plans_(plans),
      footer_(parquet::FileMetaDataBuilder::Make(&schema, plans.front().properties)),
      metadata_(footer_->AppendRowGroup()),
      columns_(plans.size()) {
  for (Column& column : columns_) column.metadata = metadata_->NextColumnChunk();
  for (const LeafPlan& plan : plans) {
    Column& column = columns_[plan.leaf.column];
    column.properties = plan.properties;
    const auto make_writer = [&column, &plan](bool long_texts) {
      const auto& properties = long_texts ? plan.long_text_properties : plan.properties;
      auto writer = parquet::ColumnWriter::Make(
          column.metadata, column.pages.Collector(column.codec()), properties.get());
      if (plan.categories != nullptr) PutCategories(*plan.categories, *writer);
      return writer;
    };
    column.feed = MakeFeed(make_writer, *column.metadata->descr(), plan.leaf);
  }
}

RowGroup::~RowGroup() = default;

std::string_view RowGroup::Add(std::string_view rows) {
  RowInput input(rows);
  for (; input.left() > 0 && free_nulls_ < kFreeNullsMax; ++rows_) {
    const size_t left = input.left();
    RowInput last_part = input;
    int16_t highest = 0;
    for (const LeafPlan& plan : plans_) {
      ColumnFeed& feed = *columns_[plan.leaf.column].feed;
      if (highest >= plan.leaf.shared_level) {
        last_part = input;
        highest = feed.TakeRow(input, free_nulls_);
      } else {
        RowInput again = last_part;
        feed.TakeRow(again, free_nulls_);
        ++free_nulls_;
      }
    }
    RowInput::Expect(input.left() < left);
  }
  for (const Column& column : columns_) column.feed->LetGoOfRows();
  return rows.substr(rows.size() - input.left());
}

void RowGroup::Close() {
  for (Column& column : columns_) uncompressed_bytes_ += std::exchange(column.feed, {})->Close();
}

std::unique_ptr<parquet::FileMetaData> RowGroup::Write(
    const std::shared_ptr<arrow::io::OutputStream>& file) {
  for (const Column& column : columns_) {
    column.pages.WriteTo(*parquet::PageWriter::Open(file, column.codec(), column.metadata, -1, -1,
                                                    column.properties->memory_pool(),
                                                    /*buffered_row_group=*/false, nullptr, nullptr,
                                                    column.properties->page_checksum_enabled()));
  }
  metadata_->set_num_rows(rows_);
  metadata_->Finish(uncompressed_bytes_);
  return footer_->Finish();
}

}  // namespace eshuf
