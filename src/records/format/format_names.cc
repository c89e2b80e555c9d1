#include "records/format/format_names.h"

#include <algorithm>
#include <array>
#include <map>

#include "records/format/file_names.h"
#include "records/format/magic.h"
#include "records/format/record_format.h"
#include "records/format/text/dialect.h"

namespace eshuf {
namespace {

struct Known {
  std::string_view name;
  std::array<std::string_view, 3> extensions;  // Shards get the first.
  std::unique_ptr<RecordFormat> (*make)(const pb::Format&);
  bool has_options = false;
};

constexpr std::array kFormats = std::to_array<Known>({
    {"lines", {"txt", "tsv"}, MakeLinesFormat},
    {"jsonl", {"jsonl", "ndjson", "json"}, MakeJsonlFormat},
    {"csv", {"csv"}, MakeCsvFormat, true},
    {"tsv", {"tsv"}, MakeCsvFormat, true},
    {"fixed", {"bin"}, MakeFixedFormat, true},
    {"tokens", {"bin"}, MakeTokensFormat, true},
    {"megatron", {"bin"}, MakeMegatronFormat, true},
    {"npy", {"npy"}, MakeNpyFormat},
    {"parquet", {"parquet"}, MakeParquetFormat},
    {"webdataset", {"tar"}, MakeWebdatasetFormat},
    {"tfrecord", {"tfrecord", "tfrecords"}, MakeTfrecordFormat},
});

// Files that lie among data without being data. By themselves they are lines.
constexpr std::string_view kDocument = "a document";
constexpr std::array kDocumentStems = std::to_array<std::string_view>({"readme", "license"});
constexpr std::array kDocumentExtensions = std::to_array<std::string_view>(
    {"md", "rst", "html", "pdf", "py", "sh", "ipynb", "yaml", "yml", "toml", "md5", "sha256"});

const Known& FindKnown(std::string_view name) {
  const std::string_view family = name.substr(0, name.find(':'));
  const auto* const known = std::ranges::find(kFormats, family, &Known::name);
  if (known != kFormats.end() && (family == name || known->has_options)) return *known;
  throw Error(ErrorKind::kInvalid, "there is no format `{}`. Use {}", name, kFormatNames);
}

const Known* KnownBy(std::string_view extension) {
  return std::ranges::find_if(kFormats, [&](const Known& candidate) {
    return !extension.empty() && std::ranges::count(candidate.extensions, extension) > 0;
  });
}

std::string_view KindOf(const pb::InputFile& file) {
  const std::string extension = ExtensionOf(file.path());
  if (const auto foreign = ForeignExtension(extension)) {
    throw Error(ErrorKind::kInvalid, "{}: {}", file.path(), *foreign);
  }
  const Known* const known = KnownBy(extension);
  if (known != kFormats.end() && known != kFormats.begin()) return known->name;
  return IsDocument(file) ? kDocument : kFormats.front().name;
}

std::string_view NameFromFiles(std::span<const pb::InputFile> files) {
  struct Group {
    size_t count = 0;
    const pb::InputFile* first = nullptr;
  };
  std::map<std::string_view, Group> groups;
  for (const pb::InputFile& file : files) {
    Group& group = groups[KindOf(file)];
    if (group.count++ == 0) group.first = &file;
  }
  const auto rank = [](const auto& entry) {
    return entry.first == kDocument ? 0 : entry.second.count;
  };
  const auto [kind, most] = *std::ranges::max_element(groups, {}, rank);
  groups.erase(kind);
  if (!groups.empty()) {
    const auto& [odd_kind, odd] = *groups.begin();
    throw Error(ErrorKind::kInvalid,
                "the inputs disagree: by their names, {} is {} but {} is {}. Leave one out, or "
                "read all as one format with --format",
                odd.first->path(), odd_kind, most.first->path(), kind);
  }
  if (kind == "fixed") {
    throw Error(ErrorKind::kInvalid,
                "{}: give the size of a row with --format fixed:BYTES, or for documents of tokens "
                "their type and last id with --format tokens:TYPE:EOS",
                most.first->path());
  }
  return kind == kDocument ? kFormats.front().name : kind;
}

}  // namespace

std::string ExtensionOf(std::string_view path) {
  const std::string name = DecodedName(WithoutShardNumber(DecodedName(path)));
  const size_t dot = name.rfind('.');
  return dot == std::string::npos ? "" : name.substr(dot + 1);
}

bool IsExtensionOfFormat(std::string_view extension) {
  return KnownBy(extension) != kFormats.end();
}

bool IsDocument(const pb::InputFile& file) {
  const std::string name = DecodedName(file.path());
  return std::ranges::count(kDocumentExtensions, ExtensionOf(file.path())) > 0 ||
         std::ranges::count(kDocumentStems, name.substr(0, name.find('.'))) > 0;
}

std::unique_ptr<RecordFormat> MakeRecordFormat(const pb::Format& format) {
  return FindKnown(format.name()).make(format);
}

pb::Format ParseFormatName(std::string_view name) {
  pb::Format format;
  format.set_drop_remainder((name.starts_with("fixed:") || name.starts_with("tokens:")) &&
                            name.ends_with(kDropRemainder));
  if (format.drop_remainder()) name.remove_suffix(kDropRemainder.size());
  format.set_new_keys(name == "webdataset:rekey");
  format.set_name(std::string(format.new_keys() ? "webdataset" : name));
  const Known& known = FindKnown(format.name());
  format.set_extension(std::string(known.extensions.front()));
  if (known.make == MakeCsvFormat) {
    format.set_name(Dialect::Parse(name).With(pb::InputFile::UNSTATED).Name());
  }
  if (const uint64_t row_bytes = MakeRecordFormat(format)->row_bytes(); row_bytes > 0) {
    format.set_name(fmt::format("fixed:{}", row_bytes));
  }
  return format;
}

pb::InputFile::HeaderRows HeaderRowsIn(std::string_view name) {
  const bool table = name.starts_with("csv:") || name.starts_with("tsv:");
  return table ? Dialect::Parse(name).header_rows : pb::InputFile::UNSTATED;
}

pb::Format ChooseFormat(std::span<const pb::InputFile> files, std::string_view format_name) {
  pb::Format format = ParseFormatName(format_name.empty() ? NameFromFiles(files) : format_name);
  format.set_guessed(format_name.empty());
  const auto is_tsv = [](const pb::InputFile& file) { return ExtensionOf(file.path()) == "tsv"; };
  if (format.name() == "lines" && std::ranges::all_of(files, is_tsv)) format.set_extension("tsv");
  return format;
}

}  // namespace eshuf
