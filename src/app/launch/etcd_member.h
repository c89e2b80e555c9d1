// Bringing an etcd member into its cluster safely. app/launch/etcd_start.h has the rules.
//
// The member's folder is part of the stored format. `etcd-N/data/` is etcd's data folder, and
// `etcd-N/version` holds the version of the etcd that last ran on it, such as `3.4.23`. That file
// and the PEM files beside it are written again at a start if they are missing. Only `cluster up`
// has `key.pem` among them. cluster/coordinator/meta/etcd_names.h has a member's name.
// `fruitless-starts` has a line `TERM INDEX`, the end of etcd's log, for
// each start in a row that found it there. `stalled` says that etcd was stopped because it never
// served, and `former-*` holds data that was set aside.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "app/launch/settings.h"
#include "cluster/coordinator/meta/etcd_program.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Waits until member `index` may start, readies its folder and its place in the cluster, and
// returns the arguments for etcd. The member must not be running. It may be cut off at any step
// and begun again.
Task<std::vector<std::string>> PrepareEtcdMember(Host& host, const Settings& settings,
                                                 EtcdProgram program, std::string secret,
                                                 uint32_t index, const LaunchFolder& folder);

}  // namespace eshuf
