// What only several files together show: that records would come twice, or in pieces. Calls block.
#pragma once

#include <span>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

// Refuses a file that is reached under two names: by a link, or as a compressed copy beside it.
// Each file's source is its place in `paths`. Unless `each_is_meant`, local inputs that are no
// quoted globs are checked together, as what a shell may have made of one. One path may be named
// twice.
void RefuseDoubles(std::span<const std::string> paths, bool each_is_meant,
                   std::span<const pb::InputFile> files);

// Refuses text that `split` has cut by size, within its lines.
void RefuseCutText(std::span<const pb::InputFile> files);

}  // namespace eshuf
