#include "app/cli/shuffle_lease.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "cluster/protocol/leases.h"
#include "records/files/process_mark.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// Looks are counted and not timed, since a holder cannot renew while the cluster is away.
constexpr Duration kLookPeriod = kShuffleLeaseRenewalPeriod / 2;
constexpr int kLooksAtSilenceMax = kShuffleLeaseSilenceMax / kLookPeriod;
constexpr int kLooksWorthTelling = kDelayWorthTelling / kLookPeriod;

}  // namespace

ShuffleLease::ShuffleLease(Connection& cluster, Terms terms, ProgressBar& bar)
    : cluster_(&cluster),
      terms_(std::move(terms)),
      path_("/v1/leases/" + terms_.name),
      holder_(MarkOfThisProcess(Hex(SecureRandomBytes(16)))) {
  cluster.Run(Take(bar));
  cluster.api().set_header(kLeaseHeader, terms_.name + ' ' + holder_);
  renewer_ = std::thread([this] {
    Connection own(/*tells_of_delays=*/false);
    own.Run(Race(own.host(), KeepRenewing(own), own.host().Offload([this] { ended_.wait(); })));
  });
}

// A lease that is not given back is taken over all the same, as a killed command's is.
ShuffleLease::~ShuffleLease() {
  ended_.count_down();
  renewer_.join();
  Task<Json> release = cluster_->api().Post(path_ + "/release", {{"holder", holder_}});
  std::ignore =
      cluster_->Run(Try(Within(cluster_->host(), kCallTimeout, "the release", std::move(release))));
}

Json ShuffleLease::Request() const {
  return {{"holder", holder_}, {"brief", terms_.folder.empty()}};
}

Task<> ShuffleLease::Take(ProgressBar& bar) {
  Json request = Request();
  request["sign"] = 0;
  Json before;
  for (int looks = 0, silent_looks = 0;; ++looks) {
    const Json lease = co_await cluster_->api().Post(path_, request);
    const std::string other = lease.at("holder");
    if (other == holder_) co_return;
    const bool is_gone = other.empty() || HasProcessEnded(other);
    const bool has_renewed = !before.is_null() && before.at("holder") == other && lease != before;
    if (has_renewed && !is_gone && !terms_.folder.empty()) {
      throw Error(ErrorKind::kConflict,
                  "{}: another `shuffle --cluster` is writing this folder. Wait for it, or stop it",
                  terms_.folder);
    }
    silent_looks = lease == std::exchange(before, lease) ? silent_looks + 1 : 0;
    request.erase("sign");
    if (is_gone || silent_looks >= kLooksAtSilenceMax) {
      request["sign"] = lease.at("sign");
      continue;
    }
    if (looks == kLooksWorthTelling) {
      bar.Say(fmt::format("Waiting for an earlier run to end, or to stay silent for {:.0f} s",
                          Seconds(kShuffleLeaseSilenceMax)));
    }
    co_await cluster_->host().Sleep(kLookPeriod);
  }
}

// The command's own requests tell it of any failure, and of the loss of the lease.
Task<> ShuffleLease::KeepRenewing(Connection& own) const {
  const HttpRequest renewal{.method = "POST", .path = path_, .body = Request().dump()};
  for (;;) {
    co_await own.host().Sleep(kShuffleLeaseRenewalPeriod);
    std::ignore = co_await Try(own.api().Send(renewal, kLookupTimeout));
  }
}

}  // namespace eshuf
