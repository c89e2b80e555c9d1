#include "cluster/coordinator/jobs/shared_files.h"

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <utility>

#include "cluster/coordinator/holdings/search.h"
#include "cluster/protocol/ids.h"
#include "records/s3/location.h"
#include "runtime/base/crypto.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kReadsAtOnce = 8;
constexpr size_t kSetsRememberedMax = 10'000;

struct Listed {
  std::string name;
  StoredDataset dataset;
  std::shared_ptr<const PackedDataset> document{};
  std::vector<Digest> digests{};  // See DigestsAroundFiles. Empty until they are needed.
};

// Empty for a pipe, and for a relative path whose working folder was not recorded.
std::string FullPathOf(const pb::DatasetFile& file, const std::filesystem::path& folder) {
  if (IsS3Url(file.path())) return file.path();
  const std::string path = (folder / file.path()).lexically_normal();
  const bool is_pipe = file.path() == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd/") ||
                       path.starts_with("/proc/");
  return is_pipe || !path.starts_with('/') ? "" : path;
}

// For each file, the digest of the blocks that hold its records. They may hold others too.
std::vector<Digest> DigestsAroundFiles(const PackedDataset& document) {
  std::vector<Digest> digests;
  size_t block = 0;
  uint64_t offset = 0;  // Of the file's first record, from the start of that block.
  for (const pb::DatasetFile& file : document.rest().files()) {
    while (block < document.size() && offset >= document.facts(block).decoded.records) {
      offset -= document.facts(block++).decoded.records;
    }
    offset += file.records();
    Digest& digest = digests.emplace_back();
    for (size_t next = block; next < document.size() && digest.records < offset; ++next) {
      digest.Append(document.facts(next).decoded);
    }
  }
  return digests;
}

struct Loaded {
  Listed* in;
  int index;

  [[nodiscard]] const pb::DatasetFile& file() const { return in->document->rest().files(index); }

  [[nodiscard]] const Digest& around() const {
    if (in->digests.empty()) in->digests = DigestsAroundFiles(*in->document);
    return in->digests[index];
  }

  [[nodiscard]] bool fills_its_blocks() const { return around().records == file().records(); }
};

Error Refusal(const Listed& first, const Listed& second, std::string_view path, bool is_certain) {
  return Error(ErrorKind::kInvalid,
               "datasets {} and {} were both loaded from {}{} its records would come twice. Leave "
               "one out. To take both, add --several-sets (several_sets in HTTP and Python), or "
               "give a weight or a repeat for each",
               first.name, second.name, path,
               is_certain ? ", so" : ", with as many records. Unless that file had changed,");
}

// For two loads of one path with equal counts of records and no common identity. The path may have
// held other data, or the same data written again. A block that differs shows which only if it has
// no other file's records.
void RefuseUnlessChanged(const Loaded& first, const Loaded& second, std::string_view path) {
  const bool is_same = first.around() == second.around();
  if (!is_same && first.fills_its_blocks() && second.fills_its_blocks()) return;
  throw Refusal(*first.in, *second.in, path, is_same);
}

void RefuseWithin(std::vector<Listed>& set) {
  std::unordered_map<uint64_t, const Listed*> by_identity;
  std::unordered_multimap<size_t, Loaded> by_path;  // By a hash, since there may be millions.
  for (Listed& listed : set) {
    std::filesystem::path folder;
    for (int index = 0; const pb::DatasetFile& file : listed.document->rest().files()) {
      const Loaded loaded{.in = &listed, .index = index++};
      if (!file.working_folder().empty()) folder = file.working_folder();
      const std::string path = FullPathOf(file, folder);
      if (path.empty() || file.records() == 0) continue;
      if (file.identity() != 0) {
        const Listed* first = by_identity.emplace(file.identity(), &listed).first->second;
        if (first != &listed) throw Refusal(*first, listed, path, /*is_certain=*/true);
      }
      const size_t key = std::hash<std::string>()(fmt::format("{}:{}", file.records(), path));
      for (auto [at, end] = by_path.equal_range(key); at != end; ++at) {
        if (at->second.in != &listed) RefuseUnlessChanged(at->second, loaded, path);
      }
      by_path.emplace(key, loaded);
    }
  }
}

std::string HashOfIds(const std::vector<Listed>& set) {
  std::string ids;
  for (const Listed& listed : set) ids += IdText(listed.dataset->id());
  return Sha256(ids);
}

Task<> ReadDocument(CoordinatorContext& coordinator, Listed& listed) {
  listed.document = co_await OrUnavailable(FindDocument(coordinator, listed.dataset));
}

}  // namespace

Task<> SharedFileCheck::Check(std::vector<DatasetInSet> datasets) {
  std::map<size_t, std::vector<Listed>> sets;
  std::set<std::pair<size_t, uint64_t>> given;
  for (DatasetInSet& each : datasets) {
    if (!given.emplace(each.set, each.dataset->id()).second) continue;
    sets[each.set].push_back({std::move(each.name), std::move(each.dataset)});
  }
  for (auto& numbered : sets) {
    std::vector<Listed>& set = numbered.second;
    const std::string ids = HashOfIds(set);
    if (set.size() == 1 || passed_.contains(ids)) continue;
    co_await ForEach(coordinator_->host, set.size(), kReadsAtOnce,
                     [&](size_t index) { return ReadDocument(*coordinator_, set[index]); });
    co_await coordinator_->host.Offload([&] { RefuseWithin(set); });
    if (passed_.size() == kSetsRememberedMax) passed_.clear();
    passed_.insert(ids);
  }
}

}  // namespace eshuf
