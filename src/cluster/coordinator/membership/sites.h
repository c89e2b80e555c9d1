// Which workers fail together. Workers are on one machine if they give the same machine name or are
// on one host, so that no choice of names can put two copies of a blob on one host.
//
// A worker whose machine was not given is also on one with all others under its kernel. But if the
// whole cluster has one kernel, no placing of copies outlasts that host. Each network namespace
// then stands for a machine, as it does for containers, or for machines cloned from one snapshot.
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
  uint64_t kernel_mark = 0;               // 0 if it is unknown, as is the next.
  uint64_t network_mark = 0;              // Of its network namespace under that kernel.
  bool machine_is_given = false;          // By the operator.

  // Of a heartbeat, or of an entry of the registry.
  static Site Of(const auto& message) {
    return {.machine = message.machine(),
            .rack = message.rack(),
            .host_marks = {message.host_marks().begin(), message.host_marks().end()},
            .kernel_mark = message.kernel_mark(),
            .network_mark = message.network_mark(),
            .machine_is_given = message.machine_is_given()};
  }

  void WriteTo(auto& message) const {
    message.set_machine(machine);
    message.set_rack(rack);
    message.mutable_host_marks()->Assign(host_marks.begin(), host_marks.end());
    message.set_kernel_mark(kernel_mark);
    message.set_network_mark(network_mark);
    message.set_machine_is_given(machine_is_given);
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
