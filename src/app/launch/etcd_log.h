// How far a stopped etcd member's log goes, and of which cluster it is. etcd itself tells only once
// it has a quorum.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace eshuf {

// Ordered as Raft orders logs in an election.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

// No value if etcd's data folder holds no log. A damaged log ends where the damage begins.
std::optional<LogEnd> ReadEtcdLogEnd(const std::filesystem::path& data_folder);

int64_t UnixSecondsOf(std::filesystem::file_time_type time);

// When the log was last written, in Unix seconds. 0 if there is none.
int64_t ReadEtcdLogTime(const std::filesystem::path& data_folder);

// etcd's id of the cluster, which each founding draws anew. 0 if there is no log, or it does not
// say.
uint64_t ReadEtcdCluster(const std::filesystem::path& data_folder);

// As that, for the member's own id, which it gets anew each time that it joins.
uint64_t ReadEtcdMemberId(const std::filesystem::path& data_folder);

}  // namespace eshuf
