// Follows keys that change: temporary ones, which it renews before they expire, and those in a
// file.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "records/s3/settings.h"
#include "runtime/base/error.h"

namespace eshuf {

// Any thread may call. Keys are issued on a thread of the cache's own, so that a caller who waits
// for them keeps telling its ReadMonitor, which can end the wait. Times are Unix seconds.
class KeyCache {
 public:
  using Issuer = std::function<IssuedKeys(const S3Settings& settings, int64_t now)>;

  explicit KeyCache(Issuer issue) : issue_(std::move(issue)) {}

  // The keys to sign with. If renewing them fails, the old ones serve until they expire, and after
  // that it throws the failure.
  S3Credentials KeysFor(const S3Settings& settings, int64_t now);

  // Whether there are keys, and KeysFor withholds them because their time is up.
  bool HaveExpired(const S3Settings& settings, int64_t now);

  // Has keys renewed that the service says have expired, whatever our clock says.
  void NoteRefused(const S3Credentials& credentials);

 private:
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] bool HasKeysAt(int64_t now) const;
  Lock LockRenewed(const S3Settings& settings, int64_t now);
  void Renew(const S3Settings& settings, int64_t now);
  void AwaitRenewal(Lock& lock);

  Issuer issue_;
  std::mutex mutex_;
  KeyChain chain_;
  std::optional<IssuedKeys> keys_;
  std::exception_ptr failure_;  // Of the last renewal.
  int64_t renewed_at_ = 0;
  int64_t renew_at_ = 0;
  bool is_renewing_ = false;
  uint64_t renewals_ = 0;  // That have ended.
  std::condition_variable renewal_ended_;
  std::jthread renewer_;
};

// Keys in a file are often changed one value at a time, and fit together only after the last.
// Any thread may call.
class KeyRotation {
 public:
  void NoteAccepted(const S3Credentials& credentials);

  // Whether the refused keys have only lately taken the place of some that were accepted.
  bool MayBeUnderWay(const S3Credentials& refused, int64_t now);

 private:
  std::mutex mutex_;
  std::optional<S3Credentials> accepted_;
  std::optional<S3Credentials> refused_;
  int64_t refused_since_ = 0;
};

}  // namespace eshuf
