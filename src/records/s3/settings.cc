#include "records/s3/settings.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "records/s3/location.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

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
  std::optional<AwsFiles> files;
};

std::optional<std::string> OwnVariable(const std::string& name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets any.
  const char* value = std::getenv(name.c_str());
  if (value == nullptr) return std::nullopt;
  return value;
}

AwsFiles SettledFiles() {
  static auto& last = *new LastReading;  // Other threads may be using it when the process ends.
  AwsFiles files = AwsFiles::Read(OwnVariable);
  const std::scoped_lock lock(last.mutex);
  while (last.files && *last.files != files) {
    last.files = files;
    std::this_thread::sleep_for(kRewriteTime);
    files = AwsFiles::Read(OwnVariable);
  }
  if (!last.files) last.files = files;
  return files;
}

}  // namespace

S3Settings ReadS3Settings(const Environment& environment, const AwsFiles& files,
                          std::string_view url) {
  S3Settings settings{.profile_of_root = files.ProfileOfRoot(url)};
  const AwsProfile profile(environment, files, settings.profile_of_root);
  settings.region = FirstSet({profile.Variable("region"), profile.Variable("default_region"),
                              profile.InProfile("region"), settings.region});
  if (settings.region == "aws-global") settings.region = "us-east-1";
  settings.endpoint = {
      .url = profile.EndpointOf("s3"),
      .style = ParseStyle(profile.InProfile("s3.addressing_style")),
      .fips = IsTrue(profile.Either("use_fips_endpoint")),
      .dual_stack = IsTrue(FirstSet({profile.InProfile("s3.use_dualstack_endpoint"),
                                     profile.Either("use_dualstack_endpoint")}))};
  settings.keys = ReadKeyChain(
      profile, /*alone=*/settings.profile_of_root.has_value(),
      FirstSet({profile.EndpointOf("sts"), AmazonsStsUrl(settings.endpoint, settings.region)}));
  settings.proxies = {.http = ProxyVariable(environment, "http_proxy"),
                      .https = ProxyVariable(environment, "https_proxy"),
                      .bypassed = ProxyVariable(environment, "no_proxy")};
  settings.ca_file = profile.Either("ca_bundle");
  if (const std::string attempts = profile.Either("max_attempts"); !attempts.empty()) {
    settings.attempts_max = ParseWholeNumber<uint32_t>(attempts);
    if (settings.attempts_max.value_or(0) == 0) {
      throw Error(ErrorKind::kInvalid, "AWS_MAX_ATTEMPTS: '{}' is not a number from 1", attempts);
    }
  }
  const std::string payer = profile.Either("request_payer");
  settings.requester_pays = payer == "requester";
  if (!payer.empty() && !settings.requester_pays) {
    throw Error(ErrorKind::kInvalid, "AWS_REQUEST_PAYER: '{}' is not `requester`", payer);
  }
  return settings;
}

S3Settings ReadS3Settings(std::string_view url) {
  return ReadS3Settings(OwnVariable, SettledFiles(), url);
}

}  // namespace eshuf
