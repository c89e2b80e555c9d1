#include "cluster/coordinator/catalog/quota_division.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

namespace eshuf {
namespace {

struct Part {
  std::vector<size_t> demands;
  uint64_t paused_bytes = 0;
};

}  // namespace

Division DivideRoom(uint64_t room_bytes, std::span<const Demand> demands) {
  std::map<std::tuple<int64_t, OwnerId, uint32_t>, Part> parts;
  uint64_t paused_bytes = 0;
  for (size_t index = 0; index < demands.size(); ++index) {
    const Demand& demand = demands[index];
    Part& part = parts[{demand.upload_created, demand.load.upload, demand.load.part}];
    part.demands.push_back(index);
    if (!demand.load.paused()) continue;
    part.paused_bytes = std::min(demand.bytes, kLoadedBytesMax - paused_bytes);
    paused_bytes += part.paused_bytes;
  }
  Division division{.fits = std::vector<bool>(demands.size()), .loading_bytes = paused_bytes};
  for (const auto& [place, part] : parts) {
    division.loading_bytes -= part.paused_bytes;
    const uint64_t free_bytes =
        room_bytes - std::min(room_bytes, division.sealed_bytes + division.loading_bytes);
    uint64_t largest = part.paused_bytes;
    std::optional<uint64_t> sealed;
    for (const size_t index : part.demands) {
      const Demand& demand = demands[index];
      division.fits[index] = demand.bytes <= free_bytes;
      if (!division.fits[index]) continue;
      largest = std::max(largest, demand.bytes);
      if (demand.seals) sealed = demand.bytes;
    }
    for (const size_t index : part.demands) {
      if (sealed || demands[index].load.paused()) division.fits[index] = true;
    }
    division.sealed_bytes += sealed.value_or(0);
    division.loading_bytes += sealed ? 0 : largest;
  }
  CHECK(division.sealed_bytes + division.loading_bytes <= std::max(room_bytes, paused_bytes));
  return division;
}

}  // namespace eshuf
