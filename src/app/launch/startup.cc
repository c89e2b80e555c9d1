#include "app/launch/startup.h"

#include <algorithm>
#include <fstream>
#include <initializer_list>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "app/launch/children.h"
#include "app/launch/etcd_access.h"
#include "app/launch/etcd_stall.h"
#include "app/launch/etcd_voters.h"
#include "app/launch/process_lock.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

constexpr int kStartsMax = 5;
constexpr Duration kStallLookPause = 3 * kSlowPoll;

std::string EndOfLog(const std::filesystem::path& path) {
  std::ifstream lines(path);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last.empty() ? "" : ", which ends with:\n" + last;
}

class Startup {
 public:
  Startup(Host& host, const LaunchFolder& folder)
      : host_(&host),
        folder_(&folder),
        settings_(folder.ReadSettings()),
        token_(AdminToken(folder.ReadSecret())),
        etcd_(host, folder.ReadSecret(), settings_.etcd),
        stalls_(host, folder, etcd_),
        next_look_(host.Now() + kStallLookPause),
        children_(folder, Children::Bond::kDetached, folder.ReadSecret()) {}

  Task<> Run() {
    co_await AwaitPorts();
    std::set<ProcessId> awaited;
    Instant awaited_since;
    while (true) {
      co_await NoteEnded();
      const std::optional<ProcessId> starting = StartMissing();
      const std::optional<ProcessId> unready = starting ? starting : co_await FindUnready();
      if (!unready) {
        // Asking takes time, in which a process may have ended.
        const std::map<ProcessId, std::string> asked = running_;
        if (settings_.etcd.size() > 1) std::ignore = co_await Try(SettleEtcdMembers(etcd_.gateway));
        if (!StartMissing() && running_ == asked) co_return;
        continue;
      }
      if (unready->role == Role::kEtcd) co_await LookForStalledMembers();
      if (awaited.insert(*unready).second) {
        awaited_since = host_->Now();
      } else if (host_->Now() - awaited_since > kRestartMax) {
        throw Failure(*unready, fmt::format("is not ready after {:.0f} s", Seconds(kRestartMax)));
      }
      co_await host_->Sleep(kFastPoll / 5);
    }
  }

 private:
  [[nodiscard]] Error Failure(ProcessId process, std::string_view what) const {
    const std::filesystem::path log = folder_->LogOf(process);
    return {ErrorKind::kUnavailable,
            "{} {}; see {}{}",
            process.Name(),
            what,
            log.string(),
            EndOfLog(log)};
  }

  // A folder that is a copy has the secret and the ports of the original. If that runs, whatever
  // started here would join it. A port may take a moment to come free.
  Task<> AwaitPorts() {
    const std::vector<ProcessId> processes = settings_.Processes();
    const auto runs = [&](ProcessId process) {
      return FindLockHolder(folder_->LockOf(process.Name())).has_value();
    };
    if (std::ranges::any_of(processes, runs)) co_return;
    for (int tries = 1;; ++tries) {
      try {
        for (const std::string& base : settings_.coordinators) TryPorts(base, {kApiPort, kRpcPort});
        for (const std::string& base : settings_.etcd)
          TryPorts(base, {kEtcdClientPort, kEtcdPeerPort});
        co_return;
      } catch (const Error& error) {
        if (tries == kStartsMax) {
          throw Error(error.kind(), "{}; nothing was started", error.what());
        }
      }
      co_await host_->Sleep(kPauseBeforeRetry);
    }
  }

  void TryPorts(const std::string& base, std::initializer_list<PortOffset> ports) {
    for (const PortOffset port : ports) host_->network().Listen(AddressAt(base, port));
  }

  Task<> LookForStalledMembers() {
    if (host_->Now() < next_look_) co_return;
    for (uint32_t member = 0; member < settings_.etcd.size(); ++member) {
      std::ignore = co_await Try(stalls_.Look(settings_, member));
    }
    next_look_ = host_->Now() + kStallLookPause;
  }

  // An etcd member ends when it finds itself replaced.
  Task<> NoteEnded() {
    const std::vector<Children::Ended> ended = children_.Reap();
    for (const auto& [process, how] : ended) {
      if (++ends_[process] == kStartsMax) throw Failure(process, how);
    }
    if (!ended.empty()) co_await host_->Sleep(kPauseBeforeRetry);
  }

  // Returns the first process that is not yet listening, if any.
  std::optional<ProcessId> StartMissing() {
    std::optional<ProcessId> starting;
    running_.clear();
    for (const ProcessId process : settings_.Processes()) {
      const std::optional<LockHolder> holder = FindLockHolder(folder_->LockOf(process.Name()));
      if (!holder && !children_.Has(process)) children_.Start(process);
      const Liveness liveness = holder ? LivenessOf(holder->pid) : Liveness::kGone;
      if (liveness == Liveness::kPaused) continue;
      if (liveness == Liveness::kRunning && !holder->address.empty()) {
        running_.emplace(process, holder->address);
      } else if (!starting) {
        starting = process;
      }
    }
    return starting;
  }

  Task<std::optional<ProcessId>> FindUnready() {
    for (const auto& [process, address] : running_) {
      if (process.role == Role::kEtcd) {
        if (!co_await EtcdMemberVotes(etcd_.gateway, "https://" + address)) co_return process;
      } else if (process.role == Role::kCoordinator) {
        Result<std::map<std::string, std::string>> heard = co_await Try(WorkersHeardBy(address));
        if (!heard.ok()) co_return process;
        for (const auto& [other, its_address] : running_) {
          if (other.role == Role::kWorker && heard.value()[other.Name()] != its_address)
            co_return other;
        }
      }
    }
    co_return std::nullopt;
  }

  // The address of each by its name. It tells a restarted worker from its predecessor.
  Task<std::map<std::string, std::string>> WorkersHeardBy(const std::string& coordinator) {
    const HttpQuery query{{"for_restore", "1"}};
    co_await Get(coordinator, "/readyz", query);
    const auto listing = nlohmann::json::parse(co_await Get(coordinator, "/v1/workers"));
    std::map<std::string, std::string> addresses;
    for (const nlohmann::json& worker : listing.at("workers")) {
      if (worker.at("live")) addresses.emplace(worker.at("name"), worker.at("address"));
    }
    co_return addresses;
  }

  Task<std::string> Get(const std::string& coordinator, std::string path, HttpQuery query = {}) {
    HttpRequest request{.method = "GET",
                        .path = std::move(path),
                        .query = std::move(query),
                        .headers = {{"authorization", "Bearer " + token_}}};
    HttpResponse response = co_await etcd_.http.Send(settings_.UrlOf(coordinator),
                                                     std::move(request), 2 * kCallTimeout);
    if (response.status != 200) throw ErrorOf(response);
    co_return std::move(response.body);
  }

  Host* host_;
  const LaunchFolder* folder_;
  Settings settings_;
  std::string token_;
  EtcdAccess etcd_;
  EtcdStallWatch stalls_;
  Instant next_look_;
  Children children_;
  std::map<ProcessId, int> ends_;
  std::map<ProcessId, std::string> running_;  // Their addresses.
};

}  // namespace

Task<> StartAndAwaitReady(Host& host, const LaunchFolder& folder) {
  Startup startup(host, folder);
  co_await startup.Run();
}

}  // namespace eshuf
