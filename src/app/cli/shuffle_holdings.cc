#include "app/cli/shuffle_holdings.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "app/cli/api_command.h"
#include "cluster/client/load/sources.h"
#include "cluster/protocol/leases.h"
#include "records/files/in_parallel.h"
#include "records/input/unit_stamp.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/task_group.h"
#include "runtime/io/machine_limits.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

constexpr size_t kFilesPerThread = 10'000;
constexpr size_t kRemovalsAtOnce = 16;

std::string ShortHash(std::string_view text) { return Hex(Sha256(text).substr(0, 8)); }

// Tools such as `cp -p` and `rsync` set a file's modification time, but none sets its change time.
std::string Identity(pb::InputFile file) {
  if (file.stream()) return SecureRandomBytes(16);
  std::string index = file.has_index() ? Identity(file.index()) : "";
  file.clear_index();
  struct stat status{};
  if (!IsS3Url(file.path())) {
    file.set_path(LastingPath(file.path()));
    if (stat(file.path().c_str(), &status) != 0) throw SystemError(errno, file.path());
    static const std::string kThisRun = SecureRandomBytes(16);
    if (!HasRealChangeTime(file.path(), status)) index += kThisRun;
  }
  return Sha256(fmt::format("{}.{} {}", status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                            file.SerializeAsString())) +
         index;
}

// A user or an expiry may have been first.
Task<> RemoveIfThere(ApiClient& api, std::string path) {
  const Result<Json> removed = co_await Try(api.Delete(std::move(path)));
  if (!removed.Is(ErrorKind::kNotFound)) removed.ThrowIfFailed();
}

}  // namespace

std::string IdentityOf(const Inputs& inputs) {
  std::string all = Sha256(inputs.format.SerializeAsString());
  std::vector<std::string> each(inputs.files.size());
  InParallel(each.size(), std::min<size_t>(1 + (each.size() / kFilesPerThread), CoresAllowed()),
             [&](size_t index) { each[index] = Identity(inputs.files[index]); });
  for (const std::string& identity : each) all += identity;
  return ShortHash(all);
}

std::string LeaseNameFor(std::string_view subject) {
  return std::string(kLeaseNameStart) + ShortHash(subject);
}

ShuffleHoldings::ShuffleHoldings(Connection& cluster, const ShuffleLease& lease)
    : cluster_(&cluster), prefix_(lease.name() + '-') {
  Look();
  for (const auto& [name, dataset] : datasets_) earlier_datasets_.insert(name);
  for (const Json& job : jobs_) earlier_jobs_.insert(TextAt(job, "job"));
}

std::string ShuffleHoldings::DatasetName(std::string_view identity) const {
  return prefix_ + std::string(identity);
}

std::string ShuffleHoldings::RunName(const Json& request) const {
  return prefix_ + ShortHash(request.dump());
}

Json ShuffleHoldings::Dataset(const std::string& name) const {
  const auto found = datasets_.find(name);
  return found == datasets_.end() ? Json() : found->second;
}

Json ShuffleHoldings::Job(const std::string& run) const {
  const auto found =
      std::ranges::find_if(jobs_, [&](const Json& job) { return job.at("run") == run; });
  return found == jobs_.end() ? Json() : *found;
}

// The names of other teams' datasets begin with the team.
void ShuffleHoldings::Look() {
  datasets_.clear();
  jobs_.clear();
  const Json listing = cluster_->Run(cluster_->api().Get("/v1/datasets"));
  for (const char* kind : {"datasets", "uploads"}) {
    for (const Json& dataset : listing.at(kind)) {
      if (TextAt(dataset, "name").starts_with(prefix_)) datasets_[dataset.at("name")] = dataset;
    }
  }
  if (datasets_.empty()) return;
  HttpRequest request{.method = "GET",
                      .path = "/v1/jobs",
                      .query = {{"team", datasets_.begin()->second.at("team")},
                                {"limit", std::to_string(UINT32_MAX)}}};
  const Json jobs = cluster_->Run(cluster_->api().SendForJson(std::move(request)));
  for (const Json& job : jobs.at("jobs")) {
    if (TextAt(job, "run").starts_with(prefix_)) jobs_.push_back(job);
  }
}

void ShuffleHoldings::Remove(const std::vector<std::string>& paths) {
  cluster_->Run(ForEach(cluster_->host(), paths.size(), kRemovalsAtOnce, [&](size_t index) {
    return RemoveIfThere(cluster_->api(), paths[index]);
  }));
}

void ShuffleHoldings::RemoveDatasetsBut(const std::set<std::string>& kept) {
  Look();
  const auto is_kept = [&](const std::string& name) { return kept.contains(name); };
  for (const Json& job : jobs_) {
    if (!std::ranges::all_of(job.at("datasets"), is_kept))
      Remove({"/v1/jobs/" + TextAt(job, "job")});
  }
  std::vector<std::string> paths;
  for (const auto& [name, dataset] : datasets_) {
    if (!is_kept(name)) paths.push_back("/v1/datasets/" + name);
  }
  Remove(paths);
  Look();
}

void ShuffleHoldings::RemoveJobsBut(std::string_view kept_run) {
  Look();
  for (const Json& job : jobs_) {
    if (job.at("run") != kept_run) Remove({"/v1/jobs/" + TextAt(job, "job")});
  }
  Look();
}

void ShuffleHoldings::RemoveAllButEarlier() {
  RemoveDatasetsBut(earlier_datasets_);
  for (const Json& job : jobs_) {
    if (!earlier_jobs_.contains(TextAt(job, "job"))) Remove({"/v1/jobs/" + TextAt(job, "job")});
  }
}

std::string ShuffleHoldings::RemovalCommands() {
  Look();
  std::vector<std::string> commands;
  commands.reserve(jobs_.size() + datasets_.size());
  for (const Json& job : jobs_) commands.push_back("eshuf rm " + TextAt(job, "job"));
  for (const auto& [name, dataset] : datasets_) commands.push_back("eshuf dataset rm " + name);
  return fmt::to_string(fmt::join(commands, "; "));
}

}  // namespace eshuf
