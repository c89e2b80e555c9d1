#include "records/s3/location.h"

#include <boost/algorithm/string/replace.hpp>
#include <utility>

#include "runtime/base/error.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

constexpr std::string_view kLabelCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-";

bool IsHostLabel(std::string_view text) {
  return !text.empty() && text.find_first_not_of(kLabelCharacters) == std::string_view::npos;
}

bool IsIpAddress(const Url& url) {
  return url.authority.starts_with('[') ||
         url.authority.find_first_not_of("0123456789.:") == std::string::npos;
}

// Each of AWS's partitions has regions with names of their own, and a domain.
std::string_view DomainOf(std::string_view region) {
  constexpr std::pair<std::string_view, std::string_view> kDomains[] = {
      // NOLINT(*-c-arrays)
      {"cn-", "amazonaws.com.cn"},    {"eusc-", "amazonaws.eu"},
      {"us-iso-", "c2s.ic.gov"},      {"us-isob-", "sc2s.sgov.gov"},
      {"eu-isoe-", "cloud.adc-e.uk"}, {"us-isof-", "csp.hci.ic.gov"}};
  for (const auto& [prefix, domain] : kDomains) {
    if (region.starts_with(prefix)) return domain;
  }
  return "amazonaws.com";
}

std::string AmazonsUrl(const S3Endpoint& endpoint, std::string_view region, std::string_view zone) {
  if (!IsHostLabel(region)) throw Error(ErrorKind::kInvalid, "'{}' is not an AWS region", region);
  const std::string_view fips = endpoint.fips ? "-fips" : "";
  return fmt::format(
      "https://{}{}.{}.{}",
      zone.empty() ? fmt::format("s3{}", fips) : fmt::format("s3express{}-{}", fips, zone),
      endpoint.dual_stack ? ".dualstack" : "", region, DomainOf(region));
}

}  // namespace

std::string AmazonsStsUrl(const S3Endpoint& endpoint, std::string_view region) {
  if (!IsHostLabel(region)) return "";
  // GovCloud's usual endpoints are those for FIPS.
  const bool fips = endpoint.fips && !region.starts_with("us-gov-");
  return fmt::format("https://sts{}.{}.{}", fips ? "-fips" : "", region, DomainOf(region));
}

S3Location S3Location::Parse(std::string_view url) {
  CHECK(IsS3Url(url));
  const std::string_view rest = url.substr(url.find("//") + 2);
  const size_t slash = rest.find('/');
  S3Location location{.bucket = std::string(rest.substr(0, slash))};
  if (slash != std::string_view::npos) location.key = rest.substr(slash + 1);
  if (location.bucket.empty() || location.bucket.starts_with('.') ||
      PercentEncode(location.bucket) != location.bucket) {
    throw Error(ErrorKind::kInvalid, "{}: '{}' cannot be a bucket's name", url, location.bucket);
  }
  return location;
}

std::string_view S3Location::Zone() const {
  constexpr std::string_view kEnding = "--x-s3";
  if (!bucket.ends_with(kEnding)) return "";
  const std::string_view rest = std::string_view(bucket).substr(0, bucket.size() - kEnding.size());
  const size_t dashes = rest.rfind("--");
  return dashes == std::string::npos || !IsHostLabel(rest) ? "" : rest.substr(dashes + 2);
}

S3Address AddressOf(const S3Location& location, const S3Endpoint& endpoint,
                    std::string_view region) {
  const Url url =
      SplitUrl(endpoint.url.empty() ? AmazonsUrl(endpoint, region, location.Zone()) : endpoint.url);
  const std::string base = url.path.substr(0, url.path.find_last_not_of('/') + 1);
  const std::string key = "/" + boost::replace_all_copy(PercentEncode(location.key), "%2F", "/");
  const bool in_host = endpoint.style == AddressingStyle::kAuto
                           ? endpoint.url.empty()
                           : endpoint.style == AddressingStyle::kVirtual;
  // A certificate's wildcard covers one label only.
  const std::string label =
      url.secure ? location.bucket : boost::replace_all_copy(location.bucket, ".", "-");
  if (in_host && IsHostLabel(label) && !IsIpAddress(url)) {
    return {.origin = boost::replace_first_copy(url.origin, "//", "//" + location.bucket + "."),
            .path = base + key};
  }
  return {.origin = url.origin,
          .path = base + "/" + location.bucket + (location.key.empty() ? "" : key)};
}

}  // namespace eshuf
