// What only several files together show: that records would come twice, or in pieces. Calls block.
#pragma once

#include <span>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

// Refuses a file that is reached under two names: by a link, or as a compressed copy beside it.
// Each file's source is its place in `paths`. Local inputs that are no quoted globs are checked
// together, since a shell may have made them of one glob. One path may be named twice.
void RefuseDoubles(std::span<const std::string> paths, std::span<const pb::InputFile> files);

// Refuses text that `split` has cut by size, within its lines.
void RefuseCutText(std::span<const pb::InputFile> files);

}  // namespace eshuf
