// The cluster's users: they add datasets, and submit, cancel, read and remove jobs, all at once.
// They fail the run if an answer is wrong, if an error has no excuse, or if no answer comes.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "cluster/client/api_client.h"
#include "sim/faults.h"
#include "sim/ledger.h"
#include "sim/reference.h"

namespace eshuf::sim {

class Users {
 public:
  Users(Cluster& cluster, Faults& faults, const Ledger& ledger, const Scenario& scenario);

  // Does what the scenario says.
  Task<> Work();

  // Reads every job that was kept.
  Task<> ReadCommitted();

  // The same, after a new job on every dataset that was kept.
  Task<> ReadEverything();

  // Adds and shuffles a new dataset for a while, whatever the answers.
  Task<> WorkBlindly();

  Task<> RemoveEverything();

 private:
  struct Dataset {
    DatasetPlan plan;
    std::string name;
    bool settled = false;  // Its upload has ended.
    bool exists = false;
    size_t submissions_to_come = 0;
  };
  struct Job {
    JobPlan plan;
    ExpectedEpoch expected;
    std::string after;  // Of a sequel.
    std::string id;
    std::string state;  // The latest that was reported.
    bool cancel_sent = false;
    bool removal_sent = false;
  };

  // Repeats `attempt` while faults excuse its errors. False if it fails for lost data.
  Task<bool> Insist(std::string what, std::function<Task<>()> attempt, Duration needs = {});
  Task<> Watchdog(std::string what, Duration needs);

  Task<> LiveDataset(size_t index);
  Task<> AddPart(size_t index, uint32_t part);
  Task<> Upload(size_t index, uint32_t part, std::string name);
  Task<> Remove(std::string path);

  Task<> LiveJob(Job& job);
  Task<> LiveSequel(Job& job);
  Task<> RunJob(Job& job);
  Task<nlohmann::json> PostJob(nlohmann::json request);
  Task<> Submit(Job& job);
  Task<> AwaitEnd(Job& job);
  [[nodiscard]] bool MayFail(const std::string& job) const;
  Task<> MeetFate(Job& job);
  Task<> Cancel(Job& job);
  Task<> ReadEarly(Job& job);
  Task<> Read(Job& job, bool whole);
  void NoteState(Job& job, const std::string& state_before, const std::string& state);

  World* world_;
  Host* host_;
  Faults* faults_;
  const Ledger* ledger_;
  const ClusterPlan* cluster_plan_;
  Duration recovery_max_;
  uint32_t copies_;
  bool shrinks_disks_;
  ApiClient api_;
  std::vector<Records> records_;
  std::vector<Dataset> datasets_;
  std::deque<Job> jobs_;
  Signal progress_;
};

}  // namespace eshuf::sim
