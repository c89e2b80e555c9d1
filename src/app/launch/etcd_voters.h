// Which members of a running etcd vote.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/etcd_gateway.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// Of members as etcd lists them.
std::string PeerUrlOf(const nlohmann::json& member);
std::vector<std::string> PeerUrlsOf(const nlohmann::json& members);

// Returns once a majority has the present list of voters on disk. etcd notes that a change of it is
// committed only with the next entry of its log, and a member that restarts without that note
// counts on the old voters.
Task<> SettleEtcdMembers(EtcdGateway& etcd);

// Gives each learner its vote once it has caught up, until cancelled.
Task<> PromoteEtcdLearners(Host& host, EtcdGateway& etcd);

// Whether the member at `client_url` votes, and is part of a quorum.
Task<bool> EtcdMemberVotes(EtcdGateway& etcd, std::string client_url);

}  // namespace eshuf
