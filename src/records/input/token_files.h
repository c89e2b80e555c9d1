// The files that lie beside files of tokens.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "records/files/storage.h"
#include "records/format/record_format.h"
#include "records/input/input.h"

namespace eshuf {

// As Storage::List, but it also takes the path that Megatron's two files share, as Megatron does,
// and leaves out the cache that Megatron writes there. `path` is one of `all_paths`.
Listing ListWithMegatronPrefix(const std::string& path, std::span<const std::string> all_paths);

// Gives Megatron's .bin files their indexes, which are then no inputs of their own, and leaves out
// what describes files of tokens. Returns the format that follows from that, or else `format_name`.
std::string SettleTokenFiles(std::string_view format_name, Inputs& inputs);

// The reader must outlive the result.
RangeReader RangesOf(const pb::InputFile& file, FileReader& reader);

}  // namespace eshuf
