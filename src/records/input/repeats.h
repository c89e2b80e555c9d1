// Finds inputs whose records are among those of the others. Calls block.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "records/input/input.h"

namespace eshuf {

// Those of `folders` whose first records all occur in inputs outside that folder. The folders hold
// shuffled records, so the first ones are a fair sample. This may read all of the inputs.
std::vector<std::string_view> FoldersOfRepeats(const Inputs& inputs,
                                               std::span<const std::string_view> folders,
                                               const ReadLimits& limits);

}  // namespace eshuf
