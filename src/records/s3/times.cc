#include "records/s3/times.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <ctime>

namespace eshuf {

std::optional<int64_t> ParseZonedTime(std::string text) {
  if (const size_t dot = text.find('.'); dot != std::string::npos) {
    text.erase(dot, text.find_first_not_of("0123456789", dot + 1) - dot);
  }
  boost::to_upper(text);
  for (const char* zone : {"UTC", "GMT"}) boost::replace_all(text, zone, "Z");
  for (const char* format : {"%FT%T %z ", "%F %T %z ", "%FT%R %z ", "%F %R %z ", "%F %T %z Z",
                             "%Y%m%dT%H%M%S %z ", "%a, %d %b %Y %T %z ", "%a %b %d %T %z %Y "}) {
    std::tm time{};
    const char* const rest = strptime(text.c_str(), format, &time);
    if (rest == nullptr || *rest != '\0') continue;
    const int64_t offset = time.tm_gmtoff;
    return timegm(&time) - offset;
  }
  return std::nullopt;
}

}  // namespace eshuf
