#include "records/input/parquet_tables.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/input/extent_reader.h"
#include "records/input/parquet_library.h"
#include "records/input/partitions.h"
#include "records/input/rules/inspection.h"

namespace eshuf {
namespace {

constexpr size_t kSchemasAtOnce = 128;
constexpr std::array kPictureEndings =
    std::to_array<std::string_view>({".png", ".jpg", ".jpeg", ".gif", ".svg", ".webp"});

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

// A column that is asked for may also be a partition above the root, as in a recipe's list of
// files.
std::vector<std::string> FolderKeys(std::string_view path, const Roots& roots,
                                    std::span<const std::string> columns) {
  std::vector<std::string> keys;
  for (const std::string_view folder : roots.FoldersOf(path)) {
    if (auto partition = PartitionOf(folder)) keys.push_back(std::move(partition->key));
  }
  for (const std::string& column : columns) {
    if (FindPartition(path, column)) keys.push_back(column);
  }
  return keys;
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
                              std::span<const std::string> columns, size_t at_once,
                              std::span<FooterFindings> footers) {
  pb::ParquetSchema joined;
  joined.set_no_rows(true);
  std::string first;
  while (!files.empty()) {
    std::vector<pb::ParquetSchema> schemas(std::min(files.size(), kSchemasAtOnce));
    InParallel(schemas.size(), std::min(at_once, RequestsAtOnce(files.front().path())),
               [&](size_t i) {
                 schemas[i] = ReadParquetSchema(
                     files[i], FolderKeys(files[i].path(), roots, columns), columns, &footers[i]);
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
    footers = footers.subspan(schemas.size());
  }
  SettleSchema(joined);
  return joined;
}

}  // namespace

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
  Evidence evidence{.paths = paths, .format_name = format_name, .columns = options.columns};
  Inspect(Stage::kParquetListed, options.rules, evidence, inputs);
  LeaveOutCompanions(inputs);
  inputs.format = ParseFormatName(kParquetName);
  Inspect(Stage::kFormatKnown, options.rules, evidence, inputs);
  const size_t at_once = options.footers_at_once(inputs.files);
  std::vector<FooterFindings> footers(inputs.files.size());
  evidence.footers = footers;
  inputs.format.set_header(
      ParquetHeaderOf(SchemaOfAll(inputs.files, Roots(paths), options.columns, at_once, footers)));
  Inspect(Stage::kFootersRead, options.rules, evidence, inputs);
}

}  // namespace eshuf
