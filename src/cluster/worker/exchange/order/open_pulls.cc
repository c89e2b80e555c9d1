#include "cluster/worker/exchange/order/open_pulls.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr uint64_t kThinPullsMax = 12;

// The first in line wakes when a pull ends. If it does not take its turn, it has no room for it.
constexpr Duration kTurnLasts = kReviewInterval / 10;

}  // namespace

OpenPulls::Pull::Pull(OpenPulls& open, Host& host, WorkerId source, bool is_thin)
    : open_(&open), host_(&host), source_(source), thin_(is_thin ? 1 : 0) {
  ++open.all_;
  open.thin_ += thin_;
  ++open.sources_[source].open;
}

OpenPulls::Pull::~Pull() {
  --open_->all_;
  open_->thin_ -= thin_;
  Source& source = open_->sources_.at(source_);
  source.freed = host_->Now();
  if (--source.open == 0 && source.line.empty()) open_->sources_.erase(source_);
}

bool OpenPulls::HasRoom(bool is_thin, uint64_t pulls_max) const {
  return all_ < pulls_max && (!is_thin || std::min(thin_, all_ - thin_) < kThinPullsMax);
}

bool OpenPulls::TakeTurn(WorkerId source, uint64_t task, uint64_t pulls_max, Instant now) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return true;
  auto& [open, line, freed] = found->second;
  const auto place = std::ranges::find(line, task);
  const bool is_next = open + static_cast<uint64_t>(place - line.begin()) < pulls_max;
  if (!is_next && (open >= pulls_max || now - freed < kTurnLasts)) {
    if (place == line.end()) line.push_back(task);
    return false;
  }
  // Those ahead of it have let their turns pass.
  line.erase(is_next ? place : line.begin(), place == line.end() ? place : place + 1);
  return true;
}

}  // namespace eshuf
