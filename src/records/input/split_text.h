// Finds text that `split` has cut by size, within its lines. Calls block.
#pragma once

#include <span>

#include "records/format/format.pb.h"

namespace eshuf {

void RefuseCutText(std::span<const pb::InputFile> files);

}  // namespace eshuf
