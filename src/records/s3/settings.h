// The usual AWS settings, from the environment and the shared files, as botocore takes them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/s3/key_issuers.h"
#include "records/s3/profile.h"

namespace eshuf {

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
  std::optional<std::string> profile_of_root;  // If one has the URL in its `eshuf_roots`.
  KeyChain keys;
  std::string region = "us-east-1";
  S3Endpoint endpoint;
  ProxySettings proxies;
  std::string ca_file;
  std::optional<uint32_t> attempts_max;
  bool requester_pays = false;

  [[nodiscard]] bool signs() const { return !keys.empty(); }
};

// For requests to the URL. Variables come before the profile in the credentials file, and that
// before the config file. Throws kInvalid for a section that is missing or a malformed value, and
// as ReadKeyChain does.
S3Settings ReadS3Settings(const Environment& environment, const AwsFiles& files,
                          std::string_view url);

// From this process's environment. A file may be half written, so after a change it blocks until
// two readings agree.
S3Settings ReadS3Settings(std::string_view url);

}  // namespace eshuf
