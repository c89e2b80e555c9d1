// The parser is slow in strings that have many escapes, and a filter needs only their starts.
#pragma once

#include <cstddef>
#include <string_view>

namespace eshuf {

// Where the quote is that ends the JSON string which `text` is within at `from`, or else the
// text's size.
size_t ClosingQuote(std::string_view text, size_t from);

// Gives a line of JSON without the ends of its long strings. At least `text_bytes` of each remain
// when it is decoded.
class ShortStrings {
 public:
  ShortStrings(std::string_view line, size_t text_bytes) : rest_(line), text_bytes_(text_bytes) {}

  // The next bytes, and none only at the end.
  std::string_view Next();

 private:
  std::string_view rest_;
  size_t text_bytes_;
  bool in_string_ = false;  // At the start of the rest.
};

}  // namespace eshuf
