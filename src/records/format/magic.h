// Recognising files that are not what their name or --format says.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace eshuf {

// How much of a file's start the functions here look at.
inline constexpr size_t kMagicBytes = 512;

// What the file is and what to do with it, if it begins with another format's magic bytes.
std::optional<std::string_view> ForeignMagicInText(std::string_view head);

// The same for binary data, which can begin with a short magic by chance.
std::optional<std::string_view> ForeignMagicInBinary(std::string_view head);

// The same for text that has records of several lines, or a header of several lines.
std::optional<std::string_view> WhyNotLines(std::string_view extension, std::string_view head);

// The same for a name's extension that belongs to a format which cannot be shuffled as it is.
std::optional<std::string_view> ForeignExtension(std::string_view extension);

}  // namespace eshuf
