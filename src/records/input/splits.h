// Training, validation and test splits, as Hugging Face's `datasets` tells them by their names.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace eshuf {

bool IsSplitName(std::string_view name);

// Throws kInvalid if the files, which have full paths, are of a training split and of another. Only
// what lies below their common folder counts.
void RefuseMixedSplits(std::span<const std::string> paths);

}  // namespace eshuf
