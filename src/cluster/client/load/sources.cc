#include "cluster/client/load/sources.h"

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/roots.h"
#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

// Null for one that is given twice, since a dataset's list of files does not tell the two apart.
std::map<std::string_view, const pb::InputFile*> FilesByPath(const Inputs& inputs) {
  std::map<std::string_view, const pb::InputFile*> files;
  for (const pb::InputFile& file : inputs.files) {
    const auto [entry, is_new] = files.try_emplace(file.path(), &file);
    if (!is_new) entry->second = nullptr;
  }
  return files;
}

std::set<std::string_view> ReadByWorkers(std::span<const pb::InputUnit> planned,
                                         std::span<const LoadedUnit> loaded) {
  std::set<std::string_view> paths;
  for (size_t unit = 0; unit < planned.size(); ++unit) {
    if (!loaded[unit].by_worker) continue;
    for (const pb::Extent& extent : planned[unit].extents()) paths.insert(extent.file().path());
  }
  return paths;
}

// See pb::Block::source_begin. A unit's first extent may have no record.
void NoteBeginnings(std::span<const pb::InputUnit> planned, std::span<const LoadedUnit> loaded,
                    pb::BlockList& whole) {
  int first_block = 0;
  for (size_t unit = 0; unit < planned.size(); ++unit) {
    const pb::BlockList& list = loaded[unit].list;
    const pb::Extent& first = planned[unit].extents(0);
    if (!list.blocks().empty() && list.files(0).path() == first.file().path()) {
      whole.mutable_blocks(first_block)->mutable_block()->set_source_begin(first.begin());
    }
    first_block += list.blocks_size();
  }
}

}  // namespace

void RequireCacheable(const Inputs& inputs) {
  for (const auto& [path, file] : FilesByPath(inputs)) {
    if (file == nullptr) {
      throw Error(ErrorKind::kInvalid,
                  "--cache is refused, since {} is given twice. Give it once, and repeat its "
                  "records with `submit --repeat`",
                  path);
    }
    if (file->stream()) {
      throw Error(ErrorKind::kInvalid, "--cache is refused, since {} can be read only once", path);
    }
  }
}

void NoteSources(const Inputs& inputs, std::span<const pb::InputUnit> planned,
                 std::span<const LoadedUnit> loaded, const pb::SignedRoots& roots,
                 pb::BlockList& whole) {
  if (!whole.files().empty()) {
    std::error_code is_gone;  // Then no path is relative.
    whole.mutable_files(0)->set_working_folder(std::filesystem::current_path(is_gone).string());
    whole.mutable_files(0)->set_header_rows(inputs.files.front().header_rows());
  }
  NoteBeginnings(planned, loaded, whole);
  const std::set<std::string_view> read_by_workers = ReadByWorkers(planned, loaded);
  const std::vector<std::string> folders(roots.roots().begin(), roots.roots().end());
  const auto listed = FilesByPath(inputs);
  for (pb::DatasetFile& file : *whole.mutable_files()) {
    const pb::InputFile* const source = listed.at(file.path());
    if (source == nullptr || source->stream()) continue;
    std::string path = file.path();
    if (!read_by_workers.contains(path)) {
      if (IsS3Url(path) || IsParquet(inputs.format)) continue;
      path = std::filesystem::absolute(path);
      if (!IsUnderAny(std::filesystem::path(path).lexically_normal(), folders)) continue;
    }
    *file.mutable_source() = *source;
    file.mutable_source()->set_path(path == file.path() ? "" : path);
    if (source->has_index()) {
      file.mutable_source()->mutable_index()->set_path(MegatronIndexPath(path));
    }
  }
}

}  // namespace eshuf
