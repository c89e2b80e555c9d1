// HTTP/1.1 over any Stream: what the server and the client share.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "runtime/base/error.h"

namespace eshuf {

// By lower-case name.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

// Decoded names and values.
using HttpQuery = std::map<std::string, std::string, std::less<>>;

// A header's value, or "" if it is missing.
std::string_view HeaderOf(const HttpHeaders& headers, std::string_view name);

struct HttpRequest {
  std::string method;
  std::string path;  // Still percent-encoded.
  HttpQuery query;
  HttpHeaders headers;
  std::string body;
  std::string peer;  // On a server: as Stream::peer.
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;

  // On a server: more of the body, which many answers share, and what keeps those bytes alive.
  std::string_view shared_body;
  std::shared_ptr<const void> shared_owner;
};

std::string PercentEncode(std::string_view text);  // All but RFC 3986's unreserved characters.
std::string PercentDecode(std::string_view text);  // Throws kInvalid.

// Bytes that are not UTF-8 become U+FFFD.
HttpResponse JsonResponse(const nlohmann::json& body);

// {"error": message} with the kind's status: 400, 404, 409, 403, 503, 503 and 429 in the order of
// ErrorKind. A 503 or 429 has Retry-After.
HttpResponse ErrorResponse(const Error& error);

// The reverse, for a status of 400 or more. 401 is kDenied, and any other 5xx kUnavailable.
Error ErrorOf(const HttpResponse& response);

}  // namespace eshuf
