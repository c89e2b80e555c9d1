#include "cluster/client/load/sources.h"

#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "cluster/protocol/roots.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// Of each input, from the files of a list. One that is given twice has the same records each time.
std::vector<uint64_t> RecordsOfEach(const Inputs& inputs, const pb::BlockList& whole) {
  struct Count {
    uint64_t records = 0;
    uint64_t times = 0;
  };
  std::unordered_map<std::string_view, Count> counts(inputs.files.size());
  for (const pb::DatasetFile& file : whole.files()) counts[file.path()].records += file.records();
  for (const pb::InputFile& file : inputs.files) ++counts[file.path()].times;
  std::vector<uint64_t> each;
  each.reserve(inputs.files.size());
  for (const pb::InputFile& file : inputs.files) {
    const Count& count = counts[file.path()];
    each.push_back(count.records / count.times);
  }
  return each;
}

// Resolves the links of many paths, and those of each folder only once.
class RealPaths {
 public:
  // As std::filesystem::weakly_canonical.
  std::string Of(const std::string& path) {
    char target = 0;
    const bool is_no_link = readlink(path.c_str(), &target, 1) < 0 && errno == EINVAL;
    if (!is_no_link) return std::filesystem::weakly_canonical(path);
    const std::string_view name = LastComponent(path);
    const auto [folder, is_new] = folders_.try_emplace(path.substr(0, path.size() - name.size()));
    if (is_new) folder->second = std::filesystem::weakly_canonical(folder->first + '.');
    return JoinPath(folder->second, name);
  }

 private:
  std::unordered_map<std::string, std::string> folders_;
};

bool IsLocalFile(const pb::InputFile& file) { return !file.stream() && !IsS3Url(file.path()); }

std::string RealPathOf(const Inputs& inputs, const pb::InputFile& file) {
  const auto found = inputs.real_paths.find(file.path());
  return found == inputs.real_paths.end() ? "" : found->second;
}

void SetSource(const Inputs& inputs, const pb::InputFile& input, const std::string& path,
               pb::DatasetFile& file) {
  *file.mutable_source() = input;
  file.mutable_source()->clear_list();
  file.mutable_source()->clear_accepted();
  file.mutable_source()->set_path(path == file.path() ? "" : path);
  file.set_real_path(RealPathOf(inputs, input));
  if (!input.has_index()) return;
  file.mutable_source()->mutable_index()->set_path(MegatronIndexPath(path));
  file.set_real_index_path(RealPathOf(inputs, input.index()));
}

std::unordered_set<std::string_view> ReadByWorkers(std::span<const pb::InputUnit> planned,
                                                   std::span<const LoadedUnit> loaded) {
  std::unordered_set<std::string_view> paths;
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
  std::unordered_set<std::string_view> seen;
  for (const pb::InputFile& file : inputs.files) {
    const std::string& path = file.path();
    if (!seen.insert(path).second) {
      throw Error(ErrorKind::kInvalid,
                  "--cache is refused, since {} is given twice. Give it once, and repeat its "
                  "records with `submit --repeat`",
                  path);
    }
    if (file.stream()) {
      throw Error(ErrorKind::kInvalid, "--cache is refused, since {} can be read only once", path);
    }
  }
}

std::string LastingPath(const std::string& path) {
  if (IsPlainlyAbsolute(path)) return path;
  std::filesystem::path lasting;
  for (const std::filesystem::path& step : std::filesystem::absolute(path)) {
    if (step == ".") continue;
    lasting /= step;
    std::error_code is_gone;
    const auto above = step == ".." ? std::filesystem::canonical(lasting, is_gone) : lasting;
    if (!is_gone) lasting = above;
  }
  return lasting;
}

FileIdentities IdentifyFiles(Inputs& inputs) {
  RealPaths paths;
  const auto find = [&](const std::string& path) {
    if (IsS3Url(path)) return path;
    std::string real = paths.Of(path);
    if (real != LastingPath(path)) inputs.real_paths[path] = real;
    return real;
  };
  FileIdentities identities(inputs.files.size());
  for (const pb::InputFile& file : inputs.files) {
    if (file.stream()) continue;
    const std::string text =
        fmt::format("{}:{}:{}", file.size(), file.version(), find(file.path()));
    identities[file.path()] = LoadAs<uint64_t>(Sha256(text).data());
    if (file.has_index()) find(file.index().path());
  }
  return identities;
}

void ListEachFile(const Inputs& inputs, pb::BlockList& whole) {
  const std::vector<uint64_t> records = RecordsOfEach(inputs, whole);
  whole.clear_files();
  google::protobuf::RepeatedPtrField<std::string> empty;
  for (size_t index = 0; index < records.size(); ++index) {
    const pb::InputFile& input = inputs.files[index];
    if (records[index] == 0) {
      if (!input.stream())
        *empty.Add() = IsLocalFile(input) ? LastingPath(input.path()) : input.path();
      continue;
    }
    pb::DatasetFile& file = *whole.add_files();
    file.set_path(input.path());
    file.set_records(records[index]);
    file.mutable_empty_before()->Swap(&empty);
  }
  if (whole.files().empty()) return;
  whole.mutable_files()->rbegin()->mutable_empty_after()->Swap(&empty);
  std::error_code is_gone;  // Then no path is relative.
  whole.mutable_files(0)->set_working_folder(std::filesystem::current_path(is_gone).string());
  whole.mutable_files(0)->set_header_rows(inputs.files.front().header_rows());
}

void NoteSources(const Inputs& inputs, std::span<const pb::InputUnit> planned,
                 std::span<const LoadedUnit> loaded, const pb::SignedRoots& roots,
                 pb::BlockList& whole) {
  NoteBeginnings(planned, loaded, whole);
  const std::unordered_set<std::string_view> read_by_workers = ReadByWorkers(planned, loaded);
  const std::vector<std::string> folders(roots.roots().begin(), roots.roots().end());
  auto next = whole.mutable_files()->begin();
  for (const pb::InputFile& input : inputs.files) {
    // An input without records has no entry.
    if (next == whole.mutable_files()->end() || next->path() != input.path()) continue;
    pb::DatasetFile& file = *next++;
    if (read_by_workers.contains(input.path())) {
      SetSource(inputs, input, input.path(), file);
    } else if (IsLocalFile(input) && !IsParquet(inputs.format) && !folders.empty()) {
      const std::string path = LastingPath(input.path());
      if (IsUnderAny(path, folders) || IsUnderAny(RealPathOf(inputs, input), folders)) {
        SetSource(inputs, input, path, file);
      }
    }
  }
}

}  // namespace eshuf
