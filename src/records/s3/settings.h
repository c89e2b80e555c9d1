// The usual AWS settings, from the environment and the shared files, as botocore takes them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace eshuf {

struct S3Credentials {
  std::string access_key;  // Without one, requests are not signed.
  std::string secret_key;
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

enum class AddressingStyle : uint8_t { kAuto, kPath, kVirtual };

struct S3Endpoint {
  std::string url;  // "http[s]://HOST[:PORT][/PATH]"; empty for Amazon's own.
  AddressingStyle style = AddressingStyle::kAuto;
  bool fips = false;  // This and the next choose among Amazon's own.
  bool dual_stack = false;

  bool operator==(const S3Endpoint&) const = default;
};

// The values of http_proxy, https_proxy and no_proxy.
struct ProxySettings {
  std::string http;
  std::string https;
  std::string bypassed;
};

struct S3Settings {
  S3Credentials credentials;
  std::string credential_process;  // If it is set, `credentials` is not.
  std::string region = "us-east-1";
  S3Endpoint endpoint;
  ProxySettings proxies;
  std::string ca_file;
  std::optional<uint32_t> attempts_max;
  bool requester_pays = false;

  [[nodiscard]] bool signs() const {
    return !credentials.access_key.empty() || !credential_process.empty();
  }
};

// A variable's value, if it is set.
using Environment = std::function<std::optional<std::string>(const std::string& name)>;

// Variables come before the profile in the credentials file, and that before the config file.
// Throws kInvalid for half a key pair, a section that is missing, or a malformed value, and kDenied
// for a role.
S3Settings ReadS3Settings(const Environment& environment);

// From this process's environment. A file may be half written, so after a change it blocks until
// two readings agree.
S3Settings ReadS3Settings();

}  // namespace eshuf
