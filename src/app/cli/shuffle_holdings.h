// The datasets and jobs that `shuffle --cluster` keeps on the cluster while it works. Their names
// are hashes of what they stand for, so a second run finds its own, and never takes those of other
// inputs or flags. All begin with the name of its lease.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "app/cli/connection.h"
#include "app/cli/shuffle_lease.h"
#include "records/input/input.h"

namespace eshuf {

// This changes with any file's size or version, and with the way in which it is read. A pipe has a
// new one each time, and a file without a real change time in each process.
std::string IdentityOf(const Inputs& inputs);

// For the runs that write one output, or the dry runs that read the same inputs.
std::string LeaseNameFor(std::string_view subject);

class ShuffleHoldings {
 public:
  // Looks up what the lease's earlier holders have left.
  ShuffleHoldings(Connection& cluster, const ShuffleLease& lease);

  [[nodiscard]] std::string DatasetName(std::string_view identity) const;  // Only its beginning.
  [[nodiscard]] std::string RunName(const nlohmann::json& request) const;

  // What earlier runs have left, as the HTTP API describes it. Null if there is none.
  [[nodiscard]] nlohmann::json Dataset(const std::string& name) const;
  [[nodiscard]] nlohmann::json Job(const std::string& run) const;
  [[nodiscard]] const std::vector<nlohmann::json>& jobs() const { return jobs_; }
  [[nodiscard]] bool HasJobs() const { return !jobs_.empty(); }
  [[nodiscard]] bool empty() const { return datasets_.empty(); }

  // These look again, before and after. A dataset is removed after its jobs.
  void RemoveDatasetsBut(const std::set<std::string>& kept);
  void RemoveJobsBut(std::string_view kept_run);
  void RemoveAllButEarlier();  // All that no earlier run had left.

  // The commands that would remove all, or "" if there is nothing.
  std::string RemovalCommands();

 private:
  void Look();
  void Remove(const std::vector<std::string>& paths);

  Connection* cluster_;
  std::string prefix_;
  std::map<std::string, nlohmann::json> datasets_;  // By name. Uploads are among them.
  std::vector<nlohmann::json> jobs_;
  std::set<std::string> earlier_datasets_;
  std::set<std::string> earlier_jobs_;
};

}  // namespace eshuf
