// Megatron's tools leave several sets of files in one folder: partitions beside the file that joins
// them, and a file for each field of the same documents, such as their text and their labels.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "records/format/format.pb.h"

namespace eshuf {

// Says which two of the files belong to different sets, if their indexes show it. The call blocks.
std::optional<std::string> FindMegatronSets(std::span<const pb::InputFile* const> files);

}  // namespace eshuf
