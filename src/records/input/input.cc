#include "records/input/input.h"

#include <algorithm>
#include <map>
#include <set>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/format/set_names.h"
#include "records/format/text/csv_header.h"
#include "records/input/extent_reader.h"
#include "records/input/key_ledger.h"
#include "records/input/megatron_files.h"
#include "records/input/own_output.h"
#include "records/input/parquet_library.h"
#include "records/input/parquet_tables.h"
#include "records/input/rules/checks.h"
#include "records/input/token_files.h"

namespace eshuf {
namespace {

// So that opening many tiny files is shared among readers too.
constexpr uint64_t kUnitFilesMax = 512;

constexpr uint64_t kRulesAtOnceMax = 6;

// Metadata and leftovers are read only as the sole input, since a shell expands `FOLDER/*` into
// single files.
void AddFiles(const std::string& path, Listing listing, bool sole_input, Inputs& inputs) {
  listing.left_out += std::erase_if(listing.files, [&](const pb::InputFile& file) {
    if (!sole_input && IsJobLeftover(file.path())) return true;
    return (file.path() != path || !sole_input) &&
           (IsMetadataName(file.path()) || IsOwnManifest(file));
  });
  std::ranges::sort(listing.files, {}, &pb::InputFile::path);
  std::ranges::move(listing.files, std::back_inserter(inputs.files));
  inputs.files_left_out += listing.left_out;
}

Inputs ListFiles(std::span<const std::string> paths, const ListingOptions& options) {
  Inputs inputs;
  uint64_t found = 0;
  uint64_t path_bytes = 0;
  const auto list_bytes = [&] { return FileListBytes(found, path_bytes); };
  for (size_t index = 0; index < paths.size(); ++index) {
    const uint64_t room = options.bytes_max - std::min(options.bytes_max, list_bytes());
    Listing listing = ListWithMegatronPrefix(paths[index], room, paths);
    found += listing.found;
    path_bytes += listing.path_bytes;
    if (list_bytes() > options.bytes_max) continue;
    // An input that has no other files is the output itself, which the command goes on to refuse.
    if (options.is_output && !std::ranges::all_of(listing.files, std::ref(options.is_output)))
      std::erase_if(listing.files, std::ref(options.is_output));
    const size_t first = inputs.files.size();
    AddFiles(paths[index], std::move(listing), paths.size() == 1, inputs);
    for (pb::InputFile& file : std::span(inputs.files).subspan(first)) file.set_source(index);
  }
  if (list_bytes() > options.bytes_max) options.refuse(found, path_bytes);
  CHECK(list_bytes() <= options.bytes_max);
  return inputs;
}

// This looks at all inputs together, since a shell expands `FOLDER/*` into single files.
void LeaveOutDescriptions(Inputs& inputs) {
  std::set<std::string> wanted;
  for (const pb::InputFile& file : inputs.files) {
    for (std::string& path : DescribedFiles(file.path())) wanted.insert(std::move(path));
  }
  std::set<std::string> present;
  for (const pb::InputFile& file : inputs.files) {
    if (wanted.contains(file.path())) present.insert(file.path());
  }
  inputs.files_left_out += std::erase_if(inputs.files, [&](const pb::InputFile& file) {
    return std::ranges::any_of(DescribedFiles(file.path()),
                               [&](const std::string& path) { return present.contains(path); });
  });
}

void CheckStreamsDiffer(std::span<const pb::InputFile> files) {
  std::set<std::string_view> streams;
  for (const pb::InputFile& file : files) {
    if (file.stream() && !streams.insert(file.path()).second) {
      throw Error(ErrorKind::kInvalid, "{}: a pipe can be read only once", file.path());
    }
  }
}

// The count goes into new keys, so it must never change.
void CountNamesakes(Inputs& inputs) {
  std::map<std::string, uint32_t> seen;
  for (pb::InputFile& file : inputs.files) file.set_namesakes(seen[DecodedName(file.path())]++);
}

void FindNamesakesApart(Inputs& inputs) {
  std::set<std::string_view> paths;
  std::map<std::string, const pb::InputFile*> firsts;
  for (const pb::InputFile& file : inputs.files) {
    if (!paths.insert(file.path()).second) continue;
    const pb::InputFile& first = *firsts.try_emplace(DecodedName(file.path()), &file).first->second;
    if (first.source() == file.source()) continue;
    inputs.namesakes_apart.emplace(first.path(), file.path());
    return;
  }
}

// From the first file that has one. Readers check the others.
void TakeHeader(Inputs& inputs) {
  const std::unique_ptr<RecordFormat> format = MakeRecordFormat(inputs.format);
  if (!format->has_header()) return;
  for (const pb::InputFile& file : inputs.files) {
    const FileStart start = ReadFileStart(inputs.format, file, /*check_length=*/false);
    if (start.header.empty()) continue;
    inputs.format.set_header(start.header);
    const std::string name = file.shard() ? "" : format->FullName(start.header, start.below);
    if (!name.empty()) inputs.format.set_name(name);
    return;
  }
}

// Any record may have come first in a shard, so only its manifest can tell what it holds.
void SettleFormat(std::string_view format_name, const std::vector<std::string>& written,
                  Inputs& inputs) {
  const bool only_shards = std::ranges::count(written, written.front()) == std::ssize(written);
  inputs.format = ChooseFormat(inputs.files,
                               format_name.empty() && only_shards ? written.front() : format_name);
  const auto mark_shards = [&] {
    for (size_t i = 0; i < written.size(); ++i) {
      inputs.files[i].set_shard(written[i] == inputs.format.name());
    }
  };
  mark_shards();
  const pb::InputFile::HeaderRows header_rows = HeaderRowsIn(format_name);
  for (pb::InputFile& file : inputs.files) file.set_header_rows(header_rows);
  TakeHeader(inputs);
  mark_shards();
  for (size_t i = 0; inputs.format.guessed() && i < written.size(); ++i) {
    if (written[i].empty() || inputs.files[i].shard()) continue;
    throw Error(
        ErrorKind::kInvalid,
        "the inputs disagree: {} was written as {}, but the names of the inputs suggest {}. "
        "Read all as one format with --format",
        inputs.files[i].path(), written[i], inputs.format.name());
  }
}

// `split` leaves a header in the first part, a program puts it in all, and JSON has several lines
// in the largest.
void MarkFollowingParts(Inputs& inputs) {
  std::map<std::string, std::vector<pb::InputFile*>> tables;
  for (pb::InputFile& file : inputs.files) {
    const std::optional<std::string> table = TableOfPart(file.path());
    if (table && file.size() > 0) tables[*table].push_back(&file);
  }
  for (const auto& [table, parts] : tables) {
    for (pb::InputFile* part : parts) part->set_follows_part(true);
    std::ranges::max(parts, {}, &pb::InputFile::size)->clear_follows_part();
    if (inputs.format.name() != "jsonl") parts.front()->clear_follows_part();
  }
}

void Settle(std::span<const std::string> paths, std::string_view format_name,
            const ListingOptions& options, Inputs& inputs) {
  if (format_name.ends_with(kUnchecked)) {
    format_name.remove_suffix(kUnchecked.size());
    for (pb::InputFile& file : inputs.files) file.set_accepted(true);
  }
  const Evidence evidence{.paths = paths, .format_name = format_name, .columns = options.columns};
  Inspect(Stage::kListed, options.rules, evidence, inputs);
  const std::string named = PairTokenFiles(format_name, inputs);
  format_name = named;
  Inspect(Stage::kIndexesPaired, options.rules, evidence, inputs);
  CheckStreamsDiffer(inputs.files);
  const std::vector<std::string> written = ShardFormats(
      inputs.files, [&](uint64_t bytes) { options.admit_manifests(inputs.files, bytes); });
  if (AreParquet(inputs.files, format_name.empty() ? written.front() : format_name)) {
    return SettleParquet(paths, format_name, options, inputs);
  }
  if (!options.columns.empty()) {
    throw Error(ErrorKind::kInvalid,
                "--columns is for Parquet. Other records are kept as they are");
  }
  SettleFormat(format_name, written, inputs);
  if (inputs.format.name().starts_with("fixed:")) SettleTokenFiles(inputs);
  if (inputs.format.guessed() && MakeRecordFormat(inputs.format)->is_text()) {
    MarkFollowingParts(inputs);
  }
  Inspect(Stage::kFormatKnown, options.rules, evidence, inputs);
  if (HasKeys(inputs.format)) CountNamesakes(inputs);
  if (inputs.format.new_keys()) FindNamesakesApart(inputs);
  inputs.notes = HeaderNotes(inputs.format, inputs.files);
  std::ranges::move(PartitionNotes(paths, inputs), std::back_inserter(inputs.notes));
}

ListingOptions WithThreadsForRules(ListingOptions options, const Inputs& inputs) {
  uint64_t path_bytes = 0;
  for (const pb::InputFile& file : inputs.files) path_bytes += file.path().size();
  const uint64_t lists = options.bytes_max / FileListBytes(inputs.files.size() + 1, path_bytes);
  options.rules.threads = std::clamp<uint64_t>(lists / 2, 1, kRulesAtOnceMax);
  return options;
}

// Where the file's extents begin, but for the first.
std::vector<uint64_t> SplitPoints(const pb::Format& format, const RecordFormat& record_format,
                                  const pb::InputFile& file, uint64_t unit_bytes) {
  // Their readers find the next line or row group themselves.
  const bool anywhere = record_format.terminator().size() == 1 || IsParquet(format);
  const uint64_t step =
      anywhere ? 1 : std::max(record_format.row_bytes(), record_format.token_bytes());
  if (step == 0 || file.size() <= unit_bytes || !CanReread(file)) return {};
  if (file.list().path().ends_with(".gz")) return {};  // It can be read only from its start.
  // In text, no extent may begin within a BOM.
  const uint64_t begin = anywhere
                             ? std::min<uint64_t>(file.size(), 4)
                             : ReadFileStart(format, file, /*check_length=*/true).records_offset;
  const uint64_t steps = (file.size() - begin) / step;
  const uint64_t parts = std::min(steps, DivideUp(file.size(), unit_bytes));
  std::vector<uint64_t> points;
  for (uint64_t part = 1; part < parts; ++part) {
    points.push_back(begin + (ShareStart(steps, part, parts) * step));
  }
  return points;
}

// What a reader finds where a writer has put the format's header.
std::string HeaderReadBack(const pb::Format& format) {
  if (IsParquet(format)) {
    const pb::ParquetSchema schema = ParseParquetHeader(format.header());
    return schema.old_rows() ? format.header() : ParquetHeaderOf(schema);
  }
  pb::InputFile shard;
  shard.set_path("a shard of this format");
  const std::unique_ptr<RecordFormat> records = MakeRecordFormat(format);
  return records->MakeCutter(shard)->ReadPreamble(records->ShardHeader(0), true).value().header;
}

// The rest of a header only spells these out, and does so otherwise if columns were left out.
std::string ColumnsAndNotes(const pb::Format& parquet) {
  pb::ParquetSchema schema = ParseParquetHeader(parquet.header());
  if (!schema.old_rows()) schema.clear_files();
  return schema.SerializeAsString();
}

std::optional<std::string> CommonName(const pb::Format& one, const pb::Format& other) {
  if (one.name() == other.name() || FitsDialect(other, one.name())) return one.name();
  if (FitsDialect(one, other.name())) return other.name();
  return std::nullopt;
}

}  // namespace

Inputs ListSources(std::span<const std::string> paths, std::string_view format_name,
                   const ListingOptions& options) {
  Inputs inputs = ListFiles(paths, options);
  if (inputs.files.empty()) {
    throw Error(ErrorKind::kInvalid, "no input files{}{}", paths.empty() ? "" : " in " + paths[0],
                inputs.files_left_out == 0
                    ? ""
                    : ": metadata, and names that begin with . or _ are left out");
  }
  LeaveOutDescriptions(inputs);
  try {
    Settle(paths, format_name, WithThreadsForRules(options, inputs), inputs);
  } catch (const ArrowNeeded&) {
    throw;
  } catch (const Error& error) {
    if (inputs.refusal && error.kind() == ErrorKind::kInvalid) throw Error(*inputs.refusal);
    throw;
  }
  return inputs;
}

Inputs ListInputs(std::span<const std::string> paths, std::string_view format_name,
                  const ListingOptions& options) {
  Inputs inputs = ListSources(paths, format_name, options);
  for (pb::InputFile& file : inputs.files) file.clear_source();
  return inputs;
}

void CountNamesakesWithinSources(Inputs& inputs,
                                 const std::set<const pb::InputFile*>& part_starts) {
  std::map<std::pair<uint32_t, std::string>, uint32_t> seen;
  for (pb::InputFile& file : inputs.files) {
    if (part_starts.contains(&file)) seen.clear();
    file.set_namesakes(seen[{file.source(), DecodedName(file.path())}]++);
  }
}

pb::Format JoinFormats(const pb::Format& first, const pb::Format& second) {
  const std::optional<std::string> name = CommonName(first, second);
  if (!name) {
    const bool tables = first.name().starts_with("csv") && second.name().starts_with("csv");
    throw Error(ErrorKind::kInvalid, "the formats differ: {} and {}{}", first.name(), second.name(),
                tables ? ". If the files are alike, add both with the same --format, which names "
                         "their separator"
                       : "");
  }
  if (first.new_keys() != second.new_keys()) {
    throw Error(ErrorKind::kInvalid, "the formats differ: webdataset and webdataset:rekey");
  }
  const auto [narrow, wide] = std::minmax({first.token_bytes(), second.token_bytes()});
  if (narrow != 0 && narrow != wide) {
    throw Error(ErrorKind::kInvalid, "by their llm.c headers, the tokens have {} and {} bytes",
                narrow, wide);
  }
  pb::Format joined = first.header().empty() && !second.header().empty() ? second : first;
  joined.set_name(*name);
  joined.set_token_bytes(wide);
  if (first.extension() != second.extension()) {
    joined.set_extension(ParseFormatName(first.name()).extension());
  }
  if (first.header().empty() || second.header().empty() || first.header() == second.header())
    return joined;
  if (IsParquet(first)) {
    pb::ParquetSchema schema = ParseParquetHeader(first.header());
    const std::string before = ParquetHeaderOf(schema);
    JoinSchemas(schema, ParseParquetHeader(second.header()));
    // A header of version 1 stays as it is.
    if (ParquetHeaderOf(schema) != before) joined.set_header(ParquetHeaderOf(schema));
    return joined;
  }
  const std::unique_ptr<RecordFormat> format = MakeRecordFormat(joined);
  const std::string one = format->HeaderIdentity(first.header());
  const std::string other = format->HeaderIdentity(second.header());
  if (one == other) return joined;
  throw Error(ErrorKind::kInvalid, "the headers differ: `{:.200}` and `{:.200}`", one, other);
}

bool AreSameFormat(const pb::Format& one, const pb::Format& other) {
  if (!CommonName(one, other) || one.new_keys() != other.new_keys()) return false;
  if (one.header() == other.header()) return true;
  return IsParquet(one) &&
         (ParquetHeaderIdentity(one.header()) == ParquetHeaderIdentity(other.header()) ||
          ColumnsAndNotes(one) == ColumnsAndNotes(other));
}

void CheckFormat(const pb::Format& format) {
  const pb::Format named = ParseFormatName(format.name());
  const bool tsv = format.name() == "lines" && format.extension() == "tsv";
  if (named.name() != format.name() || (named.extension() != format.extension() && !tsv) ||
      (format.new_keys() && !HasKeys(format)) || HeaderReadBack(format) != format.header()) {
    throw Error(ErrorKind::kInvalid, "the format `{}` has a wrong extension or header",
                format.name());
  }
}

std::vector<pb::InputUnit> PlanUnits(const Inputs& inputs, uint64_t unit_bytes) {
  unit_bytes = std::max<uint64_t>(unit_bytes, 1);
  const std::unique_ptr<RecordFormat> format = MakeRecordFormat(inputs.format);
  std::vector<pb::InputUnit> units;
  uint64_t room = 0;
  const auto add = [&](const pb::InputFile& file, uint64_t begin, uint64_t end) {
    const uint64_t weight =
        file.stream() ? unit_bytes : std::max(end - begin, DivideUp(unit_bytes, kUnitFilesMax));
    if (weight > room || begin > 0 || file.source() != SourceOf(units.back())) {
      units.emplace_back();
      room = unit_bytes;
    }
    room -= std::min(room, weight);
    *units.back().add_extents() = MakeExtent(file, begin, end);
  };
  std::vector<std::vector<uint64_t>> points(inputs.files.size());
  InParallel(points.size(), points.empty() ? 1 : RequestsAtOnce(inputs.files.back().path()),
             [&](size_t index) {
               points[index] = SplitPoints(inputs.format, *format, inputs.files[index], unit_bytes);
             });
  for (size_t index = 0; index < points.size(); ++index) {
    const pb::InputFile& file = inputs.files[index];
    uint64_t begin = 0;
    for (const uint64_t end : points[index]) add(file, std::exchange(begin, end), end);
    add(file, begin, file.size());
  }
  return units;
}

}  // namespace eshuf
