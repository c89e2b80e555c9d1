// What only several files together show: that records would come twice, or in pieces. Calls block.
#pragma once

#include <span>

#include "records/format/format.pb.h"

namespace eshuf {

// Refuses a file that its source reaches twice: by a link, or as a compressed copy beside it.
// With `one_source`, all files count as one source's.
void RefuseDoubles(std::span<const pb::InputFile> files, bool one_source);

// Refuses text that `split` has cut by size, within its lines.
void RefuseCutText(std::span<const pb::InputFile> files);

}  // namespace eshuf
