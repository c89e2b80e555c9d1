#include "cluster/coordinator/membership/exposure.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace eshuf {

uint32_t CountFailureDomains(const Membership& membership) {
  std::set<std::string_view> racks;
  for (const Member* member : membership.Usable()) racks.insert(member->rack());
  return racks.size() > 1 ? racks.size() : membership.MachinesUsable();
}

double ShareLost(uint32_t domains, uint32_t losses, uint32_t copies) {
  if (domains == 0) return 0;
  const uint32_t gone = std::min(losses, domains - 1);
  if (gone < copies) return 0;
  double share = 1;
  for (uint32_t copy = 0; copy < copies; ++copy) {
    share *= static_cast<double>(gone - copy) / (domains - copy);
  }
  return share;
}

double RoomToRebuild(uint32_t domains, uint32_t losses, uint32_t copies) {
  return kRebuildSlack * ShareLost(domains, losses, copies) / (1 - ShareLost(domains, losses, 1));
}

}  // namespace eshuf
