#include "records/s3/signature.h"

#include <fmt/chrono.h>

#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/net/url.h"

namespace eshuf {

void SignRequest(HttpRequest& request, std::string_view body_sha256,
                 const S3Credentials& credentials, std::string_view region, int64_t unix_seconds,
                 std::string_view service) {
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(unix_seconds));
  const std::string day = time.substr(0, time.find('T'));
  request.headers["x-amz-date"] = time;
  request.headers["x-amz-content-sha256"] = Hex(body_sha256);
  if (!credentials.session_token.empty()) {
    request.headers["x-amz-security-token"] = credentials.session_token;
  }

  std::string names;
  std::string headers;
  for (const auto& [name, value] : request.headers) {
    names += (names.empty() ? "" : ";") + name;
    headers += fmt::format("{}:{}\n", name, value);
  }
  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                  FormatQuery(request.query), headers, names, Hex(body_sha256));

  std::string key = "AWS4" + credentials.secret_key;
  std::string scope;
  for (const std::string_view step : {std::string_view(day), region, service, {"aws4_request"}}) {
    key = HmacSha256(key, step);
    scope += fmt::format("{}{}", scope.empty() ? "" : "/", step);
  }
  const std::string signature = HmacSha256(
      key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, Hex(Sha256(canonical))));
  request.headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}",
                  credentials.access_key, scope, names, Hex(signature));
}

}  // namespace eshuf
