#include "cluster/coordinator/http/refusals.h"

#include <utility>

namespace eshuf {
namespace {

constexpr size_t kTalliesMax = 50;

}  // namespace

void Refusals::Add(Actor by, std::string route, std::string cause) {
  std::string key = by.token_id + ' ' + by.address;
  if (waiting_.size() >= kTalliesMax && !waiting_.contains(key)) {
    key = route = "";
    by = {};
    cause = "from too many senders to list";
  }
  Tally& tally = waiting_[key];
  if (tally.count++ > 0) return;
  const std::string team = by.team.empty() ? std::string(kAdminTeam) : by.team;
  by.fence = {};  // The refusal has happened, whatever becomes of its token.
  tally.first = {.by = std::move(by),
                 .team = team,
                 .action = "request.refused",
                 .subject = std::move(route),
                 .detail = std::move(cause)};
}

Task<> Refusals::Run() {
  while (true) {
    co_await host_->Sleep(kUpkeepPeriod);
    if (waiting_.empty()) continue;
    MetaTransaction all;
    for (auto& [key, tally] : std::exchange(waiting_, {})) {
      if (tally.count > 1)
        tally.first.detail += fmt::format(" (and {} more requests)", tally.count - 1);
      all = events_->Note(tally.first, std::move(all));
    }
    while (!(co_await Try(meta_->Commit(all))).ok()) co_await host_->Sleep(kUpkeepPeriod);
  }
}

}  // namespace eshuf
