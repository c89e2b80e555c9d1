#include "cluster/coordinator/driver/holder_names.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <tuple>
#include <utility>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/exchange.pb.h"

namespace eshuf {

HolderNames::Name HolderNames::NameOf(const Membership& membership, WorkerId worker) {
  const auto [entry, is_new] = names_.try_emplace(worker);
  const Member* const member = is_new ? membership.Find(worker) : nullptr;
  if (member == nullptr || member->replaced) return entry->second;
  const size_t begin = fields_.size();
  AppendField(fields_, pb::BlockSource::kHoldersFieldNumber, member->peer().SerializeAsString());
  return entry->second = {.host = std::hash<std::string_view>()(member->host()),
                          .begin = static_cast<uint32_t>(begin),
                          .size = static_cast<uint32_t>(fields_.size() - begin),
                          .silent = !member->live,
                          .late = member->late()};
}

void HolderNames::Append(const Membership& membership, std::span<const WorkerId> holders,
                         WorkerId reader, std::string& source) {
  if (std::exchange(generation_, membership.usable_generation()) !=
      membership.usable_generation()) {
    names_.clear();
    fields_.clear();
  }
  const auto cost = [host = NameOf(membership, reader).host](const Name& holder) {
    return std::tuple(holder.host != host, holder.silent, holder.late);
  };
  boost::container::small_vector<Name, 4> others;
  bool any_is_heard = false;
  for (const WorkerId holder : holders) {
    const Name name = NameOf(membership, holder);
    any_is_heard |= name.size > 0 && !name.silent;
    if (holder == reader) continue;
    others.insert(std::ranges::upper_bound(others, cost(name), {}, cost), name);
  }
  for (const Name& name : others) {
    if (!name.silent || !any_is_heard) source.append(fields_, name.begin, name.size);
  }
}

}  // namespace eshuf
