#include "cluster/coordinator/room/promise.h"

#include <algorithm>

#include "cluster/coordinator/room/headroom.h"

namespace eshuf {
namespace {

bool HasRoomFor(std::span<const Loss> losses, Domain kind, uint32_t count) {
  bool any = false;
  for (const Loss& loss : losses) {
    if (loss.kind != kind || loss.count != count) continue;
    if (loss.lost_bytes > 0 && LeftAfter(loss) < 0) return false;
    any = true;
  }
  return any;
}

uint32_t Revise(uint32_t counted, uint32_t present, std::span<const Loss> losses, Domain kind) {
  if (counted == 0 || counted >= present) return present;
  while (counted < present && HasRoomFor(losses, kind, counted)) ++counted;
  return counted;
}

}  // namespace

bool CountedDomains::Promises(const Loss& loss) const {
  const uint32_t counted = loss.kind == Domain::kRack ? racks : machines;
  return counted == 0 || loss.count < counted;
}

CountedDomains CountedDomains::Revised(CountedDomains present, std::span<const Loss> losses) const {
  return {.machines = Revise(machines, present.machines, losses, Domain::kMachine),
          .racks = Revise(racks, present.racks, losses, Domain::kRack)};
}

}  // namespace eshuf
