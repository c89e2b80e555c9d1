#include "records/arrow/row_layout.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace eshuf {
namespace {

// Goes one level down, at which the file counts a level too if `counted`.
void Descend(RowLeaf& path, bool counted) {
  const auto level = static_cast<int16_t>(path.file_levels.size());
  if (counted) {
    path.row_levels.push_back(level);
  } else {
    path.row_levels.back() = level;
    path.file_levels.back() = -1;
  }
  path.file_levels.push_back(static_cast<int16_t>(path.row_levels.size() - 1));
}

void AddLeaves(const FieldView& field, RowLeaf path, std::vector<RowLeaf>& leaves);

void AddChildren(const FieldView& parent, RowLeaf path, std::vector<RowLeaf>& leaves) {
  std::vector<int> order(parent.shape->children_size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](int i) -> auto& { return parent.shape->children(i).name(); });
  for (const int child : order) {
    AddLeaves(parent.Child(child), path, leaves);
    path.shared_level = path.row_levels.back();
  }
}

void AddLeaves(const FieldView& field, RowLeaf path, std::vector<RowLeaf>& leaves) {
  Descend(path, !field.shape->required());
  if (field.read->is_leaf()) {
    path.column = field.read->column_index;
    if (path.file_levels.back() != field.leaves->Column(path.column)->max_definition_level()) {
      throw parquet::ParquetException("the nesting of `", field.read->field->name(),
                                      "` is invalid");
    }
    leaves.push_back(std::move(path));
    return;
  }
  if (field.shape->type() != "struct") {
    Descend(path, true);
    path.list_level = std::min(path.list_level, path.row_levels.back());
  }
  AddChildren(field, std::move(path), leaves);
}

RowLeaf Top() { return {.row_levels = {0}, .file_levels = {0}}; }

}  // namespace

std::vector<RowLeaf> LeavesOf(const FieldView& column) {
  std::vector<RowLeaf> leaves;
  AddLeaves(column, Top(), leaves);
  return leaves;
}

std::vector<RowLeaf> LeavesOf(const std::shared_ptr<parquet::FileMetaData>& metadata, bool old) {
  std::vector<RowLeaf> leaves;
  if (!old) AddChildren(FileSchema(metadata).row(), Top(), leaves);
  for (int i = 0; old && i < metadata->num_columns(); ++i) {
    const parquet::ColumnDescriptor& column = *metadata->schema()->Column(i);
    RowLeaf& leaf = leaves.emplace_back(Top());
    leaf.column = i;
    leaf.old = true;
    if (column.max_repetition_level() > 0) leaf.list_level = 0;
    for (int level = 0; level < column.max_definition_level(); ++level) Descend(leaf, true);
  }
  return leaves;
}

}  // namespace eshuf
