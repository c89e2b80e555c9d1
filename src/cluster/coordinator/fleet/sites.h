// Which workers fail together. Workers are on one machine if they give the same machine name or are
// on one host, so that no choice of names can put two copies of a blob on one host.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// Where a worker says that it is.
struct Site {
  std::string machine;
  std::string rack = {};                  // Empty if none was named.
  std::vector<uint64_t> host_marks = {};  // Workers that share one are on one host.
  uint64_t kernel_mark = 0;  // It is also on one host with those that have this among theirs.

  // Of a heartbeat, or of an entry of the register.
  static Site Of(const auto& message) {
    return {.machine = message.machine(),
            .rack = message.rack(),
            .host_marks = {message.host_marks().begin(), message.host_marks().end()},
            .kernel_mark = message.kernel_mark()};
  }

  void WriteTo(auto& message) const {
    message.set_machine(machine);
    message.set_rack(rack);
    message.mutable_host_marks()->Assign(host_marks.begin(), host_marks.end());
    message.set_kernel_mark(kernel_mark);
  }

  bool operator==(const Site&) const = default;
};

struct MachineAndRack {
  std::string_view machine;
  std::string_view rack;

  bool operator==(const MachineAndRack&) const = default;
};

// Where each of the workers counts as being. A machine has the first, in bytewise order, of the
// names that its workers give it, and is in the first of the racks that they name. The result
// points into `sites`.
std::vector<MachineAndRack> GroupIntoMachines(std::span<const Site* const> sites);

// The site of a silent worker once another has moved from `origin` to `destination`. An address can
// pass from one machine to another, so a worker that seems to have joined a silent one may only
// have got its address. The silent one then counts as a machine apart until it is heard again.
Site SiteAfterMove(const Site& silent, const Site& origin, const Site& destination,
                   bool loses_its_name);

// Whether `site` is what SiteAfterMove has made of `was`.
bool IsFormer(const Site& site, const Site& was);

}  // namespace eshuf
