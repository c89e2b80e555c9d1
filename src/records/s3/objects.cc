#include "records/s3/objects.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <utility>

#include "records/s3/connection.h"
#include "records/s3/xml.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kDeletesAtOnce = 32;

Error NotS3(const S3Location& location) {
  return {ErrorKind::kInvalid, "{}: the endpoint does not answer as S3 does", location.Url()};
}

// Some stores list an ETag without its quotes.
std::string QuotedEtag(std::string_view etag) {
  return etag.empty() || etag.ends_with('"') ? std::string(etag) : fmt::format("\"{}\"", etag);
}

S3Object MakeObject(S3Location location, std::string size, std::string_view etag) {
  boost::trim(size);
  const std::optional<uint64_t> bytes = ParseWholeNumber<uint64_t>(size);
  if (!bytes) throw NotS3(location);
  return {.location = std::move(location), .size = *bytes, .etag = QuotedEtag(etag)};
}

// Keys are asked for URL-encoded, because XML cannot carry every character that a key can have.
S3Request ListingOf(const S3Location& prefix, bool one_level) {
  S3Request request{
      .method = "GET",
      .location = {.bucket = prefix.bucket},
      .query = {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix.ListablePrefix()}}};
  if (one_level) request.query["delimiter"] = "/";
  return request;
}

S3Request FirstKeyOf(const S3Location& prefix) {
  S3Request request = ListingOf(prefix, /*one_level=*/false);
  request.query["max-keys"] = "1";
  return request;
}

// A key comes before all others that begin with it. The `refusal` of a HEAD has no body, so only
// that of the listing can give a reason.
bool IsMissingFromListing(S3Connection& s3, const S3Location& location, const Error& refusal) {
  Result<HttpResponse> response = s3.Run(Try(s3.Send(FirstKeyOf(location))));
  if (response.Is(ErrorKind::kDenied)) {
    throw Error(ErrorKind::kDenied, "{}; listing it failed too: {}", refusal.what(),
                response.error().what());
  }
  if (!location.Zone().empty()) return false;
  const std::vector<S3Object> objects = ParsePage(response.value().body, location).objects;
  return objects.empty() || objects.front().location.key != location.key;
}

Task<> Delete(S3Connection& connection, const S3Location& location) {
  Result<HttpResponse> response =
      co_await Try(connection.Send({.method = "DELETE", .location = location}));
  if (!response.Is(ErrorKind::kNotFound)) response.ThrowIfFailed();
}

}  // namespace

S3Page ParsePage(const std::string& body, const S3Location& prefix) {
  const XmlAnswer answer = XmlAnswer::Parse(body);
  const Xml& xml = answer.root;
  const bool named =
      answer.root_name.starts_with("ListBucket") || answer.root_name.starts_with("ListObjects");
  if (!named && xml.count("IsTruncated") + xml.count("Contents") == 0) throw NotS3(prefix);
  const bool encoded = TextAt(xml, "EncodingType") == "url";
  const auto location_of = [&](std::string key) -> S3Location {
    if (encoded) std::ranges::replace(key, '+', ' ');
    return {.bucket = prefix.bucket, .key = encoded ? PercentDecode(key) : key};
  };
  S3Page page;
  for (const auto& [name, entry] : xml) {
    if (name == "Contents") {
      page.objects.push_back(MakeObject(location_of(TextAt(entry, "Key")), TextAt(entry, "Size"),
                                        TextAt(entry, "ETag")));
    } else if (name == "CommonPrefixes") {
      page.objects.push_back({.location = location_of(TextAt(entry, "Prefix"))});
    }
  }
  std::erase_if(page.objects, [&](const S3Object& object) {
    return !object.location.key.starts_with(prefix.key);
  });
  const std::string truncated = boost::trim_copy(TextAt(xml, "IsTruncated"));
  if (boost::iequals(truncated, "false") || truncated == "0") return page;
  page.next_token = TextAt(xml, "NextContinuationToken");
  if (page.next_token.empty() && !truncated.empty()) throw NotS3(prefix);
  return page;
}

bool AreSameEtag(std::string_view one, std::string_view other) {
  const auto strong = [](std::string_view etag) {
    return QuotedEtag(etag.substr(etag.starts_with("W/") ? 2 : 0));
  };
  return boost::iequals(strong(one), strong(other));
}

std::optional<S3Object> FindObject(const S3Location& location) {
  if (location.key.empty() || location.key.ends_with('/')) return std::nullopt;
  const S3Connection::Lease s3 = S3Connection::Borrow();
  S3Request request{.method = "HEAD", .location = location};
  Result<HttpResponse> response = s3->Run(Try(s3->Send(request)));
  // Such a refusal may be throttling. That of a listing says so, and is then waited out.
  if (response.Is(ErrorKind::kInvalid) && s3->Run(Try(s3->Send(FirstKeyOf(location)))).ok()) {
    response = s3->Run(Try(s3->Send(request)));
  }
  if (response.ok() && HeaderOf(response.value().headers, "content-length").empty()) {
    request.accepts_gzip = true;
    response = s3->Run(Try(s3->Send(request)));
  }
  if (response.Is(ErrorKind::kNotFound)) return std::nullopt;
  // Ceph refuses a missing key to those who may list only under a prefix.
  if (response.Is(ErrorKind::kDenied) && IsMissingFromListing(*s3, location, response.error())) {
    return std::nullopt;
  }
  const HttpHeaders& headers = response.value().headers;
  return MakeObject(location, std::string(HeaderOf(headers, "content-length")),
                    HeaderOf(headers, "etag"));
}

std::vector<S3Object> ListObjects(const S3Location& prefix, bool one_level) {
  std::vector<S3Object> objects;
  ForEachObject(prefix, one_level, [&](const S3Object& object) { objects.push_back(object); });
  return objects;
}

void ForEachObject(const S3Location& prefix, bool one_level,
                   const std::function<void(const S3Object&)>& take) {
  S3Request request = ListingOf(prefix, one_level);
  const S3Connection::Lease s3 = S3Connection::Borrow();
  while (true) {
    const S3Page page = ParsePage(s3->Run(s3->Send(request)).body, prefix);
    for (const S3Object& object : page.objects) take(object);
    if (page.next_token.empty()) return;
    if (std::exchange(request.query["continuation-token"], page.next_token) == page.next_token) {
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
