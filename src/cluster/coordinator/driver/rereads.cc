#include "cluster/coordinator/driver/rereads.h"

namespace eshuf {
namespace {

constexpr Duration kPauseAfterRefusal = kFaultMemory / 3;

}  // namespace

bool Rereads::MayAsk(uint32_t dataset) const {
  return reread_ && (!sources_.contains(dataset) || host_->Now() >= sources_.at(dataset).next_call);
}

void Rereads::Ask(uint32_t dataset, BlocksWanted blocks) {
  Source& source = sources_[dataset];
  source.state = SourceState::kBeingRead;
  source.next_call = Instant::max();
  source.called = host_->Now();
  calls_.Spawn(Call(dataset, std::move(blocks)));
}

Task<> Rereads::Call(uint32_t dataset, BlocksWanted blocks) {
  const Result<> read = co_await Try(reread_(dataset, std::move(blocks)));
  Source& source = sources_[dataset] = {.next_call = host_->Now() + kSlowPoll};
  if (read.ok()) co_return;
  source.failure = read.error().what();
  if (read.Is(ErrorKind::kUnavailable)) {
    source.state = SourceState::kAway;
  } else if (read.Is(ErrorKind::kInvalid)) {
    source.state = SourceState::kNone;
    source.next_call = host_->Now() + kPauseAfterRefusal;
  } else {
    failure_ = read.error();
  }
}

SourceState Rereads::StateOf(uint32_t dataset) const {
  if (!reread_) return SourceState::kNone;
  return sources_.contains(dataset) ? sources_.at(dataset).state : SourceState::kBeingRead;
}

Duration Rereads::CallAge(uint32_t dataset) const {
  const Instant now = host_->Now();
  return sources_.contains(dataset) ? now - sources_.at(dataset).called.value_or(now) : 0s;
}

std::string Rereads::FailureOf(uint32_t dataset) const {
  return sources_.contains(dataset) ? sources_.at(dataset).failure : "";
}

void Rereads::ThrowIfFailed() const {
  if (failure_) throw Error(*failure_);
}

}  // namespace eshuf
