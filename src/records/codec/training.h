// Making a dictionary of zstd from a sample of records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace eshuf {

// A dictionary of at most `bytes_max` for pieces like those of `sample`, which lie end to end.
// Empty if they are too few or too much alike to make one.
std::string TrainDictionary(std::string_view sample, std::span<const uint32_t> sizes,
                            size_t bytes_max);

}  // namespace eshuf
