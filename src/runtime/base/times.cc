#include "runtime/base/times.h"

#include <cstdlib>
#include <optional>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {

Duration OutageTolerated() {
  constexpr const char* kVariable = "ESHUF_TEST_OUTAGE_PERCENT";
  constexpr unsigned kPercentMin = 20;
  static_assert(kOutageTolerated * kPercentMin / 100 > kTransferTimeout + kDeadAfter);

  static const Duration kScaled = [&] {
    const char* const text = std::getenv(kVariable);
    const std::optional<unsigned> percent =
        ParseWholeNumber<unsigned>(text == nullptr ? "100" : text);
    if (!percent || *percent < kPercentMin || *percent > 100) {
      throw Error(ErrorKind::kInvalid, "{} must be from {} to 100", kVariable, kPercentMin);
    }
    return kOutageTolerated * *percent / 100;
  }();
  return kScaled;
}

}  // namespace eshuf
