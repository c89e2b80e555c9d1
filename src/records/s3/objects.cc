#include "records/s3/objects.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "records/s3/connection.h"
#include "records/s3/xml.h"

namespace eshuf {
namespace {

constexpr size_t kDeletesAtOnce = 32;

Error NotS3(const S3Location& location) {
  return {ErrorKind::kInvalid, "{}: the endpoint does not answer as S3 does", location.Url()};
}

S3Object MakeObject(S3Location location, std::string_view size, std::string etag) {
  S3Object object{.location = std::move(location), .etag = std::move(etag)};
  if (std::from_chars(size.begin(), size.end(), object.size).ec != std::errc()) {
    throw NotS3(object.location);
  }
  return object;
}

void AddPage(const Xml& page, const std::string& bucket, std::vector<S3Object>& objects) {
  const bool encoded = TextAt(page, "EncodingType") == "url";
  const auto location_of = [&](std::string key) -> S3Location {
    if (encoded) std::ranges::replace(key, '+', ' ');
    return {.bucket = bucket, .key = encoded ? PercentDecode(key) : key};
  };
  for (const auto& [name, entry] : page) {
    if (name == "Contents") {
      objects.push_back(MakeObject(location_of(TextAt(entry, "Key")), TextAt(entry, "Size"),
                                   TextAt(entry, "ETag")));
    } else if (name == "CommonPrefixes") {
      objects.push_back({.location = location_of(TextAt(entry, "Prefix"))});
    }
  }
}

// Keys are asked for URL-encoded, because XML cannot carry every character that a key can have.
S3Request ListingOf(const S3Location& prefix) {
  return {.method = "GET",
          .location = {.bucket = prefix.bucket},
          .query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix.key}}};
}

// A key comes before all others that begin with it. The `refusal` of a HEAD has no body, so only
// that of the listing can give a reason.
bool IsMissingFromListing(S3Connection& s3, const S3Location& location, const Error& refusal) {
  S3Request request = ListingOf(location);
  request.query["max-keys"] = "1";
  Result<HttpResponse> response = s3.Run(Try(s3.Send(std::move(request))));
  if (response.Is(ErrorKind::kDenied)) {
    throw Error(ErrorKind::kDenied, "{}; listing it failed too: {}", refusal.what(),
                response.error().what());
  }
  const Xml xml = ParseXml(response.value().body);
  const auto page = xml.get_child_optional("ListBucketResult");
  if (!page) throw NotS3(location);
  std::vector<S3Object> objects;
  AddPage(*page, location.bucket, objects);
  return objects.empty() || objects.front().location.key != location.key;
}

Task<> Delete(S3Connection& connection, const S3Location& location) {
  Result<HttpResponse> response =
      co_await Try(connection.Send({.method = "DELETE", .location = location}));
  if (!response.Is(ErrorKind::kNotFound)) response.ThrowIfFailed();
}

}  // namespace

std::optional<S3Object> FindObject(const S3Location& location) {
  if (location.key.empty() || location.key.ends_with('/')) return std::nullopt;
  const S3Connection::Lease s3 = S3Connection::Borrow();
  Result<HttpResponse> response = s3->Run(Try(s3->Send({.method = "HEAD", .location = location})));
  if (response.Is(ErrorKind::kNotFound)) return std::nullopt;
  // Ceph refuses a missing key to those who may list only under a prefix.
  if (response.Is(ErrorKind::kDenied) && IsMissingFromListing(*s3, location, response.error())) {
    return std::nullopt;
  }
  const HttpHeaders& headers = response.value().headers;
  return MakeObject(location, HeaderOf(headers, "content-length"),
                    std::string(HeaderOf(headers, "etag")));
}

std::vector<S3Object> ListObjects(const S3Location& prefix, bool one_level) {
  std::vector<S3Object> objects;
  ForEachObject(prefix, one_level, [&](const S3Object& object) { objects.push_back(object); });
  return objects;
}

void ForEachObject(const S3Location& prefix, bool one_level,
                   const std::function<void(const S3Object&)>& take) {
  S3Request request = ListingOf(prefix);
  if (one_level) request.query["delimiter"] = "/";
  const S3Connection::Lease s3 = S3Connection::Borrow();
  while (true) {
    const Xml xml = ParseXml(s3->Run(s3->Send(request)).body);
    const auto page = xml.get_child_optional("ListBucketResult");
    if (!page) throw NotS3(prefix);
    std::vector<S3Object> objects;
    AddPage(*page, prefix.bucket, objects);
    for (const S3Object& object : objects) take(object);
    if (TextAt(*page, "IsTruncated") != "true") return;
    const std::string token = TextAt(*page, "NextContinuationToken");
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token) {
      throw NotS3(prefix);
    }
  }
}

void DeleteObjects(const std::vector<S3Location>& locations) {
  const S3Connection::Lease s3 = S3Connection::Borrow();
  s3->Run(ForEach(s3->host(), locations.size(), kDeletesAtOnce,
                  [&](size_t index) { return Delete(*s3, locations[index]); }));
}

}  // namespace eshuf
