#include "records/fields/python_json.h"

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kEscapeBytes = 6;
constexpr size_t kLookAheadBytes = 2 * kEscapeBytes;
constexpr size_t kBufferBytes = 4 * kKiB;

enum class Half : uint8_t { kNone, kHigh, kLow };

Half SurrogateAt(std::string_view text) {
  if (text.size() < kEscapeBytes || !text.starts_with("\\u")) return Half::kNone;
  const unsigned unit = ParseWholeNumber<unsigned>(text.substr(2, 4), 16).value_or(0);
  if (unit < 0xd800 || unit > 0xdfff) return Half::kNone;
  return unit < 0xdc00 ? Half::kHigh : Half::kLow;
}

}  // namespace

std::string_view PythonJson::Next() {
  buffer_.erase(0, given_);
  bool at_end = false;
  while (!at_end && buffer_.size() < kBufferBytes) {
    const std::string_view more = record_->From(offset_).substr(0, kBufferBytes);
    buffer_ += more;
    offset_ += more.size();
    at_end = more.empty();
  }
  const size_t end = buffer_.size() - (at_end ? 0 : kLookAheadBytes);
  for (given_ = 0; given_ < end;) given_ += MendAt(given_);
  return std::string_view(buffer_).substr(0, given_);
}

size_t PythonJson::MendAt(size_t at) {
  const std::string_view rest = std::string_view(buffer_).substr(at);
  const auto put = [&](std::string_view mended) {
    return mended.copy(&buffer_[at], mended.size());
  };
  if (rest.front() == '"') in_string_ = !in_string_;
  if (!in_string_) {
    if (rest.starts_with("NaN")) return put("0.0");
    return rest.starts_with("Infinity") ? put("0.000000") : 1;
  }
  if (rest.front() != '\\' || rest.size() == 1) return 1;
  const Half half = SurrogateAt(rest);
  if (half == Half::kNone) return 2;
  const bool is_pair = half == Half::kHigh && SurrogateAt(rest.substr(kEscapeBytes)) == Half::kLow;
  return is_pair ? 2 * kEscapeBytes : put("\\ufffd");
}

}  // namespace eshuf
