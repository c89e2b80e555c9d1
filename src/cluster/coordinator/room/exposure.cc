#include "cluster/coordinator/room/exposure.h"

#include <algorithm>
#include <functional>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

HolderSet SetOf(std::span<const Location> holders, Domain kind, size_t domains_in_all) {
  HolderSet set{.kind = kind};
  const size_t most = domains_in_all > kDomainsCountedMax ? 1 : set.domains.size();
  for (size_t count = 0; const Location holder : holders) {
    const DomainId id = DomainOf(holder, kind);
    if (count < most && std::ranges::count(set.domains, id) == 0) set.domains[count++] = id;
  }
  std::ranges::sort(set.domains, std::greater());
  return set;
}

}  // namespace

DomainId DomainOf(Location location, Domain kind) {
  return std::max<DomainId>(kind == Domain::kRack ? location.rack : location.machine, 1);
}

void Exposure::Add(std::span<const Location> holders, uint64_t bytes, size_t machines,
                   size_t racks) {
  if (bytes == 0) return;
  const HolderSet by_machine = SetOf(holders, Domain::kMachine, machines);
  const HolderSet by_rack = SetOf(holders, Domain::kRack, racks);
  if (by_machine.domains == by_rack.domains) {
    table_[{.domains = by_rack.domains}] += bytes;
  } else {
    table_[by_machine] += bytes;
    table_[by_rack] += bytes;
  }
}

void Exposure::Add(const Exposure& other) {
  for (const auto& [holders, bytes] : other.table_) table_[holders] += bytes;
}

void Exposure::Remove(const Exposure& added) {
  for (const auto& [holders, bytes] : added.table_) {
    const auto entry = table_.find(holders);
    CHECK(entry != table_.end() && entry->second >= bytes);
    entry->second -= bytes;
    if (entry->second == 0) table_.erase(entry);
  }
}

}  // namespace eshuf
