// What a store's error says about trying again. python/eshuf/read/s3_trouble.py has the same table.
#pragma once

#include <cstdint>
#include <string_view>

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

}  // namespace eshuf
