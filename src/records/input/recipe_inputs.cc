#include "records/input/recipe_inputs.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/format/record_format.h"
#include "records/format/text/dialect.h"
#include "records/input/key_ledger.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

Inputs ListOwnFiles(const Recipe& recipe, std::string_view format_name,
                    const ListingOptions& options) {
  std::vector<std::string> paths;
  std::vector<int> sources;  // Of each path.
  for (int source = 0; const std::vector<std::string>& files : recipe.files) {
    if (files.empty()) {
      throw Error(ErrorKind::kNotFound,
                  "the recipe names no files of the source {}, as for a team that does not see "
                  "that dataset. Name an input for each source",
                  recipe.mix.sources(source).name());
    }
    paths.insert(paths.end(), files.begin(), files.end());
    sources.resize(paths.size(), source++);
  }
  InParallel(paths.size(), paths.empty() ? 1 : RequestsAtOnce(paths.front()), [&](size_t index) {
    const std::string& path = paths[index];
    if (path != "-" && StorageFor(path).Stat(path)) return;
    throw Error(ErrorKind::kNotFound,
                "source {} differs from the recipe: there is no file {}. If the sources have "
                "moved, name an input for each",
                recipe.mix.sources(sources[index]).name(), path);
  });
  Inputs inputs = ListSources(paths, format_name, options);
  for (pb::InputFile& file : inputs.files) file.set_source(sources[file.source()]);
  return inputs;
}

// Where the files have moved, a source's are told apart by their order.
void ReadAsParts(const Recipe& recipe, Inputs& inputs) {
  std::vector<size_t> seen(recipe.files.size());
  std::set<std::pair<uint32_t, std::string>> begun;
  std::set<const pb::InputFile*> part_starts;
  for (pb::InputFile& file : inputs.files) {
    if (file.source() >= seen.size() || recipe.files[file.source()].empty()) continue;
    const std::vector<std::string>& listed = recipe.files[file.source()];
    const std::string& path = listed[std::min(seen[file.source()]++, listed.size() - 1)];
    if (recipe.skip_headers.contains(path)) file.set_header_rows(pb::InputFile::SKIPPED);
    file.set_keeps_remainder(recipe.keep_remainders.contains(path));
    if (recipe.part_starts.contains(path) && begun.emplace(file.source(), path).second) {
      part_starts.insert(&file);
    }
  }
  if (HasKeys(inputs.format)) CountNamesakesWithinSources(inputs, part_starts);
}

std::string TypesOf(const pb::ParquetField& field) {
  std::string text;
  for (const std::string* part : {&field.name(), &field.type(), &field.meaning()}) {
    text += fmt::format("{}:{}", part->size(), *part);
  }
  for (const pb::ParquetField& child : field.children()) text += '(' + TypesOf(child) + ')';
  return text;
}

void AddZones(const pb::ParquetField& field, std::vector<std::string>& zones) {
  if (!field.zone().empty()) zones.push_back(field.zone());
  for (const pb::ParquetField& child : field.children()) AddZones(child, zones);
}

}  // namespace

// The header of Parquet holds files that Arrow has written, and so depends on Arrow's version.
void NoteFormat(const pb::Format& format, pb::InputFile::HeaderRows header_rows, Recipe& recipe) {
  recipe.read_as = recipe.format = format.name();
  if (format.drop_remainder()) recipe.read_as += kDropRemainder;
  if (format.new_keys()) recipe.read_as += ":rekey";
  if (header_rows != pb::InputFile::UNSTATED) {
    recipe.read_as = Dialect::Parse(format.name()).With(header_rows).Name();
  }
  std::string header = format.header();
  if (IsParquet(format)) {
    const pb::ParquetSchema schema = ParseParquetHeader(std::exchange(header, ""));
    if (!schema.old_rows()) recipe.types = Hex(Sha256(TypesOf(schema.row())));
    AddZones(schema.row(), recipe.zones);
    std::string categories;
    for (const pb::ParquetField& column : schema.row().children()) {
      if (column.has_categories()) categories += Sha256(column.categories().SerializeAsString());
      recipe.columns.push_back(column.name());
      header += fmt::format("{} {}\n", column.name(), column.type());
    }
    if (!categories.empty()) recipe.categories = Hex(Sha256(categories));
  }
  if (!header.empty()) recipe.header = Hex(Sha256(header));
}

void RequireFormat(const pb::Format& format, const Recipe& recipe) {
  Recipe found;
  NoteFormat(format, pb::InputFile::UNSTATED, found);
  const std::string& first = recipe.mix.sources(0).name();
  if (found.format != recipe.format) {
    throw Error(ErrorKind::kInvalid, "source {} differs from the recipe: its format is {}, not {}",
                first, found.format, recipe.format);
  }
  if (found.header != recipe.header) {
    throw Error(ErrorKind::kInvalid, "source {} differs from the recipe: it has another header",
                first);
  }
  if (!recipe.categories.empty() && found.categories != recipe.categories) {
    throw Error(ErrorKind::kInvalid,
                "source {} differs from the recipe: a column's categories would get other codes. "
                "If only their texts matter, take `categories` out of the recipe",
                first);
  }
  if (!recipe.zones.empty() && !found.zones.empty() && found.zones != recipe.zones) {
    throw Error(ErrorKind::kInvalid,
                "source {} differs from the recipe: a column has another time zone. If only the "
                "instants matter, take `zones` out of the recipe",
                first);
  }
  if (!recipe.types.empty() && found.types != recipe.types) {
    throw Error(
        ErrorKind::kInvalid,
        "source {} differs from the recipe: a column has other fields, types or class names",
        first);
  }
}

// The digests tell whether these are the right files, so nothing need be guessed from their names.
Inputs ListForRecipe(const Recipe& recipe, std::span<const std::string> paths,
                     std::string_view format_name, ListingOptions options) {
  options.rules.mode = RuleOptions::Mode::kOff;
  if (options.columns.empty()) options.columns = recipe.columns;
  std::string name(format_name.empty() ? recipe.read_as : format_name);
  if (name == kParquetName) name += kUnchecked;  // Its schemas are checked as it is listed.
  Inputs inputs =
      paths.empty() ? ListOwnFiles(recipe, name, options) : ListSources(paths, name, options);
  ReadAsParts(recipe, inputs);
  AcceptAsTheyAre(inputs);
  return inputs;
}

void AcceptAsTheyAre(Inputs& inputs) {
  for (pb::InputFile& file : inputs.files) {
    file.set_accepted(true);
    file.clear_list();
  }
}

}  // namespace eshuf
