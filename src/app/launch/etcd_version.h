// Whether this machine's etcd can run as a member of this cluster. A member that restarts drops its
// data before etcd starts, so etcd's own refusal would come too late.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "app/launch/etcd_access.h"
#include "cluster/coordinator/meta/etcd_program.h"
#include "runtime/base/task.h"

namespace eshuf {

// In a member's folder. It holds the version of the etcd that last ran there.
inline constexpr std::string_view kEtcdVersionFile = "version";

struct EtcdVersions {
  EtcdVersion cluster{};  // The oldest member's version, which never falls. Zeros if unknown.
  std::vector<EtcdVersion> members;
};

// What the members at `bases` say, as far as they run.
Task<EtcdVersions> AskEtcdVersions(Host& host, EtcdAccess& etcd, std::vector<std::string> bases);

// Throws kInvalid, with what to do instead. If `running` has no cluster's version, the etcd that
// last ran in `member_folder` stands for it.
void RequireFittingEtcd(const EtcdProgram& program, EtcdVersions running,
                        const std::filesystem::path& member_folder);

// All of that for the members that run in `folder`, before any is started.
Task<> CheckEtcdProgram(Host& host, const LaunchFolder& folder, const Settings& settings,
                        std::string secret);

}  // namespace eshuf
