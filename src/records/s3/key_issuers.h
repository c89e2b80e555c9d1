// Where an AWS profile's keys come from.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "records/s3/profile.h"

namespace eshuf {

struct S3Credentials {
  std::string access_key;  // Without one, requests are not signed.
  std::string secret_key;
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

struct IssuedKeys {
  S3Credentials credentials;
  std::optional<int64_t> expires;  // Unix seconds.
};

struct CredentialProcess {
  std::string command;

  bool operator==(const CredentialProcess&) const = default;
};

// ECS's agent, or that of EKS Pod Identity.
struct ContainerAgent {
  std::string url;
  std::string token;
  std::string token_file;  // Comes before `token`.

  bool operator==(const ContainerAgent&) const = default;
};

struct InstanceMetadata {
  std::string url;
  bool needs_token = false;

  bool operator==(const InstanceMetadata&) const = default;
};

// STS gives its keys for the web identity in `token_file`, or else for the keys before it.
struct AssumedRole {
  std::string sts_url;
  std::string arn;
  std::string session_name;
  std::string external_id;
  std::string duration_seconds;
  std::string token_file;

  bool operator==(const AssumedRole&) const = default;
};

using KeyIssuer = std::variant<CredentialProcess, ContainerAgent, InstanceMetadata, AssumedRole>;

// Each issuer takes the keys of the one before it, and the first takes `fixed`.
struct KeyChain {
  S3Credentials fixed;
  std::vector<KeyIssuer> issuers;

  [[nodiscard]] bool empty() const { return fixed.access_key.empty() && issuers.empty(); }
  bool operator==(const KeyChain&) const = default;
};

// In botocore's order. With `alone`, only what the profile itself names counts, and no identity of
// the process or the machine. Throws kInvalid for settings that do not fit together, and kDenied
// for those that need a person, such as SSO.
KeyChain ReadKeyChain(const AwsProfile& profile, bool alone, const std::string& sts_url);

}  // namespace eshuf
