// Tells who holds a token, and holds each team to its rate of requests.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/membership/cluster_clock.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// For how long a coordinator trusts what it has read of a token and its team. Whoever changes
// either waits this long before answering, so that the change holds everywhere by then.
inline constexpr Duration kTrustFor = 3 * kFastPoll;

// For each team at each coordinator. A burst may use two seconds' worth at once.
inline constexpr uint32_t kRequestsPerSecondDefault = 5000;

class Gatekeeper {
 public:
  Gatekeeper(Host& host, const ClusterClock& clock, Teams& teams, std::string secret);

  // No value if the token is not valid.
  Task<std::optional<Principal>> Identify(std::string token);

  // Finds the holder of a team's token, by the token's hash.
  Task<std::optional<Principal>> HolderOf(std::string hash);

  // Whether this cluster once gave the token to a team.
  [[nodiscard]] bool Issued(std::string_view token) const;

  // Counts a request. False if the caller's team is past its rate. Anybody may have a signed
  // address, so those leave some of the burst to the team's tokens, which therefore go first.
  bool Admit(const Principal& caller, bool is_signed);

  // Throws kUnavailable while the metadata is lost, as `check` tells. That it is there is trusted
  // as a token is.
  Task<> RequireMetadata();
  Task<> CheckMetadata();  // Without that trust.
  void set_metadata_check(std::function<Task<>()> check) { check_metadata_ = std::move(check); }

  // The generation of the metadata, which each restore, forced start and rollback ends, and with it
  // all earlier access. If what was read before the call is of an ended one, this is a later one.
  Task<uint64_t> Generation();
  void set_generation_check(std::function<Task<uint64_t>()> check) {
    check_generation_ = std::move(check);
  }

 private:
  Task<std::optional<Principal>> Read(std::string hash);
  Task<std::optional<Principal>> ReadInOneGeneration(std::string hash);

  struct Known {
    Semaphore reading{1};
    std::optional<Result<std::optional<Principal>>> holder;
    Instant asked;
  };

  Host* host_;
  const ClusterClock* clock_;
  Teams* teams_;
  std::string secret_;
  std::string admin_token_;
  std::function<Task<>()> check_metadata_;
  std::optional<Instant> metadata_seen_;
  std::function<Task<uint64_t>()> check_generation_;
  uint64_t generation_ = 0;
  std::map<std::string, std::shared_ptr<Known>> known_;  // By hash.
  std::map<std::string, Instant> paid_until_;  // By team: when its requests so far are within rate.
};

uint32_t RequestsPerSecondMax(const pb::TeamRecord& team);

}  // namespace eshuf
