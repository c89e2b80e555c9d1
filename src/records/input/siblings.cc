#include "records/input/siblings.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/input/input.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

// As its decoded copy would be named.
std::string DecodedPath(const std::string& path) {
  const std::string name = DecodedName(path);
  const std::string given = path.substr(0, FolderOf(path).size() + name.size());
  return given.ends_with(".tgz") ? given.substr(0, given.size() - 2) + "ar" : given;
}

bool ShellMayHaveMade(const std::string& input, const pb::InputFile& file) {
  return !IsS3Url(input) && file.path().starts_with(input);
}

std::filesystem::path FullPath(const pb::InputFile& file) {
  return std::filesystem::absolute(file.path()).lexically_normal();
}

// Throws if two files of one group have the same key, and different paths.
void RequireDistinct(std::span<const pb::InputFile* const> files, const auto& group_of,
                     const auto& key_of, std::string_view what) {
  std::map<std::pair<size_t, decltype(key_of(*files[0]))>, const pb::InputFile*> seen;
  for (const pb::InputFile* file : files) {
    const pb::InputFile* const first =
        seen.try_emplace({group_of(*file), key_of(*file)}, file).first->second;
    if (first == file || FullPath(*first) == FullPath(*file)) continue;
    throw Error(ErrorKind::kInvalid,
                "{} and {} are {}, so the same records would be read twice. Leave one out. To "
                "repeat records, give the same path twice",
                first->path(), file->path(), what);
  }
}

// A shell's `**` gives folders, and also all that is in them.
void RefuseFoldersBesideTheirFiles(std::span<const std::string> paths,
                                   std::span<const pb::InputFile> files) {
  std::set<std::string_view> named;
  for (const pb::InputFile& file : files) {
    if (file.path() == paths[file.source()]) named.insert(file.path());
  }
  std::map<uint32_t, bool> all_named;  // By the sources that are folders.
  for (const pb::InputFile& file : files) {
    const std::string& input = paths[file.source()];
    if (file.path() == input || !ShellMayHaveMade(input, file)) continue;
    all_named.try_emplace(file.source(), true).first->second &= named.contains(file.path());
  }
  for (const auto& [source, doubled] : all_named) {
    if (!doubled) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an input, and so is each file in it, as a shell makes them of `**`. They "
                "would be read twice: quote the glob. To repeat records, give the same path twice",
                paths[source]);
  }
}

// A shell's `**/` gives a folder, and also all folders in it.
void RefuseFoldersBesideTheirFolders(std::span<const std::string> paths,
                                     std::span<const pb::InputFile> files) {
  std::set<std::string> given;
  for (const std::string& path : paths) given.insert(JoinPath(path, ""));
  std::map<uint32_t, bool> all_given;  // By the sources that have folders in them.
  for (const pb::InputFile& file : files) {
    const std::string folder = JoinPath(paths[file.source()], "");
    const size_t slash = file.path().find('/', folder.size());
    if (slash == std::string::npos || !ShellMayHaveMade(folder, file)) continue;
    all_given.try_emplace(file.source(), true).first->second &=
        given.contains(file.path().substr(0, slash + 1));
  }
  for (const auto& [source, doubled] : all_given) {
    if (!doubled) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an input, and so is each folder in it, as a shell makes them of `**/`. They "
                "would be read twice: give it alone. To repeat records, give the same path twice",
                paths[source]);
  }
}

// The pieces of one file, if `files` begin with some: `xaa`, `xab`, or `x00`, `x01`, and so on.
std::span<const pb::InputFile> PiecesAtStart(std::span<const pb::InputFile> files) {
  const std::string& first = files[0].path();
  const std::string& second = files[1].path();
  const uint64_t size = files[0].size();
  const size_t at = std::ranges::mismatch(first, second).in1 - first.begin();
  if (first.size() != second.size() || at == first.size() || at <= FolderOf(first).size() ||
      first.substr(at + 1) != second.substr(at + 1) || size == 0) {
    return {};
  }
  const bool round = size % 1000 == 0 || size % 1024 == 0;
  const std::string counter = first.substr(at - 1, 2) + second[at];
  if (counter != "aab" && (counter != "001" || !round)) return {};
  size_t count = 1;
  const auto is_named_alike = [&](const pb::InputFile& file) {
    return file.path().size() == first.size() && FolderOf(file.path()) == FolderOf(first) &&
           file.path().starts_with(first.substr(0, at - 1));
  };
  while (count < files.size() && is_named_alike(files[count]) && files[count - 1].size() == size) {
    ++count;
  }
  const bool all_taken = count == files.size() || !is_named_alike(files[count]);
  return all_taken && (round || count > 2) ? files.first(count) : files.first(0);
}

}  // namespace

void RefuseDoubles(std::span<const std::string> paths, bool each_is_meant,
                   std::span<const pb::InputFile> files) {
  if (!each_is_meant) {
    RefuseFoldersBesideTheirFiles(paths, files);
    RefuseFoldersBesideTheirFolders(paths, files);
  }
  const auto group_of = [&](const pb::InputFile& file) -> size_t {
    const bool together = !each_is_meant && ShellMayHaveMade(paths[file.source()], file);
    return together ? paths.size() : file.source();
  };
  std::vector<const pb::InputFile*> all;
  std::map<std::pair<uint64_t, std::string_view>, std::vector<const pb::InputFile*>> alike;
  for (const pb::InputFile& file : files) {
    all.push_back(&file);
    if (file.size() > 0 && !IsS3Url(file.path())) {
      alike[{file.size(), file.version()}].push_back(&file);
    }
  }
  RequireDistinct(
      all, group_of, [](const pb::InputFile& file) { return DecodedPath(file.path()); },
      "copies of one file, by their names");
  const auto inode_of = [](const pb::InputFile& file) {
    const std::optional<struct stat> status = posix::Status(file.path());
    if (!status) throw SystemError(ENOENT, file.path());
    return std::pair(status->st_dev, status->st_ino);
  };
  for (const auto& [size_and_time, group] : alike) {
    if (group.size() > 1)
      RequireDistinct(group, group_of, inode_of, "the same file, through a link");
  }
}

void RefuseCutText(std::span<const pb::InputFile> files) {
  for (; files.size() > 1; files = files.subspan(1)) {
    const std::span<const pb::InputFile> pieces = PiecesAtStart(files);
    for (size_t index = 0; index + 1 < pieces.size() && CanReread(pieces[index]); ++index) {
      const pb::InputFile& piece = pieces[index];
      std::string last(1, '\n');
      StorageFor(piece.path()).Open(piece)->Read(piece.size() - 1, last);
      if (last == "\n") continue;
      throw Error(ErrorKind::kInvalid,
                  "{} seems to end within a line that goes on in {}, as after `split -b`. Join the "
                  "pieces, or pipe them in through `cat`. If they are whole, name their --format",
                  piece.path(), pieces[index + 1].path());
    }
  }
}

}  // namespace eshuf
