// Folders of Parquet files as tools leave them: repositories, and tables cut into partitions.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "records/input/input.h"

namespace eshuf {

// Whether the files are Parquet: by `format_name`, which is --format, or else by a name or by the
// first file's content.
bool AreParquet(std::span<const pb::InputFile> files, std::string_view format_name);

// Leaves out the files that accompany the data, and sets the format with its header. The arguments
// are as for ListInputs. Throws kInvalid if rows would be missed or wrongly included.
void SettleParquet(std::span<const std::string> paths, std::string_view format_name,
                   const ListingOptions& options, Inputs& inputs);

}  // namespace eshuf
