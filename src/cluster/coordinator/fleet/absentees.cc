#include "cluster/coordinator/fleet/absentees.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace eshuf {

Absentees::Absentees(const Roster& roster) {
  for (const auto& [name, member] : roster.ByName()) {
    if (member->reach != Reach::kAnswers && !member->drains()) {
      names_[member->id()] = name;
    }
  }
}

bool Absentees::HasAny(std::span<const WorkerId> workers) const {
  return std::ranges::any_of(workers, [this](WorkerId id) { return names_.contains(id); });
}

std::string Absentees::Names(std::span<const WorkerId> workers) const {
  std::set<std::string> names;
  for (const WorkerId id : workers) {
    if (names_.contains(id)) names.insert(names_.at(id));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace eshuf
