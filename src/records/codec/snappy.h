// Decodes Snappy's raw format, in which most Parquet files have their pages. The library's packaged
// builds call memmove for each element, and take about twice as long. See journal/interfaces.md.
#pragma once

#include <span>
#include <string_view>

namespace eshuf {

// False unless `encoded` is sound and fills `into` exactly. It may be any bytes.
[[nodiscard]] bool SnappyDecode(std::string_view encoded, std::span<char> into);

}  // namespace eshuf
