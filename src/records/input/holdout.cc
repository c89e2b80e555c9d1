#include "records/input/holdout.h"

#include <algorithm>
#include <array>

#include "records/format/find_field.h"
#include "records/format/parquet_header.h"
#include "records/input/key_ledger.h"
#include "records/order/mixture.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kPandasLevel = "__index_level_";
constexpr std::string_view kDaskRowNumbers = "__null_dask_index__";

// How the types begin whose values get other bytes when another common tool writes them again.
constexpr std::array kUnstableTypes = std::to_array<std::string_view>(
    {"bytes[", "decimal", "float16", "int96", "time[ms", "timestamp[ms"});

// The field is the column, or a part of it.
void RequireStableType(const pb::ParquetField& field, std::string_view column) {
  for (const pb::ParquetField& child : field.children()) RequireStableType(child, column);
  const auto is_its = [&](std::string_view start) { return field.type().starts_with(start); };
  if (std::ranges::none_of(kUnstableTypes, is_its)) return;
  throw Error(ErrorKind::kInvalid,
              "column `{}` has values of the type {}, which tools store in different ways, so a "
              "holdout by content would move if the files were written again. Hold out by a key "
              "with --holdout-by column:NAME. To keep the holdout of a run that has begun, give "
              "--holdout-by {}",
              column, field.type(), kUncheckedContent);
}

void RequireContentOnly(const pb::Format& format, bool checks_types) {
  if (format.new_keys()) {
    throw Error(
        ErrorKind::kInvalid,
        "new keys depend on the samples' places, and so would a holdout by content. Give "
        "the samples lasting keys first, as the output of a plain shuffle has, and hold out "
        "from those");
  }
  if (!IsParquet(format)) return;
  if (HasOldRows(format)) {
    throw Error(ErrorKind::kInvalid,
                "to hold out Parquet rows of eshuf 0.2.0 by content, add their dataset again");
  }
  const pb::ParquetSchema schema = ParseParquetHeader(format.header());
  for (const pb::ParquetField& column : schema.row().children()) {
    const std::string& name = column.name();
    if (!name.starts_with(kPandasLevel) && name != kDaskRowNumbers) continue;
    throw Error(
        ErrorKind::kInvalid,
        "pandas or Dask has stored the rows' numbers as the column `{}`, so a holdout by content "
        "would go by position. Write the files with `index=False`, or name the index",
        name);
  }
  if (!checks_types) return;
  for (const pb::ParquetField& column : schema.row().children()) {
    RequireStableType(column, column.name());
  }
}

}  // namespace

void CheckHoldout(const MixRequest& request, std::span<const MixSource> sources,
                  const pb::Format& format) {
  if (BeginsHoldoutByContent(request, sources)) {
    RequireContentOnly(format, /*checks_types=*/request.holdout_by != kUncheckedContent);
  }
  pb::Mixture asked;
  SetHoldoutBy(request.holdout_by.value_or(""), asked);
  const auto require_key = [&](const pb::Mixture& mix) {
    if (!mix.holdout_column().empty()) FindField(format, mix.holdout_column());
  };
  require_key(asked);
  if (request.after) require_key(request.after->recipe.mix);
  if (request.recipe) require_key(request.recipe->mix);
}

pb::MixRules MixRulesFor(const pb::Mixture& mix, std::string_view seed, uint64_t epoch,
                         const pb::Format& format) {
  pb::MixRules rules = MakeMixRules(mix, seed, epoch, HasKeys(format));
  if (!mix.holdout_column().empty()) {
    *rules.mutable_holdout_key() = FindField(format, mix.holdout_column());
  }
  return rules;
}

}  // namespace eshuf
