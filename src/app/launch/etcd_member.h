// Bringing an etcd member into its cluster safely. app/launch/etcd_start.h has the rules.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "app/launch/settings.h"
#include "cluster/coordinator/meta/etcd_gateway.h"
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

// Returns once a majority has the present list of voters on disk. etcd notes that a change of it is
// committed only with the next entry of its log, and a member that restarts without that note
// counts on the old voters.
Task<> SettleEtcdMembers(EtcdGateway& etcd);

// Gives each learner its vote once it has caught up, until cancelled.
Task<> PromoteEtcdLearners(Host& host, EtcdGateway& etcd);

// Whether the member at `client_url` votes, and is part of a quorum.
Task<bool> EtcdMemberVotes(EtcdGateway& etcd, std::string client_url);

}  // namespace eshuf
