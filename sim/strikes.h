// The kinds of fault. Each does its harm, waits, and then undoes what can be undone.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string_view>

#include "sim/cluster.h"

namespace eshuf::sim {

// Counts the machines whose data has been lost or damaged since the cluster was last whole.
class LossBudget {
 public:
  LossBudget(const Cluster& cluster, bool reckless) : cluster_(&cluster), reckless_(reckless) {}

  // Counts the machine as lost, unless that would pass the budget.
  bool Spend(const Machine& machine);

  // The copies that anything confirmed must have now, if it should have had `wanted`.
  [[nodiscard]] int CopiesOwed(uint32_t wanted) const;

  // The same of a block, for what may not settle for the machines that answer.
  [[nodiscard]] int CopiesOwedInFull() const;

  // Whether confirmed data may be gone for good.
  [[nodiscard]] bool overdrawn() const { return CopiesOwed(cluster_->DocumentCopies()) < 1; }

  [[nodiscard]] bool reckless() const { return reckless_; }

  bool damage_may_be_hidden = false;  // Only a read or a scrub finds a flipped bit.

 private:
  const Cluster* cluster_;
  bool reckless_;
  std::set<const Machine*> lost_;
};

struct Strike {
  Cluster& cluster;
  LossBudget& losses;
  Host& clock;
  std::string_view name;
  Dice dice;
  Duration lasts;
  Process* culprit;  // The coordinator that is about to commit, or null.
};

struct FaultKind {
  std::string_view name;
  uint32_t weight;
  Task<> (*strike)(Strike&);
};

std::span<const FaultKind> FaultKinds();
size_t KindNamed(std::string_view name);  // Its place among those.

// Takes the machine away for good.
void Destroy(Machine& machine);

}  // namespace eshuf::sim
