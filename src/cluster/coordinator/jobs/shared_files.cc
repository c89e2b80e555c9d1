#include "cluster/coordinator/jobs/shared_files.h"

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <utility>

#include "cluster/coordinator/holdings/search.h"
#include "records/s3/location.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kReadsAtOnce = 8;

struct Listed {
  std::string name;
  StoredDataset dataset;
  std::shared_ptr<const PackedDataset> document{};
};

// Empty for a pipe, and for a relative path whose working folder was not recorded.
std::string FullPathOf(const pb::DatasetFile& file, const std::filesystem::path& folder) {
  if (IsS3Url(file.path())) return file.path();
  const std::string path = (folder / file.path()).lexically_normal();
  const bool is_pipe = file.path() == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd/") ||
                       path.starts_with("/proc/");
  return is_pipe || !path.starts_with('/') ? "" : path;
}

// A path may have held other data at each load, which only a file's identity shows. Files that
// 0.5.0 or earlier loaded lack one, so those are compared by their paths and counts of records.
void RefuseWithin(const std::vector<Listed>& set) {
  struct Seen {
    const Listed* in;
    bool has_identity;
  };
  std::unordered_map<uint64_t, const Listed*> by_identity;
  std::unordered_map<size_t, Seen> by_path;  // By a hash, since there may be millions.
  for (const Listed& listed : set) {
    std::filesystem::path folder;
    for (const pb::DatasetFile& file : listed.document->rest().files()) {
      if (!file.working_folder().empty()) folder = file.working_folder();
      const std::string path = FullPathOf(file, folder);
      if (path.empty() || file.records() == 0) continue;
      const bool has_identity = file.identity() != 0;
      const size_t key = std::hash<std::string>()(fmt::format("{}:{}", file.records(), path));
      const Seen& seen = by_path.try_emplace(key, &listed, has_identity).first->second;
      const Listed* first =
          has_identity ? by_identity.try_emplace(file.identity(), &listed).first->second : &listed;
      if (first == &listed && !(has_identity && seen.has_identity)) first = seen.in;
      if (first == &listed) continue;
      throw Error(ErrorKind::kInvalid,
                  "datasets {} and {} were both loaded from {}, so its records would come twice. "
                  "Leave one out. To take both, add --several-sets (several_sets in HTTP and "
                  "Python), or give a weight or a repeat for each",
                  first->name, listed.name, path);
    }
  }
}

Task<> ReadDocument(CoordinatorContext& coordinator, Listed& listed) {
  listed.document = co_await OrUnavailable(FindDocument(coordinator, listed.dataset));
}

}  // namespace

Task<> RefuseSharedFiles(CoordinatorContext& coordinator, std::vector<DatasetInSet> datasets) {
  std::map<size_t, std::vector<Listed>> sets;
  std::set<std::pair<size_t, uint64_t>> given;
  for (DatasetInSet& each : datasets) {
    if (!given.emplace(each.set, each.dataset->id()).second) continue;
    sets[each.set].push_back({std::move(each.name), std::move(each.dataset)});
  }
  for (auto& numbered : sets) {
    std::vector<Listed>& set = numbered.second;
    if (set.size() == 1) continue;
    co_await ForEach(coordinator.host, set.size(), kReadsAtOnce,
                     [&](size_t index) { return ReadDocument(coordinator, set[index]); });
    co_await coordinator.host.Offload([&] { RefuseWithin(set); });
  }
}

}  // namespace eshuf
