#include "records/input/parquet_tables.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/input/extent_reader.h"
#include "records/input/parquet_library.h"
#include "records/input/splits.h"

namespace eshuf {
namespace {

constexpr size_t kSchemasAtOnce = 128;
constexpr std::string_view kPartitionOfNulls = "__HIVE_DEFAULT_PARTITION__";
constexpr std::array kPictureEndings =
    std::to_array<std::string_view>({".png", ".jpg", ".jpeg", ".gif", ".svg", ".webp"});

std::string_view NameOf(std::string_view folder) {
  return LastComponent(folder.substr(0, folder.size() - 1));
}

// As Hive reads it: a % that no two hex digits follow stands for itself.
std::string Unescaped(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool escape = text[at] == '%' && at + 2 < text.size();
    const auto byte = escape ? ParseWholeNumber<uint8_t>(text.substr(at + 1, 2), 16) : std::nullopt;
    plain += byte ? static_cast<char>(*byte) : text[at];
    if (byte) at += 2;
  }
  return plain;
}

std::optional<Partition> PartitionOf(std::string_view folder) {
  const std::string_view name = NameOf(folder);
  const size_t equals = name.find('=');
  if (equals == 0 || equals == std::string_view::npos) return std::nullopt;
  Partition partition{.key = Unescaped(name.substr(0, equals))};
  if (const std::string_view value = name.substr(equals + 1); value != kPartitionOfNulls) {
    partition.value = Unescaped(value);
  }
  return partition;
}

bool IsNamedParquet(const pb::InputFile& file) {
  return DecodedName(file.path()).ends_with(".parquet");
}

// Hive and Athena give their files no extension.
bool HasParquetMagic(const pb::InputFile& file) {
  if (file.stream() || file.size() < 3 * kParquetMagic.size()) return false;
  const std::unique_ptr<FileReader> reader = StorageFor(file.path()).Open(file);
  return std::ranges::all_of(std::array{uint64_t{0}, file.size() - kParquetMagic.size()},
                             [&](uint64_t offset) {
                               std::string found(kParquetMagic.size(), '\0');
                               reader->Read(offset, found);
                               return found == kParquetMagic;
                             });
}

bool IsDocumentOrPicture(const pb::InputFile& file) {
  const std::string name = DecodedName(file.path());
  return IsDocument(file) || std::ranges::any_of(kPictureEndings, [&](std::string_view ending) {
           return name.ends_with(ending);
         });
}

// A repository also holds documents and pictures. Any other file may be data.
void LeaveOutCompanions(Inputs& inputs) {
  std::vector<uint8_t> is_data(inputs.files.size());
  InParallel(is_data.size(), RequestsAtOnce(inputs.files.front().path()), [&](size_t i) {
    is_data[i] = IsNamedParquet(inputs.files[i]) || HasParquetMagic(inputs.files[i]) ? 1 : 0;
  });
  std::vector<pb::InputFile> data;
  for (size_t i = 0; i < is_data.size(); ++i) {
    if (is_data[i] != 0) data.push_back(inputs.files[i]);
  }
  for (size_t i = 0; i < is_data.size(); ++i) {
    const pb::InputFile& file = inputs.files[i];
    if (is_data[i] != 0) continue;
    if (data.empty()) throw Error(ErrorKind::kInvalid, "{}: this is not Parquet", file.path());
    if (IsDocumentOrPicture(file)) continue;
    throw Error(ErrorKind::kInvalid,
                "the inputs disagree: {} is Parquet, but {} is not. Leave one out, as a glob such "
                "as '**/*.parquet' does",
                data.front().path(), file.path());
  }
  inputs.files_left_out += inputs.files.size() - data.size();
  inputs.files = std::move(data);
}

// Finds the folder at which a file's table begins: the one that was given, or above that if one
// partition was given, or a split or a file of one.
class Roots {
 public:
  explicit Roots(std::span<const std::string> paths) {
    for (const std::string& path : paths) given_.insert(JoinPath(path, ""));
  }

  [[nodiscard]] bool IsGiven(std::string_view path) const {
    return given_.contains(JoinPath(std::string(path), ""));
  }

  [[nodiscard]] std::string_view Of(std::string_view path) const {
    std::string_view root = FolderOf(path);
    while (!root.empty() && GivenWithin(root).empty()) root = FolderOf(root);
    if (!root.empty() && IsSplitName(NameOf(root)) && PartitionOf(FolderOf(root))) {
      root = FolderOf(root);
    }
    while (PartitionOf(root)) root = FolderOf(root);
    return root;
  }

  // An input that begins with this folder, or else nothing.
  [[nodiscard]] std::string_view GivenWithin(std::string_view folder) const {
    const auto next = given_.lower_bound(folder);
    if (next == given_.end() || !next->starts_with(folder)) return "";
    return std::string_view(*next).substr(0, next->size() - 1);
  }

 private:
  std::set<std::string, std::less<>> given_;
};

// From the root down to the file's own.
std::vector<std::string_view> FoldersOf(std::string_view path, const Roots& roots) {
  const size_t root_bytes = roots.Of(path).size();
  std::vector<std::string_view> folders{FolderOf(path)};
  while (folders.back().size() > root_bytes) folders.push_back(FolderOf(folders.back()));
  std::ranges::reverse(folders);
  return folders;
}

// A column that is asked for may also be a partition above the root, as in a recipe's list of
// files.
std::vector<std::string> FolderKeys(std::string_view path, const Roots& roots,
                                    std::span<const std::string> columns) {
  std::vector<std::string> keys;
  for (const std::string_view folder : FoldersOf(path, roots)) {
    if (auto partition = PartitionOf(folder)) keys.push_back(std::move(partition->key));
  }
  for (const std::string& column : columns) {
    if (FindPartition(path, column)) keys.push_back(column);
  }
  return keys;
}

// The name of the table format that keeps its log in or beside the folder, if any does.
std::optional<std::string_view> TableFormatOf(std::string_view folder) {
  const auto names_in = [](std::string_view above, std::string_view name) {
    return NamesIfAllowed(JoinPath(above, name)).value_or(std::set<std::string>());
  };
  if (!names_in(folder, "_delta_log").empty()) return "a Delta";
  if (!names_in(folder, ".hoodie").empty()) return "a Hudi";
  if (NameOf(folder) != "data" || FolderOf(folder) == "s3://") return std::nullopt;
  for (const std::string& name : names_in(FolderOf(folder), "metadata")) {
    const bool numbered = name.find_first_of("0123456789") == (name.starts_with('v') ? 1 : 0);
    if (numbered && DecodedName(name).ends_with(".metadata.json")) return "an Iceberg";
  }
  return std::nullopt;
}

// A table's folders may have any names but hidden ones, so its log may lie far above what was
// given.
void RefuseLoggedTables(std::span<const pb::InputFile> files, const Roots& roots, bool settled) {
  std::map<std::string, const pb::InputFile*> seen;
  for (const pb::InputFile& file : files) {
    if (settled && roots.IsGiven(file.path())) continue;
    std::error_code is_not_local;
    const std::string real = std::filesystem::canonical(file.path(), is_not_local);
    for (const std::string& path : {FullPath(file.path()), real}) {
      std::string_view folder = FolderOf(path);
      while (!folder.empty() && folder != "s3://" && seen.emplace(folder, &file).second &&
             (!IsHiddenName(NameOf(folder)) || PartitionOf(folder))) {
        folder = FolderOf(folder);
      }
    }
  }
  const std::vector folders(seen.begin(), seen.end());
  InParallel(folders.size(), RequestsAtOnce(files.front().path()), [&](size_t number) {
    const auto& [folder, file] = folders[number];
    const std::optional<std::string_view> format = TableFormatOf(folder);
    if (!format) return;
    throw Error(ErrorKind::kInvalid,
                "{} belongs to {} table, whose files also hold deleted rows and old versions. "
                "Write the table out as plain Parquet, or name its live files one by one with "
                "--format parquet",
                file->path(), *format);
  });
}

// A folder such as `day=1` above a table is a partition after all if another `day=` lies beside it,
// or above another input. It is not made a column, so that no input's rows depend on the others.
void RefuseLostPartitions(std::span<const pb::InputFile> files, const Roots& roots,
                          const pb::ParquetField& row) {
  std::set<std::string_view> seen;
  std::map<std::string, std::string_view> first_names;  // By their keys.
  for (const pb::InputFile& file : files) {
    for (std::string_view folder = roots.Of(file.path());
         !folder.empty() && seen.insert(folder).second; folder = FolderOf(folder)) {
      const std::optional<Partition> partition = PartitionOf(folder);
      if (!partition || FindChild(row, partition->key) != nullptr) continue;
      const std::string_view above = FolderOf(folder);
      const std::string_view name = NameOf(folder);
      const size_t equals = name.find('=');
      const auto is_sibling = [&](const std::string& other) {
        return other != name && other.starts_with(name.substr(0, equals + 1));
      };
      const auto names = NamesIfAllowed(above.empty() ? "." : above);
      const bool differs = first_names.try_emplace(partition->key, name).first->second != name;
      if (!differs && (!names || std::ranges::none_of(*names, is_sibling))) continue;
      throw Error(ErrorKind::kInvalid,
                  "{} seems to be a partition, but lies too far above the input to become a "
                  "column. For that column, make a glob of each such input, as in '{}{}[=]{}'. To "
                  "go without it, use "
                  "--format parquet",
                  folder, above, name.substr(0, equals),
                  roots.GivenWithin(roots.Of(file.path())).substr(above.size() + equals + 1));
    }
  }
}

// pandas stores the old numbers of a filtered frame's rows, and none for a whole frame's.
void DropRowNumbersUnlessShared(pb::ParquetSchema& one, pb::ParquetSchema& other) {
  for (auto [own, others] : {std::pair(&one, &other), std::pair(&other, &one)}) {
    if (others->no_rows() || FindChild(others->row(), kPandasRowNumbers) != nullptr) continue;
    auto& columns = *own->mutable_row()->mutable_children();
    const auto numbers = std::ranges::find(columns, kPandasRowNumbers, &pb::ParquetField::name);
    if (numbers != columns.end()) columns.erase(numbers);
  }
}

void ForgetZones(pb::ParquetField& field) {
  field.clear_zone();
  for (pb::ParquetField& child : *field.mutable_children()) ForgetZones(child);
}

pb::ParquetSchema SchemaOfAll(std::span<const pb::InputFile> files, const Roots& roots,
                              std::span<const std::string> columns, size_t at_once) {
  pb::ParquetSchema joined;
  joined.set_no_rows(true);
  std::string first;
  while (!files.empty()) {
    std::vector<pb::ParquetSchema> schemas(std::min(files.size(), kSchemasAtOnce));
    InParallel(
        schemas.size(), std::min(at_once, RequestsAtOnce(files.front().path())), [&](size_t i) {
          schemas[i] =
              ReadParquetSchema(files[i], FolderKeys(files[i].path(), roots, columns), columns);
        });
    for (size_t i = 0; i < schemas.size(); ++i) {
      if (joined.no_rows()) first = files[i].path();
      if (files[i].accepted() && !joined.no_rows()) ForgetZones(*schemas[i].mutable_row());
      try {
        DropRowNumbersUnlessShared(joined, schemas[i]);
        JoinSchemas(joined, schemas[i]);
      } catch (const Error& error) {
        throw Error(error.kind(), "{}: its schema differs from that of {}: {}", files[i].path(),
                    first, error.what());
      }
    }
    files = files.subspan(schemas.size());
  }
  SettleSchema(joined);
  return joined;
}

}  // namespace

std::optional<Partition> FindPartition(std::string_view path, std::string_view key) {
  for (std::string_view folder = FolderOf(path); !folder.empty(); folder = FolderOf(folder)) {
    std::optional<Partition> partition = PartitionOf(folder);
    if (partition && partition->key == key) return partition;
  }
  return std::nullopt;
}

bool AreParquet(std::span<const pb::InputFile> files, std::string_view format_name) {
  if (!format_name.empty()) return format_name == kParquetName;
  const auto first = std::ranges::find_if_not(files, IsDocumentOrPicture);
  return std::ranges::any_of(files, IsNamedParquet) ||
         (first != files.end() && HasParquetMagic(*first));
}

void SettleParquet(std::span<const std::string> paths, std::string_view format_name,
                   const ListingOptions& options, Inputs& inputs) {
  if (const auto pipe = std::ranges::find_if(inputs.files, &pb::InputFile::stream);
      pipe != inputs.files.end()) {
    throw Refusal(pipe->path(), 0, "Parquet is read from its end, so it cannot come from a pipe");
  }
  const Roots roots(paths);
  RefuseLoggedTables(inputs.files, roots, /*settled=*/!format_name.empty());
  LeaveOutCompanions(inputs);
  RequireSets(options.sets, paths, inputs.files);
  inputs.format = ParseFormatName(kParquetName);
  const size_t at_once = options.footers_at_once(inputs.files);
  const pb::ParquetSchema schema = SchemaOfAll(inputs.files, roots, options.columns, at_once);
  if (format_name.empty() && options.columns.empty()) {
    RefuseLostPartitions(inputs.files, roots, schema.row());
  }
  inputs.format.set_header(ParquetHeaderOf(schema));
}

}  // namespace eshuf
