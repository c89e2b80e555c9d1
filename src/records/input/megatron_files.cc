#include "records/input/megatron_files.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "records/files/in_parallel.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/megatron_index.h"
#include "records/format/tokens.h"
#include "records/input/document_list.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

void ForEachFile(Inputs& inputs, const std::function<void(pb::InputFile&)>& visit) {
  InParallel(inputs.files.size(), RequestsAtOnce(inputs.files.back().path()),
             [&](size_t number) { visit(inputs.files[number]); });
}

// S3 denies a request for a missing object to those who may not list its bucket.
std::optional<pb::InputFile> Look(const std::string& path) {
  try {
    return StorageFor(path).Stat(path);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kDenied) throw;
    return std::nullopt;
  }
}

void FindIndex(bool by_eos, pb::InputFile& file) {
  const std::string path = by_eos ? DocumentListPath(file.path()) : MegatronIndexPath(file.path());
  if (path.empty()) return;
  if (auto index = Look(path)) *file.mutable_index() = *std::move(index);
}

// False if Megatron's index cannot be read. Cutting at each EOS is the way to go on without it.
bool FitsMegatronIndex(const pb::InputFile& file, const pb::Format& format) {
  std::optional<MegatronIndexFile> opened;
  try {
    opened.emplace(file.index());
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInvalid) throw;
    return false;
  }
  const MegatronIndex& index = opened->index;
  if (index.type().bytes != TokenBytesOf(format)) {
    throw Refusal(file.path(), 0, "its index says that its tokens are {}, but the format is {}",
                  index.type().name, format.name());
  }
  if (index.data_bytes() != file.size() && CanReread(file)) {
    throw Refusal(
        file.path(), 0,
        "it has {} bytes, but its index lists {}. If the index is the wrong one, remove it",
        file.size(), index.data_bytes());
  }
  return true;
}

// The files are cut at each EOS, so their indexes serve only for comparing.
void TurnIndexesIntoLists(const pb::Format& format, Inputs& inputs) {
  ForEachFile(inputs, [&](pb::InputFile& file) {
    if (!file.has_index()) return;
    const std::string& path = file.index().path();
    if (!path.ends_with(".idx") || FitsMegatronIndex(file, format)) {
      *file.mutable_list() = file.index();
      if (!IsS3Url(path)) file.mutable_list()->set_path(std::filesystem::absolute(path));
    }
    file.clear_index();
  });
}

// When Megatron trains on PREFIX, it keeps its own order in PREFIX/cache/CLASS_indices/.
bool IsInMegatronCache(const std::string& path) {
  const size_t cache = path.rfind("/cache/");
  return cache != std::string::npos && FolderOf(path).ends_with("_indices/") &&
         Look(path.substr(0, cache) + ".idx");
}

}  // namespace

Listing ListWithMegatronPrefix(const std::string& path, uint64_t bytes_max,
                               std::span<const std::string> all_paths) {
  Storage& storage = StorageFor(path);
  const std::string index = path + ".idx";
  try {
    Listing listing = storage.List(path, bytes_max);
    const size_t cached = std::erase_if(listing.files, [&](const pb::InputFile& file) {
      return file.path() != path && IsInMegatronCache(file.path());
    });
    listing.left_out += cached;
    // A shell expands `FOLDER/*` into the cache's folder and both files.
    const bool is_prefix = cached > 0 && listing.files.empty() &&
                           std::ranges::count(all_paths, index) == 0 && Look(index);
    if (!is_prefix) return listing;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kNotFound || !Look(index)) throw;
  }
  return storage.List(path + ".bin", bytes_max);
}

std::string PairTokenFiles(std::string_view format_name, Inputs& inputs) {
  const bool by_eos = format_name.starts_with("tokens");
  if (!format_name.empty() && !by_eos && !IsMegatron(format_name)) return std::string(format_name);
  ForEachFile(inputs, std::bind_front(FindIndex, by_eos));
  std::set<std::string> indexes;
  for (const pb::InputFile& file : inputs.files) {
    if (file.has_index()) indexes.insert(file.index().path());
  }
  std::erase_if(inputs.files, [&](const pb::InputFile& file) {
    const bool is_index = indexes.contains(file.path());
    if (is_index && !file.path().ends_with(".idx")) ++inputs.files_left_out;
    return is_index;
  });
  if (by_eos) {
    TurnIndexesIntoLists(ParseFormatName(format_name), inputs);
    return std::string(format_name);
  }
  if (format_name.empty() && indexes.empty()) return "";

  const auto bare = std::ranges::find(inputs.files, false, &pb::InputFile::has_index);
  if (bare != inputs.files.end()) {
    throw Error(ErrorKind::kInvalid,
                "{}: it is not a .bin file with Megatron's .idx beside it. Leave it out, or read "
                "all inputs as streams of tokens with --format tokens:TYPE:EOS",
                bare->path());
  }
  if (format_name.empty() || format_name == "megatron") {
    return MegatronIndexFile(inputs.files.front().index()).index.type().FormatName();
  }
  return std::string(format_name);
}

std::vector<pb::InputFile*> FilesAndIndexes(pb::InputUnit& unit) {
  std::vector<pb::InputFile*> files;
  for (pb::Extent& extent : *unit.mutable_extents()) {
    files.push_back(extent.mutable_file());
    if (extent.file().has_index()) files.push_back(extent.mutable_file()->mutable_index());
    if (extent.file().has_list()) files.push_back(extent.mutable_file()->mutable_list());
  }
  return files;
}

RangeReader RangesOf(const pb::InputFile& file, FileReader& reader) {
  return [path = file.path(), &reader](uint64_t offset, std::span<char> into) {
    reader.ExpectEnd(offset + into.size());
    if (reader.Read(offset, into) == into.size()) return;
    throw Refusal(path, offset, "the file has changed since it was listed");
  };
}

}  // namespace eshuf
