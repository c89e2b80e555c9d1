#include "records/s3/trouble.h"

#include <array>

namespace eshuf {
namespace {

using enum S3Trouble;

struct Row {
  std::string_view word;  // A part of the code, as in KMS.ThrottlingException or SlowDownWrite.
  S3Trouble trouble;
};

// journal/bugs/outputs/passing-store-errors.md says which store's list has each.
constexpr std::array kCodes = std::to_array<Row>({
    {"BandwidthLimitExceeded", kThrottled},
    {"RequestLimitExceeded", kThrottled},
    {"RequestRateLimitExceeded", kThrottled},
    {"ServerBusy", kThrottled},
    {"ServiceUnavailable", kThrottled},
    {"SlowDown", kThrottled},
    {"Throttl", kThrottled},
    {"TooManyRequests", kThrottled},

    {"BadDigest", kPassing},
    {"ClientDisconnect", kPassing},
    {"ConditionalRequestConflict", kPassing},
    {"IncompleteBody", kPassing},
    {"InternalError", kPassing},
    {"OperationAborted", kPassing},
    {"PriorRequestNotComplete", kPassing},
    {"RequestTimeout", kPassing},
    {"XAmzContentSHA256Mismatch", kPassing},

    {"ExpiredToken", kKeys},
    {"InvalidAccessKeyId", kKeys},
    {"InvalidToken", kKeys},
    {"SignatureDoesNotMatch", kKeys},
    {"TokenRefreshRequired", kKeys},

    {"ExpiredRequest", kClock},
    {"RequestTimeTooSkewed", kClock},
});

}  // namespace

S3Trouble TroubleOf(int status, std::string_view code) {
  if (status == 429 || status == 503) return kThrottled;
  for (const Row& row : kCodes) {
    if (code.find(row.word) != std::string_view::npos) return row.trouble;
  }
  if (status == 307 || status == 408 || (status >= 499 && status != 501)) return kPassing;
  return status == 401 ? kKeys : kFinal;
}

}  // namespace eshuf
