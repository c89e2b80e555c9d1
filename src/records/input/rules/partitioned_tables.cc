// Tables whose folders are partitions, and whose rows would be doubled or lose a column.

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <map>
#include <set>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/format/text/csv_header.h"
#include "records/format/text/quoting.h"
#include "records/format/text/text_records.h"
#include "records/input/parquet_library.h"
#include "records/input/partitions.h"
#include "records/input/rules/checks.h"
#include "records/input/source.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kSampleBytes = kMiB;
constexpr std::string_view kDigits = "0123456789";

bool IsTextTable(const pb::Format& format) {
  return format.extension() == "jsonl" || format.extension() == "csv" ||
         format.extension() == "tsv";
}

// Besides Parquet, which gains the columns of its folders, these are what writers of tables make.
bool MayHoldTable(const pb::Format& format) {
  return IsTextTable(format) || format.name() == "lines" || format.name() == "tfrecord";
}

// Hive, Athena and Hadoop give a table's text no extension. Spark's is `part-N.txt`, and Impala's
// `ID_NUMBER_data.N.txt`.
bool IsNamedLikeTable(std::string_view path) {
  constexpr std::string_view kOfImpala = "_data.";
  const std::string_view name = LastComponent(path);
  const size_t at = name.find(kOfImpala);
  const auto is_digit = [&](size_t index) {
    return index < name.size() && name[index] >= '0' && name[index] <= '9';
  };
  return ExtensionOf(path).empty() || name.starts_with("part-") ||
         (at != std::string::npos && is_digit(at - 1) && is_digit(at + kOfImpala.size()));
}

// Wiki markup and templates begin with a brace too.
bool BeginsJsonObject(std::string_view line) {
  const size_t next = line.find_first_not_of(kBlanks, 1);
  return line.starts_with('{') &&
         (next == std::string::npos || line[next] == '"' || line[next] == '}');
}

std::string SampleOf(pb::InputFile file) {
  file.set_accepted(true);  // Damage is for the file's reader to judge.
  return FirstBytesOf(file, kSampleBytes);
}

// Whether the lines are JSON objects, or have Hive's separator, or all have equally many of
// another.
bool HasFields(std::string_view sample) {
  if (sample.size() == kSampleBytes) sample = sample.substr(0, sample.rfind('\n'));
  std::vector<std::string> lines;
  boost::split(lines, sample, boost::is_any_of("\r\n"));
  std::erase(lines, "");
  if (lines.empty()) return false;
  if (boost::contains(lines.front(), "\x01") || BeginsJsonObject(lines.front())) return true;
  return std::ranges::any_of(std::string_view("\t,;|"), [&](char separator) {
    const auto in_first = std::ranges::count(lines.front(), separator);
    return lines.size() > 1 && in_first > 0 &&
           std::ranges::all_of(lines, [&](const std::string& line) {
             return std::ranges::count(line, separator) == in_first;
           });
  });
}

// In an Example, a feature's name is the first field of an entry, and its value the second.
bool HasFeature(std::string_view sample, std::string_view key) {
  return boost::icontains(sample,
                          fmt::format("\x0a{:c}{}\x12", static_cast<char>(key.size()), key));
}

// Hive writes the keys of folders in lower case, whatever the column is called.
bool NamesColumn(std::string_view header, const Dialect& dialect, std::string_view key) {
  const Row names = FirstRow(header.substr(SeparatorLineBytes(header)),
                             SeparatorsOf(header, dialect), dialect.quotes);
  return std::ranges::any_of(names.fields, [&](std::string_view name) {
    return boost::iequals(boost::trim_copy_if(name, boost::is_any_of("\" \r\n")), key);
  });
}

// Only a record's own keys count, not those of an object within it.
bool HasJsonKey(std::string_view sample, std::string_view key) {
  int depth = 0;
  for (size_t at = 0; at < sample.size(); ++at) {
    if (sample[at] == '{') ++depth;
    if (sample[at] == '}') --depth;
    if (sample[at] != '"') continue;
    const size_t begin = ++at;
    while (at < sample.size() && sample[at] != '"') at += sample[at] == '\\' ? 2 : 1;
    const size_t next = sample.find_first_not_of(kBlanks, at + 1);
    if (depth == 1 && next != std::string::npos && sample[next] == ':' &&
        boost::iequals(sample.substr(begin, at - begin), key)) {
      return true;
    }
  }
  return false;
}

bool HasColumn(const pb::Format& format, const pb::InputFile& file, std::string_view key) {
  if (format.name() == "tfrecord") return HasFeature(SampleOf(file), key);
  if (format.name() != "jsonl" && format.name() != "lines") {
    return !format.header().empty() &&
           NamesColumn(format.header(), Dialect::Parse(format.name()), key);
  }
  const std::string sample = SampleOf(file);
  const size_t first = sample.find_first_not_of(kBlanks);
  if (first == std::string::npos) return true;
  // TSV, and any table without an extension, is taken for lines until the user names its format.
  if (format.name() == "jsonl" || sample[first] == '{') return HasJsonKey(sample, key);
  return NamesColumn(sample, Dialect::Parse("tsv"), key) ||
         NamesColumn(sample, Dialect::Parse("csv"), key);
}

struct FolderColumn {
  std::set<std::string_view> names;      // Of its first two folders, as `label=pos`.
  const pb::InputFile* first = nullptr;  // With bytes and a value, as is `last`.
  const pb::InputFile* last = nullptr;
  bool names_splits = true;
  bool within_table = false;  // Or else far above what was given.
  bool has_table_names = false;
};

// Plain text is often sorted into folders such as `lang=en/`, and has no columns to lose.
bool IsPlainText(const pb::Format& format, const FolderColumn& column) {
  return format.name() == "lines" && !IsTextTable(format) && !column.has_table_names &&
         !HasFields(SampleOf(*column.first)) && !HasFields(SampleOf(*column.last));
}

// The columns that the folders hold and the records lack, by their keys.
std::map<std::string, FolderColumn> LostColumns(std::span<const std::string> paths,
                                                const Inputs& inputs) {
  if (!MayHoldTable(inputs.format)) return {};
  const Roots roots(paths);
  std::map<std::string, FolderColumn> columns;
  for (const pb::InputFile& file : inputs.files) {
    if (file.shard() || file.stream() || file.path().find('=') == std::string::npos) continue;
    const size_t root_bytes = roots.Of(file.path()).size();
    for (auto folder = FolderOf(file.path()); !folder.empty(); folder = FolderOf(folder)) {
      const std::optional<Partition> partition = PartitionOf(folder);
      if (!partition) continue;
      FolderColumn& column = columns[partition->key];
      if (column.names.size() < 2) column.names.insert(FolderName(folder));
      column.within_table |= folder.size() > root_bytes;
      if (!partition->value || file.size() == 0) continue;
      column.names_splits &= IsSplitName(*partition->value);
      column.has_table_names |= IsNamedLikeTable(file.path());
      column.last = &file;
      if (column.first == nullptr) column.first = &file;
    }
  }
  std::erase_if(columns, [&](const auto& entry) {
    const auto& [key, column] = entry;
    return column.first == nullptr || (column.names.size() == 1 && !column.within_table) ||
           (HasColumn(inputs.format, *column.first, key) &&
            HasColumn(inputs.format, *column.last, key));
  });
  return columns;
}

// Splits have their own rule.
void RefuseLostColumns(const Evidence& evidence, size_t values_min) {
  for (const auto& [key, column] : LostColumns(evidence.paths, *evidence.inputs)) {
    if (column.names.size() < values_min || column.names_splits) continue;
    if (IsPlainText(evidence.inputs->format, column)) continue;
    throw BrokenRule(
        "the column `{}` seems to be only in the names of partitions, such as {}/, so the "
        "shuffled records would lose it. Write the table with that column in its files, or as "
        "Parquet",
        key, fmt::join(column.names, "/ and "));
  }
}

BrokenRule LostToBarePartitions(std::string_view path, const FooterFindings& footer,
                                std::string_view examples) {
  return BrokenRule(
      "{}: its metadata lists the column `{}`, which seems to be only in the names of partitions, "
      "such as {}, so the shuffled records would lose it. Write the table with "
      "partitioning_flavor=\"hive\", or without partitions",
      path, footer.absent_column, examples);
}

bool HasDigit(std::string_view name) { return name.find_first_of(kDigits) != std::string::npos; }

// The folder's path, less the parts such as `day=1/`.
std::string WithoutPartitions(std::string_view folder) {
  std::string path;
  for (; !folder.empty(); folder = FolderOf(folder)) {
    if (!PartitionOf(folder)) path.insert(0, folder.substr(FolderOf(folder).size()));
  }
  return path.empty() ? "./" : path;
}

// Arrow numbers the files of each partition from 0, without padding.
bool IsFirstOfPartition(std::string_view path) {
  const std::string_view name = LastComponent(path);
  const size_t last = name.find_last_of(kDigits);
  return last != std::string::npos && name[last] == '0' &&
         (last == 0 || !HasDigit(name.substr(last - 1, 1)));
}

void RefuseBarePartition(const pb::InputFile& file, const pb::ParquetField& row) {
  if (!IsFirstOfPartition(file.path())) return;
  std::vector<std::string> folder_keys;
  for (const pb::ParquetField& column : row.children()) {
    if (FindPartition(file.path(), column.name())) folder_keys.push_back(column.name());
  }
  FooterFindings footer;
  ReadParquetSchema(file, folder_keys, {}, &footer);
  if (!footer.absent_column.empty())
    throw LostToBarePartitions(file.path(), footer, "the one of this part");
}

}  // namespace

// A writer that is told to append leaves the earlier folders where they are.
void CheckOnePartitioning(const Evidence& evidence) {
  const pb::Format& format = evidence.inputs->format;
  if (!IsParquet(format) && !MayHoldTable(format)) return;
  struct Entry {
    std::string
        key;  // Of the partition that leads to the file. Empty if the file lies right there.
    std::string_view file;

    [[nodiscard]] std::string Way() const {
      return key.empty() ? "not partitioned" : fmt::format("partitioned by `{}`", key);
    }
  };
  std::map<std::string, Entry> first_entries;  // By folder.
  const auto add = [&](std::string_view folder, const Entry& entry) {
    const Entry& first = first_entries.try_emplace(FullPath(folder), entry).first->second;
    if (boost::iequals(first.key, entry.key)) return;
    throw BrokenRule(
        "{}: its rows are {}, but those of {} are {}. Two ways of partitioning a table may hold "
        "the "
        "same rows twice. Leave one out",
        entry.file, entry.Way(), first.file, first.Way());
  };
  const Roots roots(evidence.paths);
  std::optional<std::string_view> previous_folder;
  for (const pb::InputFile* file : evidence.files) {
    const std::string& path = file->path();
    if (file->stream() || file->size() == 0) continue;
    if (std::exchange(previous_folder, FolderOf(path)) == FolderOf(path)) continue;
    for (const std::string_view folder : roots.FoldersOf(path)) {
      if (auto partition = PartitionOf(folder)) {
        add(FolderOf(folder), {.key = std::move(partition->key), .file = path});
      }
    }
    add(FolderOf(path), {.key = "", .file = path});
  }
}

// One value for all records can be put back.
void CheckPartitionsOfText(const Evidence& evidence) {
  RefuseLostColumns(evidence, /*values_min=*/2);
}

// A part cannot tell which values the other parts have.
void CheckPartitionsOfPart(const Evidence& evidence) {
  RefuseLostColumns(evidence, /*values_min=*/1);
  const Inputs& inputs = *evidence.inputs;
  if (!IsParquet(inputs.format) || !evidence.columns.empty()) return;
  RefuseBarePartition(inputs.files.front(), ParseParquetHeader(inputs.format.header()).row());
}

// A folder such as `day=1` above a table is a partition after all if another `day=` lies beside it,
// or above another input. It is not made a column, so that no input's rows depend on the others.
void CheckPartitionsAboveParquet(const Evidence& evidence) {
  if (!evidence.format_name.empty() || !evidence.columns.empty()) return;
  const Roots roots(evidence.paths);
  const pb::ParquetField row = ParseParquetHeader(evidence.inputs->format.header()).row();
  std::set<std::string_view> seen;
  std::map<std::string, std::string_view> first_names;  // By their keys.
  for (const pb::InputFile& file : evidence.inputs->files) {
    for (std::string_view folder = roots.Of(file.path());
         !folder.empty() && seen.insert(folder).second; folder = FolderOf(folder)) {
      const std::optional<Partition> partition = PartitionOf(folder);
      if (!partition || FindChild(row, partition->key) != nullptr) continue;
      const std::string_view above = FolderOf(folder);
      const std::string_view name = FolderName(folder);
      const size_t equals = name.find('=');
      const auto is_sibling = [&](const std::string& other) {
        return other != name && other.starts_with(name.substr(0, equals + 1));
      };
      const auto names = NamesIfAllowed(above.empty() ? "." : above);
      const bool differs = first_names.try_emplace(partition->key, name).first->second != name;
      if (!differs && (!names || std::ranges::none_of(*names, is_sibling))) continue;
      throw BrokenRule(
          "{} seems to be a partition, but lies too far above the input to become a "
          "column. For that column, make a glob of each such input, as in '{}{}[=]{}'",
          folder, above, name.substr(0, equals),
          roots.GivenWithin(roots.Of(file.path())).substr(above.size() + equals + 1));
    }
  }
}

// Arrow's writer of datasets names a partition by the value alone, as `pos/part-0.parquet` or
// `pos_part-0.parquet`, and numbers the files of each. The metadata also keeps a column that was
// simply dropped, so the paths must look like that.
void CheckBarePartitions(const Evidence& evidence) {
  const Roots roots(evidence.paths);
  // By the absent column, and by the end of the name for values that are part of one.
  std::map<std::pair<std::string_view, std::string_view>, std::string> first_values;
  for (size_t index = 0; const FooterFindings& footer : evidence.footers) {
    const std::string& path = evidence.inputs->files[index++].path();
    if (footer.absent_column.empty()) continue;
    const auto require_same = [&](std::string_view ending, const std::string& value) {
      const std::string& first =
          first_values.try_emplace({footer.absent_column, ending}, value).first->second;
      if (first == value) return;
      throw LostToBarePartitions(path, footer, fmt::format("{} and {}", first, value));
    };
    const std::string_view folder = FolderOf(path);
    const std::string_view name = LastComponent(path);
    if (roots.Of(path) != folder || HasDigit(name)) require_same("", WithoutPartitions(folder));
    const size_t value_bytes = name.rfind('_', name.find_last_of(kDigits)) + 1;
    if (value_bytes > 0 && HasDigit(name)) {
      require_same(name.substr(value_bytes), std::string(name.substr(0, value_bytes)));
    }
  }
}

// Hive writes the keys of folders in lower case, whatever the column is called. For Arrow, names
// that differ in case are two columns.
void CheckDoubledPartitions(const Evidence& evidence) {
  if (!evidence.columns.empty()) return;
  const pb::ParquetField row = ParseParquetHeader(evidence.inputs->format.header()).row();
  const std::string& path = evidence.inputs->files.front().path();
  for (const pb::ParquetField& partition : row.children()) {
    if (!FindPartition(path, partition.name())) continue;
    for (const pb::ParquetField& other : row.children()) {
      if (&other == &partition || !boost::iequals(other.name(), partition.name())) continue;
      throw BrokenRule(
          "{}: the partition `{}` seems to repeat the column `{}`, so the shuffled records would "
          "have it twice. Name the columns to keep with --columns",
          path, partition.name(), other.name());
    }
  }
}

std::vector<std::string> PartitionNotes(std::span<const std::string> paths, const Inputs& inputs) {
  std::vector<std::string> notes;
  for (const auto& [key, column] : LostColumns(paths, inputs)) {
    notes.push_back(fmt::format(
        "The records lack the column `{}`, which is only in the name of a partition such as {}/",
        key, *column.names.begin()));
  }
  return notes;
}

}  // namespace eshuf
