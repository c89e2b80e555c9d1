#include "runtime/net/url.h"

#include <uriparser/Uri.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <memory>

#include "runtime/base/error.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

std::string_view TextOf(const UriTextRangeA& range) { return {range.first, range.afterLast}; }

// The library's own function ends a value at its first zero byte.
HttpQuery ParseQuery(std::string text) {
  std::ranges::replace(text, '+', ' ');
  HttpQuery query;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view pair = rest.substr(0, rest.find('&'));
    const std::string_view name = pair.substr(0, pair.find('='));
    const std::string_view value = pair.substr(std::min(name.size() + 1, pair.size()));
    if (!name.empty()) query[PercentDecode(name)] = PercentDecode(value);
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
  }
  return query;
}

}  // namespace

Url SplitUrl(std::string_view text) {
  UriUriA url{};
  const bool parsed = uriParseSingleUriExA(&url, text.begin(), text.end(), nullptr) == URI_SUCCESS;
  const std::unique_ptr<UriUriA, void (*)(UriUriA*)> members(parsed ? &url : nullptr,
                                                             uriFreeUriMembersA);
  if (parsed && url.userInfo.first != nullptr) {
    throw Error(ErrorKind::kInvalid, "a URL must not hold a user name or password");
  }
  const bool secure = boost::istarts_with(text, "https://");
  if (!parsed || (!secure && !boost::istarts_with(text, "http://")) ||
      TextOf(url.hostText).empty()) {
    throw Error(ErrorKind::kInvalid, "'{}' is not a URL; write it like http://HOST:PORT", text);
  }

  const std::string scheme = secure ? "https://" : "http://";
  const std::string_view place = text.substr(0, text.find_first_of("?#")).substr(scheme.size());
  const std::string authority(place.substr(0, place.find('/')));
  const std::string_view path = place.substr(authority.size());
  Url result{.secure = secure,
             .origin = scheme + authority,
             .authority = authority,
             .address = authority,
             .path = path.empty() ? "/" : std::string(path),
             .query = ParseQuery(std::string(TextOf(url.query)))};
  if (url.portText.first == nullptr) result.address += secure ? ":443" : ":80";
  SplitAddress(result.address);  // Refuses a bad port.
  return result;
}

std::string FormatQuery(const HttpQuery& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    if (!text.empty()) text += '&';
    text += PercentEncode(name) + '=' + PercentEncode(value);
  }
  return text;
}

}  // namespace eshuf
