// What a blob's name tells of its contents.
#pragma once

#include <string_view>

namespace eshuf {

inline constexpr std::string_view kDocumentPrefix = "d-";

constexpr bool IsDocumentName(std::string_view name) { return name.starts_with(kDocumentPrefix); }

}  // namespace eshuf
