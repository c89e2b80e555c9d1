// Bringing an etcd member into its cluster safely. app/launch/etcd_start.h has the rules.
#pragma once

#include <cstdint>
#include <filesystem>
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
                                                 uint32_t index, std::filesystem::path folder);

}  // namespace eshuf
