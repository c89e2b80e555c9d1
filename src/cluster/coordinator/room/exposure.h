// Which bytes a loss of machines or racks would leave without any copy.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "cluster/placement/topology.h"

namespace eshuf {

// A failure domain is a machine or a rack. Its id is short, since there are many tables of them.
// Two that share an id are taken to fail together.
enum class Domain : uint8_t { kMachine, kRack, kEither };
using DomainId = uint32_t;  // Never 0.

DomainId DomainOf(Location location, Domain kind);

// Among more failure domains, the sets of holders are too many to count one by one.
inline constexpr size_t kDomainsCountedMax = 32;

// A blob is lost with all of these. They may be only some of its holders, which overstates a loss.
struct HolderSet {
  Domain kind = Domain::kEither;
  std::array<DomainId, 3> domains{};  // Descending, and 0 after the last.

  friend auto operator<=>(const HolderSet&, const HolderSet&) = default;
};

// Bytes by their holders. Each byte is in it once for machines and once for racks.
class Exposure {
 public:
  using Table = boost::container::flat_map<HolderSet, uint64_t>;

  Exposure() = default;
  explicit Exposure(Table table) : table_(std::move(table)) {}

  // In a cluster of so many `machines` and `racks`. The best holder comes first.
  void Add(std::span<const Location> holders, uint64_t bytes, size_t machines, size_t racks);

  void Add(const Exposure& other);
  void Remove(const Exposure& added);

  [[nodiscard]] const Table& table() const { return table_; }

 private:
  Table table_;
};

}  // namespace eshuf
