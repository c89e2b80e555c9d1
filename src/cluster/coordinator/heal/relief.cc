#include "cluster/coordinator/heal/relief.h"

#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Holds how many machines the healer hears. Whoever takes the offer deletes it.
constexpr const char* kOfferKey = "healing/offer";

// `offered` is what it has last written. Returns whether that offer has been taken.
Task<bool> KeepOffering(MetaStore& meta, const Membership& membership,
                        std::optional<uint32_t>& offered) {
  const auto heard = membership.MachinesHeard() >= membership.Machines()
                         ? std::nullopt
                         : std::optional(membership.MachinesHeard());
  if (offered && heard) {
    if (!co_await meta.Get(kOfferKey)) co_return true;
  }
  if (heard == offered) co_return false;
  MetaTransaction change;
  if (heard) {
    change.puts.push_back({kOfferKey, std::to_string(*heard)});
  } else {
    change.deletes.emplace_back(kOfferKey);
  }
  co_await meta.Commit(std::move(change));
  offered = heard;
  co_return false;
}

}  // namespace

Task<> UntilRelieved(Host& host, MetaStore& meta, const Membership& membership) {
  for (std::optional<uint32_t> offered;; co_await host.Sleep(kHeartbeatInterval)) {
    Result<bool> taken = co_await Try(KeepOffering(meta, membership, offered));
    if (taken.ok() && taken.value()) co_return;
  }
}

Task<> RelieveHealer(Host& host, MetaStore& meta, const Membership& membership) {
  const std::optional<MetaEntry> offer = co_await meta.Get(kOfferKey);
  if (!offer) co_return;
  const uint64_t heard = ParseWholeNumber(offer->value).value_or(0);
  // A new healer must look at everything, which a worker that has just come or gone is not worth.
  // While machines come and go, each coordinator is often a moment ahead of the others.
  // After many losses all of them hear under half, so that alone does not show a cut.
  const bool is_cut_off =
      2 * heard < membership.Machines() && 3 * heard <= 2 * uint64_t{membership.MachinesHeard()};
  const Instant until = host.Now() + (is_cut_off ? 0s : kClaimPause);
  while (membership.MachinesHeard() > heard && host.Now() < until) {
    co_await host.Sleep(kHeartbeatInterval);
  }
  if (membership.MachinesHeard() <= heard) co_return;
  MetaTransaction take{.conditions = {{kOfferKey, offer->revision}}, .deletes = {kOfferKey}};
  co_await meta.Commit(std::move(take));
}

}  // namespace eshuf
