#include "app/launch/own_name.h"

#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/core/who_answers.h"
#include "runtime/base/task_group.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

Task<> AskPeer(Host& host, std::string secret, std::string peer, std::string address,
               std::set<uint64_t>& reached) {
  if (peer == address) co_return;
  Result<uint64_t> id = co_await Try(AskWhoAnswers(host, secret, peer, address));
  if (id.ok()) reached.insert(id.value());
}

}  // namespace

OwnName::OwnName(Host& host, NodeOptions options, Settings settings, std::string secret)
    : host_(&host),
      options_(std::move(options)),
      settings_(std::move(settings)),
      secret_(std::move(secret)) {}

Task<std::optional<bool>> OwnName::LeadsHere(bool coordinator_runs) {
  NameLeads leads = NameLeads::kNowhere;
  std::ignore = co_await Try(host_->Offload([&] { leads = WhereNameLeads(options_, settings_); }));
  if (leads == NameLeads::kNowhere) co_return std::nullopt;
  if (leads == NameLeads::kElsewhere || settings_.coordinators.size() == 1) {
    overruled_ = false;
    co_return leads == NameLeads::kHere;
  }
  Result<std::optional<bool>> seen = co_await Try(AsOthersSee(coordinator_runs));
  if (seen.ok() && seen.value()) overruled_ = !*seen.value();
  co_return !overruled_;
}

// Addresses would tell nothing behind NAT, so the others say which process they reach by the name.
Task<std::optional<bool>> OwnName::AsOthersSee(bool coordinator_runs) {
  const std::string named = AddressAt(settings_.coordinators.at(settings_.named_host), kRpcPort);
  const std::string local = settings_.ListenAddress(named);
  RpcServer server(*host_, secret_, 0, [this] { return host_->UnixSeconds(); });
  std::unique_ptr<Listener> listener;
  TaskGroup standing_in(*host_);
  if (!coordinator_runs) {
    listener = host_->network().Listen(local);
    standing_in.Spawn(ServeWhoAnswers(*host_, server, secret_));
    standing_in.Spawn(server.Serve(*listener));
  }
  const uint64_t own = co_await AskWhoAnswers(*host_, secret_, local);
  const std::vector<std::string>& all = settings_.coordinators;
  std::set<uint64_t> reached;
  co_await ForEach(*host_, all.size(), all.size(), [&](size_t i) {
    return AskPeer(*host_, secret_, AddressAt(all[i], kRpcPort), named, reached);
  });
  if (reached.contains(own)) co_return true;
  // This node's coordinator may have restarted meanwhile.
  if (reached.empty() || co_await AskWhoAnswers(*host_, secret_, local) != own)
    co_return std::nullopt;
  co_return false;
}

}  // namespace eshuf
