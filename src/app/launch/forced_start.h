// Has the coordinators close the teams before a member of etcd starts in a way that may lose
// writes. See cluster/coordinator/restore/forced_starts.h.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "app/launch/etcd_start.h"
#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Throws kUnavailable unless one coordinator has noted it, and so has each whose host's member is
// not away or a stranger. `members` are those of `settings`. Repeat it with the same `id`.
Task<> AnnounceForcedStart(Host& host, const Settings& settings, std::string secret,
                           std::span<const MemberView> members, size_t self, uint64_t id);

}  // namespace eshuf
