#include "cluster/coordinator/http/gatekeeper.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/catalog/tokens.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kKnownTokensMax = 10'000;
constexpr FixedDuration kBurst = 2s;
constexpr FixedDuration kSignedBurst = 1500ms;

}  // namespace

uint32_t RequestsPerSecondMax(const pb::TeamRecord& team) {
  const uint32_t set = team.requests_per_second_max();
  return set == 0 ? kRequestsPerSecondDefault : set;
}

Gatekeeper::Gatekeeper(Host& host, const ClusterClock& clock, Teams& teams, std::string secret)
    : host_(&host),
      clock_(&clock),
      teams_(&teams),
      secret_(std::move(secret)),
      admin_token_(AdminToken(secret_)) {}

Task<std::optional<Principal>> Gatekeeper::Identify(std::string token) {
  if (SecretsEqual(token, admin_token_)) {
    Principal admin{.admin = true};
    admin.team.set_name(std::string(kAdminTeam));
    co_return admin;
  }
  if (!Issued(token)) co_return std::nullopt;
  co_return co_await HolderOf(HashOfToken(token));
}

// A token is read once at a time, and those who wait share the outcome. Otherwise, the slower the
// store answers, the more often it would be asked.
Task<std::optional<Principal>> Gatekeeper::HolderOf(std::string hash) {
  const Instant came = host_->Now();
  if (known_.size() == kKnownTokensMax) known_.clear();
  if (!known_.contains(hash)) known_[hash] = std::make_shared<Known>();
  const std::shared_ptr<Known> known = known_[hash];
  const Semaphore::Permit turn = co_await known->reading.Acquire();
  if (!known->holder || came - known->asked >= kTrustFor) {
    const Instant asked = host_->Now();
    known->holder.emplace(co_await Try(ReadInOneGeneration(hash)));
    known->asked = asked;
  }
  std::optional<Principal> holder = known->holder->value();
  if (holder && holder->expires != 0 && holder->expires <= clock_->UnixSeconds()) holder.reset();
  co_return holder;
}

Task<uint64_t> Gatekeeper::Generation() {
  if (check_generation_) generation_ = co_await check_generation_();
  co_return generation_;
}

Task<std::optional<Principal>> Gatekeeper::ReadInOneGeneration(std::string hash) {
  while (true) {
    const uint64_t before = generation_;
    std::optional<Principal> holder = co_await Read(hash);
    if (!holder || co_await Generation() == before) co_return holder;
  }
}

// A token that is missing is read again, since a restore may have begun meanwhile.
Task<std::optional<Principal>> Gatekeeper::Read(std::string hash) {
  std::optional<Principal> holder = co_await teams_->Identify(hash);
  if (holder || !check_metadata_) co_return holder;
  co_await check_metadata_();
  co_return co_await teams_->Identify(hash);
}

Task<> Gatekeeper::RequireMetadata() {
  if (!metadata_seen_ || host_->Now() - *metadata_seen_ >= kTrustFor) co_await CheckMetadata();
}

Task<> Gatekeeper::CheckMetadata() {
  if (check_metadata_) co_await check_metadata_();
  metadata_seen_ = host_->Now();
}

bool Gatekeeper::Issued(std::string_view token) const { return IsSigned(token, secret_); }

bool Gatekeeper::Admit(const Principal& caller, bool is_signed) {
  if (caller.admin) return true;
  const Instant now = host_->Now();
  Instant& paid_until = paid_until_.try_emplace(caller.team.name(), now).first->second;
  const Instant with_this =
      std::max(paid_until, now) + Duration(1s) / RequestsPerSecondMax(caller.team);
  if (with_this > now + (is_signed ? kSignedBurst : kBurst)) return false;
  paid_until = with_this;
  return true;
}

}  // namespace eshuf
