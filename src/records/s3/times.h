// Times as stores and credential programs write them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace eshuf {

// Unix seconds, from the spellings of ISO 8601, of Python's and Go's times, of HTTP and of `date`.
// No value for any other text, or for a time without its zone.
std::optional<int64_t> ParseZonedTime(std::string text);

}  // namespace eshuf
