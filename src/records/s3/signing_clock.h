// A store refuses a signature whose time is far from its own, by 15 minutes for S3 and MinIO. So a
// machine with a wrong clock has to go by the store's.
#pragma once

#include <atomic>
#include <cstdint>

#include "runtime/io/host.h"
#include "runtime/net/http.h"

namespace eshuf {

// The time for one request, in Unix seconds. It serves to sign and to judge keys, which the store
// checks again, and for nothing else.
class SigningClock {
 public:
  // All requests share `known_lag_seconds`: how far the host's clock is behind the store's.
  SigningClock(Host& host, std::atomic<int64_t>& known_lag_seconds);

  [[nodiscard]] int64_t Now() const;

  // Takes the answer's Date if that is far from `used`, an earlier result of Now. Returns whether
  // it did, which it does only a few times.
  bool CorrectBy(const HttpResponse& answer, int64_t used);

  // Shares a correction. That waits until the store has accepted it, since a Date can also come
  // from a gateway with a wrong clock.
  void NoteAccepted();

 private:
  Host* host_;
  std::atomic<int64_t>* known_lag_seconds_;
  int64_t lag_seconds_;
  int corrections_ = 0;
};

}  // namespace eshuf
