#include "records/s3/signing_clock.h"

#include <cstdlib>
#include <optional>
#include <string>

#include "records/s3/times.h"

namespace eshuf {
namespace {

constexpr int64_t kToleranceSeconds = 60;
constexpr int kCorrectionsMax = 3;

}  // namespace

SigningClock::SigningClock(Host& host, std::atomic<int64_t>& known_lag_seconds)
    : host_(&host), known_lag_seconds_(&known_lag_seconds), lag_seconds_(known_lag_seconds) {}

int64_t SigningClock::Now() const { return host_->UnixSeconds() + lag_seconds_; }

bool SigningClock::CorrectBy(const HttpResponse& answer, int64_t used) {
  const std::optional<int64_t> told = ParseZonedTime(std::string(HeaderOf(answer.headers, "date")));
  if (!told || std::abs(*told - used) <= kToleranceSeconds || corrections_ == kCorrectionsMax) {
    return false;
  }
  ++corrections_;
  lag_seconds_ = *told - host_->UnixSeconds();
  return true;
}

void SigningClock::NoteAccepted() {
  if (corrections_ > 0) *known_lag_seconds_ = lag_seconds_;
}

}  // namespace eshuf
