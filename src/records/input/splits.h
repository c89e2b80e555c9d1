// Training, validation and test splits, as Hugging Face's `datasets` tells them by their names.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

bool IsSplitName(std::string_view name);

// A folder stands for all its files, which nobody wants if some are held out from training. Throws
// kInvalid if one of `paths` is a folder whose `files` are of a training split and of another.
void RefuseMixedSplits(std::span<const std::string> paths, std::span<const pb::InputFile> files);

}  // namespace eshuf
