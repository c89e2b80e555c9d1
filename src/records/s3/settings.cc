#include "records/s3/settings.h"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <initializer_list>
#include <map>
#include <mutex>
#include <string_view>
#include <thread>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/base/task.h"

namespace eshuf {
namespace {

// A value that is indented under "GROUP =" has the name "GROUP.NAME".
using Section = std::map<std::string, std::string>;

// Takes `[profile  "work"]` to "profile work".
std::string SectionNameIn(const std::string& line) {
  std::string name = boost::trim_copy(line.substr(1, line.find(']') - 1));
  const size_t space = name.find_first_of(" \t");
  if (space == std::string::npos) return name;
  return name.substr(0, space) + ' ' +
         boost::trim_copy_if(name.substr(space), boost::is_any_of(" \t\"'"));
}

// Adds the values that `values` lacks, and tells whether there is such a section. Lines that are
// indented under a name go on with its value, or make a group if it has none.
bool ReadSection(const std::string& path, const std::string& section, Section& values) {
  std::ifstream file(path);
  bool found = false;
  bool inside = false;
  Section own;
  std::string above;
  size_t above_indent = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    const size_t indent = line.find_first_not_of(" \t");
    boost::trim(line);
    if (line.empty() || line.find_first_of("#;") == 0) continue;
    if (indent <= above_indent) above.clear();
    if (!above.empty() && !own[above].empty()) {
      own[above] += '\n' + line;
      continue;
    }
    if (line.starts_with('[')) {
      inside = SectionNameIn(line) == section;
      found = found || inside;
      above.clear();
      continue;
    }
    const size_t equals = line.find_first_of("=:");
    if (!inside || equals == std::string::npos) continue;
    std::string name = boost::to_lower_copy(boost::trim_copy(line.substr(0, equals)));
    if (above.empty()) {
      above = name;
      above_indent = indent;
    } else {
      name.insert(0, above + '.');
    }
    own.emplace(name, boost::trim_copy(line.substr(equals + 1)));
  }
  values.merge(own);
  return found;
}

// Of the user with this name, or else of this process's. No value if there is no such user.
std::optional<std::string> HomeOf(const std::string& user, const Environment& environment) {
  if (user.empty() && environment("HOME")) return environment("HOME");
  std::array<char, 16384> buffer{};
  passwd entry{};
  passwd* found = nullptr;
  user.empty() ? getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &found)
               : getpwnam_r(user.c_str(), &entry, buffer.data(), buffer.size(), &found);
  return found == nullptr ? std::nullopt : std::optional<std::string>(entry.pw_dir);
}

// Replaces $NAME and ${NAME}, and then a leading ~ or ~USER. What is unknown stays as it is.
std::string Expanded(std::string path, const Environment& environment) {
  for (size_t at = path.find('$'); at != std::string::npos; at = path.find('$', at)) {
    const bool braced = path[at + 1] == '{' && path.find('}', at) != std::string::npos;
    const size_t begin = at + (braced ? 2 : 1);
    size_t end = braced ? path.find('}', at) : begin;
    while (std::isalnum(static_cast<unsigned char>(path[end])) != 0 || path[end] == '_') ++end;
    const std::optional<std::string> value = environment(path.substr(begin, end - begin));
    if (value) path.replace(at, end + (braced ? 1 : 0) - at, *value);
    at += value ? value->size() : 1;
  }
  if (!path.starts_with('~')) return path;
  const std::string first = path.substr(0, path.find('/'));
  return HomeOf(first.substr(1), environment).value_or(first) + path.substr(first.size());
}

std::string FirstSet(std::initializer_list<std::string> values) {
  const auto* const set = std::ranges::find_if_not(values, &std::string::empty);
  return set == values.end() ? "" : *set;
}

std::string ValueIn(const Section& section, const std::string& name) {
  const auto found = section.find(name);
  return found == section.end() ? "" : found->second;
}

// Names are those in a profile. A setting's variable has the same in upper case, after "AWS_".
class Sources {
 public:
  explicit Sources(const Environment& environment) : environment_(&environment) {
    const std::string keys = Expanded(
        FirstSet({Variable("shared_credentials_file"), "~/.aws/credentials"}), environment);
    config_ = Expanded(FirstSet({Variable("config_file"), "~/.aws/config"}), environment);
    const std::string name =
        FirstSet({Variable("default_profile"), Variable("profile"), "default"});
    const bool in_keys = ReadSection(keys, name, profile_);
    has_credentials_file_keys_ = profile_.contains("aws_access_key_id");
    const bool in_config = ReadSection(config_, "profile " + name, profile_);
    if (name == "default") {
      ReadSection(config_, name, profile_);
    } else if (!in_keys && !in_config) {
      throw Error(ErrorKind::kInvalid, "AWS_PROFILE: no profile {} in {} or {}", name, keys,
                  config_);
    }
  }

  [[nodiscard]] std::string Variable(const std::string& name) const {
    return (*environment_)("AWS_" + boost::to_upper_copy(name)).value_or("");
  }
  [[nodiscard]] std::string InProfile(const std::string& name) const {
    return ValueIn(profile_, name);
  }
  [[nodiscard]] std::string Either(const std::string& name) const {
    return FirstSet({Variable(name), InProfile(name)});
  }

  // Of the section that the profile names with `services`.
  [[nodiscard]] std::string InServices(const std::string& name) const {
    const std::string section = InProfile("services");
    Section services;
    if (!section.empty() && !ReadSection(config_, "services " + section, services)) {
      throw Error(ErrorKind::kInvalid, "{}: the profile names [services {}], which is not there",
                  config_, section);
    }
    return ValueIn(services, name);
  }

  [[nodiscard]] bool has_credentials_file_keys() const { return has_credentials_file_keys_; }

 private:
  const Environment* environment_;
  std::string config_;
  Section profile_;
  bool has_credentials_file_keys_ = false;
};

bool IsTrue(const std::string& value) { return boost::iequals(value, "true"); }

// botocore would sign as that role. To use other keys, or none, would be to act as someone else.
void RefuseRole(const std::string& role) {
  if (role.empty()) return;
  throw Error(
      ErrorKind::kDenied,
      "the AWS settings name the role {}, and eshuf assumes no role itself. Use another "
      "profile, with `credential_process = aws configure export-credentials --format process "
      "--profile` and the name of this one",
      role);
}

void ReadCredentials(const Sources& sources, S3Settings& settings) {
  S3Credentials& credentials = settings.credentials;
  credentials = {.access_key = sources.Variable("access_key_id"),
                 .secret_key = sources.Variable("secret_access_key"),
                 .session_token = FirstSet(
                     {sources.Variable("security_token"), sources.Variable("session_token")})};
  if (credentials.access_key.empty() && credentials.secret_key.empty()) {
    RefuseRole(FirstSet({sources.InProfile("role_arn"), sources.InProfile("sso_role_name")}));
    if (!sources.has_credentials_file_keys()) {
      settings.credential_process = sources.InProfile("credential_process");
    }
    if (!settings.credential_process.empty()) return;
    credentials = {.access_key = sources.InProfile("aws_access_key_id"),
                   .secret_key = sources.InProfile("aws_secret_access_key"),
                   .session_token = FirstSet({sources.InProfile("aws_security_token"),
                                              sources.InProfile("aws_session_token")})};
    if (!credentials.access_key.empty() && !sources.Either("web_identity_token_file").empty()) {
      RefuseRole(sources.Variable("role_arn"));
    }
  }
  if (credentials.access_key.empty() != credentials.secret_key.empty()) {
    throw Error(ErrorKind::kInvalid, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY go together");
  }
}

std::string ReadEndpointUrl(const Sources& sources) {
  if (IsTrue(sources.Either("ignore_configured_endpoint_urls"))) return "";
  std::string url =
      FirstSet({sources.Variable("endpoint_url_s3"), sources.Variable("endpoint_url")});
  if (url.empty()) {
    url = FirstSet({sources.InServices("s3.endpoint_url"), sources.InProfile("endpoint_url")});
  }
  // To ignore it, as botocore does, would send to Amazon what was meant for another store.
  if (url.empty() && !sources.InProfile("s3.endpoint_url").empty()) {
    throw Error(ErrorKind::kInvalid,
                "the AWS profile has its endpoint_url under `s3 =`, where AWS's tools ignore it; "
                "move it up into the profile itself");
  }
  return url;
}

AddressingStyle ParseStyle(const std::string& style) {
  if (style == "path") return AddressingStyle::kPath;
  if (style == "virtual") return AddressingStyle::kVirtual;
  if (style.empty() || style == "auto") return AddressingStyle::kAuto;
  throw Error(ErrorKind::kInvalid, "addressing_style: '{}' is not auto, path or virtual", style);
}

// The variable in lower case counts even if it is empty.
std::string ProxyVariable(const Environment& environment, const std::string& name) {
  return environment(name).value_or(environment(boost::to_upper_copy(name)).value_or(""));
}

// The AWS CLI empties a file before it writes it again.
constexpr std::chrono::milliseconds kRewriteTime{200};

struct LastReading {
  std::mutex mutex;
  std::optional<Result<S3Settings>> read;
};

Result<S3Settings> ReadOwnSettings() {
  const auto environment = [](const std::string& name) -> std::optional<std::string> {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets any.
    const char* value = std::getenv(name.c_str());
    if (value == nullptr) return std::nullopt;
    return value;
  };
  try {
    return Result<S3Settings>(ReadS3Settings(environment));
  } catch (const Error& error) {
    return Result<S3Settings>(error);
  }
}

// In who asks, and whom.
bool AreAlike(Result<S3Settings>& one, Result<S3Settings>& other) {
  if (!one.ok() || !other.ok()) return one.ok() == other.ok();
  return one.value().credentials == other.value().credentials &&
         one.value().credential_process == other.value().credential_process &&
         one.value().endpoint == other.value().endpoint;
}

}  // namespace

S3Settings ReadS3Settings(const Environment& environment) {
  const Sources sources(environment);
  S3Settings settings;
  ReadCredentials(sources, settings);
  settings.region = FirstSet({sources.Variable("region"), sources.Variable("default_region"),
                              sources.InProfile("region"), settings.region});
  if (settings.region == "aws-global") settings.region = "us-east-1";
  settings.endpoint = {
      .url = ReadEndpointUrl(sources),
      .style = ParseStyle(sources.InProfile("s3.addressing_style")),
      .fips = IsTrue(sources.Either("use_fips_endpoint")),
      .dual_stack = IsTrue(FirstSet({sources.InProfile("s3.use_dualstack_endpoint"),
                                     sources.Either("use_dualstack_endpoint")}))};
  settings.proxies = {.http = ProxyVariable(environment, "http_proxy"),
                      .https = ProxyVariable(environment, "https_proxy"),
                      .bypassed = ProxyVariable(environment, "no_proxy")};
  settings.ca_file = sources.Either("ca_bundle");
  if (const std::string attempts = sources.Either("max_attempts"); !attempts.empty()) {
    settings.attempts_max = ParseWholeNumber<uint32_t>(attempts);
    if (settings.attempts_max.value_or(0) == 0) {
      throw Error(ErrorKind::kInvalid, "AWS_MAX_ATTEMPTS: '{}' is not a number from 1", attempts);
    }
  }
  const std::string payer = sources.Either("request_payer");
  settings.requester_pays = payer == "requester";
  if (!payer.empty() && !settings.requester_pays) {
    throw Error(ErrorKind::kInvalid, "AWS_REQUEST_PAYER: '{}' is not `requester`", payer);
  }
  return settings;
}

S3Settings ReadS3Settings() {
  static auto& last = *new LastReading;  // Other threads may be using it when the process ends.
  Result<S3Settings> read = ReadOwnSettings();
  const std::scoped_lock lock(last.mutex);
  while (last.read && !AreAlike(*last.read, read)) {
    last.read = read;
    std::this_thread::sleep_for(kRewriteTime);
    read = ReadOwnSettings();
  }
  if (!last.read) last.read = read;
  return std::move(read.value());
}

}  // namespace eshuf
