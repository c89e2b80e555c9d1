#include "records/s3/key_cache.h"

#include <algorithm>
#include <chrono>
#include <limits>

#include "records/s3/read_monitor.h"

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
  const Lock lock = LockRenewed(settings, now);
  if (keys_ && HasKeysAt(now)) return keys_->credentials;
  try {
    if (failure_) std::rethrow_exception(failure_);
  } catch (const Error& failure) {
    // The caller pauses before its next attempt, which must not be spent on this failure again.
    if (failure.kind() == ErrorKind::kUnavailable) renew_at_ = 0;
    throw;
  }
  const bool printed = std::holds_alternative<CredentialProcess>(chain_.issuers.back());
  throw Error(ErrorKind::kDenied, "{} keys that have expired",
              printed ? "credential_process printed" : "the role has");
}

bool KeyCache::HaveExpired(const S3Settings& settings, int64_t now) {
  if (settings.keys.issuers.empty()) return false;
  const Lock lock = LockRenewed(settings, now);
  return keys_ && !HasKeysAt(now);
}

bool KeyCache::HasKeysAt(int64_t now) const {
  return keys_ && now < keys_->expires.value_or(kNever);
}

// Under the lock that it returns, the keys or the failure are those of these settings.
KeyCache::Lock KeyCache::LockRenewed(const S3Settings& settings, int64_t now) {
  Lock lock(mutex_);
  for (bool has_waited = false;; has_waited = true) {
    if (!is_renewing_ && std::exchange(chain_, settings.keys) != settings.keys) {
      keys_.reset();
      failure_ = nullptr;
      renew_at_ = 0;
    }
    const bool has_outcome = has_waited ? keys_ || failure_ : is_renewing_ && HasKeysAt(now);
    if (has_outcome && chain_ == settings.keys) return lock;
    if (!is_renewing_) {
      if (now < renew_at_ && now >= renewed_at_ - kSetBackSeconds) return lock;
      renewer_ = std::jthread([this, settings, now] { Renew(settings, now); });
      is_renewing_ = true;
    }
    AwaitRenewal(lock);
  }
}

void KeyCache::Renew(const S3Settings& settings, int64_t now) {
  std::optional<IssuedKeys> keys;
  std::exception_ptr failure;
  try {
    keys = issue_(settings, now);
  } catch (...) {
    failure = std::current_exception();
  }
  const std::scoped_lock lock(mutex_);
  if (keys) keys_ = std::move(keys);
  failure_ = failure;
  const int64_t left = keys_ ? keys_->expires.value_or(kNever) - now : 0;
  renewed_at_ = now;
  renew_at_ = now + std::max({left - kMarginSeconds, left / 2, int64_t{1}});
  is_renewing_ = false;
  ++renewals_;
  renewal_ended_.notify_all();
}

void KeyCache::AwaitRenewal(Lock& lock) {
  const auto begun = std::chrono::steady_clock::now();
  const auto has_ended = [this, before = renewals_] { return renewals_ != before; };
  while (!renewal_ended_.wait_for(lock, 200ms, has_ended)) {
    lock.unlock();
    ReadMonitor::Tell(std::chrono::steady_clock::now() - begun);
    lock.lock();
  }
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
