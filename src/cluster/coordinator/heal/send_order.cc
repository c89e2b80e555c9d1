#include "cluster/coordinator/heal/send_order.h"

#include <algorithm>
#include <ranges>

namespace eshuf {
namespace {

// Twice as many as share a machine's blocks while they keep to their fixed sets.
constexpr size_t kGroupsCompared = 64;

}  // namespace

void SendOrder::Add(Item item, std::span<const WorkerId> holders) {
  std::vector<WorkerId> sorted(holders.begin(), holders.end());
  std::ranges::sort(sorted);
  Group& group = groups_[{item.level, std::move(sorted)}];
  if (group.size() == 0) {
    for (const WorkerId holder : holders) by_source_[holder][item.level].push_back(&group);
  }
  group.items.push_back(item.index);
}

std::optional<size_t> SendOrder::NextLevel(WorkerId source) {
  for (size_t level = 0; std::vector<Group*> & groups : by_source_[source]) {
    while (!groups.empty() && groups.back()->size() == 0) groups.pop_back();
    if (!groups.empty()) return level;
    ++level;
  }
  return std::nullopt;
}

SendOrder::Item SendOrder::Take(WorkerId source) {
  const std::optional<size_t> level = NextLevel(source);
  CHECK(level.has_value());
  std::vector<Group*>& groups = by_source_[source][*level];
  const auto first = groups.end() - std::min<ptrdiff_t>(std::ssize(groups), kGroupsCompared);
  Group& largest = **std::ranges::max_element(first, groups.end(), {}, &Group::size);
  const Item item{.index = largest.items[largest.taken++], .level = *level};
  const auto is_empty = [](const Group* group) { return group->size() == 0; };
  groups.erase(std::remove_if(first, groups.end(), is_empty), groups.end());
  return item;
}

std::vector<WorkerId> SendOrder::Sources() const {
  const auto sources = std::views::keys(by_source_);
  return {sources.begin(), sources.end()};
}

}  // namespace eshuf
