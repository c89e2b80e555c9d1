#include "records/s3/key_cache.h"

#include <algorithm>
#include <limits>

namespace eshuf {
namespace {

// Keys are renewed this long before their end, or halfway there if that is later. So an issuer
// that fails, or gives the same keys again, is asked ever more often as the end nears.
constexpr int64_t kMarginSeconds = 15L * 60;

// A time this far before the last renewal comes from a clock that was set back, and not from a
// thread that had to wait. The next renewal was then planned by a wrong clock.
constexpr int64_t kSetBackSeconds = 60;

constexpr int64_t kRotationStepSeconds = 30;

constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

}  // namespace

S3Credentials KeyCache::KeysFor(const S3Settings& settings, int64_t now) {
  if (settings.keys.issuers.empty()) return settings.keys.fixed;
  const std::scoped_lock lock(mutex_);
  RenewIfDue(settings, now);
  if (keys_ && now < keys_->expires.value_or(kNever)) return keys_->credentials;
  // The caller pauses before its next attempt, which must not be spent on this failure again.
  if (failure_ && failure_->kind() == ErrorKind::kUnavailable) renew_at_ = 0;
  const bool printed = std::holds_alternative<CredentialProcess>(chain_.issuers.back());
  throw failure_.value_or(Error(ErrorKind::kDenied, "{} keys that have expired",
                                printed ? "credential_process printed" : "the role has"));
}

bool KeyCache::HaveExpired(const S3Settings& settings, int64_t now) {
  if (settings.keys.issuers.empty()) return false;
  const std::scoped_lock lock(mutex_);
  RenewIfDue(settings, now);
  return keys_ && now >= keys_->expires.value_or(kNever);
}

void KeyCache::RenewIfDue(const S3Settings& settings, int64_t now) {
  if (std::exchange(chain_, settings.keys) != settings.keys) {
    keys_.reset();
    renew_at_ = 0;
  }
  if (now < renew_at_ && now >= renewed_at_ - kSetBackSeconds) return;
  renewed_at_ = now;
  try {
    keys_ = issue_(settings, now);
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
