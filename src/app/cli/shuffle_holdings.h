// The datasets and jobs that `shuffle --cluster` keeps on the cluster while it works. Their names
// are hashes of what they stand for, so a second run finds its own, and never takes those of other
// inputs or flags. All names for one output begin alike.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "app/cli/connection.h"
#include "records/input/input.h"

namespace eshuf {

class ShuffleHoldings {
 public:
  // Looks up what earlier runs for this output have left.
  ShuffleHoldings(Connection& cluster, std::string_view output);

  // The beginning of a name, which changes with any file's size or version, and with the way in
  // which it is read. A pipe gets a new name each time.
  [[nodiscard]] std::string DatasetName(const Inputs& inputs) const;
  [[nodiscard]] std::string RunName(const nlohmann::json& request) const;

  // What earlier runs have left, as the HTTP API describes it. Null if there is none.
  [[nodiscard]] nlohmann::json Dataset(const std::string& name) const;
  [[nodiscard]] nlohmann::json Job(const std::string& run) const;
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
  void Remove(const std::string& path);

  Connection* cluster_;
  std::string prefix_;
  std::map<std::string, nlohmann::json> datasets_;  // By name. Uploads are among them.
  std::vector<nlohmann::json> jobs_;
  std::set<std::string> earlier_datasets_;
  std::set<std::string> earlier_jobs_;
};

}  // namespace eshuf
