#include "cluster/worker/read/bearer_leases.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/control.pb.h"
#include "runtime/io/stream_io.h"

namespace eshuf {
namespace {

// Counted from the question that a coordinator confirmed, since its answer may have been held up.
constexpr FixedDuration kLeaseForRequests = 2s;
constexpr Duration kLeaseForAnswers = 2 * kLeaseForRequests;
constexpr Duration kRenewalAge = kLeaseForRequests / 2;
constexpr Duration kRenewalPause = kLeaseForRequests / 8;

}  // namespace

Task<> BearerLeases::Confirm(pb::Bearer bearer) { co_await TeamOf(std::move(bearer)); }

Task<std::string> BearerLeases::TeamOf(pb::Bearer bearer) {
  if (bearer.token_hash().empty() && !bearer.has_generation()) co_return "";
  co_return (co_await TermOf(std::move(bearer), kLeaseForRequests)).team;
}

Task<> BearerLeases::ConfirmCommitted(JobId job) {
  pb::Bearer anyone;
  anyone.set_job(job);
  co_await TermOf(std::move(anyone), kLeaseForRequests);
}

Task<BearerLeases::Term> BearerLeases::TermOf(pb::Bearer bearer, Duration age_max) {
  const std::string key = bearer.SerializeAsString();
  const auto known = terms_.find(key);
  if (known != terms_.end() && host_->Now() < known->second.asked + age_max) {
    co_return known->second;
  }
  const auto renew = [&] { return Renew(bearer); };
  co_return co_await renewals_.Get(key, renew);
}

Task<BearerLeases::Term> BearerLeases::Renew(pb::Bearer bearer) {
  const Instant asked = host_->Now();
  const auto holder = co_await epochs_->Ask<pb::BearerHolder>(bearer);
  std::erase_if(terms_,
                [&](const auto& entry) { return entry.second.asked + kLeaseForRequests <= asked; });
  co_return terms_[bearer.SerializeAsString()] = {.asked = asked, .team = holder.team()};
}

Task<> BearerLeases::AwaitDenial(pb::Bearer bearer) {
  // Nobody can withdraw the administrator's token, so only the end of the job or of the
  // generation counts.
  const bool leased = !bearer.token_hash().empty();
  Instant confirmed = host_->Now();
  if (leased) confirmed = (co_await TermOf(bearer, kLeaseForRequests)).asked;
  while (true) {
    co_await host_->Sleep(std::max(kRenewalPause, confirmed + kRenewalAge - host_->Now()));
    const Duration left = leased ? confirmed + kLeaseForAnswers - host_->Now() : kForever;
    if (left <= 0s) throw Error(ErrorKind::kUnavailable, "no coordinator confirms this token");
    Result<Term> term =
        co_await Try(Within(*host_, left, "coordinators", TermOf(bearer, kRenewalAge)));
    if (term.Is(ErrorKind::kDenied) || term.Is(ErrorKind::kNotFound)) throw Error(term.error());
    if (term.ok()) confirmed = term.value().asked;
  }
}

}  // namespace eshuf
