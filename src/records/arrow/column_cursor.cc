#include "records/arrow/column_cursor.h"

#include <algorithm>
#include <array>
#include <utility>

namespace eshuf {
namespace {

constexpr int64_t kLevelsAtOnce = 256;  // A power of two.

template <typename Physical>
class TypedCursor final : public ColumnCursor {
 public:
  TypedCursor(std::shared_ptr<parquet::ColumnReader> reader, const RowLeaf& leaf, int64_t levels)
      : reader_(std::static_pointer_cast<parquet::TypedColumnReader<Physical>>(std::move(reader))),
        column_(reader_->descr()),
        leaf_(&leaf),
        defined_(column_->max_definition_level()),
        levels_left_(levels) {}

  int16_t CopyRow(RowOutput& row) override {
    if (AtEnd()) throw parquet::ParquetException("it has fewer rows than its row group");
    if (repetitions_[level_] != 0) throw parquet::ParquetException("it begins within a row");
    const int16_t definition = definitions_[level_++];
    int16_t highest = leaf_->row_levels.at(definition);
    if (leaf_->old && leaf_->list_level == 0)
      row.PutBytes(kOldFirstRun.data(), kOldFirstRun.size());
    if (leaf_->row_levels.back() > 0) row.PutNumber(highest);
    if (definition == defined_) CopyValues(1, row);
    if (highest < leaf_->list_level) return highest;
    while (!AtEnd() && repetitions_[level_] != 0) highest = std::max(highest, CopyRun(row));
    row.PutNumber(0);
    return highest;
  }

  bool AtEnd() override {
    if (level_ < levels_) return false;
    level_ = value_ = 0;
    int64_t values = 0;
    // Batches of all flat columns then end at the same rows, wherever their pages end.
    const int64_t wanted = 1 + ((levels_left_ - 1) & (kLevelsAtOnce - 1));
    levels_ = reader_->ReadBatch(wanted, definitions_.data(), repetitions_.data(), values_.data(),
                                 &values);
    levels_left_ -= levels_;
    if (levels_ == 0 && levels_left_ > 0) {
      throw parquet::ParquetException("it has fewer values than its footer says");
    }
    return levels_ == 0;
  }

  size_t RowsAtHand() override {
    if (AtEnd()) throw parquet::ParquetException("it has fewer rows than its row group");
    return levels_ - level_;
  }

  void AddSizes(std::span<uint64_t> sizes) const override {
    const bool has_levels = leaf_->row_levels.back() > 0;
    const int16_t* definition = &definitions_[level_];
    const Value* value = values_.data() + value_;
    for (uint64_t& size : sizes) {
      if (has_levels) size += RowOutput::NumberBytes(leaf_->row_levels.at(*definition));
      if (*definition++ == defined_) size += RowOutput::ValueBytes(*value++, *column_);
    }
  }

  // It works on copies, since the compiler must assume that a store of bytes changes any member.
  void CopyRows(std::span<RowOutput> rows) override {
    const std::span<const int16_t> row_levels = leaf_->row_levels;
    const bool has_levels = row_levels.back() > 0;
    const int16_t defined = defined_;
    const int16_t* definition = &definitions_[level_];
    const Value* value = values_.data() + value_;
    for (RowOutput& stored : rows) {
      RowOutput row = stored;
      const int16_t level = *definition++;
      if (has_levels) row.PutNumber(row_levels[level]);  // AddSizes has checked it.
      if (level == defined) row.PutValues(std::span(value++, 1), *column_);
      stored = row;
    }
    level_ += std::ssize(rows);
    value_ = value - values_.data();
  }

 private:
  using Value = Physical::c_type;

  void CopyValues(int64_t count, RowOutput& row) {
    row.PutValues(std::span<const Value>(&values_[value_], count), *column_);
    value_ += count;
  }

  // A run is as long as it can be, so that a row's bytes do not depend on where pages end.
  int16_t CopyRun(RowOutput& row) {
    LevelRun run{.repetition = repetitions_[level_], .definition = definitions_[level_]};
    const auto continues = [&] {
      return repetitions_[level_] == run.repetition && definitions_[level_] == run.definition;
    };
    char* const begin = row.at();
    do {
      const int64_t first = level_++;
      while (level_ < levels_ && continues()) ++level_;
      if (run.definition == defined_) CopyValues(level_ - first, row);
      run.count += level_ - first;
    } while (!AtEnd() && continues());
    run.definition = leaf_->row_levels.at(run.definition);
    row.InsertRunHead(begin, run);
    return run.definition;
  }

  std::shared_ptr<parquet::TypedColumnReader<Physical>> reader_;
  const parquet::ColumnDescriptor* column_;
  const RowLeaf* leaf_;
  int16_t defined_;      // The file's definition level at which there is a value.
  int64_t levels_left_;  // In the pages that are still to be read.
  std::array<int16_t, kLevelsAtOnce> definitions_{};
  std::array<int16_t, kLevelsAtOnce> repetitions_{};
  std::array<Value, kLevelsAtOnce> values_{};  // They may point into the reader's page.
  int64_t levels_ = 0;
  int64_t level_ = 0;
  int64_t value_ = 0;
};

class RepeatingCursor final : public ColumnCursor {
 public:
  explicit RepeatingCursor(std::optional<std::string> text) : text_(std::move(text)) {}

  int16_t CopyRow(RowOutput& row) override {
    row.PutNumber(text_ ? 1 : 0);
    if (!text_) return 0;
    row.PutNumber(text_->size());
    row.PutBytes(text_->data(), text_->size());
    return 1;
  }

  void AddSizes(std::span<uint64_t> sizes) const override {
    for (uint64_t& size : sizes)
      size += 1 + (text_ ? RowOutput::NumberBytes(text_->size()) + text_->size() : 0);
  }

 private:
  std::optional<std::string> text_;
};

class CountingCursor final : public ColumnCursor {
 public:
  CountingCursor(uint64_t first, uint64_t step) : next_(first), step_(step) {}

  int16_t CopyRow(RowOutput& row) override {
    row.PutNumber(1);
    row.PutBytes(&next_, sizeof next_);
    next_ += step_;
    return 1;
  }

  void AddSizes(std::span<uint64_t> sizes) const override {
    for (uint64_t& size : sizes) size += 1 + sizeof next_;
  }

 private:
  uint64_t next_;
  uint64_t step_;
};

}  // namespace

std::unique_ptr<ColumnCursor> ColumnCursor::Repeating(std::optional<std::string> text) {
  return std::make_unique<RepeatingCursor>(std::move(text));
}

std::unique_ptr<ColumnCursor> ColumnCursor::Counting(uint64_t first, uint64_t step) {
  return std::make_unique<CountingCursor>(first, step);
}

std::unique_ptr<ColumnCursor> ColumnCursor::Make(parquet::RowGroupReader& group,
                                                 const RowLeaf& leaf, LimitedPool& pool) {
  std::unique_ptr<parquet::PageReader> pages = group.GetColumnPageReader(leaf.column);
  pages->set_max_page_header_size(pool.page_header_bytes_max());
  // Arrow's reader would take such a page for the column's end.
  pages->set_data_page_filter(
      [](const parquet::DataPageStats& page) { return page.num_values == 0; });
  const parquet::ColumnDescriptor* const column = group.metadata()->schema()->Column(leaf.column);
  const int64_t levels = group.metadata()->ColumnChunk(leaf.column)->num_values();
  return WithPhysicalType(
      *column, [&]<typename Physical>(Physical) -> std::unique_ptr<ColumnCursor> {
        return std::make_unique<TypedCursor<Physical>>(
            parquet::ColumnReader::Make(column, std::move(pages), &pool), leaf, levels);
      });
}

}  // namespace eshuf
