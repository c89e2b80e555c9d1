#include "cluster/coordinator/membership/sites.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <unordered_map>
#include <unordered_set>

namespace eshuf {
namespace {

bool AreTogether(const Site& first, const Site& second) {
  return first.machine == second.machine ||
         std::ranges::find_first_of(first.host_marks, second.host_marks) != first.host_marks.end();
}

void JoinUnderKernels(std::span<const Site* const> sites,
                      boost::disjoint_sets_with_storage<>& machines) {
  std::unordered_set<uint64_t> kernels;
  for (const Site* const site : sites) kernels.insert(site->kernel_mark);
  kernels.erase(0);
  const auto mark = kernels.size() > 1 ? &Site::kernel_mark : &Site::network_mark;
  std::unordered_map<uint64_t, size_t> unnamed;
  for (size_t index = 0; index < sites.size(); ++index) {
    if (!sites[index]->machine_is_given) unnamed.emplace(sites[index]->*mark, index);
  }
  unnamed.erase(0);
  for (size_t index = 0; index < sites.size(); ++index) {
    const auto found = unnamed.find(sites[index]->*mark);
    if (found != unnamed.end()) machines.union_set(index, found->second);
  }
}

void KeepFirst(std::string_view& first, std::string_view name) {
  if (!name.empty() && (first.empty() || name < first)) first = name;
}

}  // namespace

std::vector<MachineAndRack> GroupIntoMachines(std::span<const Site* const> sites) {
  boost::disjoint_sets_with_storage<> machines(sites.size());
  std::unordered_map<std::string_view, size_t> by_name;
  std::unordered_map<uint64_t, size_t> by_mark;
  for (size_t index = 0; index < sites.size(); ++index) {
    const auto join = [&](auto& first_with, const auto& key) {
      machines.union_set(index, first_with.try_emplace(key, index).first->second);
    };
    join(by_name, sites[index]->machine);
    for (const uint64_t mark : sites[index]->host_marks) join(by_mark, mark);
  }
  JoinUnderKernels(sites, machines);
  std::vector<MachineAndRack> places(sites.size());
  for (size_t index = 0; index < sites.size(); ++index) {
    MachineAndRack& place = places[machines.find_set(index)];
    KeepFirst(place.machine, sites[index]->machine);
    KeepFirst(place.rack, sites[index]->rack);
  }
  for (size_t index = 0; index < sites.size(); ++index) {
    places[index] = places[machines.find_set(index)];
  }
  return places;
}

Site SiteAfterMove(const Site& silent, const Site& origin, const Site& destination,
                   bool loses_its_name) {
  const bool only_returns = IsFormer(origin, silent) && !loses_its_name;
  if (!AreTogether(silent, destination) || AreTogether(silent, origin) || only_returns) {
    return silent;
  }
  return {.machine = fmt::format("{}-before-{}", silent.machine, origin.machine),
          .rack = silent.rack};
}

bool IsFormer(const Site& site, const Site& was) {
  return site.machine.starts_with(fmt::format("{}-before-", was.machine));
}

}  // namespace eshuf
