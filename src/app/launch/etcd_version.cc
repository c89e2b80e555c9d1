#include "app/launch/etcd_version.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Earlier releases of 3.5 can keep promoted members as learners, and removed ones as members, in
// the store that 3.6 begins to believe. Here every restart of a member is a removal and a
// promotion.
constexpr EtcdVersion kOldestBefore36{3, 5, 26};

// As etcd's guide to the upgrade asks.
constexpr EtcdVersion kOldestBefore37{3, 6, 11};

Task<> Ask(EtcdAccess& etcd, const std::string& base, EtcdVersions& versions) {
  Result<HttpResponse> response = co_await Try(etcd.http.Send(
      EtcdUrl(base, kEtcdPeerPort), {.method = "GET", .path = "/version"}, kEtcdProbeTimeout));
  if (!response.ok()) co_return;
  const auto reply = nlohmann::json::parse(response.value().body, nullptr, false);
  if (!reply.contains("etcdserver")) co_return;
  versions.members.push_back(ParseEtcdVersion(reply["etcdserver"]));
  versions.cluster = std::max(versions.cluster, ParseEtcdVersion(reply.value("etcdcluster", "")));
}

// Empty if it fits.
std::string AdviceFor(EtcdVersion own, const EtcdVersions& versions) {
  const int minor = versions.cluster[1];
  if (own[1] < minor) return fmt::format("etcd cannot go back, so use 3.{} again", minor);
  if (own[1] > minor + 1) return fmt::format("first upgrade all members to 3.{}", minor + 1);
  for (const EtcdVersion oldest : {kOldestBefore36, kOldestBefore37}) {
    const auto too_old = [&](EtcdVersion member) { return member < oldest; };
    if (own[1] == oldest[1] + 1 && std::ranges::any_of(versions.members, too_old)) {
      return fmt::format("first upgrade all members to {} or a later 3.{}", fmt::join(oldest, "."),
                         oldest[1]);
    }
  }
  return "";
}

}  // namespace

Task<EtcdVersions> AskEtcdVersions(Host& host, EtcdAccess& etcd, std::vector<std::string> bases) {
  EtcdVersions versions;
  co_await ForEach(host, bases.size(), bases.size(),
                   [&](size_t member) { return Ask(etcd, bases[member], versions); });
  co_return versions;
}

void RequireFittingEtcd(const EtcdProgram& program, EtcdVersions running,
                        const std::filesystem::path& member_folder) {
  if (running.cluster == EtcdVersion{}) {
    const std::filesystem::path file = member_folder / kEtcdVersionFile;
    if (!std::filesystem::exists(file) || !std::filesystem::exists(member_folder / "data")) return;
    running.cluster = ParseEtcdVersion(ReadSmallFile(file));
    if (running.cluster == EtcdVersion{}) return;
    running.members.push_back(running.cluster);
  }
  // A new cluster calls itself 3.0 until its leader has heard the version of every member.
  if (running.cluster[1] == 0 && !running.members.empty())
    running.cluster = std::ranges::min(running.members);
  const std::string advice = AdviceFor(program.version, running);
  if (advice.empty()) return;
  throw Error(ErrorKind::kInvalid,
              "{} is etcd version {}, and this cluster runs on 3.{}; {}. No data was changed",
              program.path.string(), fmt::join(program.version, "."), running.cluster[1], advice);
}

Task<> CheckEtcdProgram(Host& host, const LaunchFolder& folder, const Settings& settings,
                        std::string secret) {
  const EtcdProgram program = FindEtcdProgram();
  EtcdAccess etcd(host, secret, settings.etcd);
  const EtcdVersions running = co_await AskEtcdVersions(host, etcd, settings.etcd);
  for (const ProcessId process : settings.Processes()) {
    if (process.role == Role::kEtcd) RequireFittingEtcd(program, running, folder.DataOf(process));
  }
}

}  // namespace eshuf
