// Where an object is: as users name it, and as HTTP does.
#pragma once

#include <string>
#include <string_view>

#include "records/s3/settings.h"

namespace eshuf {

inline bool IsS3Url(std::string_view path) { return path.starts_with("s3://"); }

struct S3Location {
  // Reads "s3://BUCKET[/KEY]". The key is taken as it stands. Throws kInvalid for a bad bucket.
  static S3Location Parse(std::string_view url);

  [[nodiscard]] std::string Url() const { return "s3://" + bucket + "/" + key; }

  // Not empty for a directory bucket of S3 Express, which is named `NAME--ZONE--x-s3`. It has an
  // endpoint of its own, lists only whole folders and in no order, and takes no MD5.
  [[nodiscard]] std::string_view Zone() const;

  // The longest start of the key that the bucket takes as the prefix of a listing.
  [[nodiscard]] std::string ListablePrefix() const {
    return Zone().empty() ? key : key.substr(0, key.rfind('/') + 1);
  }

  std::string bucket;
  std::string key;
};

struct S3Address {
  std::string origin;
  std::string path;  // Percent-encoded.
};

// Unless the style says otherwise, Amazon's own service takes the bucket in the host name, and any
// other in the path. It goes in the path also if it cannot be a label of that host's name.
S3Address AddressOf(const S3Location& location, const S3Endpoint& endpoint,
                    std::string_view region);

// Amazon's Security Token Service in the region. Empty if that cannot be a region's name.
std::string AmazonsStsUrl(const S3Endpoint& endpoint, std::string_view region);

}  // namespace eshuf
