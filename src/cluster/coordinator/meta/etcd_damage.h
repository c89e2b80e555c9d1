// Finds members of etcd whose keys or values differ from the majority's, and has them replaced.
#pragma once

#include "cluster/coordinator/meta/etcd_gateway.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Compares all keys and values of the members that are up. A new member copies the leader's file,
// damage and all, so none may join unless this holds. Throws kUnavailable without a quorum.
Task<bool> EtcdMembersAgree(EtcdGateway& etcd);

// Compares the members now and then, and removes from the cluster each that this or any other read
// through `etcd` has found damaged. Its process then ends, and rejoins when it next starts.
Task<> KeepRemovingDamagedMembers(Host& host, EtcdGateway& etcd);

}  // namespace eshuf
