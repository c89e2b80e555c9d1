#include "cluster/coordinator/membership/hanging_disks.h"

#include <fmt/ranges.h>

#include <ranges>
#include <string_view>
#include <vector>

namespace eshuf {

std::string DisksThatHang(const Membership& membership, bool work_moves) {
  constexpr size_t kNamedMax = 5;
  std::vector<std::string_view> names;
  for (const auto& [name, worker] : membership.ByName()) {
    if (worker->live && worker->heartbeat.disk_stalls()) names.emplace_back(worker->name());
  }
  if (names.empty() || (work_moves && 4 * names.size() < membership.MachinesHeard())) return "";
  return fmt::format(
      "disks that hang: {}{}", fmt::join(names | std::views::take(kNamedMax), ", "),
      names.size() > kNamedMax ? fmt::format(" and {} more", names.size() - kNamedMax) : "");
}

}  // namespace eshuf
