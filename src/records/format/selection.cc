#include "records/format/selection.h"

#include <algorithm>
#include <utility>

#include "records/format/parquet_header.h"
#include "runtime/base/error.h"

namespace eshuf {

const pb::Selection& SelectionOf(const pb::Format& format, const pb::InputFile& file) {
  if (format.selections_size() <= 1) return SelectionOf(format);
  if (std::cmp_less(file.source(), format.selections_size())) {
    return format.selections(static_cast<int>(file.source()));
  }
  throw Error(ErrorKind::kInvalid, "there are more inputs than the {} sources of the recipe",
              format.selections_size());
}

const pb::Selection& SelectionOf(const pb::Format& format) {
  return format.selections().empty() ? pb::Selection::default_instance() : format.selections(0);
}

bool HaveOneSelection(const pb::Format& one, const pb::Format& other) {
  return SelectionOf(one).SerializeAsString() == SelectionOf(other).SerializeAsString();
}

void RequireOneSelection(const pb::Format& part, const pb::Format& other) {
  if (HaveOneSelection(part, other)) return;
  throw Error(ErrorKind::kInvalid,
              "all parts of a dataset must have the same --where, and rename the same columns");
}

std::string SourceColumn(const pb::Selection& selection, const pb::ParquetField& row,
                         const std::string& name) {
  const auto rename = std::ranges::find(selection.renames(), name, &pb::Selection::Rename::name);
  if (rename == selection.renames().end()) return name;
  const bool has_new_name =
      FindChild(row, rename->source()) == nullptr && FindChild(row, name) != nullptr;
  return has_new_name ? rename->name() : rename->source();
}

}  // namespace eshuf
