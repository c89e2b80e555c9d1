#include "cluster/coordinator/membership/absentees.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace eshuf {

Absentees::Absentees(const Membership& membership, WantedFor wanted_for) {
  for (const auto& [name, member] : membership.ByName()) {
    const bool may_reboot =
        wanted_for == WantedFor::kBlobs && member->heard_while_drained && member->expected;
    if (member->reach != Reach::kAnswers && (!member->drains() || may_reboot)) {
      names_[member->id()] = name;
    } else if (wanted_for == WantedFor::kBlobs && member->live && !member->drains() &&
               member->disk_fails()) {
      names_[member->id()] = name + " (its disk fails)";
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
