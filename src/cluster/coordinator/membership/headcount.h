// How many machines a cluster has, and so how many copies it owes and can make.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/membership/member.h"

namespace eshuf {

// The machines that are counted until the registry has been read.
inline constexpr uint32_t kMachinesUnknown = UINT32_MAX - 1;

// A machine that is leaving counts like a silent one, except that it is heard.
struct Headcount {
  uint32_t owing = 0;      // Machines that are not drained. The other counts are among them.
  uint32_t staying = 0;    // Machines that are not leaving, and have not left with notice.
  uint32_t expected = 0;   // Machines that are expected to answer. See kAbsenceMax.
  uint32_t accounted = 0;  // Expected machines that are heard or have left with notice.
  uint32_t heard = 0;
  uint32_t usable = 0;  // Machines that are heard and stay.
  uint32_t writable = 0;
  uint32_t names = 0;  // The distinct names that workers give the owing machines.

  // The live workers that take new data, so that neighbours are on different machines.
  std::vector<const Member*> workers;

  // A hash of those workers' ids, addresses, sites and disk states, in that order.
  uint64_t mark = 0;

  // `counted` has the workers of the registry. The machines of `refused` processes count as silent.
  static Headcount Of(std::span<const Member* const> counted,
                      std::span<const std::string_view> refused);

  // A coordinator that does not hear most machines is likely the one that is cut off.
  [[nodiscard]] bool HearsMost() const { return 2 * accounted >= expected; }

  // How many copies are promised when `wanted` are asked for: one on each machine if there are
  // fewer. A machine counts until it is drained or forgotten, however long it is silent. Whatever
  // confirms something to a user goes by this.
  [[nodiscard]] uint32_t CopiesOwed(uint32_t wanted) const;

  // How many copies there can be just now, which is what healing aims for. Silent machines count
  // only while they are the majority, so that a coordinator that is cut off settles for nothing.
  [[nodiscard]] uint32_t CopiesPossible(uint32_t wanted) const;

  // CopiesPossible for a new blob, which is on no disk that refuses writes. If most machines
  // are leaving, some of those must make up half, since they may only be rebooting.
  [[nodiscard]] uint32_t CopiesWritable(uint32_t wanted) const;

  // What to wait for if so many copies cannot be written just now, in words.
  [[nodiscard]] std::string Lack(uint32_t copies, std::span<const Member* const> counted) const;
};

}  // namespace eshuf
