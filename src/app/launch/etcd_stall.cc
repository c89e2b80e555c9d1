#include "app/launch/etcd_stall.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "app/launch/etcd_voters.h"
#include "app/launch/process_lock.h"
#include "cluster/coordinator/meta/etcd_timing.h"

namespace eshuf {
namespace {

// Before that, the same process decides how etcd is to start.
bool RunsEtcd(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(file, argument, '\0');) {
    if (argument.starts_with("--data-dir=")) return true;
  }
  return false;
}

}  // namespace

Task<> EtcdStallWatch::Look(const Settings& settings, uint32_t member) {
  const ProcessId process{Role::kEtcd, member};
  const auto running_pid = [&] {
    const std::optional<LockHolder> holder = FindLockHolder(folder_->LockOf(process.Name()));
    return holder && LivenessOf(holder->pid) == Liveness::kRunning && RunsEtcd(holder->pid)
               ? holder->pid
               : 0;
  };
  Watched& watched = members_[member];
  const pid_t pid = running_pid();
  if (pid != watched.pid) {
    watched = {.pid = pid, .stalled_since = host_->Now(), .timeout = watched.timeout};
  }
  // One member has nobody to copy from.
  if (pid == 0 || watched.has_served || settings.etcd.size() == 1) co_return;
  if (co_await EtcdMemberVotes(etcd_->gateway, EtcdUrl(settings.etcd[member], kEtcdClientPort))) {
    watched = {.pid = pid, .has_served = true};
  } else if (!co_await IsStalled(settings, member)) {
    watched.stalled_since = host_->Now();
  } else if (host_->Now() - watched.stalled_since > watched.timeout && running_pid() == pid) {
    host_->Log("etcd_stalled", "{} has not served for {:.0f} s, so it is started again",
               process.Name(), Seconds(watched.timeout));
    // It may fail, as on a full disk.
    std::ofstream(folder_->DataOf(process) / kEtcdStalledFile) << '\n';
    kill(pid, SIGKILL);
    watched.timeout *= 2;
  }
}

// One that answers its peers may only lack a quorum, or be a learner that is catching up.
Task<bool> EtcdStallWatch::IsStalled(const Settings& settings, uint32_t member) {
  const std::string own_url = EtcdUrl(settings.etcd[member], kEtcdPeerPort);
  const HttpRequest request{.method = "GET", .path = "/members"};
  Result<HttpResponse> own = co_await Try(etcd_->http.Send(own_url, request, kEtcdProbeTimeout));
  if (!own.ok()) {
    // A stalled etcd has opened its ports. If none is found, it is the name that fails here.
    const std::string address = AddressAt(settings.etcd[member], kEtcdPeerPort);
    co_return (co_await Try(Within(*host_, kEtcdProbeTimeout, "the member",
                                   host_->network().Connect(address))))
        .ok();
  }
  for (const std::string& other : settings.etcd) {
    if (!co_await EtcdMemberVotes(etcd_->gateway, EtcdUrl(other, kEtcdClientPort))) continue;
    const HttpResponse listed =
        co_await etcd_->http.Send(EtcdUrl(other, kEtcdPeerPort), request, kEtcdProbeTimeout);
    const auto is_own_learner = [&](const nlohmann::json& each) {
      return each.value("isLearner", false) && each.at("peerURLs").at(0) == own_url;
    };
    const nlohmann::json members = nlohmann::json::parse(listed.body, nullptr, false);
    co_return members.is_array() && std::none_of(members.begin(), members.end(), is_own_learner);
  }
  co_return false;
}

}  // namespace eshuf
