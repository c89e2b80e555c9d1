#include "records/s3/key_issuers.h"

#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "runtime/base/error.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

S3Credentials WholePair(S3Credentials keys) {
  if (keys.access_key.empty() != keys.secret_key.empty()) {
    throw Error(ErrorKind::kInvalid, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY go together");
  }
  return keys;
}

S3Credentials KeysInVariables(const AwsProfile& profile) {
  return WholePair({.access_key = profile.Variable("access_key_id"),
                    .secret_key = profile.Variable("secret_access_key"),
                    .session_token = FirstSet(
                        {profile.Variable("security_token"), profile.Variable("session_token")})});
}

S3Credentials KeysInFiles(const AwsProfile& profile) {
  return WholePair({.access_key = profile.InProfile("aws_access_key_id"),
                    .secret_key = profile.InProfile("aws_secret_access_key"),
                    .session_token = FirstSet({profile.InProfile("aws_security_token"),
                                               profile.InProfile("aws_session_token")})});
}

// Without TLS, the token and the keys must stay on this machine.
void RequireLocalOrSecure(const std::string& url) {
  const Url parts = SplitUrl(url);
  const std::string host = parts.address.substr(0, parts.address.rfind(':'));
  const std::set<std::string> local = {"169.254.170.2", "169.254.170.23", "[fd00:ec2::23]",
                                       "localhost", "[::1]"};
  const bool is_loopback =
      host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos;
  if (parts.secure || is_loopback || local.contains(host)) return;
  throw Error(ErrorKind::kInvalid,
              "AWS_CONTAINER_CREDENTIALS_FULL_URI: {} is no container agent's address, so it needs "
              "https",
              host);
}

KeyChain ContainersKeys(const AwsProfile& profile) {
  const std::string path = profile.Variable("container_credentials_relative_uri");
  const std::string url = path.empty() ? profile.Variable("container_credentials_full_uri")
                                       : "http://169.254.170.2" + path;
  if (url.empty()) return {};
  RequireLocalOrSecure(url);
  return {.issuers = {ContainerAgent{
              .url = url,
              .token = profile.Variable("container_authorization_token"),
              .token_file = profile.Variable("container_authorization_token_file")}}};
}

KeyChain InstancesKeys(const AwsProfile& profile) {
  if (IsTrue(profile.Variable("ec2_metadata_disabled"))) {
    throw Error(ErrorKind::kInvalid,
                "the AWS profile {} asks for the instance's role, and AWS_EC2_METADATA_DISABLED "
                "forbids that",
                profile.name());
  }
  const bool ipv6 = boost::iequals(profile.Either("ec2_metadata_service_endpoint_mode"), "IPv6");
  const std::string url = FirstSet({profile.Either("ec2_metadata_service_endpoint"),
                                    ipv6 ? "http://[fd00:ec2::254]" : "http://169.254.169.254"});
  return {.issuers = {
              InstanceMetadata{.url = url.substr(0, url.find_last_not_of('/') + 1),
                               .needs_token = IsTrue(profile.Either("ec2_metadata_v1_disabled"))}}};
}

KeyChain KeysOfSource(const AwsProfile& profile, const std::string& source) {
  if (boost::iequals(source, "Ec2InstanceMetadata")) return InstancesKeys(profile);
  if (boost::iequals(source, "EcsContainer")) return ContainersKeys(profile);
  if (boost::iequals(source, "Environment")) return {.fixed = KeysInVariables(profile)};
  throw Error(ErrorKind::kInvalid,
              "credential_source: '{}' is not Ec2InstanceMetadata, EcsContainer or Environment",
              source);
}

// botocore would sign as that role. To use other keys, or none, would be to act as someone else.
void RefuseRoleThatNeedsPerson(const AwsProfile& profile) {
  const std::string role =
      FirstSet({profile.InProfile("mfa_serial").empty() ? "" : profile.InProfile("role_arn"),
                profile.InProfile("sso_role_name")});
  if (role.empty()) return;
  throw Error(ErrorKind::kDenied,
              "the AWS settings name the role {}, and eshuf assumes no role by SSO or MFA. Use "
              "another profile, with `credential_process = aws configure export-credentials "
              "--format process --profile {}`",
              role, profile.name());
}

// As for SSO. botocore takes such a session before a credential_process or keys in the config file.
void RefuseLoginSession(const AwsProfile& profile) {
  const std::string session = profile.InProfile("login_session");
  if (session.empty()) return;
  throw Error(ErrorKind::kDenied,
              "the AWS settings name the login session of {}, and eshuf takes no keys from `aws "
              "login`. Use another profile, with `credential_process = aws configure "
              "export-credentials --format process --profile {}`",
              session, profile.name());
}

class ChainReader {
 public:
  explicit ChainReader(const std::string& sts_url) : sts_url_(&sts_url) {}

  // `with_variables` lets those of a web identity count.
  KeyChain Read(const AwsProfile& profile, bool with_variables) {  // NOLINT(misc-no-recursion)
    RefuseRoleThatNeedsPerson(profile);
    const bool has_role = !profile.InProfile("role_arn").empty();
    if (has_role && profile.InProfile("web_identity_token_file").empty()) {
      KeyChain chain = KeysThatAssume(profile);
      if (chain.empty()) {
        throw Error(ErrorKind::kInvalid,
                    "the role {} needs keys from a source_profile or a credential_source, or a "
                    "web_identity_token_file",
                    profile.InProfile("role_arn"));
      }
      chain.issuers.emplace_back(RoleOf(profile, /*with_variables=*/false));
      return chain;
    }
    if (!has_role && !profile.has_credentials_file_keys()) RefuseLoginSession(profile);
    const std::string command = profile.InProfile("credential_process");
    if (!has_role && !command.empty() && !profile.has_credentials_file_keys()) {
      return {.issuers = {CredentialProcess{command}}};
    }
    if (const AssumedRole role = RoleOf(profile, with_variables); !role.token_file.empty()) {
      if (!role.arn.empty()) return {.issuers = {role}};
      throw Error(ErrorKind::kInvalid, "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN");
    }
    const KeyChain own{.fixed = KeysInFiles(profile)};
    const std::string source = profile.InProfile("credential_source");
    return !own.empty() || source.empty() ? own : KeysOfSource(profile, source);
  }

 private:
  KeyChain KeysThatAssume(const AwsProfile& profile) {  // NOLINT(misc-no-recursion)
    if (const std::string source = profile.InProfile("credential_source"); !source.empty()) {
      return KeysOfSource(profile, source);
    }
    const std::string name = profile.InProfile("source_profile");
    if (name.empty()) return {};
    const AwsProfile source = profile.Other(name);
    if (KeyChain own{.fixed = KeysInFiles(source)}; !own.empty()) return own;
    if (!sources_.insert(name).second) {
      throw Error(ErrorKind::kInvalid, "source_profile: the AWS profile {} leads to itself", name);
    }
    return Read(source, /*with_variables=*/false);
  }

  [[nodiscard]] AssumedRole RoleOf(const AwsProfile& profile, bool with_variables) const {
    const auto value = [&](const std::string& name) {
      return with_variables ? profile.Either(name) : profile.InProfile(name);
    };
    return {.sts_url = *sts_url_,
            .arn = value("role_arn"),
            .session_name = FirstSet({value("role_session_name"), "eshuf"}),
            .external_id = profile.InProfile("external_id"),
            .duration_seconds = profile.InProfile("duration_seconds"),
            .token_file = value("web_identity_token_file")};
  }

  const std::string* sts_url_;
  std::set<std::string> sources_;
};

}  // namespace

KeyChain ReadKeyChain(const AwsProfile& profile, bool alone, const std::string& sts_url) {
  if (alone) return ChainReader(sts_url).Read(profile, /*with_variables=*/false);
  KeyChain chain{.fixed = KeysInVariables(profile)};
  if (chain.empty()) chain = ChainReader(sts_url).Read(profile, /*with_variables=*/true);
  if (chain.empty()) chain = ContainersKeys(profile);
  const bool asks = boost::iequals(profile.Variable("ec2_metadata_disabled"), "false");
  return chain.empty() && asks ? InstancesKeys(profile) : chain;
}

}  // namespace eshuf
