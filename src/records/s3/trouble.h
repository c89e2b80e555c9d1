// What a store's error says about trying again. python/eshuf/read/s3_trouble.py has the same table.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/base/error.h"

namespace eshuf {

enum class S3Trouble : uint8_t {
  kThrottled,  // The store works, and asks for fewer requests.
  kPassing,    // The store has failed, or the request was slow, cut or damaged on its way.
  kKeys,       // Other keys may help.
  kClock,      // Signing by the store's clock may help.
  kFinal,
};

// The code may be empty. The status may be 200, since an error can come after that has been sent.
S3Trouble TroubleOf(int status, std::string_view code);

// A store or an issuer of keys has answered, and another attempt may succeed.
class PassingRefusal : public Error {
 public:
  PassingRefusal(S3Trouble trouble, std::string_view message)
      : Error(ErrorKind::kUnavailable, "{}", message), trouble_(trouble) {}

  [[nodiscard]] S3Trouble trouble() const { return trouble_; }

 private:
  S3Trouble trouble_;
};

}  // namespace eshuf
