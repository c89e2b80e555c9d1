#include "records/arrow/row_group.h"

#include <algorithm>
#include <array>
#include <boost/container/deque.hpp>
#include <boost/container/vector.hpp>
#include <cstring>
#include <functional>
#include <utility>

#include "records/arrow/categories.h"
#include "records/arrow/row_encoding.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// Collects one leaf column from rows.
class ColumnFeed {
 public:
  virtual ~ColumnFeed() = default;
  // Returns the highest definition level in the row, and adds the nulls of its runs to `nulls`.
  virtual int16_t TakeRow(RowInput& row, uint64_t& nulls) = 0;
  // For a flat leaf. As TakeRow for each and then LetGoOfRows, but the rows must last until Close,
  // which does all the encoding.
  virtual void TakeRows(std::span<RowInput> rows) = 0;
  virtual void LetGoOfRows() = 0;
  virtual int64_t Close() = 0;  // Returns the column's size without compression.
};

namespace {

constexpr size_t kBatchLevels = 1024;
constexpr size_t kManyColumns = 48;
// Several columns share each visit to a row's page of memory, while their values fit in the cache.
constexpr size_t kValuesAtOnce = 64 * kKiB;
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

  void TakeRows(std::span<RowInput> rows) override {
    while (!rows.empty()) {
      const size_t count = std::min(rows.size(), kBatchLevels - OpenLevels());
      TakeWithinBatch(rows.first(count));
      rows = rows.subspan(count);
      if (OpenLevels() == kBatchLevels) EndBatch();
    }
    if (kPointsIntoRows) EndBatch();
  }

  void LetGoOfRows() override {
    if (kPointsIntoRows) Flush();
  }

  int64_t Close() override {
    Flush();
    return Writer({}).Close();
  }

 private:
  using Value = Physical::c_type;

  static constexpr bool kPointsIntoRows =
      std::is_same_v<Value, parquet::ByteArray> || std::is_same_v<Value, parquet::FLBA>;

  using ShortText = std::array<uint8_t, 24>;

  struct BatchEnd {
    size_t levels = 0;
    size_t values = 0;
  };

  [[nodiscard]] int16_t FileLevel(int16_t row_level) const {
    RowInput::Expect(leaf_->file_levels[row_level] >= 0);
    return leaf_->file_levels[row_level];
  }

  void TakeWithinBatch(std::span<RowInput> rows) {
    const int16_t defined = defined_;
    definitions_.resize(definitions_.size() + rows.size());
    values_.resize(values_.size() + rows.size(), boost::container::default_init);
    int16_t* definition = &definitions_[definitions_.size() - rows.size()];
    Value* value = &values_[values_.size() - rows.size()];
    for (RowInput& stored : rows) {
      RowInput row = stored;
      const int16_t level = defined > 0 ? row.TakeLevel(defined) : int16_t{0};
      *definition++ = FileLevel(level);
      if (level == defined) *value++ = TakeNearby(row);
      stored = row;
    }
    values_.resize(value - values_.data());
  }

  // The encoder would otherwise visit another page of memory for each short text.
  Value TakeNearby(RowInput& row) {
    Value value = row.TakeValue<Value>(*column_);
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      if (value.len <= sizeof(ShortText) && value.len + row.left() >= sizeof(ShortText)) {
        ShortText& copy = short_texts_.emplace_back();
        std::memcpy(copy.data(), value.ptr, copy.size());
        value.ptr = copy.data();
      }
    }
    return value;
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

  parquet::TypedColumnWriter<Physical>& Writer(std::span<const Value> first_values) {
    if (writer_) return *writer_;
    uint64_t bytes = 0;
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      for (const Value& value : first_values) bytes += value.len;
    }
    writer_ = std::static_pointer_cast<parquet::TypedColumnWriter<Physical>>(
        make_writer_(bytes > kLongTextBytes * first_values.size()));
    return *writer_;
  }

  [[nodiscard]] size_t OpenLevels() const {
    return definitions_.size() - (batch_ends_.empty() ? 0 : batch_ends_.back().levels);
  }

  void EndBatch() {
    if (OpenLevels() > 0) batch_ends_.push_back({definitions_.size(), values_.size()});
  }

  // A column with repetitions has only one batch at a time.
  void Flush() {
    EndBatch();
    for (BatchEnd begin; const BatchEnd& end : batch_ends_) {
      const std::span<const Value> values(values_.data() + begin.values, end.values - begin.values);
      Writer(values).WriteBatch(static_cast<int64_t>(end.levels - begin.levels),
                                &definitions_[begin.levels], repetitions_.data(), values.data());
      begin = end;
    }
    batch_ends_.clear();
    definitions_.clear();
    repetitions_.clear();
    values_.clear();
  }

  WriterMaker make_writer_;
  std::shared_ptr<parquet::TypedColumnWriter<Physical>> writer_;
  const parquet::ColumnDescriptor* column_;
  const RowLeaf* leaf_;
  int16_t defined_;  // The row's definition level at which there is a value.
  boost::container::deque<ShortText> short_texts_;
  std::vector<BatchEnd> batch_ends_;  // The writer may end a page after each batch.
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

bool RowGroup::PrefersAll(std::span<const LeafPlan> plans) {
  return plans.size() >= kManyColumns &&
         std::ranges::all_of(plans, [](const LeafPlan& plan) { return plan.leaf.IsFlat(); });
}

void RowGroup::AddAll(std::string_view rows, std::span<const uint32_t> sizes,
                      std::span<const uint64_t> slices) {
  std::vector<RowInput> inputs;
  inputs.reserve(sizes.size());
  std::vector<size_t> slice_ends;
  for (uint64_t bytes : slices) {
    while (bytes > 0) {
      const uint32_t size = sizes[inputs.size()];
      inputs.emplace_back(rows.substr(0, size));
      rows.remove_prefix(size);
      bytes -= size;
    }
    slice_ends.push_back(inputs.size());
  }
  const size_t at_once = DivideUp(kValuesAtOnce, inputs.size());
  for (size_t first = 0; first < plans_.size(); first += at_once) {
    const auto some = plans_.subspan(first, std::min(at_once, plans_.size() - first));
    for (size_t begin = 0; const size_t end : slice_ends) {
      const auto slice = std::span(inputs).subspan(begin, end - begin);
      for (const LeafPlan& plan : some) columns_[plan.leaf.column].feed->TakeRows(slice);
      begin = end;
    }
    for (const LeafPlan& plan : some) CloseColumn(columns_[plan.leaf.column]);
  }
  RowInput::Expect(std::ranges::none_of(inputs, &RowInput::left));
  rows_ += std::ssize(inputs);
}

void RowGroup::Close() {
  for (Column& column : columns_) CloseColumn(column);
}

void RowGroup::CloseColumn(Column& column) {
  if (column.feed) uncompressed_bytes_ += std::exchange(column.feed, {})->Close();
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
