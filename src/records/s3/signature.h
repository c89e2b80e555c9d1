// AWS Signature Version 4, as S3 takes it in the Authorization header.
#pragma once

#include <cstdint>
#include <string_view>

#include "records/s3/settings.h"
#include "runtime/net/http.h"

namespace eshuf {

// Signs the method, the path as it stands, the query, all headers and the body's hash. The request
// must have its Host header. `body_sha256` is raw bytes.
void SignRequest(HttpRequest& request, std::string_view body_sha256,
                 const S3Credentials& credentials, std::string_view region, int64_t unix_seconds,
                 std::string_view service = "s3");

}  // namespace eshuf
