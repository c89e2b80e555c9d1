#include "runtime/net/http.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

namespace eshuf {
namespace {

constexpr size_t kQuotedBodyBytesMax = 300;

bool IsUnreserved(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '-' ||
         c == '.' || c == '_' || c == '~';
}

int StatusOf(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kInvalid:
      return 400;
    case ErrorKind::kNotFound:
      return 404;
    case ErrorKind::kConflict:
      return 409;
    case ErrorKind::kDenied:
      return 403;
    case ErrorKind::kExhausted:
      return 429;
    default:
      return 503;
  }
}

ErrorKind KindOf(int status) {
  switch (status) {
    case 401:
    case 403:
      return ErrorKind::kDenied;
    case 404:
    case 410:
      return ErrorKind::kNotFound;
    case 408:
      return ErrorKind::kUnavailable;
    case 409:
    case 412:
      return ErrorKind::kConflict;
    case 429:
      return ErrorKind::kExhausted;
    default:
      return status >= 500 ? ErrorKind::kUnavailable : ErrorKind::kInvalid;
  }
}

}  // namespace

std::string_view HeaderOf(const HttpHeaders& headers, std::string_view name) {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string_view() : header->second;
}

std::string PercentEncode(std::string_view text) {
  std::string encoded;
  for (const char c : text) {
    if (IsUnreserved(c)) {
      encoded += c;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(c));
    }
  }
  return encoded;
}

std::string PercentDecode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    auto byte = static_cast<unsigned char>(text[i]);
    if (byte == '%') {
      const std::string_view digits = text.substr(i + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        throw Error(ErrorKind::kInvalid, "a % in a URL must be followed by two hex digits");
      }
      i += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

HttpResponse JsonResponse(const nlohmann::json& body) {
  return {.headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
}

HttpResponse ErrorResponse(const Error& error) {
  HttpResponse response = JsonResponse({{"error", error.what()}});
  response.status = StatusOf(error.kind());
  if (response.status == 503 || response.status == 429) response.headers["retry-after"] = "1";
  return response;
}

Error ErrorOf(const HttpResponse& response) {
  const ErrorKind kind = KindOf(response.status);
  const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (const auto message = body.find("error"); message != body.end() && message->is_string()) {
    return {kind, "{}", message->get_ref<const std::string&>()};
  }
  // Some other server's page, which may be long and must not steer a terminal.
  std::string quoted = response.body.substr(0, kQuotedBodyBytesMax);
  std::ranges::replace_if(quoted, [](unsigned char c) { return c < ' '; }, ' ');
  return {kind, "HTTP {}{}{}", response.status, quoted.empty() ? "" : ": ", quoted};
}

}  // namespace eshuf
