#include "app/cli/shuffle_folder.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "cluster/client/read/job.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/input/own_output.h"
#include "records/output/folder_draft.h"
#include "records/output/output_draft.h"
#include "records/output/output_reader.h"
#include "records/output/shared_output.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

std::set<std::string> NamesIn(const std::string& folder) {
  std::set<std::string> names = NamesIfAllowed(folder).value_or(std::set<std::string>());
  names.erase("lost+found");
  return names;
}

bool HasNameThatBegins(const std::set<std::string>& names, std::string_view start) {
  return std::ranges::any_of(names, [&](const auto& name) { return name.starts_with(start); });
}

// A new draft removes those of processes that have ended, and refuses those of others.
void RemoveKilledDrafts(const std::string& folder) {
  if (HasNameThatBegins(NamesIn(folder), kDraftName)
          ? !FindManifest(folder)
          : !IsS3Url(folder) && FolderDraft::IsBegunBeside(folder)) {
    const OutputDraft passing(folder);
  }
}

}  // namespace

Error OccupiedFolder(const std::string& folder, std::string_view by) {
  return {ErrorKind::kConflict,
          "{}: the output folder is not empty (it holds {}), and is never overwritten", folder, by};
}

bool IsOccupiedFolder(const Error& error) {
  return std::string_view(error.what()).find(": the output folder is not empty (") !=
         std::string_view::npos;
}

FolderState LookAtOutput(const std::string& folder, const LocalShuffleOptions& options) {
  if (!IsS3Url(folder)) RequireLocalPath(folder);
  RemoveKilledDrafts(folder);
  // A killed run's export may go on. Shards come after the claim, which goes after the manifest.
  std::set<std::string> names = NamesIn(folder);
  if (names.empty()) return FolderState::kEmpty;
  const bool is_claimed = names.erase(std::string(kNotesName)) > 0 &&
                          HasNameThatBegins(NamesIn(JoinPath(folder, kNotesName)), kClaimPrefix);
  if (FindManifest(folder)) {
    const Manifest manifest = ReadManifest(folder);
    const bool may_be_ours =
        manifest.epoch == options.epoch &&
        options.shards.value_or(manifest.shards.size()) == manifest.shards.size();
    if (!may_be_ours) throw OccupiedFolder(folder, "another manifest");
    RequireNoOtherShards(folder, manifest);
    return FolderState::kFinished;
  }
  if (is_claimed) return FolderState::kBegun;
  if (!names.empty()) throw OccupiedFolder(folder, *names.begin());
  return FolderState::kEmpty;
}

bool MayHaveClaimed(Connection& cluster, const std::string& job, const std::string& folder) {
  Result<std::unique_ptr<JobReader>> reader =
      cluster.Run(Try(JobReader::Open(cluster.api(), job, {})));
  if (!reader.ok() || FindManifest(folder)) return true;
  const EpochLayout& layout = reader.value()->layout();
  return std::ranges::any_of(std::array{false, true}, [&](bool zstd) {
    return SharedOutput(folder, layout.MakeOutputPlan(zstd), layout.MakeManifest()).claim().Holds();
  });
}

std::function<bool(const pb::InputFile&)> FilesOfFolder(const std::string& folder) {
  return [own = OneSpelling(folder),
          known = std::map<std::string, bool>()](const pb::InputFile& file) mutable {
    const auto [place, is_new] = known.try_emplace(std::string(FolderOf(file.path())));
    if (is_new) place->second = OneSpelling(place->first.empty() ? "." : place->first) == own;
    return place->second && !file.stream();
  };
}

std::string OneSpelling(std::string_view path) {
  std::string full(path);
  if (!IsS3Url(path)) full = std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  return full.substr(0, full.find_last_not_of('/') + 1);
}

}  // namespace eshuf
