// The files that lie beside documents of tokens: Megatron's indexes and caches, and Dolma's lists.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/files/storage.h"
#include "records/format/record_format.h"
#include "records/input/input.h"

namespace eshuf {

// As Storage::List, but it also takes the path that Megatron's two files share, as Megatron does,
// and leaves out the cache that Megatron writes there. `path` is one of `all_paths`.
Listing ListWithMegatronPrefix(const std::string& path, uint64_t bytes_max,
                               std::span<const std::string> all_paths);

// Gives Megatron's .bin files their indexes, which are then no inputs of their own, and leaves out
// what describes files of tokens. Returns the format that follows from that, or else `format_name`.
std::string PairTokenFiles(std::string_view format_name, Inputs& inputs);

// All that a reader of the unit opens.
std::vector<pb::InputFile*> FilesAndIndexes(pb::InputUnit& unit);

// The reader must outlive the result.
RangeReader RangesOf(const pb::InputFile& file, FileReader& reader);

}  // namespace eshuf
