#include "records/s3/temporary_keys.h"

#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>

#include "records/s3/credential_process.h"
#include "records/s3/signature.h"
#include "records/s3/times.h"
#include "records/s3/transport.h"
#include "records/s3/trouble.h"
#include "records/s3/xml.h"
#include "runtime/base/crypto.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

// Requests to the store wait meanwhile, so an issuer gets less time than the store does.
constexpr Duration kTimeout = kS3Timeout / 3;

// While Amazon issues no keys, instances serve overdue ones, and its stores accept those. They
// count as good for this long, unless a store refuses them.
constexpr int64_t kOverdueSeconds = 300;

// It is read at each use, since Kubernetes replaces it.
std::string TokenIn(const std::string& path) {
  std::ifstream file(path);
  std::string token = boost::trim_copy(std::string(std::istreambuf_iterator<char>(file), {}));
  if (token.empty()) throw Error(ErrorKind::kDenied, "cannot read a token from {}", path);
  return token;
}

std::string AsHeader(const std::string& token) {
  if (token.find_first_of("\r\n") == std::string::npos) return token;
  throw Error(ErrorKind::kDenied, "its token has more than one line");
}

// `field` gives the text of that name in the answer.
IssuedKeys KeysIn(const std::function<std::string(const char*)>& field, const char* token_name) {
  IssuedKeys keys{.credentials = {.access_key = field("AccessKeyId"),
                                  .secret_key = field("SecretAccessKey"),
                                  .session_token = field(token_name)},
                  .expires = ParseZonedTime(field("Expiration"))};
  if (keys.credentials.access_key.empty() || keys.credentials.secret_key.empty() || !keys.expires) {
    throw Error(ErrorKind::kDenied, "its answer lacks AccessKeyId, SecretAccessKey or Expiration");
  }
  return keys;
}

IssuedKeys KeysInJson(const std::string& body) {
  const nlohmann::json json = nlohmann::json::parse(body, nullptr, false);
  const auto field = [&](const char* name) {
    return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
  };
  return KeysIn(field, "Token");
}

// The body of a successful answer.
std::string Ask(const S3Settings& settings, const Url& url, HttpRequest request) {
  const std::unique_ptr<RealHost> host = RealHost::Make({.cores = 1});
  S3Transport transport(*host);
  HttpDownload download =
      host->Run(transport.Open(url, std::move(request), {}, settings, kTimeout));
  HttpResponse response = host->Run(download.ReadRest());
  if (response.status == 200) return std::move(response.body);
  const Xml xml = XmlAnswer::Parse(response.body).root;
  const std::string code = TextAt(xml, "Error.Code");
  const S3Trouble trouble =
      code == "IDPCommunicationError" ? S3Trouble::kPassing : TroubleOf(response.status, code);
  const std::string reason =
      code.empty() ? fmt::format("HTTP status {}", response.status)
                   : fmt::format("{:.60}: {:.300}", code, TextAt(xml, "Error.Message"));
  if (trouble == S3Trouble::kThrottled || trouble == S3Trouble::kPassing) {
    throw PassingRefusal(trouble, reason);
  }
  throw Error(ErrorKind::kDenied, "{}", reason);
}

class Asker {
 public:
  Asker(const S3Settings& settings, const S3Credentials& held, int64_t now)
      : settings_(&settings), held_(&held), now_(now) {}

  IssuedKeys operator()(const CredentialProcess& process) const {
    return RunCredentialProcess(process.command);
  }

  IssuedKeys operator()(const ContainerAgent& agent) const {
    return Naming("the container's agent at " + SplitUrl(agent.url).origin, [&] {
      HttpHeaders headers;
      const std::string token = agent.token_file.empty() ? agent.token : TokenIn(agent.token_file);
      if (!token.empty()) headers["authorization"] = AsHeader(token);
      return KeysInJson(AskDirectly("GET", agent.url, headers));
    });
  }

  IssuedKeys operator()(const InstanceMetadata& instance) const {
    return Naming("the instance's metadata at " + instance.url, [&] {
      Result<std::string> token = AskInstance("PUT", instance.url + "/latest/api/token",
                                              {{"x-aws-ec2-metadata-token-ttl-seconds", "300"}});
      const std::string roles = instance.url + "/latest/meta-data/iam/security-credentials/";
      HttpHeaders headers;
      if (token.ok()) headers["x-aws-ec2-metadata-token"] = AsHeader(token.value());
      if (!token.ok() && instance.needs_token) throw WithoutToken(token.error());
      // As botocore does, it goes on by version 1 of the protocol, which has no tokens.
      Result<std::string> role = AskInstance("GET", roles, headers);
      if (!token.ok() && !role.ok()) throw WithoutToken(token.error());
      IssuedKeys keys =
          KeysInJson(AskDirectly("GET", roles + boost::trim_copy(role.value()), headers));
      if (keys.expires <= now_) keys.expires = now_ + kOverdueSeconds;
      return keys;
    });
  }

  IssuedKeys operator()(const AssumedRole& role) const {
    return Naming(fmt::format("STS at {} for the role {}", role.sts_url, role.arn),
                  [&] { return Assume(role); });
  }

 private:
  static IssuedKeys Naming(const std::string& issuer, const std::function<IssuedKeys()>& ask) {
    try {
      return ask();
    } catch (const PassingRefusal& refusal) {
      throw PassingRefusal(refusal.trouble(),
                           fmt::format("no keys from {}: {}", issuer, refusal.what()));
    } catch (const Error& error) {
      const bool passes = error.kind() == ErrorKind::kUnavailable;
      throw Error(passes ? error.kind() : ErrorKind::kDenied, "no keys from {}: {}", issuer,
                  error.what());
    }
  }

  // A proxy would answer with the role of its own machine.
  [[nodiscard]] std::string AskDirectly(const char* method, const std::string& text,
                                        const HttpHeaders& headers) const {
    const Url url = SplitUrl(text);
    return Ask({.ca_file = settings_->ca_file}, url,
               {.method = method, .path = url.path, .query = url.query, .headers = headers});
  }

  // It throws only a passing refusal, after which the same request will do.
  [[nodiscard]] Result<std::string> AskInstance(const char* method, const std::string& url,
                                                const HttpHeaders& headers) const {
    try {
      return Result<std::string>(AskDirectly(method, url, headers));
    } catch (const PassingRefusal&) {
      throw;
    } catch (const Error& error) {
      return Result<std::string>(error);
    }
  }

  static Error WithoutToken(const Error& cause) {
    return {cause.kind(),
            "it gave no session token: {} (a container gets one only if the instance's hop limit "
            "for metadata is 2 or more)",
            cause.what()};
  }

  [[nodiscard]] IssuedKeys Assume(const AssumedRole& role) const {
    const bool by_token = !role.token_file.empty();
    const std::string action = by_token ? "AssumeRoleWithWebIdentity" : "AssumeRole";
    HttpQuery form{{"Action", action},
                   {"Version", "2011-06-15"},
                   {"RoleArn", role.arn},
                   {"RoleSessionName", role.session_name}};
    if (by_token) form["WebIdentityToken"] = TokenIn(role.token_file);
    if (!by_token && !role.external_id.empty()) form["ExternalId"] = role.external_id;
    if (!role.duration_seconds.empty()) form["DurationSeconds"] = role.duration_seconds;
    const Url url = SplitUrl(role.sts_url);
    HttpRequest request{
        .method = "POST",
        .path = url.path,
        .headers = {{"host", url.authority}, {"content-type", "application/x-www-form-urlencoded"}},
        .body = FormatQuery(form)};
    if (!by_token)
      SignRequest(request, Sha256(request.body), *held_, settings_->region, now_, "sts");
    const Xml xml = XmlAnswer::Parse(Ask(*settings_, url, std::move(request))).root;
    const auto field = [&](const char* name) {
      return TextAt(xml, fmt::format("{}Result.Credentials.{}", action, name).c_str());
    };
    return KeysIn(field, "SessionToken");
  }

  const S3Settings* settings_;
  const S3Credentials* held_;
  int64_t now_;
};

}  // namespace

IssuedKeys IssueKeys(const S3Settings& settings, int64_t now) {
  IssuedKeys keys{.credentials = settings.keys.fixed};
  for (const KeyIssuer& issuer : settings.keys.issuers) {
    keys = std::visit(Asker(settings, keys.credentials, now), issuer);
  }
  return keys;
}

}  // namespace eshuf
