// The files that lie beside documents of tokens: Megatron's indexes and caches, and Dolma's lists.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/files/storage.h"
#include "records/format/megatron_index.h"
#include "records/format/record_format.h"
#include "records/input/input.h"

namespace eshuf {

// As Storage::List, but it also takes the path that Megatron's two files share, as Megatron does,
// and leaves out the cache that Megatron writes there. `path` is one of `all_paths`.
Listing ListWithMegatronPrefix(const std::string& path, uint64_t bytes_max,
                               std::span<const std::string> all_paths);

// Gives Megatron's .bin files their indexes, and files that are cut at each EOS their lists. Those
// are then no inputs of their own. Returns the format that follows from that, or else
// `format_name`.
std::string PairTokenFiles(std::string_view format_name, Inputs& inputs);

// All that a reader of the unit opens.
std::vector<pb::InputFile*> FilesAndIndexes(pb::InputUnit& unit);

// The reader must outlive the result.
RangeReader RangesOf(const pb::InputFile& file, FileReader& reader);

struct MegatronIndexFile {
  explicit MegatronIndexFile(const pb::InputFile& file)
      : reader(StorageFor(file.path()).Open(file)), index(file, RangesOf(file, *reader)) {}

  std::unique_ptr<FileReader> reader;
  MegatronIndex index;
};

}  // namespace eshuf
