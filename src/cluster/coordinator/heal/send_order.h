// Which blob a worker sends next, of those that it holds and that lack copies. It calls nobody.
//
// Those with the fewest copies go first. Among equals, it is one of the largest group of blobs
// that have the same holders. If one of two holders is lost, the other must send their whole group
// before it is lost too, so small groups are what survives losses in a row.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "cluster/coordinator/heal/plan.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class SendOrder {
 public:
  struct Item {
    size_t index = 0;
    size_t level = 0;  // See LevelOf.
  };

  void Add(Item item, std::span<const WorkerId> holders);

  // Of the item that the worker would take. No value if it holds none.
  std::optional<size_t> NextLevel(WorkerId source);

  // Removes that item, for all its holders. There must be one.
  Item Take(WorkerId source);

  [[nodiscard]] std::vector<WorkerId> Sources() const;

 private:
  struct Group {
    std::vector<size_t> items;
    size_t taken = 0;

    [[nodiscard]] size_t size() const { return items.size() - taken; }
  };

  // A worker may still list groups that others have emptied, or list one twice.
  using GroupsByLevel = std::array<std::vector<Group*>, kLevels>;

  std::map<std::pair<size_t, std::vector<WorkerId>>, Group> groups_;  // By level and holders.
  std::map<WorkerId, GroupsByLevel> by_source_;
};

}  // namespace eshuf
