#include "cluster/coordinator/scheduling/extra_work.h"

#include <algorithm>
#include <utility>

namespace eshuf {
namespace {

constexpr double kShareOfUsefulWork = 0.02;

// A machine is paid for so long, and the budget also grows by one in that time. So a job that only
// waits for slow machines still ends.
constexpr Duration kPaidFor = 2 * kDeadAfter;

// So many machines can be given up at once, besides that share of all. A takeover costs as much.
constexpr double kMachinesSaved = 2;

}  // namespace

ExtraWork::ExtraWork(Host& host, const Membership& membership)
    : host_(&host), membership_(&membership), machines_(kMachinesSaved), filled_(host.Now()) {}

void ExtraWork::Add(double machines) {
  const Instant now = host_->Now();
  machines += Seconds(now - std::exchange(filled_, now)) / Seconds(kPaidFor);
  machines_ = std::min(machines_ + machines,
                       kMachinesSaved + (kShareOfUsefulWork * membership_->Machines()));
}

bool ExtraWork::TryTake(double machines) {
  Add(0);
  if (machines_ < machines) return false;
  machines_ -= machines;
  return true;
}

void ExtraWork::Earn(const Member& worker) {
  const double workers_on_each =
      1.0 * membership_->members().size() / std::max(membership_->Machines(), 1U);
  Add(kShareOfUsefulWork / workers_on_each / std::max(worker.heartbeat.cores(), 1U));
}

bool ExtraWork::TrySpend(const Member& worker) {
  const Instant now = host_->Now();
  std::erase_if(paid_for_, [now](const auto& machine) { return machine.second <= now; });
  if (paid_for_.contains(worker.machine())) return true;
  if (!TryTake(1)) return false;
  paid_for_[worker.machine()] = now + kPaidFor;
  return true;
}

bool ExtraWork::TrySpendOnTakeover() { return TryTake(kMachinesSaved); }

}  // namespace eshuf
