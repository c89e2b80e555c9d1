#include "records/s3/key_cache.h"

#include <algorithm>
#include <limits>

namespace eshuf {
namespace {

// Keys are renewed this long before their end, or halfway there if that is later. So a program
// that fails, or gives the same keys again, is asked ever more often as the end nears.
constexpr int64_t kMarginSeconds = 15L * 60;

// A time this far before the last renewal comes from a clock that was set back, and not from a
// thread that had to wait. The next renewal was then planned by a wrong clock.
constexpr int64_t kSetBackSeconds = 60;

constexpr int64_t kRotationStepSeconds = 30;

constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

}  // namespace

S3Credentials KeyCache::KeysFor(const S3Settings& settings, int64_t now) {
  if (settings.credential_process.empty()) return settings.credentials;
  const std::scoped_lock lock(mutex_);
  RenewIfDue(settings.credential_process, now);
  if (keys_ && now < keys_->expires.value_or(kNever)) return keys_->credentials;
  throw failure_.value_or(
      Error(ErrorKind::kDenied, "credential_process printed keys that have expired"));
}

bool KeyCache::HaveExpired(const S3Settings& settings, int64_t now) {
  if (settings.credential_process.empty()) return false;
  const std::scoped_lock lock(mutex_);
  RenewIfDue(settings.credential_process, now);
  return keys_ && now >= keys_->expires.value_or(kNever);
}

void KeyCache::RenewIfDue(const std::string& command, int64_t now) {
  if (std::exchange(command_, command) != command) {
    keys_.reset();
    renew_at_ = 0;
  }
  if (now < renew_at_ && now >= renewed_at_ - kSetBackSeconds) return;
  renewed_at_ = now;
  try {
    keys_ = issue_(command_);
    failure_.reset();
  } catch (const Error& error) {
    failure_ = error;
  }
  const int64_t left = keys_ ? keys_->expires.value_or(kNever) - now : 0;
  renew_at_ = now + std::max({left - kMarginSeconds, left / 2, int64_t{1}});
}

void KeyCache::NoteRefused(const S3Credentials& credentials) {
  const std::scoped_lock lock(mutex_);
  if (!keys_ || keys_->credentials != credentials) return;
  keys_.reset();
  renew_at_ = 0;
}

void KeyRotation::NoteAccepted(const S3Credentials& credentials) {
  const std::scoped_lock lock(mutex_);
  accepted_ = credentials;
}

bool KeyRotation::MayBeUnderWay(const S3Credentials& refused, int64_t now) {
  const std::scoped_lock lock(mutex_);
  if (!accepted_ || accepted_ == refused) return false;
  if (std::exchange(refused_, refused) != refused) refused_since_ = now;
  return now - refused_since_ < kRotationStepSeconds;
}

}  // namespace eshuf
