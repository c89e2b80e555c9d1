#include "cluster/coordinator/api/misdirected.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <vector>

#include "runtime/base/error.h"

namespace eshuf {

void RefuseIfMisdirected(const HttpRequest& request, std::span<const std::string> own) {
  std::vector<std::string> urls;
  boost::split(urls, HeaderOf(request.headers, "eshuf-urls"), [](char one) { return one == ','; });
  const auto is_own = [&](const std::string& url) {
    return std::ranges::count(own, url.substr(url.rfind('/') + 1)) > 0;
  };
  if (!is_own(urls.front()) || 2 * std::ranges::count_if(urls, is_own) >= std::ssize(urls)) return;
  throw Error(ErrorKind::kUnavailable,
              "{} belongs to another cluster than most addresses in ESHUF_URL", urls.front());
}

}  // namespace eshuf
