// Holds every metadata host to the list of hosts with which its cluster was founded.
//
// etcd's own list of members cannot tell it, since a member leaves that list to rejoin. So each
// member has its --coordinators in its name, which etcd shows to all.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "app/launch/etcd_access.h"
#include "app/launch/settings.h"
#include "cluster/coordinator/meta/etcd_names.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// The HostListOf the host `base`, given the members as etcd lists them. It is empty if the member
// is not listed, has not started yet, or was started by 0.5.0 or earlier.
std::string HostListOfMember(const nlohmann::json& members, const std::string& base);

// Throws kConflict if a quorum of several hosts runs with another list than `settings` has, and
// none with that list.
Task<> RequireSameHosts(Host& host, EtcdAccess& etcd, const Settings& settings);

// Removes the members that are not among `bases`, which 0.5.0 and earlier let in, until cancelled.
// It does so only while all of `bases` vote, and have that list.
Task<> KeepRemovingUnlistedMembers(Host& host, EtcdGateway& etcd, std::vector<std::string> bases);

}  // namespace eshuf
