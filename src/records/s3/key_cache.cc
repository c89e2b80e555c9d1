#include "records/s3/key_cache.h"

#include <algorithm>
#include <limits>

namespace eshuf {
namespace {

// Keys are renewed this long before their end, or halfway there if that is later. So a program
// that fails, or gives the same keys again, is asked ever more often as the end nears.
constexpr int64_t kMarginSeconds = 15L * 60;

constexpr int64_t kRotationStepSeconds = 30;

constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

}  // namespace

S3Credentials KeyCache::KeysFor(const S3Settings& settings, int64_t now) {
  if (settings.credential_process.empty()) return settings.credentials;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(command_, settings.credential_process) != settings.credential_process) {
    keys_.reset();
    renew_at_ = 0;
  }
  if (now >= renew_at_) Renew(now);
  if (keys_ && now < keys_->expires.value_or(kNever)) return keys_->credentials;
  throw failure_.value_or(
      Error(ErrorKind::kDenied, "credential_process printed keys that have expired"));
}

void KeyCache::Renew(int64_t now) {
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
