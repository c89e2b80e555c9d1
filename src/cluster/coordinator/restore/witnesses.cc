#include "cluster/coordinator/restore/witnesses.h"

#include <algorithm>
#include <ranges>

#include "runtime/base/error.h"

namespace eshuf {

MachineOfWorker Listed(const pb::Register& workers) {
  MachineOfWorker listed;
  for (const auto& worker : workers.workers()) listed.emplace(worker.id(), worker.machine());
  return listed;
}

std::set<std::string> MachinesOf(const MachineOfWorker& workers) {
  const auto machines = std::views::values(workers);
  return {machines.begin(), machines.end()};
}

void RequireMostMachines(const MachineOfWorker& answered, const FormerCluster& former) {
  const MachineOfWorker listed = Listed(former.workers);
  const std::set<std::string> named = MachinesOf(listed);
  std::set<std::string> witnesses;
  for (const auto& [id, machine] : answered) {
    if (listed.empty() || listed.contains(id)) witnesses.insert(machine);
  }
  // A new machine is one of those counted only if the count has room for it.
  uint64_t unnamed = former.machines - std::min<uint64_t>(former.machines, named.size());
  uint64_t needed = former.machines;
  for (const std::string& machine : MachinesOf(answered)) {
    if (needed == 0 || witnesses.contains(machine)) continue;
    if (former.recounted || named.contains(machine)) {
      --needed;
    } else if (unnamed > 0) {
      --needed;
      --unnamed;
    }
  }
  // The emptied ones may have been all but one of those that knew.
  const bool all = witnesses.size() >= needed && !answered.empty();
  if (all || (!former.needs_all && 2 * witnesses.size() > former.machines)) return;
  throw Error(
      ErrorKind::kUnavailable,
      "more machines that have kept their disks must answer, since they know which tokens, "
      "shares, roots and jobs ended after the backup, and only {} of {} do; start them, and "
      "restore it again. If machines have left the cluster since, give the number that it has now "
      "with --machines",
      witnesses.size(), std::max<uint64_t>(needed, 1));
}

void RequireWitnessOfEachBackup(const pb::BackedUpWorkers& backups, const MachineOfWorker& present,
                                const std::set<std::string>& recorded) {
  std::set<std::string> unaware;
  for (const pb::BackedUpWorkers::Cohort& cohort : backups.cohorts()) {
    for (const uint64_t id : cohort.workers()) {
      const auto worker = present.find(WorkerId(id));
      if (worker != present.end() && !recorded.contains(worker->second))
        unaware.insert(worker->second);
    }
    if (2 * unaware.size() <= cohort.machines()) continue;
    throw Error(ErrorKind::kUnavailable,
                "a restore could bring it back until half of the "
                "machines that the cluster had at its backup, or before it changed, have recorded "
                "that, and {} of {} have "
                "not, such as {}. They do when they are back; drain any that are gone for good",
                unaware.size(), cohort.machines(), *unaware.begin());
  }
}

pb::BackedUpWorkers WithBackup(const pb::BackedUpWorkers& earlier, const FormerCluster& backup) {
  MachineOfWorker unplaced = Listed(backup.workers);
  const auto machines =
      static_cast<uint32_t>(std::min<uint64_t>(backup.machines, MachinesOf(unplaced).size()));
  pb::BackedUpWorkers result;
  const auto add = [&](const pb::BackedUpWorkers::Cohort& cohort) {
    if (cohort.workers_size() > 0) {
      *result.add_cohorts() = cohort;
    } else if (result.cohorts_size() > 0) {
      pb::BackedUpWorkers::Cohort& last = *result.mutable_cohorts()->rbegin();
      last.set_machines(std::min(last.machines(), cohort.machines()));
    }
  };
  for (const pb::BackedUpWorkers::Cohort& cohort : earlier.cohorts()) {
    pb::BackedUpWorkers::Cohort remaining;
    remaining.set_machines(cohort.machines());
    for (const uint64_t id : cohort.workers()) {
      if (unplaced.erase(WorkerId(id)) > 0) remaining.add_workers(id);
    }
    add(remaining);
  }
  pb::BackedUpWorkers::Cohort newest;
  newest.set_machines(machines);
  for (const auto& [id, machine] : unplaced) newest.add_workers(id);
  add(newest);
  return result;
}

}  // namespace eshuf
