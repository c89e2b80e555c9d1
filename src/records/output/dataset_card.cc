#include "records/output/dataset_card.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string_view>

#include "records/format/parquet_header.h"
#include "records/format/text/csv_header.h"
#include "records/format/text/dialect.h"
#include "records/input/parquet_library.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// No file has these names, so `datasets` fails, and shows them. It would not show a pattern.
constexpr std::string_view kRefusal =
    " \"datasets would guess the types of these records, and may change their values - use "
    "eshuf.open_folder{}\"\n";
constexpr std::string_view kLoneCrRefusal =
    " \"datasets would cut some of these records at a CR - use eshuf.open_folder\"\n";

bool NeedsNoGuess(const pb::Format& format) {
  return IsParquet(format) || format.extension() == "txt";
}

std::optional<Dialect> DialectOf(const pb::Format& format) {
  if (format.extension() != "csv" && format.extension() != "tsv") return std::nullopt;
  return Dialect::Parse(format.name() == "lines" ? "tsv:noheader" : format.name());
}

// `datasets` fails on a shard without records, and sorts what a pattern matches. The shards of a
// job of 0.2.0 do not sort past 100,000.
std::string DataFiles(const Manifest& manifest) {
  const bool all_count = manifest.records == 0 || manifest.records >= manifest.shards.size();
  if (all_count && std::ranges::is_sorted(manifest.shards, {}, &ShardEntry::name)) {
    return " \"shard-*\"\n";
  }
  std::string list = "\n";
  for (const ShardEntry& shard : manifest.shards) {
    if (shard.records > 0) list += fmt::format("    - \"{}\"\n", shard.name);
  }
  return "\n  - split: train\n    path:" + list;
}

}  // namespace

std::string OutputId(const pb::Format& format, const Manifest& manifest) {
  std::string description = ManifestJson(manifest);
  if (IsParquet(format)) {
    pb::ParquetSchema schema = ParseParquetHeader(format.header());
    SettleSchema(schema);
    description += schema.files(0);
  }
  return Hex(Sha256(description));
}

// `datasets` names its cache by this text and the folder's last name, and never looks at the files.
std::string DatasetCardYaml(const pb::Format& format, const Manifest& manifest, bool lone_cr) {
  // In JSON it guesses even if it is given the types.
  std::string files = fmt::format(
      kRefusal, format.name() == "jsonl" ? "" : ", or give both features and data_files");
  if (NeedsNoGuess(format)) files = lone_cr ? std::string(kLoneCrRefusal) : DataFiles(manifest);
  std::string yaml = fmt::format(
      "configs:\n- config_name: default\n  description: \"eshuf output {}\"\n  data_files:{}",
      OutputId(format, manifest), files);
  const std::optional<Dialect> table = DialectOf(format);
  if (!table) return yaml + StartsComment(manifest);

  // These are arguments of pandas.read_csv, which would take each shard's first line for a header.
  const Dialect& dialect = *table;
  yaml += fmt::format("  sep: \"\\x{:02x}\"\n",
                      static_cast<unsigned char>(SeparatorsOf(format.header(), dialect).front()));
  yaml += "  keep_default_na: false\n";  // Or the texts NA and null would be missing values.
  // Types apply only to columns with names. It refuses this value, so the caller must give some.
  if (!dialect.header) yaml += "  header: null\n  names: 0\n";
  if (SeparatorLineBytes(format.header()) > 0) yaml += "  skiprows: 1\n";
  if (!dialect.has_quoted_fields()) yaml += "  quoting: 3\n";
  // Here a backslash escapes only within quotes, but for pandas everywhere or nowhere. It refuses
  // this value, so the caller must choose.
  if (dialect.quotes == Quotes::kBackslash) yaml += "  escapechar: \"use eshuf.open_folder\"\n";
  return yaml + StartsComment(manifest);
}

void LoneCrFinder::Add(std::string_view bytes) {
  while (seeks_ && !found_ && !bytes.empty()) {
    found_ = after_cr_ && bytes.front() != '\n';
    const size_t cr = bytes.find('\r');
    after_cr_ = cr != std::string::npos;
    bytes.remove_prefix(after_cr_ ? cr + 1 : bytes.size());
  }
}

}  // namespace eshuf
