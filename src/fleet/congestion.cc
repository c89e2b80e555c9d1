#include "fleet/congestion.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

namespace eshuf {
namespace {

constexpr size_t kMachinesMin = 8;
constexpr double kTimesTheMedian = 1.25;

struct Machine {
  [[nodiscard]] double RoundTrip() const { return seconds / static_cast<double>(workers.size()); }

  std::vector<uint64_t> workers;
  double seconds = 0;
};

}  // namespace

std::set<uint64_t> CongestedWorkers(const Roster& roster) {
  std::map<std::string_view, Machine> by_name;
  for (const Member* member : roster.Usable()) {
    Machine& machine = by_name[member->said.machine()];
    machine.workers.push_back(member->id());
    machine.seconds += member->said.round_trip_seconds();
  }
  if (by_name.size() < kMachinesMin) return {};
  std::vector<const Machine*> slowest;
  slowest.reserve(by_name.size());
  for (const auto& [name, machine] : by_name) slowest.push_back(&machine);
  std::ranges::sort(slowest, std::greater(), &Machine::RoundTrip);
  const double bound = kTimesTheMedian * slowest[slowest.size() / 2]->RoundTrip();
  slowest.resize(slowest.size() / 3);
  std::set<uint64_t> congested;
  for (const Machine* machine : slowest) {
    if (machine->RoundTrip() <= bound) break;
    congested.insert(machine->workers.begin(), machine->workers.end());
  }
  return congested;
}

}  // namespace eshuf
