// Finding and removing objects. Calls block, may come from any thread, and throw as S3Connection
// does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "records/s3/location.h"

namespace eshuf {

struct S3Object {
  S3Location location;
  uint64_t size = 0;
  std::string etag;  // With its quotes.
};

struct S3Page {
  std::vector<S3Object> objects;
  std::string next_token;  // Empty on the last page.
};

// Of a listing.
S3Page ParsePage(const std::string& body, const S3Location& prefix);

// Listings and gateways differ in quotes, in the case of letters, and in the mark of a weak ETag.
bool AreSameEtag(std::string_view one, std::string_view other);

std::optional<S3Object> FindObject(const S3Location& location);

// All objects whose keys begin with the prefix's. With `one_level`, those with a further slash
// appear once for each folder, as a key that ends with that slash.
std::vector<S3Object> ListObjects(const S3Location& prefix, bool one_level);
// The same, without holding them all.
void ForEachObject(const S3Location& prefix, bool one_level,
                   const std::function<void(const S3Object&)>& take);

// They need not exist.
void DeleteObjects(const std::vector<S3Location>& locations);

}  // namespace eshuf
