#include "cluster/worker/exchange/order/open_pulls.h"

#include <algorithm>

namespace eshuf {
namespace {

constexpr uint64_t kThinPullsMax = 12;

}  // namespace

OpenPulls::Pull::Pull(OpenPulls& open, uint64_t task, WorkerId source, bool is_thin)
    : open_(&open), task_(task), source_(source), thin_(is_thin ? 1 : 0) {
  ++open.all_;
  open.thin_ += thin_;
  open.sources_[source].open.insert(task);
}

OpenPulls::Pull::~Pull() {
  --open_->all_;
  open_->thin_ -= thin_;
  Source& source = open_->sources_.at(source_);
  source.open.erase(source.open.find(task_));
  if (source.open.empty() && source.passed_by.empty()) open_->sources_.erase(source_);
}

bool OpenPulls::HasRoom(bool is_thin, uint64_t pulls_max) const {
  return all_ < pulls_max && (!is_thin || std::min(thin_, all_ - thin_) < kThinPullsMax);
}

bool OpenPulls::TakeTurn(WorkerId source, uint64_t task, uint64_t pulls_max) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return true;
  auto& [open, passed_by] = found->second;
  if (open.count(task) >= pulls_max) return false;
  if (passed_by.erase(task) > 0 || open.size() < pulls_max) return true;
  passed_by.insert(task);
  return false;
}

}  // namespace eshuf
